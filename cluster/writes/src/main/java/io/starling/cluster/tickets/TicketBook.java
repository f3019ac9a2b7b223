package io.starling.cluster.tickets;

import io.starling.cluster.env.Env;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.port.Tickets;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.Edition;
import io.starling.cluster.wire.SpaceWord;
import io.starling.cluster.wire.Word;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's tickets. A failed one without rows is <i>blind</i>, and can only lapse. Those that there is no room for are merged
 * into one of that kind for their space, so nothing is ever pushed out. Any thread may call it.
 */
public final class TicketBook {

    /** Younger tickets that have not failed count for all spaces, which keeps the usual word short. */
    private static final long USUAL_NANOS = Freshness.GRACE_NANOS / 4;

    private static final long MOST_BYTES = 64 << 20;
    private static final int ROOM_PARTS = 16;
    private static final int OVERHEAD_BYTES = 200;

    /** A request may be read after the word that it is settled, if that came on a newer connection. */
    private static final int MOST_SETTLED = 4_096;

    /** One request of one sender. */
    private record Attempt(long run, long number) {}

    static final Comparator<Entry> OLDEST_FIRST = (one, other) -> one.triedNanos != other.triedNanos
            ? Long.signum(one.triedNanos - other.triedNanos)
            : Long.compare(one.number, other.number);

    private final Env env;
    private final long mostBytes;
    private final Map<String, Page> pages = new TreeMap<>();
    private final List<Runnable> sleepers = new ArrayList<>();
    private long numbered;
    private long bytes;

    /** The tickets of one space. It stays until it has been empty for as long as a ticket takes to lapse. */
    private static final class Page {
        final TreeSet<Entry> open = new TreeSet<>(OLDEST_FIRST);
        final TreeSet<Entry> failed = new TreeSet<>(OLDEST_FIRST);

        /** Those with rows that the sieve has yet to take. */
        final TreeSet<Entry> unasked = new TreeSet<>(OLDEST_FIRST);

        /** The failed ones that are in no edition of the node's list, and those of them that it has yet to take. */
        final TreeSet<Entry> unlisted = new TreeSet<>(OLDEST_FIRST);

        final TreeSet<Entry> untaken = new TreeSet<>(OLDEST_FIRST);

        /** The failed ones without rows. */
        final TreeSet<Entry> blind = new TreeSet<>(OLDEST_FIRST);

        /** Whether the list has no room for those that it has yet to take. */
        boolean isBeyondList;

        /** It has all the other failed ones. */
        Edition edition = Edition.getDefaultInstance();

        /** The failed ones again. */
        final TreeSet<Entry> lapsing = new TreeSet<>((one, other) -> one.lapseNanos != other.lapseNanos
                ? Long.signum(one.lapseNanos - other.lapseNanos)
                : Long.compare(one.number, other.number));

        /** The newest requests whose senders have had their outcomes elsewhere. */
        final ObjectLinkedOpenHashSet<Attempt> settled = new ObjectLinkedOpenHashSet<>(0);

        @Nullable
        Entry overflow;

        long bytes;
        long untakenBytes;
        long usedNanos;
        long limitedUntilNanos;
    }

    /** A ticket, as in {@link io.starling.cluster.port.Tickets}. */
    public final class Entry {
        private final Page page;
        private final long number = ++numbered;
        final long triedNanos;
        volatile String sender;
        private long lapseNanos;
        private volatile boolean failed;
        private volatile boolean closed;
        private @Nullable FailedRows rows;
        private @Nullable Attempt attempt;
        private int charged;

        private Entry(Page page, long triedNanos, String sender) {
            this.sender = sender;
            this.page = page;
            this.triedNanos = triedNanos;
        }

        public void close() {
            TicketBook.this.close(this);
        }

        /** Makes it blind, until this time. */
        public void fail(long untilNanos) {
            TicketBook.this.fail(this, null, untilNanos);
        }

        /** Takes all its writes that may be missing. */
        public void fail(List<FailedRow> writes, long untilNanos) {
            TicketBook.this.fail(this, new FailedRows(writes), untilNanos);
        }

        /** Lets that request's sender {@linkplain #settle settle} it, which it may have done already. */
        public Entry of(Writes request) {
            if (request.senderRun() != 0) {
                assign(this, new Attempt(request.senderRun(), request.number()));
            }
            return this;
        }

