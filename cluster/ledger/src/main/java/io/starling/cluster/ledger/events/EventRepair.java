package io.starling.cluster.ledger.events;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.EventRemains;
import io.starling.cluster.wire.RecordsAsk;
import io.starling.cluster.wire.RecordsChunk;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fetches from other nodes the events that a copy lacks, because it came from an image or a file is damaged. Those of the
 * steps that are not yet on two other disks come first.
 */
public final class EventRepair {
    /** What a copy lacks, of all that another node may have. */
    public enum Lack {
        NOTHING,
        OLD_EVENTS,
        /** It must not say that it has stored its steps. */
        RECENT_EVENTS
    }

    private static final int MOST_OLD_FETCHES = 4;
    private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long MOST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** A node's offer of events, or its word that it lacks some, holds for so many times the patience. */
    private static final int PATIENCES_PER_WORD = 32;

    private final EventStore store;
    private final EventCopy.All copies;
    private final LongSupplier clock;
    private final BiConsumer<String, RecordsAsk> send;
    private final List<Repair> repairs;
    /** The sources that have let an ask run out, and have not answered any since. */
    private final Set<String> silent = new HashSet<>();

    private long storedTwice;
    private boolean stopped;
    /** Before it asks the next source. On a slow link, repeats would crowd out the chunks that are awaited. */
    private long patienceNanos = LEAST_PATIENCE_NANOS;

    private static final class Repair {
        final Gaps gaps;
        /** When each node that is handing the shard over last said so. */
        final Map<String, Long> offeredNanos = new TreeMap<>();

        Lack lack = Lack.NOTHING;
        RecordsAsk ask = RecordsAsk.getDefaultInstance();
        String source = "";
        int turn;
        boolean awaited;
        long askedNanos;
        long doubtedNanos;

        Repair(Gaps gaps, long nowNanos) {
            this.gaps = gaps;
            doubtedNanos = nowNanos;
        }
    }

    public EventRepair(
            EventStore store, EventCopy.All copies, LongSupplier clock, BiConsumer<String, RecordsAsk> send) {
        this.store = store;
        this.copies = copies;
        this.clock = clock;
        this.send = send;
        repairs = IntStream.range(0, Shards.COUNT)
                .mapToObj(shard -> new Repair(new Gaps(store, shard), clock.getAsLong()))
                .toList();
    }

    public Lack lackOf(int shard) {
        return repairs.get(shard).lack;
    }

    /** Up to this snapshot, the shard's events have expired here or at a source. */
    public long expiredThrough(int shard) {
        return repairs.get(shard).gaps.expiredThrough();
    }

    /** The snapshot of the shard's newest event that is lost, or 0. */
    public long lostThrough(int shard) {
        return repairs.get(shard).gaps.lostThrough();
    }

    /** What the node has of the shard's events up to this one. */
    public EventRemains remains(int shard, long lastEvent) {
        return repairs.get(shard).gaps.remains(lastEvent);
    }

    /** Takes no more events. Whatever the lane does next finds those on disk that were fetched. */
    public void stop() {
        stopped = true;
        IntStream.range(0, Shards.COUNT).forEach(shard -> store.log(shard).endFill());
    }

    /** Takes a snapshot up to which two copies of each shard have stored all steps. */
    public void tick(long snapshot) {
        storedTwice = snapshot;
        for (Repair repair : repairs) {
            repair.offeredNanos.values().removeIf(this::hasLapsed);
            if (hasLapsed(repair.doubtedNanos)) {
                repair.doubtedNanos = clock.getAsLong();
                repair.gaps.askAgain();
            }
        }
        silent.removeIf(node -> repairs.stream().noneMatch(repair -> repair.gaps.sources.contains(node)));
        reviewAll();
    }

    /** The copy has a new table. The snapshot is as for {@link #tick}. */
    public void onOpened(int shard, long snapshot) {
        storedTwice = snapshot;
        store.log(shard).unchecked = true;
        review(shard);
    }

    /** The node is about to delete its events of the shard. From here on, {@link #lackOf} takes them into account. */
    public void onOffer(String node, int shard) {
        Repair repair = repairs.get(shard);
        if (repair.offeredNanos.put(node, clock.getAsLong()) == null) {
            repair.gaps.askAgain();
            repair.gaps.hopeAgain();
        }
        review(shard);
    }

