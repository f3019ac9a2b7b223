package io.starling.cluster.tickets;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.env.Timer;
import io.starling.cluster.follows.Follows;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.tickets.TicketBook.Entry;
import io.starling.cluster.tickets.TicketBook.Question;
import io.starling.cluster.wire.ClearTimes;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Edition;
import io.starling.cluster.wire.FollowReport;
import io.starling.cluster.wire.Unlisted;
import io.starling.cluster.wire.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A gateway's list of the writes that have failed at it or were named to it, and are about to be overdue. The gateways' queries
 * then pass their tickets, but for the results that those writes could change. Only locality rests on it: a ticket that is not
 * listed, or whose list does not arrive, makes its whole space stale.
 */
public final class LateWrites {
    /** It holds 20,000 usual reports. More would touch most queries of a city anyway. */
    private static final long MOST_BYTES = 2 << 20;

    /** What a write and the following of its object take in memory, for each byte that it counts as. */
    private static final int HEAP_PER_BYTE = 8;

    private static final int ROOM_PARTS = 8;

    /** It takes a quarter of that in a tick at most, and half in a second for good. */
    private static final int TICKS_PER_FILLING = 100;

    private static final int PARTS_PER_TICK = 4;

    /** It asks the ledger about more only while that finds them. Few of them may be about objects that have not changed. */
    private static final int QUESTIONS_PER_TICK = 64;

    private static final int IDLE_QUESTIONS_PER_TICK = 4;

    private static final int QUESTIONS_PER_FIND = 4;
    private static final int MOST_QUESTIONS_PER_TICK = 4000;
    private static final int QUESTIONS_PER_CHANGE = 8;
    private static final int MOST_DOUBLINGS = 7;

    /** Results wait for the lists. The more nodes have one, the less often each is sent, so that they form no mesh. */
    private static final long PACE_NANOS_PER_LIST = MILLISECONDS.toNanos(4);

    private static final long MOST_PACE_NANOS = Freshness.LIST_WAIT_NANOS / 2;
    private static final long KEEP_NANOS = MILLISECONDS.toNanos(100);

    /** The cut that passes this time has the writes, or counts them as unlisted, unless they have lapsed. */
    private static final class Leaving {
        final List<LateWrite> writes = new ArrayList<>();
        long sinceNanos;
        long snapshot;
    }

    /** It has the missing writes by their indexes. */
    private record Taken(Entry ticket, String space, int spaceNumber, Map<Integer, LateWrite> writes) {}

    private final Env env;
    private final Voice voice;
    private final Accounts accounts;
    private final Sieve sieve;
    private final Follows follows;
    private final Bulletins bulletins;
    private final Whereabouts whereabouts;
    private final ReadBarrier barrier;
    private final Timer pace;
    private final long mostBytes;

    private final Map<Entry, Taken> tickets = new LinkedHashMap<>();

    private final TreeSet<LateWrite> toAsk = new TreeSet<>(LateWrite.FIRST_DUE);
    private final ArrayDeque<Leaving> leaving = new ArrayDeque<>();
    private final List<Taken> unsent = new ArrayList<>();

    /** The word names an edition only at the next tick, so that it does not get to the gateways first. */
    private final Map<Entry, Edition> sent = new LinkedHashMap<>();

    private final Set<Address> askers = new LinkedHashSet<>();
    private Cut newest = Cut.getDefaultInstance();
    private int finds;
    private long numbered;
    private long bytes;
    private long allowedBytes;
    private long earnedNanos;
    private long cutNanos;
    private long sentNanos;
    private long keptNanos;
    private long paceNanos = PACE_NANOS_PER_LIST;

    public LateWrites(Env env, Voice voice, Accounts accounts, Sieve sieve, Follows.Cuts cuts) {
        this.env = env;
        this.voice = voice;
        this.accounts = accounts;
        this.sieve = sieve;
        follows = new Follows(env, cuts, 0);
        bulletins = new Bulletins(env, voice.clock);
        whereabouts = new Whereabouts(follows, bulletins, this::askSoon);
        barrier = new ReadBarrier(env);
        pace = new Timer(env, this::publish);
        mostBytes = Math.min(MOST_BYTES, env.room().limitBytes() / ROOM_PARTS / HEAP_PER_BYTE);
        allowedBytes = mostBytes;
        earnedNanos = env.nanos();
        cutNanos = earnedNanos - Freshness.GRACE_NANOS;
        sentNanos = cutNanos;
        keptNanos = cutNanos;
        sieve.whenFound(this::onFound);
    }