        public String sender() {
            return sender;
        }

        /** For one that was opened before its request had been read. */
        public void setSender(String name) {
            sender = name;
        }

        public boolean hasFailed() {
            return failed;
        }

        public boolean isClosed() {
            return closed;
        }
    }

    /** A write that the ledger should be asked about. */
    record Question(Entry ticket, int index, FailedRow write) {}

    public TicketBook(Env env) {
        this.env = env;
        mostBytes = Math.min(MOST_BYTES, env.room().limitBytes() / ROOM_PARTS);
    }

    public Entry open(String space, long triedNanos) {
        return open(space, triedNanos, "");
    }

    /** Takes the name that the writes' sender has given itself. */
    public synchronized Entry open(String space, long triedNanos, String sender) {
        return open(pageOf(space), triedNanos, sender);
    }

    /** Closes the tickets of the earlier requests that this one says are settled. That spares the sieve each of their rows. */
    public synchronized void settle(String space, Writes word) {
        Page page = pageOf(space);
        word.settled().forEach(number -> page.settled.add(new Attempt(word.senderRun(), number)));
        while (page.settled.size() > MOST_SETTLED) {
            page.settled.removeFirst();
        }
        Stream.concat(page.open.stream(), page.failed.stream())
                .filter(ticket -> ticket.attempt != null && page.settled.contains(ticket.attempt))
                .toList()
                .forEach(this::close);
    }

    private synchronized void assign(Entry ticket, Attempt attempt) {
        ticket.attempt = attempt;
        if (ticket.page.settled.contains(attempt)) {
            close(ticket);
        }
    }

    /** The space's own limits have just refused writes. */
    public synchronized void onLimited(String space) {
        pageOf(space).limitedUntilNanos = env.nanos() + Freshness.LAPSE_NANOS;
    }

    /** If not, rows of this size need not be read. */
    public synchronized boolean hasRoom(String space, int size) {
        return hasRoom(pageOf(space), size);
    }

    /** Unless the book has been used lately, it returns true, and runs the task when it next is. The task must not wait. */
    public synchronized boolean sleeps(Runnable wake) {
        dropLapsed(env.nanos());
        return pages.isEmpty() && (sleepers.contains(wake) || sleepers.add(wake));
    }

    /** Adds the tickets to a word, whose ages so far are those of the unread writes. */
    synchronized void describe(Word.Builder word) {
        long now = word.getSaidNanos();
        dropLapsed(now);
        pages.forEach((space, page) -> {
            word.setOpenAgeNanos(Math.max(word.getOpenAgeNanos(), ageNanos(page.open, now)));
            word.setWrittenSpaces(word.getWrittenSpaces() | Speakers.bitOf(space));
            long ageNanos = Math.max(ageNanos(page.open, now), ageNanos(page.failed, now));
            if ((page.failed.isEmpty() && ageNanos < USUAL_NANOS) || space.equals(Tickets.EVERY_SPACE)) {
                word.setAgeNanos(Math.max(word.getAgeNanos(), ageNanos));
            } else {
                SpaceWord.Builder own = word.addSpacesBuilder()
                        .setName(space)
                        .setSender(oldestSender(page.open, page.failed))
                        .setAgeNanos(ageNanos)
                        .setLeftNanos(leftNanos(page, now))
                        .setLimited(page.limitedUntilNanos - now > 0);
                own.getUnlistedBuilder()
                        .setAgeNanos(Math.max(ageNanos(page.open, now), ageNanos(page.unlisted, now)))
                        .setSender(oldestSender(page.open, page.unlisted))
                        .setUnlistableAgeNanos(Math.max(
                                ageNanos(page.open, now),
                                ageNanos(page.isBeyondList ? page.unlisted : page.blind, now)));
                if (page.unlisted.size() < page.failed.size()) {
                    own.getUnlistedBuilder().addEditions(page.edition);
                }
            }
        });
    }

    synchronized List<String> spacesWithFailures() {
        dropLapsed(env.nanos());
        return pages.entrySet().stream()
                .filter(page -> !page.getValue().failed.isEmpty())
                .map(Map.Entry::getKey)
                .toList();
    }

    synchronized boolean hasAnyOpen() {
        return pages.values().stream().anyMatch(page -> !page.open.isEmpty());
    }