    public void onChunk(String source, RecordsChunk chunk) {
        if (stopped) {
            return;
        }
        RecordsAsk ask = chunk.getAsk();
        Repair repair = repairs.get(ask.getShard());
        EventLog log = store.log(ask.getShard());
        silent.remove(source);
        if (!ask.equals(repair.ask) || log.firstGap(ask.getAfter()) > ask.getAfter() || copies.get(log.shard) == null) {
            patienceNanos = Math.min(MOST_PATIENCE_NANOS, patienceNanos + patienceNanos / 4);
            return;
        }
        if (chunk.getRecordsCount() > 0) {
            patienceNanos = Math.max(LEAST_PATIENCE_NANOS, patienceNanos - patienceNanos / 32);
            log.fill(ask.getAfter(), chunk.getRecordsList());
            repair.gaps.hopeAgain();
            repair.lack = Comparators.max(repair.lack, Lack.OLD_EVENTS);
        } else if (chunk.getKeptAfter() > ask.getAfter()) {
            repair.gaps.onDenied(
                    source,
                    Range.closedOpen(ask.getAfter(), Math.min(ask.getThrough(), chunk.getKeptAfter())),
                    chunk.getExpiredThrough());
        } else {
            return; // It is behind or busy, so the next source gets its turn in time.
        }
        repair.awaited = false;
        review(log.shard);
        if (!repair.awaited) {
            reviewAll();
        }
    }

    private boolean hasLapsed(long saidNanos) {
        return clock.getAsLong() - saidNanos > PATIENCES_PER_WORD * patienceNanos;
    }

    private void reviewAll() {
        IntStream.range(0, Shards.COUNT).forEach(this::review);
    }

    private void review(int shard) {
        Repair repair = repairs.get(shard);
        EventLog log = store.log(shard);
        Gaps gaps = repair.gaps;
        if (!log.unchecked && repair.lack == Lack.NOTHING && gaps.isEmpty() && !repair.awaited) {
            return;
        }
        log.unchecked = false;
        if (repair.awaited && clock.getAsLong() - repair.askedNanos >= patienceNanos) {
            repair.awaited = false;
            repair.turn++;
            silent.add(repair.source);
        }
        EventCopy copy = Objects.requireNonNullElse(copies.get(shard), new EventCopy(0, 0, List.of()));
        List<String> sources = Stream.concat(copy.peers().stream(), repair.offeredNanos.keySet().stream())
                .distinct()
                .toList();
        if (!gaps.sources.containsAll(sources)) {
            gaps.hopeAgain();
        }
        gaps.sources = sources;
        gaps.update(copy.lastEvent(), silent);
        Lack lack = gaps.awaitsAfter(storedTwice)
                ? Lack.RECENT_EVENTS
                : gaps.awaitsAfter(0) ? Lack.OLD_EVENTS : Lack.NOTHING;
        if (lack.compareTo(repair.lack) < 0) {
            // What it has fetched counts only once it is on disk.
            log.endFill();
            if (log.isFilling()) {
                return;
            }
        }
        repair.lack = lack;
        if (!repair.awaited && store.hasRoomToFetch()) {
            askNext(repair, log, copy.lastEvent());
        }
    }

    private void askNext(Repair repair, EventLog log, long lastEvent) {
        List<String> sources = repair.gaps.sources;
        boolean urgent = repair.lack == Lack.RECENT_EVENTS;
        for (int tried = 0; tried < sources.size(); tried++, repair.turn++) {
            String source = sources.get(Math.floorMod(repair.turn, sources.size()));
            Optional<Long> gap = urgent || hasRoomToAsk(source)
                    ? repair.gaps.firstToAsk(source, urgent ? storedTwice : 0)
                    : Optional.empty();
            if (gap.isPresent()) {
                repair.ask = RecordsAsk.newBuilder()
                        .setShard(log.shard)
                        .setAfter(gap.get())
                        .setPiece(log.nextPiece())
                        .setThrough(log.endOfGap(gap.get(), lastEvent))
                        .build();
                repair.source = source;
                repair.awaited = true;
                repair.askedNanos = clock.getAsLong();
                send.accept(source, repair.ask);
                return;
            }
        }
    }

    /** A silent source has one ask at a time, and takes no room from those that answer. */
    private boolean hasRoomToAsk(String source) {
        Stream<String> asked = repairs.stream().filter(each -> each.awaited).map(each -> each.source);
        return silent.contains(source)
                ? asked.noneMatch(source::equals)
                : asked.filter(each -> !silent.contains(each)).count() < MOST_OLD_FETCHES;
    }
}
