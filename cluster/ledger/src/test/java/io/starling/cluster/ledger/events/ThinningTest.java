package io.starling.cluster.ledger.events;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Retention;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.wire.EventList;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.cluster.wire.EventsAsk;
import io.starling.cluster.wire.EventsFrom;
import io.starling.cluster.wire.EventsResult;
import io.starling.cluster.wire.RecordsAsk;
import io.starling.cluster.wire.ShardEvents;
import io.starling.model.SpacePrefix;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One space floods a store, in which another has a few events. */
class ThinningTest {
    private static final String FLOOD = SpacePrefix.name(1, "c");
    private static final String QUIET = "c";
    private static final Retention SMALL = new Retention(Retention.DEFAULT.micros(), 8 << 20);

    private final Map<String, NavigableMap<Long, ByteString>> made =
            Map.of(FLOOD, new TreeMap<>(), QUIET, new TreeMap<>());
    private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
    private final ArrayDeque<Runnable> sequels = new ArrayDeque<>();
    private SimDisk disk = new SimDisk();
    private EventStore store = start();
    private long snapshot;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void onlyTheFloodLosesEventsThroughRestartsAndAtAnHeir(long seed) {
        var random = new Random(seed);
        for (int step = 1; step <= 3000; step++) {
            store.log(0).add(step(random.nextInt(20), random.nextInt(10) == 0 ? 1 : 0));
            store.log(0).sync();
            store.shareRoom(space -> false);
            store.trim(snapshot, 0);
            while (random.nextInt(30) > 0) {
                Optional.ofNullable((random.nextBoolean() ? jobs : sequels).poll())
                        .ifPresent(Runnable::run);
            }
            if (random.nextInt(300) == 0) {
                jobs.forEach(Runnable::run);
                store = start();
            }
        }

        assertOnlyTheFloodHasAGap();
        assertThat(store.bytes).isBetween(SMALL.bytes() / 2, SMALL.bytes());
        assertThat(disk.list()).hasSizeLessThan(1000);
        handOver();
        assertOnlyTheFloodHasAGap();
    }

    @ParameterizedTest(name = "{0} steps for each turn of the lane, after a restart: {1}")
    @CsvSource({"20, false", "20, true", "200, false"})
    void aBurstThatOutrunsTheLaneCostsOnlyItsOwnEvents(int stepsPerTurn, boolean restarted) {
        fill(10, 1, space -> false);
        store = restarted ? start() : store;

        for (int step = 1; step <= 600; step++) {
            store.log(0).add(step(100, 0));
            store.shareRoom(space -> false);
            store.trim(snapshot, 0);
            if (step % stepsPerTurn == 0) {
                drain(jobs);
                drain(sequels);
            }
            assertThat(store.bytes).isLessThan(SMALL.bytes() + 3L * stepsPerTurn * 110_000);
        }

        assertOnlyTheFloodHasAGap();
        assertThat(store.bytes).isLessThan(SMALL.bytes());
    }

    @Test
    @ExpectedToFail(
            value = "K154: nothing holds a burst back while thinning is behind",
            withExceptions = AssertionError.class)
    void andStaysNearTheLimit() {
        fill(10, 1, space -> false);

        // The ledger lets 32 MiB wait for the lane, and these are 20.
        for (int step = 1; step <= 200; step++) {
            store.log(0).add(step(100, 0));
            store.shareRoom(space -> false);
            store.trim(snapshot, 0);
        }
        drain(jobs);
        drain(sequels);

        assertThat(store.bytes).isLessThan(2 * SMALL.bytes());
    }

    @ParameterizedTest(name = "with room for one copy: {0}")
    @ValueSource(booleans = {true, false})
    void aBurstOnAFullDiskCostsOnlyItsOwnEvents(boolean roomForOneCopy) {
        fill(10, 1, space -> false);
        store.keepWithin(bytes -> false, bytes -> roomForOneCopy);
        for (int step = 0; step < 60; step++) {
            store.log(0).add(step(100, 0));
            store.shareRoom(space -> false);
            store.trim(snapshot, 0);
            settle();
        }
        assertThat(checkedReadStart(QUIET)).isZero();
        assertThat(store.bytes < SMALL.bytes()).isEqualTo(roomForOneCopy);

        store.keepWithin(bytes -> true, bytes -> true);
        store.shareRoom(space -> false);
        assertOnlyTheFloodHasAGap();
        assertThat(store.bytes).isLessThan(SMALL.bytes());
    }

    @Test
    void aFloodInAnotherShardLeavesAnOpenFileAndTheFloorAlone() {
        store.log(1).add(step(0, 1).toBuilder().removeRuns(0).build());
        store.log(1).sync();
        snapshot = 0;

        for (int step = 0; step < 3; step++) {
            store.log(0).add(step(9000, 0));
            store.shareRoom(space -> false);
            store.trim(snapshot, 0);
            settle();
        }

        assertThat(store.log(1).firstGap(0)).isEqualTo(1);
        assertThat(store.floor()).isZero();
        assertThat(store.bytes).isLessThan(SMALL.bytes());
    }

    @Test
    void aStartInTheMiddleOfABurstGivesUpNoEventThatAReplayWillBring() {
        fill(20, 1, space -> false);
        store.log(0).add(step(5000, 0));
        settle();

        assertThat(start().floor()).isZero();
    }