    public void onView(View view) {
        follows.onView(view);
        bulletins.setGateways(view.getGatewaysList());
    }

    public void onCut(Cut cut) {
        cutNanos = env.nanos();
        newest = cut;
        barrier.onCut(cut);
        if (bytes > 0) {
            int lists = cut.getClear().getUnlistedMap().values().stream()
                    .mapToInt(unlisted -> unlisted.getEditionsCount())
                    .max()
                    .orElse(0);
            // Lists come and go while many gateways are late, so it quickens only slowly.
            paceNanos = Longs.constrainToRange(
                    lists * PACE_NANOS_PER_LIST,
                    Math.max(PACE_NANOS_PER_LIST, paceNanos - paceNanos / 16),
                    MOST_PACE_NANOS);
            follows.onCut();
            publish();
        }
    }

    public void onReport(String node, FollowReport report) {
        follows.onReport(node, report);
        publish();
    }

    /** A gateway has missed some of the list. */
    public void onAsked(Address from) {
        askers.add(from);
        publish();
    }

    /** Comes before each tick of the sieve. */
    public void tick() {
        long now = env.nanos();
        sent.forEach(voice.book::onListed);
        sent.clear();
        earn(now);
        voice.book.onListRoom(roomBytes());
        List<String> spaces = voice.book.spacesWithFailures();
        Set<String> beyond = spaces.stream()
                .filter(space -> unlistableNanos(space) >= Freshness.GRACE_NANOS + Freshness.PROMISED_NANOS)
                .collect(Collectors.toSet());
        tickets.values().removeIf(taken -> {
            boolean leaves = taken.ticket.isClosed()
                    || beyond.contains(taken.space)
                    || !isPresent(taken.space, taken.spaceNumber);
            if (leaves) {
                voice.book.giveBack(taken.ticket);
                taken.writes.values().forEach(this::leave);
            }
            return leaves;
        });
        if (now - cutNanos < Freshness.GRACE_NANOS) {
            takeMore(
                    spaces.stream()
                            .filter(space -> unlistableNanos(space) < Freshness.GRACE_NANOS)
                            .toList(),
                    now);
        }
        if (bytes > 0) {
            askWhatIsDue(now);
            whereabouts.onTick();
            if (now - keptNanos >= KEEP_NANOS) {
                keptNanos = now;
                follows.keepSessions();
            }
            publish();
        }
    }

    /** By the newest cut, the age of the oldest write that makes all the space's results stale, whatever is listed. */
    private long unlistableNanos(String space) {
        ClearTimes clear = newest.getClear();
        return Longs.max(
                clear.getUnlistedOrDefault(space, Unlisted.getDefaultInstance()).getUnlistableAgeNanos(),
                clear.getMadeNanos() - clear.getNanos(),
                newest.hasCoveredNanos() ? cutNanos - newest.getCoveredNanos() : 0);
    }

    private void earn(long nowNanos) {
        long ticks = Math.min(TICKS_PER_FILLING, (nowNanos - earnedNanos + Sieve.TICK_NANOS / 2) / Sieve.TICK_NANOS);
        earnedNanos = nowNanos;
        allowedBytes = Math.min(mostBytes, allowedBytes + ticks * mostBytes / TICKS_PER_FILLING);
    }

    private long roomBytes() {
        return Math.min(allowedBytes, mostBytes - bytes);
    }

    private void takeMore(List<String> spaces, long nowNanos) {
        long before = bytes;
        for (String space : spaces) {
            // To list only some would keep nothing fresh, so an overload costs nothing here.
            while (bytes - before < mostBytes / PARTS_PER_TICK && !voice.book.isStaleAnyway(space)) {
                List<Question> missing = voice.book.takeForList(space, nowNanos - Freshness.LISTED_NANOS, roomBytes());
                if (missing.isEmpty()) {
                    break;
                }
                take(space, missing, nowNanos);
            }
        }
        if (bytes > before) {
            follows.onCut();
            barrier.want();
        }
    }

    private void take(String space, List<Question> missing, long nowNanos) {
        List<LateWrite> writes = missing.stream()
                .map(each -> new LateWrite(++numbered, space, each))
                .toList();
        int number = writes.get(0).space;
        if (!writes.stream().allMatch(write -> write.isPlain) || !isPresent(space, number)) {
            return;
        }
        Map<Integer, LateWrite> byIndex = new TreeMap<>();
        for (LateWrite write : writes) {
            byIndex.put(write.question.index(), write);
            write.spot = write.place == Bulletins.ANYWHERE ? null : bulletins.begin(write.place, write);
            whereabouts.add(write);
            write.dueNanos = nowNanos;
            toAsk.add(write);
            allowedBytes -= write.bytes();
            charge(write.bytes());
        }
        var taken = new Taken(missing.get(0).ticket(), space, number, byIndex);
        tickets.put(taken.ticket, taken);
        unsent.add(taken);
    }

