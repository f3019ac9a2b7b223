package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.NAMES;
import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.queries.Callers.square;
import static io.starling.cluster.queries.Callers.watchMany;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import io.starling.api.v1.WatchOp;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.RegionMessage;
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
    private final Callers callers = new Callers();

    static LongStream seeds() {
        long first = Long.getLong("seed", 1);
        // In the first two, lost messages left parts at a host that the gateway had no more use for.
        return LongStream.concat(LongStream.of(1007, 1054), LongStream.range(first, first + Long.getLong("seeds", 8)));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void answersStayExactThroughFaultsAndAreFreshAfterThem(long seed) {
        goThroughFaults(seed, new Rig(seed, OBJECTS));
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void soDoThoseOfSeveralActors(long seed) {
        goThroughFaults(seed, Rig.withActors(seed, OBJECTS, 4L << 30, 2));
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void soDoThoseOfHostsOnRealThreads(long seed) {
        var rig = Rig.withActors(seed, OBJECTS, 4L << 30, 2);
        rig.realThreads = true;
        goThroughFaults(seed, rig);
    }

    private void goThroughFaults(long seed, Rig plain) {
        Rig rig = seed % 3 == 0 ? plain : plain.withTwins();
        CheckingSubscriber subscriber = watchMany(rig, seed % 2 == 0);
        CheckingSubscriber other = watchMany(rig, seed % 2 != 0);
        for (int round = 0; round < 12; round++) {
            String host = rig.anyHost();
            switch (rig.random.nextInt(10)) {
                case 0 -> rig.restart(host);
                case 1 -> rig.world.node(host).pause();
                case 2 -> rig.world.network().loss(0.02);
                case 3 -> rig.world.network().stalls(0.03, millis(300));
                case 4 -> rig.world.network().hold(host, Rig.GATEWAY);
                case 5 -> rig.world.network().cut(Rig.GATEWAY, host);
                case 6 -> subscriber.backlogBytes = 1 << 30;
                case 7 -> rig.strain(host, rig.random.nextInt(3, 8));
                case 8 -> rig.shuffleShares();
                default -> rig.changeMap();
            }
            rig.changeMap();
            callers.churn(rig, other, rig.random.nextInt(5));
            callers.churn(rig, subscriber, rig.random.nextInt(5, 60));
            rig.world.node(host).resume();
            rig.world.network().heal();
            rig.world.network().loss(0);
            rig.world.network().stalls(0, 0);
            subscriber.backlogBytes = 0;
        }
        assertThat(rig.world.runUntil(
                        () -> rig.settled()
                                && subscriber.allFresh()
                                && other.allFresh()
                                && callers.outcomes.size() == callers.asked,
                        millis(5000)))
                .as("fresh again, with last progress %s", subscriber.progress)
                .isTrue();
        assertThat(subscriber.errors).isEmpty();
        assertThat(callers.outcomes).contains("answered");

        subscriber.stream.close();
        other.stream.close();
        rig.world.runFor(millis(600));
        assertThat(rig.parts()).containsOnly(0);
    }

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void movingRegionsAndSharesMakesNothingStale(boolean eager) {
        Rig rig = new Rig(1, OBJECTS).withTwins();
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, eager);
        for (int i = 0; i < NAMES; i++) {
            Query area = Query.newBuilder()
                    .setWithin(Town.square(rig.town.place(), rig.town.place(), 10 * Town.STEP_E7))
                    .build();
            subscriber.watch("q" + i, i % 2 == 0 ? area : nearest(rig.town.place(), 20), i % 4 == 0, 0);
        }
        for (int i = 0; i < 12; i++) {
            rig.changeMap();
            rig.shuffleShares();
            assertThat(rig.world.runUntil(rig::settled, millis(2000))).isTrue();
        }
        assertThat(subscriber.allFresh()).isTrue();
        assertThat(subscriber.mostBehindMicros).isLessThan(60_000);
        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    @Test
    void aNewMirrorTakesItsShare() {
        Rig rig = new Rig(2, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        for (int i = 0; i < 100; i++) {
            subscriber.watch("q" + i, nearest(i, 1), false, 0);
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
        callers.ask(rig, nearest(0, 1));
        rig.world.runFor(millis(40));
        assertThat(callers.outcomes).containsExactly("answered");
        rig.world.runFor(millis(600));
        assertThat(subscriber.progress.getExceptList()).containsExactly(1);
        assertThat(subscriber.progress.getStale()).isFalse();
        assertThat(subscriber.progress.getSnapshot()).isGreaterThan(rig.snapshot - 30_000);

        rig.world.node("h3").resume();
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(100))).isTrue();
        assertThat(subscriber.longestSilenceNanos).isLessThan(millis(100));
    }

    @Test
    void aLostMessageIsSentAgainAndCostsNoPlan() {
        Rig rig = new Rig(13, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        for (int i = 0; i < NAMES; i++) {
            subscriber.watch("q" + i, square(rig.town.place(), rig.town.place(), 10), true, 0);
        }
        rig.world.runFor(millis(200));
        Set<Address> toLoseOne = new HashSet<>();
        Set<Long> installed = new HashSet<>();
        rig.world.network().tap((from, to, message) -> {
            Installs.in(message).forEach(seen -> installed.add(seen.install().part));
            return message.hasRegion()
                            && toLoseOne.add(from.slot() == Address.QUERIES ? new Address(to.node(), 0) : from)
                    ? null
                    : message;
        });
        callers.ask(rig, square(0, 0, Town.STEPS));
        rig.world.runFor(millis(300));
        assertThat(toLoseOne).as("each host lost orders and a frame").hasSize(8);
        assertThat(callers.outcomes).containsExactly("answered");
        assertThat(installed).as("only the one-shot query's parts").hasSize(4);
        assertThat(subscriber.resets).isEqualTo(NAMES);
        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    @Test
    void anEagerStreamWaitsOnlyForEachQuerysOwnHosts() {
        Rig rig = new Rig(3, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        subscriber.watch("south-west", nearest(0, 1), false, 0);
        subscriber.watch("north-east", nearest(Town.STEPS * Town.STEP_E7, 1), false, 0);
        subscriber.watch("south", square(0, -Town.STEPS * Town.STEP_E7 * 3 / 4, Town.STEPS), false, 0);
        rig.world.runFor(millis(200));
        rig.world.node("h3").pause();
        for (int millis = 10; millis <= 600; millis += 10) {
            rig.world.runFor(millis(10));
            assertThat(subscriber.behindMicros("south-west")).isLessThan(25_000);
            assertThat(subscriber.behindMicros("south")).isLessThan(25_000);
            if (millis <= 400 || millis >= 460) {
                assertThat(subscriber.isStale("north-east")).isEqualTo(millis > 400);
            }
        }
        assertThat(rig.status.getLateQueries()).isEqualTo(1);
        rig.world.node("h3").resume();
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(100))).isTrue();
    }

    @Test
    void aStreamDoesNotWaitForAnothersHost() {
        Rig rig = new Rig(3, OBJECTS);
        CheckingSubscriber unlucky = watchMany(rig, false);
        CheckingSubscriber lucky = new CheckingSubscriber(rig);
        lucky.watch("south-west", nearest(0, 1), false, 0);
        rig.world.runFor(millis(100));
        rig.world.node("h3").pause();
        rig.world.runFor(millis(600));
        assertThat(unlucky.mostBehindMicros).isGreaterThan(500_000);
        assertThat(lucky.mostBehindMicros).isLessThan(35_000);
    }

    @Test
    void eachCutBringsAHostOneMessageAtMostAndTakesOneFromIt() {
        Rig rig = new Rig(16, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchMany(rig, true);
        Set<String> seen = new HashSet<>();
        int[] orders = {0};
        rig.world.network().tap((from, to, message) -> {
            RegionMessage region = message.getRegion();
            orders[0] += region.hasOrders() ? 1 : 0;
            long snapshot =
                    region.getOrders().getNotBefore() + region.getFrame().getSnapshot();
            assertThat(!message.hasRegion() || seen.add(from + " " + to + " " + snapshot))
                    .isTrue();
            return message;
        });
        callers.churn(rig, subscriber, 200);
        subscriber.stream.close();
        new CheckingSubscriber(rig).watch("all", square(0, 0, Town.STEPS), false, 0);
        rig.world.runFor(millis(500));
        orders[0] = 0;
        rig.world.runFor(millis(2000));
        assertThat(orders[0])
                .as("with nothing to say, one a second for each host")
                .isLessThanOrEqualTo(8);
    }

    @Test
    void equalQueriesStayFreshAsTheyComeAndGo() {
        Rig rig = new Rig(17, OBJECTS);
        List<CheckingSubscriber> riders = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            riders.add(new CheckingSubscriber(rig, i % 2 == 0));
            riders.get(i).watch("rider", nearest(0, 3), false, 0);
            rig.world.runFor(millis(7));
        }
        riders.remove(0).stream.close();
        rig.world.runFor(millis(500));
        assertThat(riders).allMatch(CheckingSubscriber::allFresh).allMatch(rider -> rider.progressesWithStaleness == 0);
        assertThat(rig.parts()).containsExactly(19, 0, 0, 0);
    }

    @ParameterizedTest(name = "{0} ms apart")
    @ValueSource(ints = {0, 5, 10, 15, 20, 30, 100})
    void aRiderStartsAnEqualQueryWhoseHostIsAheadOfTheCuts(int apartMillis) {
        Rig rig = new Rig(23, OBJECTS);
        rig.cutDelayNanos = millis(4);
        CheckingSubscriber first = new CheckingSubscriber(rig, true);
        CheckingSubscriber second = new CheckingSubscriber(rig);
        first.watch("rider", nearest(0, 3), false, 0);
        rig.world.runFor(millis(apartMillis));
        second.watch("rider", nearest(0, 3), false, 0);
        assertThat(rig.world.runUntil(() -> first.allFresh() && second.allFresh(), millis(200)))
                .isTrue();
    }

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void aRareTagsQueryIsNeverStaleAsItsMatchesComeAndGo(boolean eager) {
        Rig rig = new Rig(18, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, eager);
        for (int i = 0; i < NAMES; i++) {
            Query.Builder query = nearest(rig.town.place(), 1 + i % 3).toBuilder();
            query.getFilterBuilder().addAll("rare");
            subscriber.watch("q" + i, query.build(), false, 0);
        }
        rig.world.runFor(millis(500));
        List<Installs.Seen> installs = tapInstalls(rig);
        rig.world.runFor(millis(9_500));
        rig.world.runUntil(() -> installs.size() > 2 * NAMES, millis(60_000));
        assertThat(installs).as("they had to change their reach").hasSizeGreaterThan(2 * NAMES);
        assertThat(subscriber.progressesWithStaleness).isZero();
        assertThat(subscriber.mostBehindMicros).isLessThan(100_000);
    }

    @Test
    void aRiderWhoMovesLeavesTheEmptyGuardsWhereTheyAre() {
        Rig rig = new Rig(24, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        List<Installs.Seen> installs = List.of();
        for (int step = 0; step < 10; step++) {
            Query.Builder query = nearest(step * Town.STEP_E7, 1).toBuilder();
            query.getFilterBuilder().addAll("nobody's");
            subscriber.watch("rider", query.build(), false, 0);
            assertThat(rig.world.runUntil(subscriber::allFresh, millis(200))).isTrue();
            installs = step == 0 ? tapInstalls(rig) : installs;
        }
        rig.world.runFor(millis(300));

        assertThat(rig.parts()).containsExactly(1, 1, 1, 1);
        assertThat(installs).isEmpty();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {25, 26, 27})
    void farRidersStayExactAsTheyCreepAndTheirGuardsGetMembers(long seed) {
        Rig rig = new Rig(seed, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        for (int step = 0; step < 60; step++) {
            for (int i = 0; i < NAMES; i++) {
                int place = (i * Town.STEPS / NAMES) * Town.STEP_E7 + step * Town.STEP_E7 / (1 + i % 7);
                Query.Builder query = nearest(place, 1 + i % 3).toBuilder();
                query.getFilterBuilder().addAll("rare");
                if (i % 4 == 0) {
                    query.getNearestBuilder().setMaxMeters(Town.STEPS * Town.STEP_E7 * 0.005);
                }
                subscriber.watch("q" + i, query.build(), false, 0);
            }
            assertThat(rig.world.runUntil(subscriber::allFresh, millis(200))).isTrue();
            rig.world.runFor(millis(40));
        }

        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    @Test
    void aNearestQueryOutwaitsAHostThatIsSecondsBehindWithoutANewPart() {
        Rig rig = new Rig(28, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        subscriber.watch("middle", nearest(Town.STEPS * Town.STEP_E7 / 2, OBJECTS), false, 0);
        rig.world.runFor(millis(300));
        List<Installs.Seen> installs = tapInstalls(rig);

        rig.world.network().hold("h3", Rig.GATEWAY);
        for (int millis = 0; millis < 1700; millis += 100) {
            rig.world.node("h2").pause(); // So that entries for earlier snapshots follow those for later ones.
            rig.world.runFor(millis(99));
            rig.world.node("h2").resume();
            rig.world.runFor(millis(1));
        }
        rig.world.network().heal();

        assertThat(rig.world.runUntil(subscriber::allFresh, millis(200))).isTrue();
        rig.world.runFor(millis(500));
        assertThat(subscriber.resets).isEqualTo(2);
        assertThat(installs).isEmpty();
    }

    @Test
    void aFilterThatContradictsItselfNeedsOnePart() {
        Rig rig = new Rig(29, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        Query.Builder query = nearest(0, 1).toBuilder();
        query.getFilterBuilder().addAll("rare").addNone("rare");
        subscriber.watch("rider", query.build(), false, 0);
        rig.world.runFor(millis(400));

        assertThat(subscriber.allFresh()).isTrue();
        assertThat(rig.parts()).containsExactly(1, 0, 0, 0);
    }

    @Test
    void aLargePolygonGoesToEachRegionAsItsOwnPiece() {
        Rig rig = new Rig(19, OBJECTS);
        Query.Builder query = square(0, 0, Town.STEPS).toBuilder();
        // The same square, with thousands of corners along its closing side.
        Ring.Builder ring = query.getWithinBuilder().getPolygonsBuilder(0).getRingsBuilder(0);
        List<Double> corners = List.copyOf(ring.getLonLatList().subList(0, 8));
        ring.clearLonLat().addAllLonLat(corners);
        for (int lat = Town.STEPS * Town.STEP_E7 - 50; lat >= 0; lat -= 50) {
            ring.addLonLat(0).addLonLat(Degrees.fromE7(lat));
        }
        List<Integer> sizes = new ArrayList<>();
        rig.world.network().tap((from, to, message) -> {
            Installs.in(message).forEach(seen -> sizes.add(seen.bytes()));
            return message;
        });
        callers.ask(rig, query.build());
        rig.world.runFor(millis(200));
        assertThat(callers.outcomes).containsExactly("answered");
        assertThat(sizes).hasSize(4).allMatch(bytes -> bytes < query.build().getSerializedSize() / 2);
    }

    @Test
    void workForACallerWhoHasGoneIsDropped() {
        Rig rig = new Rig(20, OBJECTS);
        rig.world.node("h3").pause();
        boolean[] gone = {false};
        rig.gateway.query(square(0, 0, Town.STEPS), new Reply<>() {
            @Override
            public void done(Answers answers) {
                throw new AssertionError();
            }

            @Override
            public void unavailable(String reason) {
                throw new AssertionError(reason);
            }

            @Override
            public boolean isAbandoned() {
                return gone[0];
            }
        });
        rig.world.runFor(millis(400));
        assertThat(rig.parts()).containsExactly(1, 1, 1, 0);
        gone[0] = true;
        rig.world.runFor(millis(500));
        assertThat(rig.parts()).containsOnly(0);
    }

    @Test
    void aHostThatIsShortOfTimeSetsOnlyItsDearestQueryAside() {
        Rig rig = new Rig(21, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        subscriber.watch("dear", square(0, 0, Town.STEPS / 2 - 1), true, 0);
        subscriber.watch("cheap", square(0, 0, 1), false, 0);
        rig.world.runFor(millis(1000));
        // It comes back at once the first time, and ever later while it goes on straining its host.
        for (int restMillis : new int[] {0, 250, 500, 1000}) {
            assertThat(rig.world.runUntil(() -> subscriber.behindMicros("dear") < 25_000, millis(1000)))
                    .isTrue();
            rig.strain("h0", 4);
            rig.world.runFor(millis(Math.max(100, restMillis - 100)));
        }
        assertThat(subscriber.isStale("dear")).isTrue();
        assertThat(rig.status.getDearest(0).getName()).isEqualTo("dear");
        assertThat(rig.status.getDearest(0).getResting()).contains("host 0 of h0 is short of time");
        assertThat(rig.status.getLateQueries()).isEqualTo(1);
        assertThat(subscriber.behindMicros("cheap")).isLessThan(25_000);
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(1000))).isTrue();
    }

    @Test
    void aHostWithoutMemoryRefusesLargeQueriesAndServesSmallOnes() {
        Rig rig = new Rig(22, OBJECTS, 4L << 30, 1 << 20);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        for (int i = 0; i < 15; i++) {
            subscriber.watch("q" + i, nearest(i, 1000, 1), false, 0);
        }
        rig.world.runFor(millis(300));
        callers.ask(rig, nearest(0, 1000, 1));
        callers.ask(rig, nearest(0, 1));
        rig.world.runFor(millis(100));
        assertThat(callers.outcomes).hasSize(2).contains("answered").anyMatch(outcome -> outcome.contains("no memory"));
        assertThat(rig.world.runUntil(() -> rig.status.getRestingQueries() == 6, millis(200)))
                .isTrue();
        for (int i = 0; i < 6; i++) {
            subscriber.unwatch("q" + i);
        }
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(2000))).isTrue();
    }

    @Test
    void aResultFromWhenWritesWereMissingStaysStaleOnceTheyHaveApplied() {
        Rig rig = new Rig(3, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        subscriber.watch("south-west", nearest(-9 * Town.STEP_E7, 1, 0), false, 0);
        subscriber.watch("north-east", nearest((Town.STEPS + 9) * Town.STEP_E7, 1, 0), false, 0);
        rig.overdue = true;
        rig.world.runFor(millis(200));
        rig.world.node("h3").pause();
        rig.world.runFor(millis(100));
        rig.overdue = false;
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(300))).isFalse();
        rig.world.node("h3").resume();
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(200))).isTrue();
    }

    @Test
    void aLateHostAddsNoResultsAndInAnOverloadNoExceptions() {
        Rig rig = new Rig(3, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        subscriber.watch("south-west", nearest(-9 * Town.STEP_E7, 1, 0), false, 0);
        subscriber.watch("north-east", nearest((Town.STEPS + 9) * Town.STEP_E7, 1, 0), false, 0);
        rig.world.runFor(millis(200));
        for (boolean overdue : new boolean[] {false, true}) {
            rig.overdue = overdue;
            rig.world.node("h3").pause();
            rig.world.runFor(millis(600));
            assertThat(subscriber.progress.getExceptCount()).isEqualTo(overdue ? 0 : 1);
            assertThat(subscriber.progress.getStale()).isEqualTo(overdue);
            rig.overdue = false;
            rig.world.node("h3").resume();
            assertThat(rig.world.runUntil(subscriber::allFresh, millis(200))).isTrue();
        }
        assertThat(subscriber.results).as("nobody is outside the town").isEqualTo(2);
    }

    @Test
    void aHostThatIsOneSnapshotBehindWhenTheCutsPauseIsNotLeftOut() {
        Rig rig = new Rig(14, OBJECTS);
        CheckingSubscriber subscriber = watchMany(rig, false);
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
        CheckingSubscriber subscriber = watchMany(rig, false);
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
        CheckingSubscriber subscriber = watchMany(rig, false);
        subscriber.submit(WatchOp.newBuilder().setPing(7));
        rig.world.runFor(millis(100));
        assertThat(subscriber.progress.getPong()).isEqualTo(7);

        rig.cutsReachGateway = false;
        subscriber.submit(WatchOp.newBuilder().setPing(8));
        callers.ask(rig, nearest(0, 1));
        rig.world.runFor(millis(500));
        assertThat(subscriber.progress.getStale()).isTrue();
        rig.world.runFor(millis(500));
        assertThat(subscriber.progress.getPong()).isEqualTo(7);
        assertThat(rig.gateway.unready()).isPresent();
        assertThat(callers.outcomes).singleElement().asString().contains("majority");

        rig.cutsReachGateway = true;
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(100))).isTrue();
        assertThat(subscriber.longestSilenceNanos).isLessThan(millis(100));
    }

    @Test
    void aSlowSubscriberGetsNothingAndAStuckOneIsEnded() {
        Rig rig = new Rig(5, OBJECTS);
        CheckingSubscriber subscriber = watchMany(rig, false);
        subscriber.backlogBytes = 1 << 30;
        rig.world.runFor(millis(50));
        int frames = subscriber.frames;
        rig.world.runFor(millis(31_000));
        assertThat(subscriber.frames).isEqualTo(frames);
        assertThat(subscriber.ending).contains("stopped reading");
        assertThat(rig.parts()).containsOnly(0);
    }

    @Test
    void aSubscriberThatTakesBytesStaysThoughItsBacklogDoesNotFall() {
        Rig rig = new Rig(5, OBJECTS);
        CheckingSubscriber subscriber = watchMany(rig, false);
        subscriber.backlogBytes = 1 << 30;
        rig.world.runFor(millis(16_000));
        subscriber.takenBytes++;
        rig.world.runFor(millis(16_000));
        assertThat(subscriber.ending).isNullOrEmpty();
    }

    @Test
    void aLargeResultComesInPieces() {
        Rig rig = new Rig(6, 40_000);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        Query all = Query.newBuilder()
                .setWithin(Town.square(0, 0, Town.STEPS * Town.STEP_E7))
                .build();
        subscriber.watch("all", all, true, 0);
        callers.ask(rig, all);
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
        assertThat(rig.world.runUntil(() -> subscriber.allFresh() && !callers.outcomes.isEmpty(), millis(1000)))
                .isTrue();
        assertThat(subscriber.pieces).isPositive();
        assertThat(partSizes).hasSizeGreaterThan(1).allMatch(bytes -> bytes < 300_000);
        assertThat(callers.outcomes).containsExactly("answered");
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
    void manyStreamsShareOnePaceForFirstResultsAndASmallAreaGoesFirst() {
        Rig rig = new Rig(30, 8_000);
        List<CheckingSubscriber> heavy = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            heavy.add(new CheckingSubscriber(rig, true));
            heavy.get(i).watch("all", square(0, 0, Town.STEPS), false, 0);
        }
        rig.world.runFor(millis(60));
        CheckingSubscriber modest = new CheckingSubscriber(rig, true);
        modest.watch("small", square(0, 0, 1), false, 0);

        assertThat(rig.world.runUntil(modest::allFresh, millis(100))).isTrue();
        assertThat(heavy.stream().filter(CheckingSubscriber::allFresh)).hasSizeLessThan(30);
        assertThat(rig.world.runUntil(() -> heavy.stream().allMatch(CheckingSubscriber::allFresh), millis(1000)))
                .isTrue();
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
            first.watch("q" + i, nearest(i, 1000, 1), false, 0);
        }
        assertThat(rig.world.runUntil(first::allFresh, millis(200))).isTrue();
        assertThat(first.errors).hasSizeBetween(1, 15).allMatch(error -> error.contains("limit of 4 MiB"));
        assertThat(first.errors).hasSize(first.withoutRoom);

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
    void whereNoneHasGrownAShortageOfMemoryEndsTheLargestStream() {
        Rig rig = new Rig(9, OBJECTS, 16 << 20);
        CheckingSubscriber modest = new CheckingSubscriber(rig);
        modest.watch("q", nearest(0, 3), false, 0);
        CheckingSubscriber greedy = new CheckingSubscriber(rig);
        for (int i = 0; i < 1500; i++) {
            Query.Builder query = nearest(Town.STEP_E7 + i, 1, 10).toBuilder();
            query.getFilterBuilder().addNone("shuns-" + i);
            greedy.watch("q" + i, query.build(), false, 0);
        }
        rig.world.runFor(millis(500));
        var room = rig.world.node(Rig.GATEWAY).room();

        room.charge(room.limitBytes() - room.usedBytes() + (64 << 10));
        rig.world.runFor(millis(500));

        assertThat(greedy.ending).contains("standing queries have reached their limit");
        assertThat(modest.ending).isEmpty();
    }

    @Test
    void queriesThatOutgrowTheHeapAreSetAside() {
        Rig rig = new Rig(9, OBJECTS, 16 << 20);
        CheckingSubscriber modest = new CheckingSubscriber(rig);
        modest.watch("q", nearest(0, 3), false, 0);
        CheckingSubscriber greedy = new CheckingSubscriber(rig);
        for (int i = 0; i < 30; i++) {
            greedy.watch("q" + i, nearest(i, 1000), false, 0); // Each comes to need all four regions.
        }
        rig.world.runFor(millis(500));
        assertThat(greedy.ending).isEmpty();
        assertThat(greedy.allFresh()).isFalse();
        assertThat(rig.world.node(Rig.GATEWAY).room().usedBytes()).isLessThan(6 << 20);
        assertThat(modest.ending).isEmpty();
        assertThat(modest.allFresh()).isTrue();
    }

    private static List<Installs.Seen> tapInstalls(Rig rig) {
        List<Installs.Seen> installs = new ArrayList<>();
        rig.world.network().tap((from, to, message) -> {
            installs.addAll(Installs.in(message));
            return message;
        });
        return installs;
    }
}
