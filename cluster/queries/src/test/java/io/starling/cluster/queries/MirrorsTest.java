package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.parts.Install;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.cluster.wire.LateSpot;
import io.starling.model.geo.Degrees;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Riders in a town of four boxes want the tag "odd". Their subscriber checks every result against a full scan. */
final class MirrorsTest {
    private static final int RIDERS = 100;
    private static final int OBJECTS = 400;
    private static final int MIDDLE = Town.STEPS / 2;
    private static final List<Integer> ONLY_THE_SOURCE = List.of(1, 1, 1, 1);

    private final Callers callers = new Callers();
    private final List<Installs.Seen> installs = new ArrayList<>();
    private Rig rig = Rig.withMirrors(1, OBJECTS, new MirrorLimits(0, 1 << 20));

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void ridersOfAScarceTagComeToHaveNoPartsAndTheirMovesSendNoOrders(boolean eager) {
        CheckingSubscriber subscriber = mirrored(eager);
        tapInstalls();
        int resets = subscriber.resets;

        for (int i = 0; i < RIDERS; i++) {
            subscriber.watch("q" + i, anywhere(), false, 0);
            callers.ask(rig, anywhere());
            rig.town.report(i % 5, rig.town.place(), rig.town.place(), "odd");
            rig.world.runFor(millis(3));
        }
        rig.world.runFor(millis(50));

        assertThat(installs).isEmpty();
        assertThat(subscriber.resets).isEqualTo(resets + RIDERS);
        assertThat(callers.outcomes).hasSize(RIDERS).containsOnly("answered");
        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    @Test
    void aTagWhoseRidersMostlyNeedOneBoxIsNeverTried() {
        tapInstalls();
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        for (int i = 0; i < 10 * RIDERS; i++) {
            subscriber.watch("q" + i, wanting("free", i % 10 == 9 ? MIDDLE : 5, 2), false, 0);
            rig.world.runFor(millis(1));
        }
        await(subscriber::allFresh, 200);

        assertThat(installs).hasSizeGreaterThan(12 * RIDERS).allMatch(seen -> seen.install().nearest);
    }

    @Test
    void norIsOneWhoseRidersHaveAScoutsWordForAllOtherBoxes() {
        rig = Rig.withMirrors(1, OBJECTS, new MirrorLimits(RIDERS, 1 << 20));
        rig.changesPerCut = 0;
        tapInstalls();
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        for (int i = 0; i < 10 * RIDERS; i++) {
            subscriber.watch("q" + i % RIDERS, anywhere(), false, 0);
            rig.world.runFor(millis(i < 20 ? 30 : 1));
        }
        await(subscriber::allFresh, 200);

        assertThat(installs).allMatch(seen -> seen.install().nearest);
    }

    @Test
    void ridersLeaveForTheirOwnBoxOnceTheTagIsCommonAndComeBackWhenItIsScarce() {
        CheckingSubscriber subscriber = mirrored(true);
        subscriber.checksOneIn = 20;

        giveTag(OBJECTS, "odd");
        await(() -> parts() > RIDERS / 3, 11_000);
        giveTag(OBJECTS, "free");
        await(() -> rig.parts().equals(ONLY_THE_SOURCE), 500);

        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void aMirrorThatGrowsTooLargeSendsItsGuestsAwayAndIsNotTriedAgainAtOnce(boolean eager) {
        rig = Rig.withMirrors(1, OBJECTS, new MirrorLimits(0, 40_000));
        CheckingSubscriber subscriber = mirrored(eager);
        tapInstalls();

        giveTag(OBJECTS, "odd");
        rig.world.runFor(millis(500));

        assertThat(parts()).isGreaterThanOrEqualTo(RIDERS);
        assertThat(installs).allMatch(seen -> seen.install().nearest);
        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void guestsWhosePartsWouldNotFitRestAndTheirStreamGoesOn(boolean eager) {
        rig = Rig.withMirrors(1, OBJECTS, 4 << 20, new MirrorLimits(0, 40_000));
        CheckingSubscriber subscriber = mirrored(eager);
        subscriber.checksOneIn = 10;
        for (int i = 0; i < 5 * RIDERS; i++) {
            subscriber.watch("q" + i, wanting("odd", MIDDLE, 4), false, 0);
            rig.world.runFor(millis(1));
        }
        await(subscriber::allFresh, 500);
        assertThat(subscriber.errors).isEmpty();

        giveTag(OBJECTS, "odd");
        rig.world.runFor(millis(2000));
        assertThat(subscriber.ending).isEmpty();
        assertThat(rig.status.getRestingQueries()).isBetween(RIDERS, 5 * RIDERS - 1);
        assertThat(subscriber.allFresh()).isFalse();

        for (int i = 0; i < 3 * RIDERS; i++) {
            subscriber.unwatch("q" + i);
        }
        await(subscriber::allFresh, 9000);
    }

    @Test
    void aLargeMirrorIsFilledOnlyOnceItsRidersHavePaidForThat() {
        rig = Rig.withMirrors(1, 4000, new MirrorLimits(0, 4 << 20));
        rig.changesPerCut = 0;
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        subscriber.checksOneIn = 100;
        tapInstalls();
        for (int i = 0; i < RIDERS; i++) {
            subscriber.watch("q" + i, wanting("free", MIDDLE, 4), false, 0);
        }
        rig.world.runFor(millis(500));
        assertThat(installs).anyMatch(seen -> !seen.install().nearest);
        assertThat(rig.parts()).containsOnly(RIDERS);

        for (int i = 0; i < 30 * RIDERS; i++) {
            subscriber.watch("q" + i % RIDERS, wanting("free", MIDDLE - i / RIDERS % 2, 4), false, 0);
            rig.world.runFor(millis(1));
        }

        await(() -> rig.parts().equals(ONLY_THE_SOURCE), 500);
    }

    @Test
    void aMirrorWhoseChangesCostMoreThanItSparesCloses() {
        CheckingSubscriber subscriber = mirrored(true);
        for (int i = 1; i < RIDERS; i++) {
            subscriber.unwatch("q" + i);
        }
        subscriber.watch("q0", wanting("odd", MIDDLE, 3), false, 0);
        giveTag(OBJECTS, "odd");
        rig.world.runFor(millis(100));
        tapInstalls();
        rig.town.oddShare = 1;
        rig.changesPerCut = 100;

        await(() -> !installs.isEmpty(), 3000);
        rig.world.runFor(millis(200));

        assertThat(rig.parts()).as("the last rider's parts").containsExactly(1, 1, 1, 1);
        assertThat(subscriber.progressesWithStaleness).isZero();
    }

    @Test
    void itsPartsAndItsMemoryComeBackWhenNobodyNeedsIt() {
        long unusedBytes = usedBytes();
        CheckingSubscriber subscriber = mirrored(true);
        long withFewBytes = usedBytes();
        giveTag(OBJECTS, "odd");
        rig.world.runFor(millis(50));
        assertThat(usedBytes() - withFewBytes).isGreaterThan(100L * OBJECTS);

        subscriber.stream.close();
        await(() -> parts() == 0, 600);
        rig.world.runFor(millis(1000));

        assertThat(usedBytes()).isEqualTo(unusedBytes);
    }

    @Test
    void aOneShotQueryWaitsUntilTheMirrorHasTheWriteBeforeIt() {
        mirrored(true);
        rig.world.network().hold("h0", Rig.GATEWAY);
        rig.town.report(9, 0, 0, "odd");
        rig.world.runFor(millis(30));

        callers.ask(rig, wanting("odd", 0, 1));
        rig.world.runFor(millis(60));
        assertThat(callers.outcomes).isEmpty();
        rig.world.network().heal();
        rig.world.runFor(millis(50));

        assertThat(callers.outcomes).containsExactly("answered");
    }

    @Test
    void aBatchHasGuestsAndOthersAtOneSnapshot() {
        mirrored(true);
        rig.changesPerCut = 12;
        rig.town.oddShare = 0.02;
        tapInstalls();

        callers.askAll(rig, List.of(anywhere(), Callers.square(0, 0, 5), anywhere()));
        rig.world.runFor(millis(100));

        assertThat(callers.outcomes).containsExactly("answered");
        assertThat(installs).hasSize(1);
    }

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void guestsStayWhileTheSourceTurnsToATwin(boolean eager) {
        rig.withTwins();
        CheckingSubscriber subscriber = mirrored(eager);
        rig.changesPerCut = 12;
        rig.town.oddShare = 0.02;
        tapInstalls();

        rig.world.node("h0").crash();
        rig.world.runFor(millis(1000));

        assertThat(installs).isNotEmpty().noneMatch(seen -> seen.install().nearest);
        assertThat(subscriber.progressesWithStaleness).isZero();
        assertThat(subscriber.behindMicros()).isLessThan(50_000);
    }

    @Test
    void theSourceLeavesALostHostBeforeAllOtherParts() {
        rig.withTwins();
        CheckingSubscriber others = new CheckingSubscriber(rig, true);
        others.checksOneIn = 1000;
        for (int i = 0; i < 20_000; i++) {
            others.watch("q" + i, Callers.nearest(i, 1, 50), false, 0);
        }
        await(() -> parts() == 20_000, 3000);
        mirrored(true);
        tapInstalls();

        rig.world.network().hold("h0", Rig.GATEWAY);
        await(() -> !installs.isEmpty(), 500);

        assertThat(installs).hasSizeLessThan(10_000).anyMatch(seen -> !seen.install().nearest);
    }

    @Test
    void aSourceThatABusyHostHasEndedComesBackBeforeItsGuestsLeave() {
        CheckingSubscriber subscriber = mirrored(true);
        subscriber.checksOneIn = 20;
        rig.world.node("h0").busy(slot -> 0.95);
        for (int round = 0; round < 100; round++) {
            for (int key = 0; key < 5; key++) { // Too few keep the tag for any rider to do with one box.
                rig.town.report(key, rig.town.place() / 3, rig.town.place() / 3, key < 3 ? "odd" : "free");
            }
            rig.world.runFor(millis(10));
        }
        tapInstalls();

        rig.strain("h0", 4);
        rig.world.runFor(millis(2000));

        assertThat(installs).isNotEmpty().noneMatch(seen -> seen.install().nearest);
        assertThat(subscriber.behindMicros()).isLessThan(50_000);
    }

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void whileABoxIsOutOfReachOnlyTheRidersThatNeedItAreStale(boolean eager) {
        CheckingSubscriber subscriber = mirrored(eager);
        int east = Town.STEPS - 1;
        for (int key = 0; key < 3; key++) {
            rig.town.report(key, east * Town.STEP_E7, MIDDLE * Town.STEP_E7, "odd");
        }
        subscriber.watch("east", wanting("odd", east, MIDDLE, 3), false, 0);
        subscriber.watch("west", wanting("odd", 0, 0, 3), false, 0);
        rig.world.runFor(millis(300));
        assertThat(rig.parts()).isEqualTo(ONLY_THE_SOURCE);

        rig.world.network().hold("h0", Rig.GATEWAY);
        rig.town.reuse(3, 0, 0, "odd");
        rig.world.runFor(millis(2500));
        assertThat(subscriber.isStale("west")).isTrue();
        assertThat(subscriber.isStale("east")).isFalse();

        rig.world.network().heal();
        await(() -> subscriber.allFresh() && rig.parts().equals(ONLY_THE_SOURCE), 3000);
    }

    /** The source starts over, and some objects have gone meanwhile without a leave that it could hear of. */
    @Test
    void guestsOutlastTheRestartOfAHostThatHasNoTwin() {
        CheckingSubscriber subscriber = mirrored(true);
        rig.town.report(0, 0, 0, "odd");
        rig.world.runFor(millis(50));

        rig.world.network().hold("h0", Rig.GATEWAY);
        rig.town.report(0, 0, 0, "free");
        rig.town.reuse(1, 0, 0, "odd");
        rig.restart("h0");
        rig.world.network().heal();

        await(() -> rig.settled() && subscriber.behindMicros() < 50_000, 3000);
        await(() -> rig.parts().equals(ONLY_THE_SOURCE), 3000);
    }

    @Test
    void ridersThatMoveWhileTheSourceStartsOverWaitUntilThatIsWhole() {
        rig.withTwins();
        CheckingSubscriber subscriber = mirrored(true);
        rig.world.network().tap((from, to, message) -> {
            installs.addAll(Installs.in(message));
            return Installs.in(message).isEmpty() ? message : Installs.rewritten(message, MirrorsTest::forgetSince);
        });

        rig.world.node("h0").crash();
        for (int i = 0; i < 5 * RIDERS; i++) {
            subscriber.watch("q" + i % RIDERS, anywhere(), false, 0);
            rig.world.runFor(millis(1));
        }

        await(subscriber::allFresh, 1000);
        assertThat(installs).anyMatch(seen -> !seen.install().nearest && seen.install().since == 0);
    }

    /** Each round that it takes holds up all its guests. But its key may have turned common, so one part shows its size first. */
    @Test
    void aSourceMovesAllItsPartsAtOnceAndStartsOverInTwoRounds() {
        rig.withTwins();
        CheckingSubscriber subscriber = mirrored(true);
        Map<Long, Integer> byRound = new TreeMap<>();
        rig.world.network().tap((from, to, message) -> {
            for (Installs.Seen seen : Installs.in(message)) {
                if (!seen.install().nearest) {
                    byRound.merge(rig.snapshot, 1, Integer::sum);
                }
            }
            return Installs.in(message).isEmpty() ? message : Installs.rewritten(message, MirrorsTest::forgetSince);
        });

        rig.swapShares();
        rig.world.runFor(millis(5000));

        assertThat(byRound.values()).as("four that try to go on, and four anew").containsExactly(4, 1, 3);
        assertThat(subscriber.behindMicros()).isLessThan(50_000);
    }

    @Test
    void ridersKeepTheirPartsUntilAMirrorIsFilled() {
        rig.changesPerCut = 0;
        giveTag(5, "odd");
        rig.world.network().tap((from, to, message) -> {
            if (to.node().equals("h3") && Installs.in(message).stream().anyMatch(seen -> !seen.install().nearest)) {
                rig.world.network().hold("h3", Rig.GATEWAY);
                installs.addAll(Installs.in(message));
            }
            return message;
        });
        CheckingSubscriber subscriber = riders(true);
        await(() -> !installs.isEmpty(), 500);
        rig.world.runFor(millis(200));
        assertThat(parts()).isGreaterThan(RIDERS);

        rig.world.network().tap((from, to, message) -> message);
        rig.restart("h3");
        rig.world.network().heal();

        await(() -> subscriber.allFresh() && rig.parts().equals(ONLY_THE_SOURCE), 5000);
    }

    @Test
    void aLateWriteMarksTheGuestsWithinReachAndNoOthers() {
        CheckingSubscriber subscriber = mirrored(true);
        rig.town.report(0, 15 * Town.STEP_E7, 15 * Town.STEP_E7, "odd");
        rig.town.report(1, 25 * Town.STEP_E7, 25 * Town.STEP_E7, "odd");
        subscriber.watch("near", wanting("odd", MIDDLE - 1, 1), false, 0);
        subscriber.watch("far", wanting("odd", MIDDLE + 2, 1), false, 0);
        rig.world.runFor(millis(300));

        rig.lateSpots = List.of(LateSpot.newBuilder()
                .setKey(9)
                .setId("id-9")
                .setLonE7(17 * Town.STEP_E7)
                .setLatE7(17 * Town.STEP_E7)
                .setAgeMs(1000)
                .build());
        rig.world.runFor(millis(1000));

        assertThat(subscriber.isStale("near")).isTrue();
        assertThat(subscriber.isStale("far")).isFalse();
    }

    @Test
    void moreGuestsThanOneTurnStartsComeAndLeave() {
        rig = Rig.withMirrors(1, OBJECTS, new MirrorLimits(0, 40_000));
        CheckingSubscriber subscriber = mirrored(true);
        subscriber.checksOneIn = 100;
        for (int i = RIDERS; i < 10_000; i++) {
            subscriber.watch("q" + i, anywhere(), false, 0);
        }
        await(subscriber::allFresh, 500);
        assertThat(rig.parts()).isEqualTo(ONLY_THE_SOURCE);

        giveTag(OBJECTS, "odd");

        await(() -> parts() >= 10_000 && subscriber.behindMicros() < 50_000, 3000);
    }

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void guestsWhoseResultsHaveNoRoomAreLeftBehindAndComeBack(boolean eager) {
        rig = Rig.withMirrors(1, OBJECTS, 16 << 20, new MirrorLimits(0, 1 << 20));
        CheckingSubscriber subscriber = mirrored(eager);
        tapInstalls();
        int resets = subscriber.resets;

        rig.town.lengthenTags(5);
        rig.world.runFor(millis(1000));

        assertThat(subscriber.resets).isGreaterThan(resets);
        assertThat(subscriber.behindMicros()).isLessThan(50_000);
        assertThat(installs).isEmpty();
    }

    /** Five objects have the tag, nothing else changes, and all riders are guests. */
    private CheckingSubscriber mirrored(boolean eager) {
        rig.changesPerCut = 0;
        giveTag(5, "odd");
        int others = parts();
        CheckingSubscriber subscriber = riders(eager);
        await(() -> subscriber.allFresh() && parts() == others + ONLY_THE_SOURCE.size(), 1000);
        return subscriber;
    }

    private CheckingSubscriber riders(boolean eager) {
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, eager);
        for (int i = 0; i < RIDERS; i++) {
            subscriber.watch("q" + i, anywhere(), false, 0);
        }
        return subscriber;
    }

    private void giveTag(int objects, String tag) {
        for (int key = 0; key < objects; key++) {
            rig.town.report(key, rig.town.place(), rig.town.place(), tag);
        }
    }

    private void tapInstalls() {
        rig.world.network().tap((from, to, message) -> {
            installs.addAll(Installs.in(message));
            return message;
        });
    }

    private void await(BooleanSupplier condition, long limitMillis) {
        assertThat(rig.world.runUntil(condition, millis(limitMillis)))
                .as(() -> "with the parts " + rig.parts())
                .isTrue();
    }

    private int parts() {
        return rig.parts().stream().mapToInt(Integer::intValue).sum();
    }

    private long usedBytes() {
        return rig.world.node(Rig.GATEWAY).room().usedBytes();
    }

    private Query anywhere() {
        return wanting("odd", rig.random.nextInt(Town.STEPS), rig.random.nextInt(Town.STEPS), 4);
    }

    /** No region remembers the snapshot from which it is then asked to go on. */
    private static void forgetSince(Install install) {
        install.since = Math.min(install.since, 1);
    }

    private static Query wanting(String tag, int step, int k) {
        return wanting(tag, step, step, k);
    }

    private static Query wanting(String tag, int lonStep, int latStep, int k) {
        Query.Builder query = Query.newBuilder();
        query.getFilterBuilder().addAll(tag);
        query.getNearestBuilder()
                .setLon(Degrees.fromE7(lonStep * Town.STEP_E7))
                .setLat(Degrees.fromE7(latStep * Town.STEP_E7))
                .setK(k);
        return query.build();
    }
}
