package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.api.v1.WatchOp;
import io.starling.cluster.bounds.Boxes;
import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries for a tag that comes and goes. {@code -Dseed=N} and {@code -Dseeds=N} run other seeds. */
class ScoutsTest {
    private static final int NAMES = 20;

    private final Callers callers = new Callers();

    static LongStream seeds() {
        long first = Long.getLong("seed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 24));
    }

    @Test
    void queriesForAMissingTagHaveOnePartEachAndFindItWhenItComes() {
        Rig rig = new Rig(3, 100);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        for (int i = 0; i < 120; i++) {
            subscriber.watch("q" + i % 100, odd(rig).build(), false, 0);
            rig.world.runFor(millis(i < 20 ? 30 : 1));
        }
        rig.world.runFor(millis(600));
        assertThat(subscriber.allFresh()).isTrue();
        assertThat(parts(rig)).isEqualTo(100 + Rig.HOSTS.size());

        int results = subscriber.results;
        rig.town.oddShare = 0.02;
        rig.world.runFor(millis(1000));
        assertThat(subscriber.results).isGreaterThan(results + 100);
        assertThat(subscriber.mostBehindMicros).isLessThan(150_000);

        subscriber.stream.close();
        rig.world.runFor(millis(6000));
        assertThat(parts(rig)).isZero();
    }

    @Test
    void aOneShotQueryKeepsItsPartWhileItWaitsForTheScout() {
        Rig rig = new Rig(4, 100);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        for (int i = 0; i < NAMES; i++) {
            subscriber.watch("q" + i, odd(rig).build(), false, 0);
            rig.world.runFor(millis(30));
        }
        rig.world.network().hold("h3", Rig.GATEWAY);
        rig.world.runFor(millis(20));
        List<Installs.Seen> installs = new ArrayList<>();
        rig.world.network().tap((from, to, message) -> {
            installs.addAll(Installs.in(message));
            return message;
        });
        Query.Builder query = odd(rig);
        query.getNearestBuilder().setLon(0).setLat(0);
        callers.ask(rig, query.build());
        rig.world.runFor(millis(80));
        rig.world.network().heal();
        rig.world.runFor(millis(30));

        assertThat(callers.outcomes).containsExactly("answered");
        assertThat(installs).hasSize(1);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void answersStayExactThroughFaultsAndChangesOfTheMap(long seed) {
        runFaults(seed, 0);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void soDoThoseOfQueriesThatEachWantAnotherTag(long seed) {
        runFaults(seed, 50);
    }

    @Test
    void queriesThatEachWantAnotherTagHavePartsOnlyWhereThatIs() {
        Rig rig = new Rig(3, 100);
        rig.town.oddKinds = 400;
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        for (int i = 0; i < 130; i++) {
            subscriber.watch("q" + i % 100, odd(rig).build(), false, 0);
            rig.world.runFor(millis(i < 30 ? 30 : 1));
        }
        rig.world.runFor(millis(600));

        assertThat(subscriber.allFresh()).isTrue();
        assertThat(parts(rig)).isEqualTo(100 + Rig.HOSTS.size());

        int results = subscriber.results;
        rig.town.oddShare = 1;
        rig.world.runFor(millis(3000));
        assertThat(subscriber.results).isGreaterThan(results + 100);
        assertThat(subscriber.mostBehindMicros).isLessThan(150_000);

        subscriber.stream.close();
        rig.world.runFor(millis(1000));
        assertThat(parts(rig)).isZero();
    }

    @Test
    void aTagThatComesReachesMoreQueriesThanOneTurnChecks() {
        Rig rig = new Rig(3, 8);
        rig.changesPerCut = 0;
        CheckingSubscriber subscriber = watchingOdd(rig, 20_000);
        int results = subscriber.results;

        rig.town.report(0, 0, 0, "odd");
        for (int ping = 1; ping <= 10; ping++) {
            subscriber.submit(WatchOp.newBuilder().setPing(ping));
            rig.world.runFor(millis(5));
        }

        assertThat(rig.world.runUntil(() -> subscriber.results == results + 20_000, millis(500)))
                .isTrue();
    }

    /** New regions never hear of a tag that has just gone, but a late host still answers at snapshots that had it. */
    @ParameterizedTest(name = "late from {0} ms after the split began")
    @ValueSource(ints = {0, 20, 40, 60, 80, 100, 120, 140, 160, 180, 200, 220, 240, 260, 280})
    void aLateHostGivesNoResultFromBeforeABoxWasSplit(int lateFromMillis) {
        Rig rig = new Rig(1, 8);
        rig.changesPerCut = 0;
        Box far = rig.firstBox();
        Box home = Boxes.from(Boxes.from(Box.GLOBE, true, far.east() + 1), false, far.north() + 1);
        rig.mirror(home, "h2"); // So the scout can do without h3, where some of the queries stay.
        rig.world.runFor(millis(500));
        rig.town.report(0, 0, 0, "odd");
        CheckingSubscriber subscriber = watchingOdd(rig, 80);

        rig.replace(far, () -> "h1", Boxes.below(far, true, 1), Boxes.from(far, true, 1));
        rig.world.runFor(millis(lateFromMillis));
        rig.world.network().hold(Rig.LEDGER, "h3");
        rig.world.runFor(millis(20));
        rig.town.report(0, 0, 0, "free");
        rig.world.runFor(millis(150));
        rig.world.network().heal();
        rig.world.runFor(millis(300));

        assertThat(subscriber.allFresh()).isTrue();
    }

    @Test
    void aQueryWhoseReachOnceTouchedEveryBoxFindsAMatchInAFarHalfOfOne() {
        Rig rig = new Rig(1, 8);
        rig.changesPerCut = 0;
        Box far = rig.firstBox();
        int middle = far.east() + 1;
        for (int key = 0; key < 3; key++) {
            rig.town.report(key, middle, middle, "wanted");
        }
        CheckingSubscriber subscriber = watchingOdd(rig, 80);
        subscriber.watch("rider", wanting("wanted"), false, 0);
        rig.world.runFor(millis(300));
        int line = -100 * middle;
        rig.replace(far, Boxes.below(far, true, line), Boxes.from(far, true, line));
        assertThat(rig.world.runUntil(rig::settled, millis(5000))).isTrue();

        rig.town.report(3, 2 * line, 0, "wanted");
        rig.world.runFor(millis(100));
        int results = subscriber.results;
        rig.town.report(0, middle, middle, "free");
        rig.world.runFor(millis(300));

        assertThat(subscriber.results).isGreaterThan(results);
        assertThat(subscriber.allFresh()).isTrue();
    }

    /** Each query also wants a tag of its own, so that no two have the same filter. */
    private static CheckingSubscriber watchingOdd(Rig rig, int queries) {
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        for (int i = 0; i < queries; i++) {
            subscriber.watch("q" + i, wanting("odd", "odd" + i), false, 0);
            rig.world.runFor(i < 30 ? millis(30) : 0);
        }
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(3000))).isTrue();
        return subscriber;
    }

    /** The nearest to the town's north-east corner that has any of the tags. */
    private static Query wanting(String... tags) {
        double corner = Degrees.fromE7(Town.STEP_E7 * Town.STEPS);
        Query.Builder query = Query.newBuilder();
        query.getFilterBuilder().addAllAny(List.of(tags));
        query.getNearestBuilder().setLon(corner).setLat(corner).setK(3);
        return query.build();
    }

    private void runFaults(long seed, int oddKinds) {
        Rig rig = seed % 3 == 0 ? new Rig(seed, 60) : new Rig(seed, 60).withTwins();
        rig.town.oddKinds = oddKinds;
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, seed % 2 == 0);
        for (int round = 0; round < 14; round++) {
            String host = rig.anyHost();
            rig.town.oddShare = new double[] {0, 0, 0.01, 0.03, 0.5}[rig.random.nextInt(5)] * (1 + oddKinds);
            switch (rig.random.nextInt(8)) {
                case 0 -> rig.restart(host);
                case 1 -> rig.world.node(host).pause();
                case 2 -> rig.world.network().hold(host, Rig.GATEWAY);
                case 3 -> rig.world.network().cut(Rig.GATEWAY, host);
                case 4 -> subscriber.backlogBytes = 1 << 30;
                case 5 -> rig.shuffleShares();
                default -> letBoxesFallVacant(rig);
            }
            rig.changeMap();
            churn(rig, subscriber, rig.random.nextInt(20, 80));
            rig.world.node(host).resume();
            rig.world.network().heal();
            subscriber.backlogBytes = 0;
        }
        assertThat(rig.world.runUntil(
                        () -> rig.settled() && subscriber.allFresh() && callers.outcomes.size() == callers.asked,
                        millis(10_000)))
                .as("fresh again, with last progress %s", subscriber.progress)
                .isTrue();
        assertThat(callers.outcomes).contains("answered");
    }

