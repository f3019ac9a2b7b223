package io.starling.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.feed.FakeShards.Row;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedRows;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
    private static final List<String> LEDGERS = List.of("a", "b", "c");
    private static final int LONG_LABELS_BYTES = 8_000;
    private static final ByteString FILLER = ByteString.copyFrom(new byte[LONG_LABELS_BYTES]);

    private final Map<Long, List<Row>> truth = new HashMap<>();
    private final Map<Long, Held> regions = new TreeMap<>();
    private final List<Long> fed = new ArrayList<>();
    private final List<Long> reached = new ArrayList<>();
    private World world;
    private SplittableRandom random;
    private FakeShards shards;
    private FeedReader reader;
    private long snapshot = 1_000_000;
    private long announced;
    private long lastId;
    private int checked;
    private int changesPerCut = 20;
    private long mostQueuedBytes = 128 << 20;
    private long ledgerHeapBytes = 4L << 30;
    private boolean loads = true;
    private int largestMessage;
    private long sentBytes;
    private long changesBytes;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void regionsMatchTheLedgerThroughLossFailoversAndOverlaps(long seed) {
        start(seed);
        world.network().loss(0.02);
        for (int cut = 0; cut < 500; cut++) {
            if (cut % 40 == 0) {
                onHost(() -> reader.onView(view()));
            }
            if (cut % 25 == 0) {
                onHost(this::replaceRegion);
            }
            cut();
        }
        world.network().loss(0);
        cutFor(150);

        assertThat(checked).isGreaterThan(500);
        assertThat(regions.values()).isNotEmpty().allMatch(region -> region.ready && !region.lost);
        assertThat(announced).isEqualTo(snapshot);
    }

    /** Sources overlap while they change, and contents overtake changes or trail them. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void regionsMatchTheLedgerWhileLinksStallAndCopiesAreReplaced(long seed) {
        start(seed);
        for (int cut = 0; cut < 2_000; cut++) {
            String ledger = LEDGERS.get(random.nextInt(LEDGERS.size()));
            switch (random.nextInt(100)) {
                case 0, 1, 2 -> onHost(() -> reader.onView(view()));
                case 3, 4, 5 -> onHost(this::replaceRegion);
                case 6, 7 -> world.network().lengthen(ledger, "host", World.millis(random.nextInt(400)));
                case 8 -> world.network().cut(ledger, "host");
                case 9, 10 -> shards.replace(random.nextInt(Shards.COUNT), snapshot + 1);
                case 11, 12 -> mendLinks();
                default -> {}
            }
            cut();
        }
        mendLinks();
        cutFor(150);

        assertThat(checked).isGreaterThan(500);
        assertThat(regions.values()).isNotEmpty().allMatch(region -> region.ready && !region.lost);
        assertThat(announced).isEqualTo(snapshot);
    }

    /** A shard takes many runs, which are ordered twice, come late and wait at the host. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void regionsMatchTheLedgerWhileLargeShardsLoadOverFullLinks(long seed) {
        start(seed);
        changesPerCut = 1 + (int) (seed % 3);
        shards.changedShards = 2;
        shards.changedSlots = 100;
        shards.slots = shards.changedSlots;
        shards.labelsFiller = FILLER;
        shards.cut(snapshot, 2_000);
        truth.put(snapshot, List.copyOf(shards.rows.values()));
        for (int cut = 0; cut < 1_500; cut++) {
            String ledger = LEDGERS.get(random.nextInt(LEDGERS.size()));
            switch (random.nextInt(100)) {
                case 0, 1, 2, 3, 4 -> onHost(() -> reader.onView(view()));
                case 5, 6 -> onHost(this::replaceRegion);
                case 7, 8, 9 -> world.network().capacity(ledger, random.nextInt(3, 100));
                case 10 -> world.network().hold(ledger, "host");
                case 11, 12, 13, 14 -> world.network().heal();
                case 15 -> shards.replace(random.nextInt(4), snapshot + 1);
                case 16, 17, 18 -> onHost(reader::shedRows);
                case 19, 20, 21 -> loads = random.nextInt(4) > 0;
                default -> {}
            }
            cut();
        }
        loads = true;
        world.network().heal();
        LEDGERS.forEach(ledger -> world.network().capacity(ledger, 1_000));
        cutFor(150);

        assertThat(regions.values()).isNotEmpty().allMatch(region -> region.ready);
        assertThat(announced).isEqualTo(snapshot);
    }

    /** So sources merge different stretches, and one's contents may be far ahead of another's changes. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void regionsMatchTheLedgerWhileEachCopyLagsByItself(long seed) {
        Map<String, LaggingCopy> copies = new TreeMap<>();
        LEDGERS.forEach(ledger -> copies.put(ledger, new LaggingCopy(drawShards(seed))));
        start(seed, ledger -> copies.get(ledger).shards);
        shards = drawShards(seed);
        changesPerCut = 1 + (int) (seed % 5);
        for (int cut = 0; cut < 1_500; cut++) {
            String ledger = LEDGERS.get(random.nextInt(LEDGERS.size()));
            switch (random.nextInt(100)) {
                case 0, 1, 2, 3, 4 -> onHost(() -> reader.onView(view()));
                case 5, 6 -> onHost(this::replaceRegion);
                case 7, 8 -> world.network().capacity(ledger, random.nextInt(3, 100));
                case 9 -> world.network().lengthen(ledger, "host", World.millis(random.nextInt(200)));
                case 10 -> world.network().hold(ledger, "host");
                case 11 -> world.network().hold("host", ledger);
                case 12 -> world.network().cut(ledger, "host");
                case 13, 14, 15, 16, 17 -> mendLinks();
                case 18, 19, 20 -> copies.get(ledger).forgetHistory(random.nextInt(2));
                case 21, 22, 23, 24, 25 -> copies.get(ledger).stall(random.nextInt(50));
                case 26 -> onHost(reader::shedRows);
                case 27, 28 -> loads = random.nextInt(4) > 0;
                default -> {}
            }
            cut();
            copies.values().forEach(copy -> copy.follow(fed, changesPerCut));
        }
        loads = true;
        mendLinks();
        LEDGERS.forEach(ledger -> world.network().capacity(ledger, 1_000));
        for (int cut = 0; cut < 300; cut++) {
            cut();
            copies.values().forEach(copy -> copy.follow(fed, changesPerCut));
        }
        world.runFor(World.millis(10));

        assertThat(regions.values()).isNotEmpty().allMatch(region -> region.ready);
        assertThat(announced).isEqualTo(snapshot);
    }

    @Test
    void aSilentSourceIsLeftWithinATenthOfASecond() {
        startWithRegion();
        world.network().cut("a", "host");
        cutFor(10);

        assertThat(announced).isEqualTo(snapshot);
    }

    @Test
    void aSilentSourceIsLeftAlsoWhileItsCopiesMoveAwayOneByOne() {
        startWithRegion();
        onHost(() -> reader.onView(viewWithCopiesMovedOffA(0)));
        cutFor(10);
        world.network().cut("a", "host");
        for (int moved = 1; moved <= 5; moved++) {
            cutFor(3);
            View view = viewWithCopiesMovedOffA(moved);
            onHost(() -> reader.onView(view));
        }

        assertThat(announced).isEqualTo(snapshot);
    }

    @Test
    void aSourceThatHasMissedTheEndOfItsSessionSpoilsNoNewRegion() {
        startWithRegion();
        world.network().cut("host", "a");
        world.network().hold("a", "host");
        cutFor(20);
        world.network().heal();
        List.of("b", "c").forEach(ledger -> world.network().lengthen(ledger, "host", World.millis(2)));

        onHost(this::replaceRegion);
        cutFor(20);

        assertThat(regions.get(lastId).ready).isTrue();
        assertThat(announced).isEqualTo(snapshot);
    }

    @Test
    void aSourceThatHasMissedTheEndOfItsSessionSoonStopsSending() {
        startWithRegion();
        world.network().cut("host", "a");
        world.network().hold("a", "host");
        cutFor(20);
        world.network().heal();
        cutFor(5);
        long sentBytes = world.network().bytesFrom("a");

        cutFor(10);

        assertThat(world.network().bytesFrom("a")).isEqualTo(sentBytes);
        assertThat(announced).isEqualTo(snapshot);
    }

    @Test
    void aRegionLoadsWhileItsHostWaitsForOtherShards() {
        startWithRegion();
        world.network().cut("a", "host");
        cutFor(3);
        long stuckAt = announced;
        Held region = new Held(new Box(0, 0, 9, 9));
        onHost(() -> open(region));
        cutFor(3);

        assertThat(announced).isEqualTo(stuckAt);
        assertThat(region.rows).isNotEmpty();
        assertThat(region.ready).isFalse();
        cutFor(30);
        assertThat(region.ready).isTrue();
    }

    @Test
    void aHostThatResumesPassesOverTheSnapshotsThatItGetsAsOne() {
        startWithRegion();
        world.network().cut("a", "host");
        cutFor(5);
        int checkedBefore = checked;
        world.network().heal();
        cutFor(5);

        assertThat(announced).isEqualTo(snapshot);
        assertThat(checked - checkedBefore).isBetween(1, 5);
    }

    @ParameterizedTest(name = "{0} cuts late")
    @ValueSource(ints = {10, 30, 55})
    void aLateHostReachesOnlyAFewAnchorsOfItsBacklog(int cuts) {
        startWithRegion();
        world.node("host").pause();
        cutFor(cuts);
        reached.clear();
        world.node("host").resume();
        world.runFor(World.millis(5));

        assertThat(reached).hasSizeBetween(1, 5).endsWith(snapshot);
        assertThat(reached.subList(0, reached.size() - 1)).allMatch(Snapshots::isAnchor);
    }

    @Test
    void aHostThatResumesShowsNoMarkBeforeItWasSet() {
        startWithRegion();
        Box box = regions.get(lastId).box;
        changesPerCut = 0;
        // One of them is the source of the object's shard.
        for (String node : LEDGERS) {
            world.network().cut(node, "host");
            shards.put(
                    new Row(0, "car", box.west(), box.south(), 1, snapshot, snapshot + 25_000, ByteString.EMPTY, true));
            cutFor(4);
            shards.markExpired(0);
            world.network().heal();
            cutFor(5);
            assertThat(announced).isEqualTo(snapshot);
        }
    }

    @Test
    void aRegionLoadsAnewWhenItsChangesAreForgotten() {
        startWithRegion();
        world.network().isolate(List.of("host"));
        cutFor(1_200);
        world.network().heal();
        cutFor(150);

        assertThat(regions.values()).singleElement().matches(region -> !region.lost);
        assertThat(announced).isEqualTo(snapshot);
    }

    @Test
    void aHostThatLostItsRegionsIsSentNoChangesAsOldAsThose() {
        startWithOneSource(6_400);
        onHost(() -> reader.lose(lastId));
        regions.remove(lastId);
        cutFor(2);
        putCars(6_400);
        cutFor(200);
        changesBytes = 0;

        onHost(this::replaceRegion);
        cutFor(20);

        assertThat(changesBytes).isZero();
        assertThat(regions.get(lastId).ready).isTrue();
    }

    @Test
    void aHostThatLacksOneShardLoadsOnlyThat() {
        startWithOneSource(6_400);
        putCars(6_400);
        Held region = regions.get(lastId);
        region.puts = 0;

        shards.replace(7, snapshot + 1);
        cutFor(5);

        assertThat(announced).isEqualTo(snapshot);
        assertThat(region.lost).isFalse();
        assertThat(region.puts).isEqualTo(6_400 / Shards.COUNT - 1);
    }

    @Test
    void aLateHostGetsEachObjectOnce() {
        startWithOneSource(5 * Shards.COUNT);
        changesPerCut = 100;
        cutFor(20);
        world.network().isolate(List.of("host"));
        cutFor(100);
        changesPerCut = 0;
        regions.get(lastId).puts = 0;

        world.network().heal();
        cutFor(100);

        assertThat(announced).isEqualTo(snapshot);
        assertThat(regions.get(lastId).puts).isBetween(1, 5 * Shards.COUNT);
    }

    @Test
    void aHostMissesNoSnapshotWhenItsRegionsChange() {
        startWithRegion();
        world.network().delay(World.millis(15), World.millis(25));
        cutFor(10);
        fed.clear();

        for (int change = 0; change < 10; change++) {
            onHost(this::replaceRegion);
            cutFor(20);
        }

        assertThat(regions.values()).hasSize(4).allMatch(region -> region.ready);
        assertThat(reached).containsAll(fed.subList(0, fed.size() - 4));
    }

    @Test
    void aLostSourcesShardsJoinTheSessionsThatThereAre() {
        startWithRegion();
        List<String> renewed = new ArrayList<>();
        world.network().tap((from, to, message) -> {
            if (message.getFeed().getSubscribe().getSinceCount() > 0) {
                renewed.add(to.node());
            }
            return message;
        });

        world.network().cut("a", "host");
        cutFor(60);

        assertThat(announced).isEqualTo(snapshot);
        assertThat(renewed).isEmpty();
    }

    @Test
    void linksThatAreLateBySecondsCarryUnderTwiceTheUsual() {
        startWithoutChanges(5 * Shards.COUNT);
        changesPerCut = 100;
        onHost(() -> open(new Held(new Box(0, 0, 9, 9))));
        cutFor(20);
        sentBytes = 0;
        cutFor(500);
        long usualBytes = sentBytes;

        world.network().delay(World.millis(500), World.millis(1_000));
        cutFor(500);
        assertThat(sentBytes - usualBytes).isLessThan(2 * usualBytes);
        assertThat(snapshot - announced).isLessThan(2_000_000);

        world.network().delay(World.millis(1), World.millis(2));
        cutFor(150);
        assertThat(announced).isEqualTo(snapshot);
        assertThat(regions.get(lastId).lost).isFalse();
    }

    @ParameterizedTest(name = "{0} ms each way")
    @ValueSource(ints = {150, 400})
    void aHostWaitsForTheFirstAnswerOfSourcesThatAreAllFar(int eachWayMs) {
        startWithOneSource(640);
        changesPerCut = 20;
        world.node("a").pause();
        for (String ledger : LEDGERS) {
            world.network().lengthen(ledger, "host", World.millis(eachWayMs));
            world.network().lengthen("host", ledger, World.millis(eachWayMs));
        }
        cutFor(50);
        world.node("a").resume();
        cutFor(250);

        for (int cut = 0; cut < 1_500; cut++) {
            cut();
            assertThat(snapshot - announced).isLessThan(4_000L * eachWayMs);
        }
        assertThat(regions.get(lastId).lost).isFalse();
    }

    @Test
    void objectsThatShareLongLabelsCostLittleMoreThanOthers() {
        startWithoutChanges(5_000);
        putAll(5_000, 0, key -> 0);
        onHost(() -> open(new Held(new Box(0, 0, 4, 9))));
        onHost(() -> open(new Held(new Box(5, 0, 9, 9))));
        cutFor(10);
        putAll(5_000, 9, key -> 0);
        cutFor(2);

        assertThat(regions.get(lastId).rows).hasSize(5_000);
        assertThat(sentBytes).isLessThan(5_000L * LONG_LABELS_BYTES / 20);
    }

    @ParameterizedTest(name = "loss {0}")
    @ValueSource(doubles = {0, 0.1})
    void aShardOfAnySizeIsLoadedInBoundedMessagesWhileItChanges(double loss) {
        startWithoutChanges(64 * 1_000);
        for (int slot = 0; slot < 1_000; slot++) {
            shards.put(withLongLabels(slot * Shards.COUNT, slot % 10, slot));
        }
        cut();
        world.network().loss(loss);
        world.network().delay(World.millis(4), World.millis(8));
        onHost(() -> open(new Held(new Box(0, 0, 8, 9))));
        for (int cut = 0; cut < 500 && !regions.get(lastId).ready; cut++) {
            shards.put(withLongLabels(random.nextInt(1_000) * Shards.COUNT, random.nextInt(10), cut));
            cut();
        }

        assertThat(checked).isPositive();
        assertThat(largestMessage).isLessThan(3 << 20);
    }

    @Test
    void aSnapshotOfManyMegabytesComesInBoundedMessages() {
        startWithoutChanges(6_000);
        onHost(() -> open(new Held(new Box(0, 0, 9, 9))));
        cutFor(10);
        putAll(6_000, 0, key -> key);
        cutFor(5);

        assertThat(announced).isEqualTo(snapshot);
        assertThat(regions.get(lastId).rows).hasSize(6_000);
        assertThat(largestMessage).isLessThan(2 << 20);
    }

    @Test
    void moreLabelsThanALedgerNodeCanHoldComeAFewShardsAtATime() {
        startWithOneSource(10_000);
        putAll(10_000, 0, key -> key);
        cutFor(30);

        assertThat(regions.get(lastId).lost).isFalse();
        assertThat(regions.get(lastId).rows).hasSize(10_000);
        assertThat(announced).isEqualTo(snapshot);
    }

    @Test
    void aSmallLedgerNodeGathersFewLabelsAtOnce() {
        ledgerHeapBytes = 128 << 20;
        startWithOneSource(1_000);
        int[] pending = new int[1];
        int[] mostPending = new int[1];
        world.network().tap((from, to, message) -> {
            FeedData data = message.getFeed().getData();
            pending[0] += data.getChanges().size();
            mostPending[0] = Math.max(mostPending[0], pending[0]);
            pending[0] = data.getContinued() ? pending[0] : 0;
            return message;
        });
        putAll(1_000, 0, key -> key);
        cutFor(30);

        assertThat(announced).isEqualTo(snapshot);
        assertThat(regions.get(lastId).rows).hasSize(1_000);
        assertThat(mostPending[0]).isBetween(1, 2 << 20);
    }

    @Test
    void aShardIsLoadedAnewRatherThanSentMoreLabelsOfOneShardThanALedgerNodeCanHold() {
        startWithOneSource(10_000 * Shards.COUNT);
        for (int slot = 0; slot < 10_000; slot++) {
            shards.put(withLongLabels(slot * Shards.COUNT, 0, slot));
        }
        cutFor(100);

        assertThat(announced).isEqualTo(snapshot);
        assertThat(regions.get(lastId).rows).hasSize(10_000);
        assertThat(changesBytes).isLessThan(1 << 20);
        assertThat(largestMessage).isLessThan(2 << 20);
    }

    @Test
    void aHostThatTakesNothingIsSentABoundedAmountAndCatchesUp() {
        startWithoutChanges(500);
        onHost(() -> open(new Held(new Box(0, 0, 9, 9))));
        cutFor(10);
        world.node("host").pause();
        for (int cut = 0; cut < 15; cut++) {
            putAll(500, 0, key -> key + (int) snapshot);
        }
        assertThat(sentBytes).isLessThan(LEDGERS.size() * (14L << 20));
        world.node("host").resume();
        cutFor(30);

        assertThat(announced).isEqualTo(snapshot);
        assertThat(regions.get(lastId).lost).isFalse();
    }

    @Test
    void aHostThatWasLongAwayCatchesUpInSlicesAndStaysWithItsSources() {
        startWithoutChanges(6_400);
        onHost(() -> open(new Held(new Box(0, 0, 9, 9))));
        cutFor(10);
        changesPerCut = 6_000;
        LEDGERS.forEach(ledger -> world.network().cut(ledger, "host"));
        world.node("host").pause();
        cutFor(100);
        List<Long> slices = new ArrayList<>();
        List<String> subscribed = new ArrayList<>();
        world.network().tap((from, to, message) -> {
            if (from.node().equals("a") && message.getFeed().getData().getSkipTo() != 0) {
                slices.add(message.getFeed().getData().getSkipTo());
            } else if (message.getFeed().hasSubscribe()) {
                subscribed.add(to.node());
            }
            return message;
        });
        world.network().heal();
        cut();
        world.node("host").resume();
        cutFor(15);

        assertThat(announced).isEqualTo(snapshot);
        assertThat(slices).hasSizeGreaterThan(2);
        assertThat(subscribed).containsExactlyInAnyOrderElementsOf(LEDGERS);
    }

    @Test
    void labelsThatChangeTogetherReachARegionInSlices() {
        int objects = 100_000;
        startWithOneSource(objects);
        Held region = regions.get(lastId);

        for (String labels : List.of("marked", "expired")) {
            region.mostPutsAtOnce = 0;
            ByteString text = ByteString.copyFromUtf8(labels);
            for (int key = 0; key < objects; key++) {
                shards.put(new Row(key, "id-" + key, 0, 0, snapshot, snapshot, ObjectState.NEVER, text, true));
            }
            cutFor(3);
        }

        assertThat(region.mostPutsAtOnce).isBetween(1, objects / 2);
    }

    @Test
    void aSmallHostIsSentLittleThatItHasNotApplied() {
        mostQueuedBytes = 8 << 20;
        startWithoutChanges(4_000);
        putAll(4_000, 0, key -> key);
        loads = false;
        onHost(() -> open(new Held(new Box(0, 0, 9, 9))));
        cutFor(30);
        assertThat(sentBytes).isBetween(1L << 20, 5L << 20);

        loads = true;
        cutFor(30);
        assertThat(regions.get(lastId).ready).isTrue();
    }

    @Test
    void aRegionKeepsNoLargeBufferOfRowsThatItHasApplied() {
        var object = new ObjectState();
        object.idBytes = new byte[8];
        object.idLength = object.idBytes.length;
        object.labels = ByteString.copyFrom(new byte[1 << 20]);
        ByteString piece = RegionFeedTest.piece(sorter -> sorter.putNamed(0, sorter.addNamed(object, 1, true)));
        long[] through = new long[Shards.COUNT];
        var feed = new RegionFeed(Box.GLOBE, 1, through);
        for (int shard = 0; shard < 8; shard++) {
            through[shard] = 1;
            feed.addContents(FeedRows.newBuilder()
                    .setShard(shard)
                    .setSnapshot(1)
                    .setNextSlot(1)
                    .setRows(piece)
                    .build());
        }
        List<ObjectState> given = new ArrayList<>();
        feed.loadUpTo(1);
        feed.load(Long.MAX_VALUE, new RegionSink() {
            @Override
            public void put(ObjectState row) {
                assertThat(row.idBytes.length).as("the buffer of one piece").isLessThan(2 << 20);
                given.add(row);
            }

            @Override
            public void remove(int key) {}

            @Override
            public void removeIf(IntPredicate key) {}
        });

        assertThat(given).hasSize(8).allMatch(row -> row.idBytes.length == 0 && row.labels == null);
    }

    @Test
    void norDoesItsQueue() {
        var queue = new RowQueue();
        var rows = new Bytes(new byte[2 << 20], 0, 2 << 20);
        for (int i = 0; i < 8; i++) {
            assertThat(queue.add(Piece.Kind.CHANGES, 1, 1, rows).capacityBytes())
                    .isLessThan(2 * rows.to());
        }
        while (queue.firstThrough(1) != null) {
            queue.removeFirst();
        }

        assertThat(queue.bytes()).isZero();
        assertThat(queue.add(Piece.Kind.CHANGES, 2, 1, new Bytes(rows.array(), 0, 1))
                        .capacityBytes())
                .isLessThan(1 << 20);
    }

    private void putCars(int keys) {
        for (int key = 0; key < keys; key++) {
            shards.put(new Row(
                    key, "id-" + key, key % 10, 0, snapshot, snapshot, ObjectState.NEVER, ByteString.EMPTY, true));
        }
        cut();
    }

    private void startWithoutChanges(int keys) {
        start(1);
        changesPerCut = 0;
        shards.slots = keys / Shards.COUNT + 1;
        world.network().tap((from, to, message) -> {
            largestMessage = Math.max(largestMessage, message.getSerializedSize());
            sentBytes += message.getSerializedSize();
            changesBytes += message.getFeed().getData().getChanges().size();
            return message;
        });
        onHost(() -> reader.onView(view()));
    }

    private void startWithOneSource(int keys) {
        startWithoutChanges(keys);
        Shard inOneOrder = Shard.newBuilder().addAllReplicas(LEDGERS).build();
        reader.onView(View.newBuilder()
                .addAllShards(Collections.nCopies(Shards.COUNT, inOneOrder))
                .build());
        onHost(() -> open(new Held(new Box(0, 0, 9, 9))));
        cutFor(10);
        assertThat(regions.get(lastId).ready).isTrue();
    }

    private void putAll(int keys, int lon, IntUnaryOperator labelsOfKey) {
        for (int key = 0; key < keys; key++) {
            shards.put(withLongLabels(key, lon, labelsOfKey.applyAsInt(key)));
        }
        cut();
    }

    private Row withLongLabels(int key, int lon, int labels) {
        ByteString text = ByteString.copyFromUtf8("%08x".formatted(labels)).concat(FILLER);
        return new Row(key, "id-" + key, lon, 0, snapshot, snapshot, ObjectState.NEVER, text, true);
    }

    private void startWithRegion() {
        start(1);
        onHost(() -> reader.onView(view()));
        onHost(this::replaceRegion);
        cutFor(20);
        assertThat(regions.values()).singleElement().matches(region -> region.ready);
    }

    /** Those of one seed go through the same changes. With an odd one, a shard takes many runs. */
    private static FakeShards drawShards(long seed) {
        var drawn = new FakeShards(new SplittableRandom(~seed));
        drawn.changedShards = 2;
        drawn.slots = seed % 2 == 0 ? 10 : 100;
        drawn.changedSlots = drawn.slots;
        drawn.labelsFiller = seed % 2 == 0 ? ByteString.EMPTY : FILLER;
        drawn.cut(1, 2_000);
        return drawn;
    }

    private void start(long seed) {
        start(seed, ledger -> shards);
    }

    private void start(long seed, Function<String, FakeShards> byLedger) {
        world = new World(seed);
        random = new SplittableRandom(seed);
        shards = new FakeShards(random);
        for (String name : LEDGERS) {
            world.node(name).heapBytes(ledgerHeapBytes);
            world.node(name).boot().spawn(Address.LEDGER, env -> {
                FeedPublisher publisher = new FeedPublisher(env);
                byLedger.apply(name).attach(publisher, 0);
                return new FeedActor(publisher);
            });
        }
        world.node("host").boot().spawn(Address.FIRST_HOST, env -> {
            reader = new FeedReader(env, mostQueuedBytes, () -> regions.values().forEach(region -> region.lost = true));
            return new Actor() {
                @Override
                public void onMessage(Address from, Envelope message) {
                    reader.onMessage(from, message.getFeed());
                    env.recycle(message);
                }

                @Override
                public void onIdle() {
                    advance();
                }
            };
        });
    }

    private void mendLinks() {
        world.network().heal();
        LEDGERS.forEach(ledger -> world.network().lengthen(ledger, "host", 0));
    }

    private void onHost(Runnable task) {
        task.run();
        advance();
    }

    private void cutFor(int cuts) {
        for (int i = 0; i < cuts; i++) {
            cut();
        }
    }

    private void cut() {
        snapshot = Snapshots.next(snapshot, snapshot + 10_000);
        fed.add(snapshot);
        shards.cut(snapshot, changesPerCut);
        truth.put(snapshot, List.copyOf(shards.rows.values()));
        world.runFor(World.millis(10));
    }

    private View view() {
        View.Builder view = View.newBuilder();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            List<String> replicas = new ArrayList<>(LEDGERS);
            Collections.rotate(replicas, random.nextInt(3));
            view.addShards(Shard.newBuilder().addAllReplicas(replicas));
        }
        return view.build();
    }

    /** Half of the shards were read from that node at first. */
    private static View viewWithCopiesMovedOffA(int moved) {
        View.Builder view = View.newBuilder();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            boolean onA = shard >= moved && shard < Shards.COUNT / 2;
            view.addShards(Shard.newBuilder().addAllReplicas(onA ? LEDGERS : List.of("b", "c")));
        }
        return view.build();
    }

    private void replaceRegion() {
        if (regions.remove(lastId - 3) != null) {
            reader.close(lastId - 3);
        }
        open(new Held(new Box(random.nextInt(5), random.nextInt(5), random.nextInt(5, 10), random.nextInt(5, 10))));
    }

    private void open(Held region) {
        regions.put(++lastId, region);
        region.feed = reader.open(lastId, region.box);
    }

    private void advance() {
        for (long next = reader.next(); next != 0; next = reader.next()) {
            for (Held region : regions.values()) {
                if (region.feed.isFilledBy(next)) {
                    region.reach(next);
                    region.ready = true;
                }
            }
            check(next);
        }
        for (Held region : regions.values()) {
            while (loads && region.feed.canLoad()) {
                region.feed.load(10_000, region);
            }
        }
        reader.endTurn();
    }

    private void check(long at) {
        assertThat(at).isGreaterThan(announced);
        announced = at;
        reached.add(at);
        for (Held region : regions.values()) {
            if (region.ready && !region.lost) {
                region.rows.values().removeIf(row -> !row.presentAt(at));
                assertThat(region.rows.values().stream().map(Row::describe).toList())
                        .isEqualTo(truth.get(at).stream()
                                .filter(row -> row.presentAt(at) && region.box.contains(row.lon(), row.lat()))
                                .map(Row::describe)
                                .toList());
                checked++;
            }
        }
    }

    private static final class Held implements RegionSink {
        final Box box;
        int puts;
        int mostPutsAtOnce;
        final Map<Integer, Row> rows = new TreeMap<>();
        RegionFeed feed;
        boolean ready;
        boolean lost;

        Held(Box box) {
            this.box = box;
        }

        void reach(long snapshot) {
            while (feed.isFarFrom(snapshot)) {
                count(() -> feed.approach(snapshot, this));
            }
            count(() -> feed.reach(snapshot, this));
        }

        private void count(Runnable step) {
            int before = puts;
            step.run();
            mostPutsAtOnce = Math.max(mostPutsAtOnce, puts - before);
        }

        @Override
        public void put(ObjectState object) {
            puts++;
            assertThat(object.idLength > 0 || rows.containsKey(object.key)).isTrue();
            String id = object.idLength == 0
                    ? rows.get(object.key).id()
                    : ByteString.copyFrom(object.idBytes, object.idOffset, object.idLength)
                            .toStringUtf8();
            ByteString labels = object.labels == null ? rows.get(object.key).labels() : object.labels;
            rows.put(
                    object.key,
                    new Row(
                            object.key,
                            id,
                            object.lonE7,
                            object.latE7,
                            object.seq,
                            object.reported,
                            object.expires,
                            labels,
                            true));
        }

        @Override
        public void remove(int key) {
            rows.remove(key);
        }

        @Override
        public void removeIf(IntPredicate key) {
            rows.keySet().removeIf(key::test);
        }
    }
}
