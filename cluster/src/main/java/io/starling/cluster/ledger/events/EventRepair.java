package io.starling.cluster.ledger.events;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.RecordsAsk;
import io.starling.cluster.wire.RecordsChunk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fetches from peers the events that a copy lacks, because it came from an image or a file is damaged. Those of the steps that
 * are not yet on two other disks come first. A gap is given up once every peer has said that it has the same.
 */
public final class EventRepair {
    /** What a copy lacks. */
    public enum Lack {
        NOTHING,
        OLD_EVENTS,
        /** It must not say that it has stored its steps. */
        RECENT_EVENTS
    }

    private static final int MOST_OLD_FETCHES = 4;
    private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long MOST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventStore store;
    private final EventCopy.All copies;
    private final LongSupplier clock;
    private final BiConsumer<String, RecordsAsk> send;
    private final List<Repair> repairs =
            Stream.generate(Repair::new).limit(Shards.COUNT).toList();
    private long storedTwice;
    /** Before it asks the next peer. On a slow link, repeats would crowd out the chunks that are awaited. */
    private long patienceNanos = LEAST_PATIENCE_NANOS;

    private static final class Repair {
        Lack lack = Lack.NOTHING;
        List<String> peers = List.of();
        /** What none of those has. */
        final RangeSet<Long> lost = TreeRangeSet.create();

        RecordsAsk ask = RecordsAsk.getDefaultInstance();
        /** The peers that lack what it asks for, and where their gaps end. */
        final Map<String, Long> lacking = new HashMap<>();

        int peer;
        boolean awaited;
        long askedNanos;
    }

    public EventRepair(
            EventStore store, EventCopy.All copies, LongSupplier clock, BiConsumer<String, RecordsAsk> send) {
        this.store = store;
        this.copies = copies;
        this.clock = clock;
        this.send = send;
    }

    public Lack lackOf(int shard) {
        return repairs.get(shard).lack;
    }

    /** Up to this snapshot, events of this node's shards are gone from it for good. */
    public long goneThrough() {
        return repairs.stream()
                .filter(repair -> !repair.lost.isEmpty())
                .mapToLong(repair -> repair.lost.span().upperEndpoint())
                .reduce(store.floor(), Math::max);
    }

    /** Takes a snapshot up to which two copies of each shard have stored all steps. */
    public void tick(long snapshot) {
        storedTwice = snapshot;
        reviewAll();
    }

    /** The copy has a new table. The snapshot is as for {@link #tick}. */
    public void onOpened(int shard, long snapshot) {
        storedTwice = snapshot;
        store.log(shard).unchecked = true;
        review(shard);
    }

    public void onChunk(String peer, RecordsChunk chunk) {
        RecordsAsk ask = chunk.getAsk();
        Repair repair = repairs.get(ask.getShard());
        EventLog log = store.log(ask.getShard());
        if (!ask.equals(repair.ask) || log.firstGap(ask.getAfter()) > ask.getAfter() || copies.get(log.shard) == null) {
            patienceNanos = Math.min(MOST_PATIENCE_NANOS, patienceNanos + patienceNanos / 4);
            return;
        }
        if (chunk.getRecordsCount() > 0) {
            patienceNanos = Math.max(LEAST_PATIENCE_NANOS, patienceNanos - patienceNanos / 32);
            log.fill(ask.getAfter(), chunk.getRecordsList());
        } else if (chunk.getKeptAfter() > ask.getAfter()) {
            repair.lacking.put(peer, chunk.getKeptAfter());
        } else {
            return; // It is behind or busy, so the next peer gets its turn in time.
        }
        repair.awaited = false;
        review(log.shard);
        if (!repair.awaited) {
            reviewAll();
        }
    }

    private void reviewAll() {
        IntStream.range(0, Shards.COUNT).forEach(this::review);
    }

    private void review(int shard) {
        Repair repair = repairs.get(shard);
        EventLog log = store.log(shard);
        EventCopy copy = Objects.requireNonNullElse(copies.get(shard), new EventCopy(0, 0, List.of()));
        if (!repair.peers.containsAll(copy.peers()) || copy.lastEvent() == 0) {
            log.unchecked |= !repair.lost.isEmpty();
            repair.lost.clear();
        }
        repair.peers = copy.peers();
        if (!log.unchecked && repair.lack == Lack.NOTHING) {
            return;
        }
        log.unchecked = false;
        long recent = firstGap(log, repair, storedTwice);
        long gap = recent < copy.lastEvent() ? recent : firstGap(log, repair, 0);
        Lack lack = recent < copy.lastEvent()
                ? Lack.RECENT_EVENTS
                : gap < copy.lastEvent() ? Lack.OLD_EVENTS : Lack.NOTHING;
        if (lack.compareTo(repair.lack) < 0) {
            // What it has fetched counts only once it is on disk.
            repair.ask = RecordsAsk.getDefaultInstance();
            repair.awaited = false;
            log.endFill();
            if (log.isFilling()) {
                return;
            }
        }
        repair.lack = lack;
        if (lack != Lack.NOTHING) {
            ask(
                    repair,
                    RecordsAsk.newBuilder()
                            .setShard(shard)
                            .setAfter(gap)
                            .setThrough(log.endOfGap(gap, copy.lastEvent()))
                            .build());
        }
    }

    private long firstGap(EventLog log, Repair repair, long from) {
        long gap = log.firstGap(Math.max(from, store.floor()));
        for (Range<Long> lost = repair.lost.rangeContaining(gap);
                lost != null;
                lost = repair.lost.rangeContaining(gap)) {
            gap = log.firstGap(lost.upperEndpoint());
        }
        return gap;
    }

    private void ask(Repair repair, RecordsAsk ask) {
        if (repair.awaited && clock.getAsLong() - repair.askedNanos < patienceNanos) {
            return;
        }
        repair.peer += repair.awaited ? 1 : 0;
        repair.awaited = false;
        if (!ask.equals(repair.ask)) {
            repair.ask = ask;
            repair.lacking.clear();
        }
        List<String> hopeful = repair.peers.stream()
                .filter(peer -> !repair.lacking.containsKey(peer))
                .toList();
        if (hopeful.isEmpty()) {
            repair.lost.add(Range.closedOpen(
                    ask.getAfter(), repair.lacking.values().stream().reduce(ask.getThrough(), Math::min)));
            repair.lacking.clear();
        } else if (store.hasRoomToFetch()
                && (repair.lack == Lack.RECENT_EVENTS
                        || repairs.stream().filter(each -> each.awaited).count() < MOST_OLD_FETCHES)) {
            repair.awaited = true;
            repair.askedNanos = clock.getAsLong();
            send.accept(hopeful.get(Math.floorMod(repair.peer, hopeful.size())), ask);
        }
    }
}