    @Test
    void aFileInPiecesIsThinnedToo() {
        EventRecord step = step(5000, 1500);
        String name = PieceFile.nameOf(0, step);
        Pieces.of(step).forEach(piece -> PieceFile.append(disk, name, piece));
        store.recover(name);

        store.shareRoom(space -> false);
        settle();
        handOver();

        assertOnlyTheFloodHasAGap();
    }

    @Test
    void aReaderWithoutACursorStartsPastTheGapThoughOlderRecordsShowNone() {
        var first = EventRecord.newBuilder().setThrough(++snapshot);
        store.log(0).add(first.addRuns(run(QUIET, 600)).build());
        fill(20, 0, space -> false);
        long start = checkedReadStart(FLOOD);

        assertThat(oldestOf(FLOOD)).isPositive().isEqualTo(start);
        handOver();
        assertThat(oldestOf(FLOOD)).isEqualTo(start);
        assertThat(oldestOf(QUIET)).isZero();
    }

    @Test
    void aDeletedSpacesEventsGoFirst() {
        fill(6, 12, space -> space == 1);

        assertOnlyTheFloodHasAGap();
    }

    @Test
    void fetchingWaitsWhileItIsBehind() {
        for (int step = 0; step < 75; step++) {
            store.log(0).add(step(98, 1));
        }
        settle();

        store.shareRoom(space -> false);
        assertThat(store.hasRoomToFetch()).isFalse();
        settle();
        assertThat(store.hasRoomToFetch()).isTrue();
    }

    private void fill(int furtherOfFlood, int ofQuiet, IntPredicate deleted) {
        for (int step = 0; step < 400; step++) {
            store.log(0).add(step(furtherOfFlood, ofQuiet));
            store.log(0).sync();
            store.shareRoom(deleted);
            settle();
        }
    }

    private long oldestOf(String channel) {
        return read(channel, 0, true).getKeptAfter();
    }

    private ShardEvents read(String channel, long after, boolean seeksOldest) {
        var ask = EventsAsk.newBuilder()
                .setChannel(channel)
                .setSeeksOldest(seeksOldest)
                .setMostBytes(4 << 20)
                .addShards(EventsFrom.newBuilder().setAfter(after));
        List<EventsResult> results = new ArrayList<>();
        new EventServer(store, this::copy).read(ask.build(), shard -> store.expiredThrough(), results::add);
        settle();
        return results.get(0).getShards(0);
    }

    private void assertOnlyTheFloodHasAGap() {
        settle();
        assertThat(checkedReadStart(QUIET)).isZero();
        assertThat(checkedReadStart(FLOOD)).isPositive();
    }

    /** Returns the end of the last gap that a reader is told of. It must get all later events. */
    private long checkedReadStart(String channel) {
        long start = 0;
        ByteString events = ByteString.EMPTY;
        for (long after = 0; after < snapshot; ) {
            ShardEvents found = read(channel, after, false);
            assertThat(found.getUnexpired()).isFalse();
            start = Math.max(start, found.getKeptAfter());
            after = Math.max(start, found.getThrough());
            events = events.concat(found.getEvents());
        }
        assertThat(events.equals(ByteString.copyFrom(
                        made.get(channel).tailMap(start, false).values())))
                .isTrue();
        return start;
    }

    private void handOver() {
        var peer = new EventServer(new EventStore(disk, SMALL), this::copy);
        disk = new SimDisk();
        var asks = new ArrayDeque<RecordsAsk>();
        var repair = new EventRepair(new EventStore(disk, SMALL), this::copy, () -> 0, (node, ask) -> asks.add(ask));
        repair.tick(snapshot);
        while (!asks.isEmpty()) {
            peer.read(asks.remove(), chunk -> repair.onChunk("peer", chunk));
        }
        store = start();
    }

    private EventCopy copy(int shard) {
        return shard == 0 ? new EventCopy(snapshot, snapshot, List.of("peer")) : null;
    }

    private EventStore start() {
        jobs.clear();
        sequels.clear();
        var started = new EventStore(disk, SMALL);
        started.useLane((job, then) -> {
            jobs.add(() -> {
                job.run();
                sequels.add(then);
            });
        });
        return started;
    }

    private static void drain(ArrayDeque<Runnable> tasks) {
        for (int left = tasks.size(); left > 0; left--) {
            tasks.remove().run();
        }
    }

    private void settle() {
        while (!jobs.isEmpty() || !sequels.isEmpty()) {
            (jobs.isEmpty() ? sequels : jobs).remove().run();
        }
    }

    private EventRecord step(int furtherOfFlood, int ofQuiet) {
        var step = EventRecord.newBuilder().setAfter(snapshot).setThrough(++snapshot);
        step.addRuns(run(FLOOD, 1 + furtherOfFlood));
        return (ofQuiet == 0 ? step : step.addRuns(run(QUIET, ofQuiet)))
                .setFormat(DiskFormat.CURRENT)
                .build();
    }

    private EventRun run(String channel, int count) {
        var events = EventList.newBuilder();
        for (int event = 0; event < count; event++) {
            events.addEventsBuilder().setId(event + " of " + snapshot).setFence("f".repeat(1000));
        }
        ByteString encoded = events.build().toByteString();
        made.get(channel).put(snapshot, encoded);
        return EventRun.newBuilder()
                .setSnapshot(snapshot)
                .setChannel(channel)
                .setEvents(encoded)
                .build();
    }
}
