package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.queries.Callers.square;
import static io.starling.cluster.queries.Callers.watchMany;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.memory.NodeMemory;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class HostMemoryTest {
    private static final int MIDDLE = Town.STEPS * Town.STEP_E7 / 2;

    private final Callers callers = new Callers();

    @Test
    void largeFirstResultsWaitForTheGatewayAndEndNoSession() {
        Rig rig = new Rig(1, OBJECTS);
        rig.town.lengthenTags(OBJECTS);
        rig.changesPerCut = 0;
        CheckingSubscriber bystander = watchMany(rig, true);
        Set<Long> sessions = new HashSet<>();
        rig.world.network().tap((from, to, message) -> {
            if (message.hasRegion()) {
                sessions.add(message.getRegion().getSession());
            }
            return message;
        });
        CheckingSubscriber heavy = new CheckingSubscriber(rig, true);
        for (int i = 0; i < 200; i++) {
            heavy.watch("q" + i, nearest(MIDDLE / 2 + i, 1000, 500), false, 0);
        }
        rig.world.network().hold("h0", Rig.GATEWAY);
        rig.world.runFor(millis(300));
        rig.world.network().heal();

        assertThat(rig.world.runUntil(() -> heavy.allFresh() && bystander.allFresh(), millis(2000)))
                .isTrue();
        assertThat(heavy.bytes).isGreaterThan(32 << 20);
        assertThat(sessions).hasSize(Rig.HOSTS.size());
    }

    @Test
    void aSmallWatchDoesNotWaitBehindLargeOnes() {
        Rig rig = withLongTags();
        CheckingSubscriber heavy = new CheckingSubscriber(rig, true);
        for (int i = 0; i < 500; i++) {
            heavy.watch("q" + i, nearest(MIDDLE / 2 + i, 1000, 500), false, 0);
        }
        rig.world.runFor(millis(100));
        CheckingSubscriber rider = new CheckingSubscriber(rig, true);
        rider.watch("rider", nearest(MIDDLE / 2, 1, 500), false, 0);

        assertThat(rig.world.runUntil(rider::allFresh, millis(100))).isTrue();
    }

    @Test
    void aSmallOneShotQueryDoesNotWaitBehindLargeOnes() {
        Rig rig = withLongTags();
        Callers heavy = new Callers();
        for (int i = 0; i < 800; i++) {
            heavy.ask(rig, nearest(MIDDLE / 2 + i, 1000, 500));
        }
        rig.world.runFor(millis(30));
        callers.ask(rig, nearest(MIDDLE / 2, 1, 500));

        assertThat(rig.world.runUntil(() -> !callers.outcomes.isEmpty(), millis(370)))
                .isTrue();
    }

    @Test
    void wideAreasRestWhileAHostHasNoRoomForTheirCovers() {
        Rig rig = new Rig(2, 12_000, 4L << 30, 1 << 20);
        rig.changesPerCut = 1;
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        subscriber.watch("rider", nearest(0, 3), false, 0);
        for (int i = 0; i < 30; i++) {
            subscriber.watch("q" + i, square(0, 0, Town.STEPS / 2 - 1), false, 0);
        }
        assertThat(rig.world.runUntil(() -> rig.status.getRestingQueries() > 0, millis(1000)))
                .isTrue();
        assertThat(rig.status.getDearestList())
                .anyMatch(query -> query.getResting().contains("no memory"));
        assertThat(subscriber.behindMicros("rider")).isLessThan(25_000);

        for (int i = 2; i < 30; i++) {
            subscriber.unwatch("q" + i);
        }
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(10_000))).isTrue();
    }

    @Test
    void aHostWhoseHeapIsShortEndsItsLargestQueriesUntilThatIsOver() {
        Rig rig = new Rig(3, OBJECTS, 4L << 30, 4 << 20);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        subscriber.watch("rider", nearest(0, 3), false, 0);
        for (int i = 0; i < 20; i++) {
            subscriber.watch("q" + i, nearest(i, 1000, 1), false, 0);
        }
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(500))).isTrue();

        NodeRoom room = rig.world.node("h0").room();
        room.onMeasured(2 * room.limitBytes());
        rig.world.runFor(millis(3000));
        callers.ask(rig, square(0, 0, 2));
        rig.world.runFor(millis(100));
        assertThat(rig.status.getRestingQueries()).isGreaterThan(10);
        assertThat(subscriber.behindMicros("rider")).isLessThan(25_000);
        assertThat(callers.outcomes).containsExactly("answered");

        room.onMeasured(0);
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(9000))).isTrue();
    }

    @Test
    void aHostGivesUpARegionThatItsHeapCannotHold() {
        Rig rig = new Rig(5, 4_000, 4L << 30, 4 << 20);
        rig.changesPerCut = 0;
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        subscriber.watch("south-west", nearest(0, 1), false, 0);
        subscriber.watch("north-east", nearest(2 * MIDDLE, 1), false, 0);
        NodeRoom room = rig.world.node("h0").room();
        room.onMeasured(room.limitBytes() - (1 << 20));
        rig.world.runFor(millis(300));
        assertThat(rig.lostRegions).isZero();

        rig.town.uniqueTags = true;
        rig.town.lengthenTagsSouthWestOf(MIDDLE / 2);
        long dueNanos = rig.world.nanos() + millis(20);
        rig.world.runUntil(() -> rig.lostRegions > 0, millis(20));
        assertThat(rig.lostRegions).isOne();
        assertThat(rig.unfit.getBytes()).isGreaterThan(1 << 20);
        assertThat(room.isShort()).isFalse();

        // The box's next region may be put on the same host, and fill it again.
        rig.world.runFor(dueNanos - rig.world.nanos());
        assertThat(rig.lostBoxes).hasSize(1);
        assertThat(subscriber.behindMicros("north-east")).isLessThan(25_000);
        assertThat(rig.world.runUntil(() -> rig.settled() && subscriber.allFresh(), millis(3000)))
                .isTrue();
    }

    @Test
    void aHostThatIsShortCountsTheRowsThatWaitForItsRegionsAndAppliesThem() {
        int heapBytes = 600_000;
        Rig rig = new Rig(5, 4_000, 4L << 30, heapBytes);
        NodeRoom room = rig.world.node("h0").room();
        long regionBytes = room.usedBytes();
        room.onMeasured(2 * room.limitBytes());
        long otherBytes = room.usedBytes() - regionBytes;
        rig.world.runFor(millis(300));
        assertThat(rig.lostRegions).isZero();

        // Rows go on arriving, but no snapshot becomes complete.
        rig.changesPerCut = 400;
        rig.world.network().tap((from, to, message) -> {
            if (!to.node().equals("h0") || !message.getFeed().hasData()) {
                return message;
            }
            var changed = message.toBuilder();
            changed.getFeedBuilder().getDataBuilder().clearThrough();
            return changed.build();
        });
        long[] mostBytes = {0};
        assertThat(rig.world.runUntil(
                        () -> {
                            mostBytes[0] = Math.max(mostBytes[0], room.usedBytes() - otherBytes);
                            return rig.lostRegions > 0;
                        },
                        millis(3000)))
                .isFalse();
        assertThat(mostBytes[0]).isBetween(regionBytes, (long) (NodeMemory.DATA_SHARE * heapBytes));
    }

    @Test
    @ExpectedToFail(
            value = "crash-6: a box whose objects fit no host has no answers",
            withExceptions = AssertionError.class)
    void aBoxThatFitsNoHostIsAnswered() {
        Rig rig = new Rig(5, 4_000, 4L << 30, 4 << 20);
        rig.changesPerCut = 0;
        for (String host : Rig.HOSTS) {
            NodeRoom room = rig.world.node(host).room();
            room.onMeasured(room.limitBytes() - (1 << 20));
        }
        rig.town.uniqueTags = true;
        rig.town.lengthenTagsSouthWestOf(MIDDLE / 2);
        rig.world.runFor(millis(20));

        callers.ask(rig, nearest(0, 1));
        rig.world.runFor(millis(500));
        assertThat(callers.outcomes).containsExactly("answered");
    }

    @Test
    void aHostWhoseChangesAreForgottenKeepsItsRegionsAndItsAnswersStayExact() {
        Rig rig = new Rig(6, 500);
        CheckingSubscriber subscriber = watchMany(rig, true);
        rig.world.network().cut(Rig.LEDGER, "h0");
        rig.world.runFor(millis(11_000));
        rig.world.network().heal();

        assertThat(subscriber.allFresh()).isFalse();
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(3_000))).isTrue();
        assertThat(rig.lostRegions).isZero();
    }

    @Test
    void aHostTakesTurnsWithinALargeSnapshotAndItsAnswersStayExact() {
        Rig rig = new Rig(6, 4_000);
        CheckingSubscriber subscriber = watchMany(rig, true);
        rig.town.uniqueTags = true;
        rig.town.lengthenTags(4_000);
        int[] mostGrowth = new int[1];
        NodeRoom room = rig.world.node("h0").room();
        long[] usedBytes = {room.usedBytes()};
        rig.world.runUntil(
                () -> {
                    mostGrowth[0] = Math.max(mostGrowth[0], (int) (room.usedBytes() - usedBytes[0]));
                    usedBytes[0] = room.usedBytes();
                    return false;
                },
                millis(500));

        assertThat(usedBytes[0]).isGreaterThan(16 << 20);
        assertThat(mostGrowth[0]).isLessThan(4 << 20);
        assertThat(rig.lostRegions).isZero();
        assertThat(subscriber.allFresh()).isTrue();
    }

    @Test
    void anAreaWithOnePartPutOffSendsNoHalfOfACrossing() {
        Rig rig = new Rig(4, 5_000);
        rig.changesPerCut = 0;
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        for (int i = 0; i < 30; i++) { // More than the host can start again at once.
            subscriber.watch("q" + i, square(-MIDDLE, -MIDDLE, 2 * Town.STEPS), true, 0);
        }
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(1000))).isTrue();

        // One region's change is too long. Some of its objects go to regions whose changes are not.
        rig.town.lengthenTagsSouthWestOf(MIDDLE);
        rig.changesPerCut = 500;
        rig.world.runFor(millis(10));
        rig.changesPerCut = 0;
        rig.world.runFor(millis(20));
        for (int i = 1; i < 30; i++) {
            subscriber.unwatch("q" + i);
        }
        rig.world.runFor(millis(1000));
        assertThat(subscriber.resets).isGreaterThan(30);
        assertThat(subscriber.allFresh()).isTrue();
    }

    private static Rig withLongTags() {
        Rig rig = new Rig(1, OBJECTS, 4L << 30, 128 << 20);
        rig.town.lengthenTags(OBJECTS);
        rig.changesPerCut = 0;
        rig.world.runFor(millis(100));
        return rig;
    }
}