    private static void letBoxesFallVacant(Rig rig) {
        double share = rig.town.oddShare;
        int changes = rig.changesPerCut;
        rig.town.oddShare = 0;
        rig.changesPerCut = 1000;
        rig.world.runFor(millis(50));
        rig.changesPerCut = 0;
        rig.world.runFor(millis(5500));
        rig.changesPerCut = changes;
        rig.town.oddShare = share;
    }

    private void churn(Rig rig, CheckingSubscriber subscriber, int steps) {
        for (int step = 0; step < steps; step++) {
            Query.Builder query = odd(rig).setAheadSeconds(rig.random.nextInt(4) == 0 ? 10 : 0);
            if (rig.random.nextInt(4) == 0) {
                query.getNearestBuilder().setMaxMeters(1500);
            }
            if (rig.random.nextBoolean()) {
                subscriber.watch("q" + rig.random.nextInt(NAMES), query.build(), false, 0);
            } else {
                callers.ask(rig, query.build());
            }
            rig.world.runFor(rig.random.nextLong(millis(15)));
        }
    }

    private static Query.Builder odd(Rig rig) {
        Query.Builder query = Query.newBuilder();
        if (rig.town.oddKinds > 0 && rig.random.nextInt(4) == 0) {
            query.getFilterBuilder().addAny(rig.town.oddTag()).addAny(rig.town.oddTag());
        } else {
            query.getFilterBuilder().addAll(rig.town.oddTag());
        }
        query.getNearestBuilder()
                .setLon(Degrees.fromE7(rig.town.place()))
                .setLat(Degrees.fromE7(rig.town.place()))
                .setK(rig.random.nextInt(4) == 0 ? 1 : 3);
        return query;
    }

    private static int parts(Rig rig) {
        return rig.parts().stream().mapToInt(Integer::intValue).sum();
    }
}
