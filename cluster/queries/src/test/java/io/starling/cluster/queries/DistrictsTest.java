package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.cluster.wire.LateSpot;
import io.starling.model.geo.Degrees;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The tag "odd" runs out around the middle of a town, where its four boxes meet. The riders' subscriber checks every result
 * against a full scan. No mirror of the globe can open. {@code -Dseed=N} and {@code -Dseeds=N} run other seeds.
 */
final class DistrictsTest {
    private static final int OBJECTS = Town.STEPS * Town.STEPS;
    private static final int MIDDLE = Town.STEPS / 2;
    private static final int RIDERS = 100;
    private static final int WIDENINGS = 12;

    /** The riders are within so many steps of the middle, each way. */
    private static final int CROWD_STEPS = 3;

    private static final int SHORTAGE_STEPS = 9;
    private static final int FARTHEST_STEPS = 100;
    private static final List<Integer> ONLY_THE_SOURCE = List.of(1, 1, 1, 1);

    private final Callers callers = new Callers();
    private final List<Installs.Seen> installs = new ArrayList<>();
    private Rig rig = newRig(1, OBJECTS, 1 << 20);

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void ridersInAShortageComeToHaveNoPartsAndGetThemBackAfterIt(boolean eager) {
        CheckingSubscriber subscriber = inAShortage(eager);
        installs.clear();
        for (int i = 0; i < RIDERS; i++) {
            subscriber.watch("q" + i, rider(), false, 0);
            callers.ask(rig, rider());
            rig.world.runFor(millis(3));
        }
        rig.world.runFor(millis(50));
        assertThat(installs).isEmpty();
        assertThat(callers.outcomes).hasSize(RIDERS).containsOnly("answered");

        leaveTagBeyond(0);
        rig.town.oddShare = 1;
        rig.changesPerCut = 200;

        await(() -> parts() >= RIDERS, 2000);
        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void guestsWhoseMembersComeToLieBeyondTheEdgeGetParts(boolean eager) {
        CheckingSubscriber subscriber = inAShortage(eager);
        subscriber.checksOneIn = 2;

        leaveTagBeyond(MIDDLE + 6);
        rig.world.runFor(millis(100));

        assertThat(subscriber.behindMicros()).isLessThan(50_000);
        assertThat(installs.subList(installs.size() - RIDERS, installs.size()))
                .anyMatch(seen -> seen.install().nearest);
        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    /** All objects go north at 10 m/s. */
    @Test
    void aRiderWhoLooksAheadGetsMembersThatAreStillBeyondTheEdge() {
        CheckingSubscriber subscriber = inAShortage(true);
        subscriber.checksOneIn = 0;

        for (int step = 0; step < MIDDLE - SHORTAGE_STEPS; step++) {
            rig.town.report(step, MIDDLE * Town.STEP_E7, -(step + 1) * Town.STEP_E7, "odd");
            subscriber.watch(
                    "ahead" + step,
                    wanting(MIDDLE, step, 1).toBuilder().setAheadSeconds(60).build(),
                    false,
                    0);
        }

        await(subscriber::allFresh, 200);
    }

    @Test
    void aRiderWhomItsRegionPutsOffBecomesAGuestThoughItNeedsOneBox() {
        CheckingSubscriber subscriber = inAShortage(true);
        int step = MIDDLE + SHORTAGE_STEPS - 2;
        subscriber.watch("alone", wanting(step, step, 1), false, 0);
        await(() -> parts() == ONLY_THE_SOURCE.size() + 1, 2000);

        rig.world.network().tap((from, to, message) -> PutOffs.in(message, members -> members == 1));
        rig.town.report(0, step * Town.STEP_E7, step * Town.STEP_E7 + 1, "odd");
        rig.world.runFor(millis(100));

        assertThat(subscriber.behindMicros("alone")).isLessThan(50_000);
    }

    @Test
    void aDistrictWithTooManyMatchesIsNotTried() {
        rig = newRig(1, OBJECTS, 10_000);
        CheckingSubscriber subscriber = riders(true);

        fade();

        assertThat(installs).hasSizeGreaterThan(2 * RIDERS).allMatch(seen -> seen.install().nearest);
        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    /** So the common tag that they share would be copied for nothing. */
    @Test
    void ridersWhoseFiltersAllDifferOpenNone() {
        CheckingSubscriber subscriber = riders(true);
        for (int i = 0; i < RIDERS; i++) {
            Query.Builder query = rider().toBuilder();
            query.getFilterBuilder().addNone("fleet-" + i);
            subscriber.watch("q" + i, query.build(), false, 0);
        }
        await(subscriber::allFresh, 500);

        fade();

        assertThat(installs).allMatch(seen -> seen.install().nearest);
    }

    @Test
    void itsPartsAndItsMemoryComeBackWhenItsRidersHaveGone() {
        long unusedBytes = rig.world.node(Rig.GATEWAY).room().usedBytes();
        inAShortage(true).stream.close();

        await(() -> parts() == 0, 600);
        rig.world.runFor(millis(1000));

        assertThat(rig.world.node(Rig.GATEWAY).room().usedBytes()).isEqualTo(unusedBytes);
    }

    @Test
    void aLateWriteMarksTheGuestsWithinReachAndNoOthers() {
        CheckingSubscriber subscriber = inAShortage(true);
        rig.town.report(0, (MIDDLE - 2) * Town.STEP_E7, (MIDDLE - 2) * Town.STEP_E7, "odd");
        rig.town.report(1, (MIDDLE + 2) * Town.STEP_E7, (MIDDLE + 2) * Town.STEP_E7, "odd");
        subscriber.watch("near", wanting(MIDDLE - 1, MIDDLE - 1, 1), false, 0);
        subscriber.watch("far", wanting(MIDDLE + 1, MIDDLE + 1, 1), false, 0);
        rig.world.runFor(millis(100));

        int spotE7 = (MIDDLE - 1) * Town.STEP_E7;
        rig.lateSpots = List.of(LateSpot.newBuilder()
                .setKey(9)
                .setId("id-9")
                .setLonE7(spotE7)
                .setLatE7(spotE7)
                .setAgeMs(1000)
                .build());
        rig.world.runFor(millis(600));

        assertThat(rig.parts()).as("both are guests").isEqualTo(ONLY_THE_SOURCE);
        assertThat(subscriber.isStale("near")).isTrue();
        assertThat(subscriber.isStale("far")).isFalse();
    }

    static LongStream seeds() {
        long first = Long.getLong("seed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 16));
    }

    /** Objects jump about, most of them near the middle, and lose the tag in a circle that grows and shrinks. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void answersStayExactAmongFaults(long seed) {
        int objects = 500;
        rig = newRig(seed, objects, 1 << 20);
        if (seed % 3 != 0) {
            rig.withTwins();
        }
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, seed % 2 == 0);
        subscriber.checksOneIn = 2;
        for (int round = 0; round < 10; round++) {
            String host = rig.anyHost();
            switch (round < 2 ? -1 : rig.random.nextInt(10)) {
                case 0 -> rig.restart(host);
                case 1 -> rig.world.node(host).pause();
                case 2 -> rig.world.network().hold(host, Rig.GATEWAY);
                case 3 -> rig.world.network().hold(Rig.LEDGER, host);
                case 4 -> rig.world.network().cut(Rig.GATEWAY, host);
                case 5 -> subscriber.backlogBytes = 1 << 30;
                case 6 -> rig.shuffleShares();
                case 7 -> rig.changeMap();
                default -> {}
            }
            int steps =
                    round < 2 ? round * SHORTAGE_STEPS : rig.random.nextInt(round % 2 == 0 ? FARTHEST_STEPS : MIDDLE);
            for (int left = rig.random.nextInt(40, 90); left > 0; left--) {
                churn(subscriber, objects, steps);
            }
            rig.world.node(host).resume();
            rig.world.network().heal();
            subscriber.backlogBytes = 0;
        }
        await(() -> rig.settled() && subscriber.allFresh() && callers.outcomes.size() == callers.asked, 10_000);
        assertThat(installs).anyMatch(seen -> !seen.install().nearest);
    }

    private void churn(CheckingSubscriber subscriber, int objects, int shortageSteps) {
        int first = rig.random.nextInt(objects);
        for (int i = 0; i < 20; i++) {
            double steps = FARTHEST_STEPS * Math.pow(rig.random.nextDouble(), 2);
            double angle = rig.random.nextDouble(2 * Math.PI);
            int lonE7 = Town.STEP_E7 * (int) Math.round(MIDDLE + steps * Math.cos(angle));
            int latE7 = Town.STEP_E7 * (int) Math.round(MIDDLE + steps * Math.sin(angle));
            boolean has = steps >= shortageSteps || rig.random.nextInt(100) == 0;
            if (i == 0) {
                rig.town.reuse(first, lonE7, latE7, has ? "odd" : "free");
            } else {
                rig.town.report((first + i) % objects, lonE7, latE7, has ? "odd" : "free");
            }
        }
        Query.Builder query = wanting(nearTheMiddle(2 * CROWD_STEPS), nearTheMiddle(2 * CROWD_STEPS), 3).toBuilder();
        switch (rig.random.nextInt(10)) {
            case 0 -> query.getNearestBuilder().setMaxMeters(rig.random.nextInt(100, 1500));
            case 1, 2 -> query.setAheadSeconds(rig.random.nextInt(1, 6));
            case 3 -> query.getFilterBuilder().addNone("free");
            default -> {}
        }
        if (rig.random.nextInt(4) == 0) {
            callers.ask(rig, query.build());
        } else {
            subscriber.watch("q" + rig.random.nextInt(40), query.build(), false, 0);
        }
        rig.world.runFor(millis(10));
    }

    private Rig newRig(long seed, int objects, long mostBytes) {
        Rig made = Rig.withMirrors(seed, objects, new MirrorLimits(Integer.MAX_VALUE, 0, mostBytes, WIDENINGS));
        made.changesPerCut = 0;
        made.world.network().tap((from, to, message) -> {
            installs.addAll(Installs.in(message));
            return message;
        });
        return made;
    }

    /** All riders are guests, and nothing changes. */
    private CheckingSubscriber inAShortage(boolean eager) {
        CheckingSubscriber subscriber = riders(eager);
        fade();
        await(() -> subscriber.allFresh() && rig.parts().equals(ONLY_THE_SOURCE), 500);
        return subscriber;
    }

    private CheckingSubscriber riders(boolean eager) {
        leaveTagBeyond(0);
        rig.world.runFor(millis(20));
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, eager);
        subscriber.checksOneIn = 20;
        for (int i = 0; i < RIDERS; i++) {
            subscriber.watch("q" + i, rider(), false, 0);
        }
        await(subscriber::allFresh, 500);
        return subscriber;
    }

    /** It begins gently, so that the district is smaller than the town. */
    private void fade() {
        for (int steps = 2; steps <= SHORTAGE_STEPS; steps++) {
            leaveTagBeyond(steps);
            rig.world.runFor(millis(60));
        }
    }

    /** Puts one object on each point of the lattice. */
    private void leaveTagBeyond(int steps) {
        for (int key = 0; key < OBJECTS; key++) {
            int lonE7 = key % Town.STEPS * Town.STEP_E7;
            int latE7 = key / Town.STEPS * Town.STEP_E7;
            rig.town.report(key, lonE7, latE7, stepsFromMiddle(lonE7, latE7) >= steps ? "odd" : "free");
        }
    }

    private static double stepsFromMiddle(int lonE7, int latE7) {
        return Math.hypot((double) lonE7 / Town.STEP_E7 - MIDDLE, (double) latE7 / Town.STEP_E7 - MIDDLE);
    }

    private void await(BooleanSupplier condition, long limitMillis) {
        assertThat(rig.world.runUntil(condition, millis(limitMillis)))
                .as(() -> "with the parts " + rig.parts())
                .isTrue();
    }

    private int parts() {
        return rig.parts().stream().mapToInt(Integer::intValue).sum();
    }

    private Query rider() {
        return wanting(nearTheMiddle(CROWD_STEPS), nearTheMiddle(CROWD_STEPS), 3);
    }

    private int nearTheMiddle(int steps) {
        return MIDDLE + rig.random.nextInt(-steps, steps);
    }

    private static Query wanting(int lonStep, int latStep, int k) {
        Query.Builder query = Query.newBuilder();
        query.getFilterBuilder().addAll("odd");
        query.getNearestBuilder()
                .setLon(Degrees.fromE7(lonStep * Town.STEP_E7))
                .setLat(Degrees.fromE7(latStep * Town.STEP_E7))
                .setK(k);
        return query.build();
    }
}
