package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.Members;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.WatchOp;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Reply;
import io.starling.model.geo.Degrees;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class QueryGatewayTest {
    private static final int OBJECTS = 300;
    private static final int NAMES = 24;

    /** "answered", or why not, for each one-shot query that has had its reply. */
    private final List<String> outcomes = new ArrayList<>();

    private int asked;

    static LongStream seeds() {
        long first = Long.getLong("seed", 1);
        // In the first two, lost messages left parts at a host that the gateway had no more use for.
        return LongStream.concat(LongStream.of(1007, 1054), LongStream.range(first, first + Long.getLong("seeds", 8)));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void answersStayExactThroughFaultsAndAreFreshAfterThem(long seed) {
        Rig rig = new Rig(seed, OBJECTS);
        CheckingSubscriber subscriber = watchMany(rig);
        for (int round = 0; round < 12; round++) {
            String host = rig.anyHost();
            switch (rig.random.nextInt(8)) {
                case 0 -> rig.restart(host);
                case 1 -> rig.world.node(host).pause();
                case 2 -> rig.world.network().loss(0.02);
                case 3 -> rig.world.network().stalls(0.03, millis(300));
                case 4 -> rig.world.network().hold(host, Rig.GATEWAY);
                case 5 -> rig.world.network().cut(Rig.GATEWAY, host);
                case 6 -> subscriber.backlogBytes = 1 << 30;
                default -> rig.changeMap();
            }
            rig.changeMap();
            churn(rig, subscriber, rig.random.nextInt(5, 60));
            rig.world.node(host).resume();
            rig.world.network().heal();
            rig.world.network().loss(0);
            rig.world.network().stalls(0, 0);
            subscriber.backlogBytes = 0;
        }
        assertThat(rig.world.runUntil(
                        () -> rig.settled() && subscriber.allFresh() && outcomes.size() == asked, millis(5000)))
                .as("fresh again, with last progress %s", subscriber.progress)
                .isTrue();
        assertThat(subscriber.errors).isEmpty();
        assertThat(outcomes).contains("answered");

        subscriber.stream.close();
        rig.world.runFor(millis(600));
        assertThat(rig.parts()).containsOnly(0);
    }

    @Test
    void movingRegionsMakesNothingStale() {
        Rig rig = new Rig(1, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        for (int i = 0; i < NAMES; i++) {
            Query area = Query.newBuilder()
                    .setWithin(Town.square(rig.town.place(), rig.town.place(), 10 * Town.STEP_E7))
                    .build();
            subscriber.watch("q" + i, i % 2 == 0 ? area : nearest(rig.town.place(), 20), i % 4 == 0, 0);
        }
        for (int i = 0; i < 12; i++) {
            rig.changeMap();
            assertThat(rig.world.runUntil(rig::settled, millis(2000))).isTrue();
        }
        assertThat(subscriber.allFresh()).isTrue();
        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    @Test
    void aNewMirrorTakesItsShare() {
        Rig rig = new Rig(2, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        for (int i = 0; i < 100; i++) {
            subscriber.watch("q" + i, nearest(0, 1), false, 0);
        }
        rig.world.runFor(millis(100));
        rig.mirror(rig.firstBox());
        rig.world.runFor(millis(800));
        List<Integer> parts = rig.parts();
        assertThat(parts.get(4)).isBetween(30, 70);
        assertThat(parts.get(0) + parts.get(4)).isEqualTo(100);
    }

    @Test
    void aPausedHostHoldsUpOnlyItsOwnQueries() {
        Rig rig = new Rig(3, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        subscriber.watch("south-west", nearest(0, 1), false, 0);
        subscriber.watch("north-east", nearest(Town.STEPS * Town.STEP_E7, 1), false, 0);
        rig.world.runFor(millis(200));

        rig.world.node("h3").pause();
        ask(rig, nearest(0, 1));
        rig.world.runFor(millis(40));
        assertThat(outcomes).containsExactly("answered");
        rig.world.runFor(millis(600));
        assertThat(subscriber.progress.getExceptList()).containsExactly(1);
        assertThat(subscriber.progress.getStale()).isFalse();
        assertThat(subscriber.progress.getSnapshot()).isGreaterThan(rig.snapshot - 30_000);

        rig.world.node("h3").resume();
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(100))).isTrue();
        assertThat(subscriber.longestSilenceNanos).isLessThan(millis(100));
    }

    /** Otherwise each lost session costs a start at every host, and a gateway that is busy with those loses more. */
    @Test
    void lostSessionsRestartAWideOneShotOnlyOnceACut() {
        Rig rig = new Rig(13, OBJECTS);
        rig.world.node("h3").pause();
        ask(
                rig,
                Query.newBuilder()
                        .setWithin(Town.square(0, 0, Town.STEPS * Town.STEP_E7))
                        .build());
        rig.world.runFor(millis(50));

        List<String> installedAt = new ArrayList<>();
        Set<String> toLoseAFrame = new HashSet<>(Rig.HOSTS);
        rig.cutsReachGateway = false;
        rig.world.network().tap((from, to, message) -> {
            message.getRegion().getOrders().getInstallsList().forEach(install -> installedAt.add(to.node()));
            return message.getRegion().hasFrame() && toLoseAFrame.remove(from.node()) ? null : message;
        });
        rig.world.runFor(millis(150));
        assertThat(installedAt).isEmpty();

        rig.cutsReachGateway = true;
        rig.world.node("h3").resume();
        assertThat(rig.world.runUntil(() -> !outcomes.isEmpty(), millis(1000))).isTrue();
        assertThat(outcomes).containsExactly("answered");
        assertThat(installedAt).as("it was started again").containsAll(Rig.HOSTS);
    }

    @Test
    void aLateHostAddsNoResultsAndInAnOverloadNoExceptions() {
        Rig rig = new Rig(3, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        subscriber.watch("south-west", nearest(-Town.STEP_E7, 1, 0), false, 0);
        subscriber.watch("north-east", nearest((Town.STEPS + 1) * Town.STEP_E7, 1, 0), false, 0);
        rig.world.runFor(millis(200));
        for (boolean shedding : new boolean[] {false, true}) {
            rig.shedding = shedding;
            rig.world.node("h3").pause();
            rig.world.runFor(millis(600));
            assertThat(subscriber.progress.getExceptCount()).isEqualTo(shedding ? 0 : 1);
            assertThat(subscriber.progress.getStale()).isEqualTo(shedding);
            rig.shedding = false;
            rig.world.node("h3").resume();
            assertThat(rig.world.runUntil(subscriber::allFresh, millis(200))).isTrue();
        }
        assertThat(subscriber.results).as("nobody is outside the town").isEqualTo(2);
    }

    @Test
    void aHostThatIsOneSnapshotBehindWhenTheCutsPauseIsNotLeftOut() {
        Rig rig = new Rig(14, OBJECTS);
        CheckingSubscriber subscriber = watchMany(rig);
        rig.world.node("h3").pause();
        rig.world.runFor(millis(15));
        rig.world.node(Rig.LEDGER).pause();
        rig.world.runFor(millis(600));

        assertThat(subscriber.progress.getStale()).isTrue();
        assertThat(subscriber.progress.getExceptList()).isEmpty();
    }

    @Test
    void whileCutsCoverNoNewWritesALateHostIsLeftOutOnlyOnceAllIsStale() {
        Rig rig = new Rig(15, OBJECTS);
        CheckingSubscriber subscriber = watchMany(rig);
        rig.world.node("h3").pause();
        rig.cutsCoverWrites = false;
        rig.world.runFor(millis(400));
        assertThat(subscriber.allFresh()).isTrue();

        rig.world.runFor(millis(200));
        assertThat(subscriber.progress.getStale()).isTrue();
        assertThat(subscriber.progress.getExceptList()).isNotEmpty();
        assertThat(subscriber.progress.getSnapshot()).isGreaterThan(rig.snapshot - 100_000);
    }

    @Test
    void aGatewayThatIsCutOffMarksItsStreamsAndRefuses() {
        Rig rig = new Rig(4, OBJECTS);
        CheckingSubscriber subscriber = watchMany(rig);
        subscriber.submit(WatchOp.newBuilder().setPing(7));
        rig.world.runFor(millis(100));
        assertThat(subscriber.progress.getPong()).isEqualTo(7);

        rig.cutsReachGateway = false;
        subscriber.submit(WatchOp.newBuilder().setPing(8));
        ask(rig, nearest(0, 1));
        rig.world.runFor(millis(500));
        assertThat(subscriber.progress.getStale()).isTrue();
        rig.world.runFor(millis(500));
        assertThat(subscriber.progress.getPong()).isEqualTo(7);
        assertThat(rig.gateway.unready()).isPresent();
        assertThat(outcomes).singleElement().asString().contains("majority");

        rig.cutsReachGateway = true;
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(100))).isTrue();
        assertThat(subscriber.longestSilenceNanos).isLessThan(millis(100));
    }

    @Test
    void aSlowSubscriberGetsNothingAndAStuckOneIsEnded() {
        Rig rig = new Rig(5, OBJECTS);
        CheckingSubscriber subscriber = watchMany(rig);
        subscriber.backlogBytes = 1 << 30;
        rig.world.runFor(millis(50));
        int frames = subscriber.frames;
        rig.world.runFor(millis(31_000));
        assertThat(subscriber.frames).isEqualTo(frames);
        assertThat(subscriber.ending).contains("stopped reading");
        assertThat(rig.parts()).containsOnly(0);
    }

    @Test
    void aLargeResultComesInPieces() {
        Rig rig = new Rig(6, 40_000);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        Query all = Query.newBuilder()
                .setWithin(Town.square(0, 0, Town.STEPS * Town.STEP_E7))
                .build();
        subscriber.watch("all", all, true, 0);
        ask(rig, all);
        List<Integer> partSizes = new ArrayList<>();
        rig.gateway.query(all, new Reply<>() {
            @Override
            public void done(Answers parts) {
                parts.forEachRemaining(part -> partSizes.add(part.size()));
            }

            @Override
            public void unavailable(String reason) {
                throw new AssertionError(reason);
            }
        });
        assertThat(rig.world.runUntil(() -> subscriber.allFresh() && !outcomes.isEmpty(), millis(1000)))
                .isTrue();
        assertThat(subscriber.pieces).isPositive();
        assertThat(partSizes).hasSizeGreaterThan(1).allMatch(bytes -> bytes < 300_000);
        assertThat(outcomes).containsExactly("answered");
    }

    @Test
    void aLargeResultLeavesRoomForOtherQueriesAndIsNotSentAgainWhenRegionsChange() {
        Rig rig = new Rig(10, 40_000);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        subscriber.watch("rider", nearest(0, 3), false, 0);
        subscriber.watch(
                "all",
                Query.newBuilder()
                        .setWithin(Town.square(0, 0, Town.STEPS * Town.STEP_E7))
                        .build(),
                false,
                0);
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(1000))).isTrue();
        assertThat(subscriber.bytes).isGreaterThan(1_200_000);
        assertThat(subscriber.mostBytesAtOneSnapshot)
                .as("a burst, a piece, and 10 ms at the pace")
                .isLessThan(750_000);

        int pieces = subscriber.pieces;
        for (int i = 0; i < 2; i++) {
            rig.changeMap();
            assertThat(rig.world.runUntil(rig::settled, millis(2000))).isTrue();
        }
        assertThat(subscriber.pieces).isEqualTo(pieces);
        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {11, 12})
    void aPacedResultStaysExactWhileHostsAreLateAndRegionsChange(long seed) {
        Rig rig = new Rig(seed, 12_000);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        subscriber.watch("rider", nearest(0, 3), false, 0);
        subscriber.backlogBytes = 300_000; // Too much for pieces, and not enough to be slow.
        subscriber.watch(
                "all",
                Query.newBuilder()
                        .setWithin(Town.square(0, 0, Town.STEPS * Town.STEP_E7))
                        .build(),
                true,
                0);
        rig.world.runFor(millis(100));
        rig.changeMap();
        rig.world.node("h1").pause();
        rig.world.runFor(millis(300));
        assertThat(subscriber.pieces).isZero();
        subscriber.backlogBytes = 0;
        rig.world.runFor(millis(50));
        rig.world.node("h1").resume();
        assertThat(rig.world.runUntil(() -> rig.settled() && subscriber.allFresh(), millis(3000)))
                .isTrue();
        assertThat(subscriber.pieces).isPositive();
    }

    @Test
    void aBadWatchFailsAloneAndLeavesTheOldOneStanding() {
        Rig rig = new Rig(7, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        subscriber.watch("rider", nearest(0, 3), false, 5);
        subscriber.watch("rider", nearest(0, 4), false, 4);
        subscriber.watch("rider", nearest(0, 0), false, 6);
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(100))).isTrue();
        assertThat(subscriber.errors).hasSize(2).first().asString().contains("version 4");
    }

    @Test
    void aSmallHeapRefusesWatchesUntilOthersHaveGone() {
        Rig rig = new Rig(8, OBJECTS, 16 << 20);
        CheckingSubscriber first = new CheckingSubscriber(rig);
        for (int i = 0; i < 35; i++) {
            first.watch("q" + i, nearest(0, 1000, 1), false, 0);
        }
        assertThat(rig.world.runUntil(first::allFresh, millis(200))).isTrue();
        assertThat(first.errors).hasSizeBetween(1, 15).allMatch(error -> error.contains("limit of 3 MiB"));

        first.errors.clear();
        first.watch("q0", nearest(Town.STEP_E7, 1000, 1), false, 0);
        assertThat(rig.world.runUntil(first::allFresh, millis(200))).isTrue();
        assertThat(first.errors).as("a move needs no more room").isEmpty();

        first.stream.close();
        CheckingSubscriber second = new CheckingSubscriber(rig);
        second.watch("q", nearest(0, 1000, 1), false, 0);
        assertThat(rig.world.runUntil(second::allFresh, millis(200))).isTrue();
        assertThat(second.errors).isEmpty();
    }

    @Test
    void queriesThatOutgrowTheHeapEndTheLargestStream() {
        Rig rig = new Rig(9, OBJECTS, 16 << 20);
        CheckingSubscriber modest = new CheckingSubscriber(rig);
        modest.watch("q", nearest(0, 3), false, 0);
        CheckingSubscriber greedy = new CheckingSubscriber(rig);
        for (int i = 0; i < 20; i++) {
            greedy.watch("q" + i, nearest(0, 1000), false, 0); // Each comes to need all four regions.
        }
        rig.world.runFor(millis(500));
        assertThat(greedy.ending).contains("limit of 3 MiB");
        assertThat(modest.ending).isEmpty();
        assertThat(modest.allFresh()).isTrue();
    }

    private static Query nearest(int placeE7, int k, double maxMeters) {
        Query.Builder query = nearest(placeE7, k).toBuilder();
        query.getNearestBuilder().setMaxMeters(maxMeters);
        return query.build();
    }

    private static Query nearest(int placeE7, int k) {
        double degrees = Degrees.fromE7(placeE7);
        return Query.newBuilder()
                .setNearest(Nearest.newBuilder().setLon(degrees).setLat(degrees).setK(k))
                .build();
    }

    private static CheckingSubscriber watchMany(Rig rig) {
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        for (int i = 0; i < NAMES; i++) {
            subscriber.watch("q" + i, rig.town.randomQuery(), rig.random.nextBoolean(), 0);
        }
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(200))).isTrue();
        return subscriber;
    }

    private void churn(Rig rig, CheckingSubscriber subscriber, int steps) {
        for (int step = 0; step < steps; step++) {
            String name = "q" + rig.random.nextInt(NAMES);
            switch (rig.random.nextInt(12)) {
                case 0 -> subscriber.unwatch(name);
                case 1, 2, 3 -> subscriber.watch(name, rig.town.randomQuery(), rig.random.nextBoolean(), 0);
                default -> ask(rig, rig.town.randomQuery());
            }
            rig.world.runFor(rig.random.nextLong(millis(20)));
        }
    }

    private void ask(Rig rig, Query query) {
        long floor = rig.snapshot;
        asked++;
        rig.gateway.query(query, new Reply<>() {
            @Override
            public void done(Answers parts) {
                Answer whole = parts.decoded();
                List<Member> members = new ArrayList<>(whole.getMembersList());
                if (!query.hasNearest()) {
                    members.sort(Members.RANK);
                }
                assertThat(whole.getSnapshot()).isGreaterThanOrEqualTo(floor);
                assertThat(Town.describe(members, true))
                        .as("%s", query)
                        .isEqualTo(rig.town.answer(query, whole.getSnapshot(), true));
                outcomes.add("answered");
            }

            @Override
            public void unavailable(String reason) {
                outcomes.add(reason);
            }
        });
    }
}