    /** Whether the leader would count all its tickets until they lapse, even if it waited for no further word. */
    synchronized boolean outlastsSilence() {
        dropLapsed(env.nanos());
        Page unread = pages.get(Tickets.EVERY_SPACE);
        return !hasAnyOpen() && (unread == null || unread.failed.isEmpty());
    }

    /** Whether some ticket is open, or has rows that the sieve may yet find. */
    synchronized boolean hasAnyThatMayClose() {
        dropLapsed(env.nanos());
        return pages.values().stream()
                .anyMatch(page -> !page.open.isEmpty() || page.failed.stream().anyMatch(ticket -> ticket.rows != null));
    }

    /** Whether a word of that time may be out of date. */
    synchronized boolean hasChangedSince(long nanos) {
        return pages.values().stream().anyMatch(page -> page.usedNanos - nanos >= 0);
    }

    /** Whether the space stays stale for now, whatever is found. */
    synchronized boolean isStaleAnyway(String space) {
        Page page = pages.get(space);
        long now = env.nanos();
        return page != null
                && (ageNanos(page.open, now) >= Freshness.GRACE_NANOS
                        || (page.overflow != null && page.overflow.lapseNanos - now > 2 * Freshness.GRACE_NANOS));
    }

    /** Whether no find would make the space fresh at present, as while a sender says that it has late writes itself. */
    synchronized boolean isStaleForNow(String space) {
        Page page = pages.get(space);
        return page != null && ageNanos(page.blind, env.nanos()) >= Freshness.GRACE_NANOS;
    }

    /**
     * Gives each of the space's failed writes once, oldest first. A ticket gives only its first until one of them is found. It
     * cannot close without that one, and most are of writes that are only slow, which no retry has sent elsewhere.
     */
    synchronized @Nullable Question nextQuestion(String space) {
        Page page = pages.get(space);
        Entry ticket = page == null ? null : page.unasked.pollFirst();
        if (ticket == null || ticket.rows == null) {
            return null;
        }
        Question question = ticket.rows.next(ticket);
        offerMore(ticket);
        return question;
    }

    synchronized void onFound(Question question) {
        if (question.ticket.rows != null && question.ticket.rows.onFound(question.index)) {
            close(question.ticket);
        }
        offerMore(question.ticket);
    }

    private static void offerMore(Entry ticket) {
        if (ticket.rows != null && ticket.rows.hasNext() && ticket.rows.hasAnyFound()) {
            ticket.page.unasked.add(ticket);
        }
    }

    /**
     * Gives the missing writes of the space's oldest failed ticket that has rows, once. It gives none if that was tried after this
     * time, or if the rows of all such tickets take more than so many bytes.
     */
    synchronized List<Question> takeForList(String space, long triedByNanos, long mostBytes) {
        Page page = pages.get(space);
        if (page == null || page.untaken.isEmpty() || page.untakenBytes > mostBytes) {
            return List.of();
        }
        Entry ticket = page.untaken.first();
        if (ticket.rows == null || ticket.triedNanos - triedByNanos > 0) {
            return List.of();
        }
        take(ticket);
        return ticket.rows.unfound(ticket);
    }

    /** The gateways have been sent that edition, which has all the ticket's missing writes. */
    synchronized void onListed(Entry ticket, Edition edition) {
        if (ticket.page.unlisted.remove(ticket)) {
            ticket.page.edition = edition;
        }
    }

    /** Takes how many bytes more the list could hold. */
    synchronized void onListRoom(long mostBytes) {
        pages.values().forEach(page -> page.isBeyondList = page.untakenBytes > mostBytes);
    }

    /** It is in the list no more, and may be taken again. */
    synchronized void giveBack(Entry ticket) {
        if (ticket.rows != null && ticket.page.untaken.add(ticket)) {
            ticket.page.untakenBytes += ticket.rows.listBytes();
            ticket.page.unlisted.add(ticket);
        }
    }

    private static void take(Entry ticket) {
        if (ticket.rows != null && ticket.page.untaken.remove(ticket)) {
            ticket.page.untakenBytes -= ticket.rows.listBytes();
        }
    }

    private static String oldestSender(SortedSet<Entry> some, SortedSet<Entry> others) {
        if (some.isEmpty()) {
            return others.isEmpty() ? "" : others.first().sender;
        }
        return (others.isEmpty() || OLDEST_FIRST.compare(some.first(), others.first()) < 0 ? some : others)
                .first()
                .sender;
    }