    /** If not, a retry may reach a new space of that name, for which the spots say nothing. */
    private boolean isPresent(String space, int number) {
        return accounts.named(space).filter(account -> account.number == number).isPresent();
    }

    private void onFound(Question question) {
        Taken taken = tickets.get(question.ticket());
        LateWrite write = taken == null ? null : taken.writes.remove(question.index());
        if (write != null) {
            finds++;
            leave(write);
        }
    }

    private void leave(LateWrite write) {
        toAsk.remove(write);
        long now = env.nanos();
        if (leaving.isEmpty() || leaving.getLast().sinceNanos - cutNanos <= 0) {
            leaving.add(new Leaving());
        }
        leaving.getLast().sinceNanos = now;
        leaving.getLast().writes.add(write);
    }

    /** The change may be that one of them has applied, so they go before those that are only due. */
    private void askSoon(Collection<LateWrite> ofOneObject) {
        for (LateWrite write : Iterables.limit(ofOneObject, QUESTIONS_PER_CHANGE)) {
            if (toAsk.remove(write)) {
                write.dueNanos = env.nanos();
                write.hasChanged = true;
                write.attempts = 0;
                toAsk.add(write);
            }
        }
    }

    private void askWhatIsDue(long nowNanos) {
        int earned = Math.min(MOST_QUESTIONS_PER_TICK, QUESTIONS_PER_FIND * finds);
        finds = 0;
        for (int asked = 0; !toAsk.isEmpty() && toAsk.first().dueNanos - nowNanos <= 0; asked++) {
            LateWrite write = toAsk.first();
            if (asked >= earned + (write.hasChanged ? QUESTIONS_PER_TICK : IDLE_QUESTIONS_PER_TICK)) {
                return;
            }
            toAsk.remove(write);
            sieve.askOnce(write.spaceName, write.question, write.attempts);
            // The first copy that is asked may be behind the one that told of the change.
            write.hasChanged &= write.attempts == 0;
            write.dueNanos = nowNanos + (Sieve.TICK_NANOS << Math.min(MOST_DOUBLINGS, 2 * write.attempts++));
            toAsk.add(write);
        }
    }

    private void publish() {
        whereabouts.review();
        dropLeavers();
        if (!bulletins.hasNews(whereabouts.through()) && unsent.isEmpty() && askers.isEmpty()) {
            return;
        } else if (env.nanos() - sentNanos < paceNanos) {
            pace.setBy(sentNanos + paceNanos);
            return;
        }
        sentNanos = env.nanos();
        Edition.Builder edition = Edition.newBuilder()
                .setNode(env.self().node())
                .setIncarnation(env.incarnation())
                .setSerial(bulletins.send(whereabouts.through()));
        unsent.stream()
                .filter(taken -> tickets.containsKey(taken.ticket))
                .forEach(taken -> sent.put(
                        taken.ticket, edition.setSpace(taken.spaceNumber).build()));
        unsent.clear();
        if (!askers.isEmpty()) {
            bulletins.sendWhole(askers);
            askers.clear();
        }
    }

    /** An object is followed up to a snapshot that has its write, since the earlier ones still lack that. */
    private void dropLeavers() {
        for (Leaving some : leaving) {
            if (some.snapshot == 0 && barrier.hasPassed(some.sinceNanos)) {
                some.snapshot = barrier.floor();
            }
        }
        long before = bytes;
        while (!leaving.isEmpty()
                && leaving.element().snapshot != 0
                && leaving.element().snapshot <= whereabouts.through()) {
            Leaving some = leaving.remove();
            for (LateWrite write : some.writes) {
                bulletins.end(write.spot, some.snapshot);
                whereabouts.remove(write, some.snapshot);
                charge(-write.bytes());
            }
        }
        if (bytes < before) {
            whereabouts.review();
        }
        if (!leaving.isEmpty() && leaving.getLast().snapshot == 0) {
            barrier.want();
        }
    }

    private void charge(int more) {
        bytes += more;
        env.room().charge((long) more * HEAP_PER_BYTE);
    }
}
