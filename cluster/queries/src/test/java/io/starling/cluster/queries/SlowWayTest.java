package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.NAMES;
import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.queries.Callers.square;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.env.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Results on a way that is too narrow for them. The subscriber checks them against a full scan. */
class SlowWayTest {
    private static final int WIDE_MEGABITS = 100_000;

    private final Callers callers = new Callers();

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void aNarrowLinkMovesNoPartAndRepeatsNothing(boolean eager) {
        assertThat(afterASqueeze(eager, OBJECTS / 10).allFresh()).isTrue();
    }

    @Test
    void aVeryNarrowLinkRecoversAsSoon() {
        assertThat(afterASqueeze(false, 0).allFresh()).isTrue();
    }

    private static CheckingSubscriber afterASqueeze(boolean eager, int withLongTags) {
        Rig rig = new Rig(1, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchBusyTown(rig, eager);
        rig.town.lengthenTags(withLongTags);
        rig.world.runFor(millis(100));
        long before = rig.world.network().bytesTo(Rig.GATEWAY);
        rig.world.runFor(millis(1000));
        double neededMegabits = (rig.world.network().bytesTo(Rig.GATEWAY) - before) * 8 / 1e6;
        List<Installs.Seen> installs = tapInstalls(rig);

        rig.world.network().capacity(Rig.GATEWAY, 0.45 * neededMegabits);
        rig.world.runFor(millis(6000));
        rig.world.network().capacity(Rig.GATEWAY, neededMegabits / 0.8);
        rig.world.runFor(millis(1000));

        assertThat(installs).isEmpty();
        assertThat(rig.world.network().bytes(Traffic.REPEAT)).isEmpty();
        return subscriber;
    }

    /** The late host's entries keep coming in before those at which their plans wait. */
    @Test
    void queriesInAllBoxesStayExactWhileOneHostIsSteadilyLate() {
        Rig rig = new Rig(7, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        int middleE7 = Town.STEP_E7 * Town.STEPS / 2;
        subscriber.watch("rider", Callers.nearest(middleE7, 12), false, 0);
        subscriber.watch("area", Callers.square(middleE7 - 4 * Town.STEP_E7, middleE7 - 4 * Town.STEP_E7, 8), true, 0);
        rig.world.network().lengthen("h0", Rig.GATEWAY, millis(100));

        rig.world.runFor(millis(5000));

        assertThat(subscriber.results).isGreaterThan(200);
        assertThat(subscriber.behindMicros()).isLessThan(150_000);
    }

    @Test
    void hostsThatAreUnevenlyLateCostAStreamLittleMoreProgress() {
        Rig rig = new Rig(7, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchBusyTown(rig, true);
        subscriber.progresses = 0;
        rig.world.runFor(millis(1000));
        int usual = subscriber.progresses;
        for (int host = 0; host < 4; host++) {
            rig.world.network().lengthen("h" + host, Rig.GATEWAY, millis(320 + 14 * host));
        }
        rig.world.runFor(millis(500));

        subscriber.progresses = 0;
        rig.world.runFor(millis(1000));

        assertThat(subscriber.progresses).isBetween(10, 3 * usual / 2);
    }

    @Test
    void aHostThatWasHeldUpForSecondsSendsEachMemberTwiceAtMost() {
        Rig rig = new Rig(2, OBJECTS);
        CheckingSubscriber subscriber = watchBusyTown(rig, true);
        long before = rig.world.network().bytesFrom("h0");
        rig.world.runFor(millis(1000));
        long bytesPerSecond = rig.world.network().bytesFrom("h0") - before;
        List<Installs.Seen> installs = tapInstalls(rig);

        rig.world.network().hold("h0", Rig.GATEWAY);
        rig.world.runFor(millis(8000));
        subscriber.checksOneIn = 0;
        rig.world.network().heal();

        assertThat(rig.world.runUntil(subscriber::allFresh, millis(200))).isTrue();
        assertThat(installs).isEmpty();
        assertThat(rig.world.network().bytesFrom("h0") - before).isLessThan(3 * bytesPerSecond);
    }

    @Test
    void aPartThatEndsWhileFramesWaitIsNotTakenForExactAfterThat() {
        Rig rig = new Rig(3, OBJECTS, 4L << 30, 4 << 20);
        CheckingSubscriber subscriber = watchBusyTown(rig, true);
        for (int i = 0; i < 10; i++) {
            subscriber.watch("large" + i, nearest(i, 1000, 400), true, 0);
        }
        rig.world.runFor(millis(200));
        int resets = subscriber.resets;
        rig.world.network().hold("h0", Rig.GATEWAY);
        rig.world.runFor(millis(2000));

        NodeRoom room = rig.world.node("h0").room();
        room.onMeasured(2 * room.limitBytes());
        rig.world.runFor(millis(2100));
        room.onMeasured(0);
        rig.world.runFor(millis(300));
        callers.ask(rig, square(0, 0, Town.STEPS / 2 - 1));
        rig.world.runFor(millis(100));
        subscriber.checksOneIn = 0;
        rig.world.network().heal();

        assertThat(rig.world.runUntil(subscriber::allFresh, millis(3000))).isTrue();
        assertThat(subscriber.resets).isGreaterThan(resets);
    }

    @Test
    void ridersWhoMoveWhileTheirHostHearsNothingWaitAtTheGateway() {
        Rig rig = new Rig(4, OBJECTS);
        var subscriber = new CheckingSubscriber(rig, true);
        List<Installs.Seen> installs = tapInstalls(rig);
        rig.changesPerCut = 0;
        rig.world.network().hold(Rig.GATEWAY, "h0");
        int moves = 0;
        for (int step = 0; step < 300; step++) {
            for (int i = 0; i < 200; i++, moves++) {
                subscriber.watch("q" + i, nearest(step + i, 1, 500), false, 0);
            }
            rig.world.runFor(millis(10));
        }
        rig.world.network().heal();

        assertThat(rig.world.runUntil(subscriber::allFresh, millis(300))).isTrue();
        assertThat(installs.size()).isLessThan(moves / 2);
    }

    @ParameterizedTest(name = "eager {0}")
    @ValueSource(booleans = {false, true})
    void aSubscriberWhoPausesKeepsItsPartsAndGetsEachQueryOnce(boolean eager) {
        Rig rig = new Rig(5, OBJECTS);
        CheckingSubscriber slow = watchBusyTown(rig, eager);
        CheckingSubscriber other = watchBusyTown(rig, eager);
        List<Installs.Seen> installs = tapInstalls(rig);
        slow.backlogBytes = 1 << 30;
        int results = slow.results;
        int pieces = slow.pieces;
        int piecesOfLeavers = slow.piecesOfLeavers;
        rig.world.runFor(millis(3000));

        slow.checksOneIn = 0;
        slow.backlogBytes = 0;
        assertThat(rig.world.runUntil(() -> slow.results > results, millis(30))).isTrue();

        // Members whose keys have come back leave in a piece of their own.
        int morePieces = slow.pieces - pieces;
        assertThat(morePieces).isEqualTo(slow.piecesOfLeavers - piecesOfLeavers).isLessThanOrEqualTo(NAMES);
        assertThat(slow.results - results - morePieces).isEqualTo(NAMES);
        assertThat(slow.behindMicros("area0")).isLessThan(25_000);
        assertThat(installs).isEmpty();
        assertThat(other.mostBehindMicros).isLessThan(35_000);
    }

    @Test
    void slowSubscribersWhoFillTheirMemoryLoseOnlyTheirOwnParts() {
        Rig rig = new Rig(6, OBJECTS, 16 << 20);
        CheckingSubscriber other = watchBusyTown(rig, true);
        List<CheckingSubscriber> slow = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            slow.add(watchBusyTown(rig, i % 2 == 0));
            slow.get(i).backlogBytes = 1 << 30;
        }
        rig.world.runFor(millis(2000));
        slow.forEach(each -> each.backlogBytes = 0);
        rig.world.runFor(millis(500));

        assertThat(slow).allMatch(CheckingSubscriber::allFresh).anyMatch(each -> each.resets > NAMES);
        assertThat(other.resets).isEqualTo(NAMES);
        assertThat(other.progressesWithStaleness).isZero();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 4)).map(i -> i + Long.getLong("seed", 1));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void answersStayExactWhileLinksAndReadersChangeTheirPace(long seed) {
        Rig rig = seed % 3 == 0 ? new Rig(seed, OBJECTS) : new Rig(seed, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchBusyTown(rig, seed % 2 == 0);
        long[] bytesPerSecond = {0};
        subscriber.throttle(() -> bytesPerSecond[0]);
        rig.town.lengthenTags(OBJECTS / 10);
        rig.changesPerCut = 12;
        subscriber.checksOneIn = 3;
        for (int round = 0; round < 8; round++) {
            String host = rig.anyHost();
            bytesPerSecond[0] = rig.random.nextInt(12 << 20);
            rig.world.network().capacity(Rig.GATEWAY, rig.random.nextInt(10, 100));
            switch (rig.random.nextInt(6)) {
                case 0 -> rig.world.network().loss(0.02);
                case 1 -> rig.world.network().hold(host, Rig.GATEWAY);
                case 2 -> rig.world.network().cut(host, Rig.GATEWAY);
                case 3 -> rig.strain(host, rig.random.nextInt(3, 8));
                case 4 -> rig.shuffleShares();
                default -> rig.changeMap();
            }
            callers.churn(rig, subscriber, rig.random.nextInt(20, 100));
            rig.world.network().heal();
            rig.world.network().loss(0);
        }
        bytesPerSecond[0] = 1L << 40;
        rig.world.network().capacity(Rig.GATEWAY, WIDE_MEGABITS);
        rig.world.runFor(millis(500));

        assertThat(rig.world.runUntil(
                        () -> subscriber.allFresh() && callers.outcomes.size() == callers.asked, millis(5000)))
                .isTrue();
        assertThat(subscriber.ending).isEmpty();
        subscriber.stream.close();
        rig.world.runFor(millis(600));
        assertThat(rig.parts()).containsOnly(0);
    }

    private static CheckingSubscriber watchBusyTown(Rig rig, boolean eager) {
        var subscriber = new CheckingSubscriber(rig, eager);
        subscriber.checksOneIn = 50;
        for (int i = 0; i < NAMES; i++) {
            subscriber.watch("area" + i, square(rig.town.place() / 2, rig.town.place() / 2, 18), true, 0);
        }
        rig.changesPerCut = 100;
        rig.world.runFor(millis(200));
        return subscriber;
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