    /** An overdue ticket that is still open fails if its node falls silent. */
    private static long leftNanos(Page page, long nowNanos) {
        if (ageNanos(page.open, nowNanos) >= Freshness.GRACE_NANOS) {
            return Freshness.LAPSE_NANOS;
        }
        return page.failed.isEmpty() ? 0 : page.lapsing.last().lapseNanos - nowNanos;
    }

    private static long ageNanos(SortedSet<Entry> tickets, long nowNanos) {
        return tickets.isEmpty() ? 0 : Math.max(0, nowNanos - tickets.first().triedNanos);
    }

    private Page pageOf(String space) {
        Page page = pages.get(space);
        if (page == null) {
            page = new Page();
            page.limitedUntilNanos = env.nanos();
            pages.put(space, page);
            sleepers.forEach(Runnable::run);
            sleepers.clear();
        }
        page.usedNanos = env.nanos();
        return page;
    }

    private Entry open(Page page, long triedNanos, String sender) {
        var ticket = new Entry(page, triedNanos, sender);
        page.open.add(ticket);
        return ticket;
    }

    /** A space leaves a quarter of what the others have left it. */
    private boolean hasRoom(Page page, int size) {
        return 4 * (page.bytes + size) <= 3 * (mostBytes - bytes + page.bytes);
    }

    private synchronized void fail(Entry ticket, @Nullable FailedRows rows, long lapseNanos) {
        Page page = ticket.page;
        int size = OVERHEAD_BYTES + (rows == null ? 0 : rows.bytes());
        if (ticket.closed || ticket.failed) {
            return;
        } else if (rows != null && !rows.hasNext()) {
            close(ticket);
        } else if (hasRoom(page, size)) {
            markFailed(ticket, lapseNanos);
            ticket.rows = rows;
            ticket.charged = size;
            charge(page, size);
            if (rows != null) {
                page.unasked.add(ticket);
                page.untaken.add(ticket);
                page.untakenBytes += rows.listBytes();
                page.blind.remove(ticket);
            }
        } else {
            overflow(ticket, lapseNanos);
        }
    }

    private void overflow(Entry ticket, long lapseNanos) {
        Page page = ticket.page;
        markFailed(ticket, lapseNanos);
        Entry before = (page.overflow == null || page.overflow.closed) ? ticket : page.overflow;
        Entry merged =
                open(page, before.triedNanos + Math.min(0, ticket.triedNanos - before.triedNanos), before.sender);
        markFailed(merged, lapseNanos + Math.max(0, before.lapseNanos - lapseNanos));
        close(before);
        close(ticket);
        page.overflow = merged;
    }

    private void markFailed(Entry ticket, long lapseNanos) {
        ticket.failed = true;
        ticket.lapseNanos = lapseNanos;
        ticket.page.usedNanos = env.nanos();
        ticket.page.open.remove(ticket);
        ticket.page.failed.add(ticket);
        ticket.page.blind.add(ticket);
        ticket.page.unlisted.add(ticket);
        ticket.page.lapsing.add(ticket);
    }

    private synchronized void close(Entry ticket) {
        if (!ticket.closed) {
            ticket.closed = true;
            take(ticket);
            ticket.rows = null;
            ticket.page.open.remove(ticket);
            ticket.page.usedNanos = env.nanos();
            if (ticket.failed) {
                ticket.page.failed.remove(ticket);
                ticket.page.blind.remove(ticket);
                ticket.page.unlisted.remove(ticket);
                ticket.page.lapsing.remove(ticket);
                ticket.page.unasked.remove(ticket);
                charge(ticket.page, -ticket.charged);
            }
        }
    }

    private void dropLapsed(long nowNanos) {
        for (Page page : pages.values()) {
            while (!page.failed.isEmpty() && nowNanos - page.lapsing.first().lapseNanos >= 0) {
                close(page.lapsing.first());
            }
        }
        pages.values()
                .removeIf(page -> page.open.isEmpty()
                        && page.failed.isEmpty()
                        && nowNanos - page.usedNanos > Freshness.LAPSE_NANOS);
    }

    private void charge(Page page, int size) {
        page.bytes += size;
        bytes += size;
        env.room().charge(size);
    }
}
