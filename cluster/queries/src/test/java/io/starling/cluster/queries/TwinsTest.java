package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.NAMES;
import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.queries.Callers.square;
import static io.starling.cluster.queries.Callers.watchMany;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.Envelope;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A gateway moves parts between twins by itself.  */
class TwinsTest {
    private final Callers callers = new Callers();

    static Stream<Arguments> faults() {
        return Stream.of(false, true)
                .flatMap(eager -> Stream.of(
                        fault("a pause", eager, rig -> rig.world.node("h0").pause()),
                        fault("lost frames", eager, rig -> rig.world.network().cut("h0", Rig.GATEWAY)),
                        fault("lost orders", eager, rig -> rig.world.network().cut(Rig.GATEWAY, "h0")),
                        fault("a held feed", eager, rig -> rig.world.network().hold(Rig.LEDGER, "h0"))));
    }

    private static Arguments fault(String name, boolean eager, Consumer<Rig> fault) {
        return Arguments.of(name, eager, fault);
    }

    @ParameterizedTest(name = "{0}, eager {1}")
    @MethodSource("faults")
    void nothingIsStaleWhenAHostFailsAndItsPartsComeBackWhenItIsWell(String name, boolean eager, Consumer<Rig> fault) {
        Rig rig = new Rig(1, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchMany(rig, eager);
        fault.accept(rig);
        callers.churn(rig, subscriber, 100);
        rig.world.runFor(millis(400));
        assertThat(rig.parts().get(4)).as("the parts at the twin of h0").isPositive();
        assertThat(Stream.concat(rig.status.getUnreachableHostsList().stream(), rig.status.getSlowHostsList().stream()))
                .containsExactly("host 0 of h0");
        assertThat(callers.outcomes).hasSize(callers.asked).containsOnly("answered");

        rig.world.node("h0").resume();
        rig.world.network().heal();
        rig.world.runFor(millis(2500));
        assertThat(rig.parts().subList(4, 8)).as("the parts at the twins").containsOnly(0);
        assertThat(rig.status.getUnreachableHostsCount() + rig.status.getSlowHostsCount())
                .isZero();
        assertThat(subscriber.allFresh()).isTrue();
        assertThat(subscriber.progressesWithStaleness).isZero();
        assertThat(subscriber.mostBehindMicros).isLessThan(eager ? 260_000 : 350_000);
    }

    @Test
    void aTakeoverSendsAreasOnlyWhatHasChanged() {
        Rig rig = new Rig(2, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchAreas(rig);
        rig.world.node("h0").crash();
        rig.world.runFor(millis(500));
        assertThat(subscriber.allFresh()).isTrue();
        assertThat(subscriber.mostBehindMicros).isLessThan(160_000);
        assertThat(subscriber.resets).isEqualTo(NAMES);
    }

    @Test
    void aHostThatIsLostJustAsItsOnlyBoxIsDividedLosesItsPartsToo() {
        Rig rig = new Rig(10, OBJECTS);
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        rig.world.node("h0").pause();
        subscriber.watch("q", square(0, 0, 12), false, 0);
        rig.world.runFor(millis(50));
        Box box = rig.firstBox();
        rig.replace(box, () -> "h1", Boxes.below(box, true, Town.STEP_E7), Boxes.from(box, true, Town.STEP_E7));
        rig.world.runFor(millis(400));
        assertThat(subscriber.allFresh()).isTrue();
    }

    @Test
    void aDeadHostIsNotExcusedByTheFeedsThatStoppedWithIt() {
        Rig rig = new Rig(11, OBJECTS).withTwins();
        watchAreas(rig);
        int[] installs = {0};
        rig.world.network().tap((from, to, message) -> {
            installs[0] += Installs.in(message).size();
            return message;
        });
        rig.world.node("h0").pause();
        Rig.HOSTS.forEach(host -> rig.world.network().hold(Rig.LEDGER, host));
        rig.world.runFor(millis(140));
        assertThat(installs[0]).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"true, h1", "false, h0"})
    void anEmptyGatewayFindsOutDuringAnElectionWhetherAnotherOnesHostIsLost(boolean lost, String heir) {
        Rig rig = new Rig(11, OBJECTS);
        rig.hostsAreGateways = true;
        CheckingSubscriber subscriber = new CheckingSubscriber(rig.withTwins(), true);
        Set<String> ordered = new HashSet<>();
        rig.world.network().tap((from, to, message) -> {
            Installs.in(message).forEach(install -> ordered.add(to.node()));
            return message;
        });
        rig.world.runFor(millis(500));

        if (lost) {
            rig.world.node("h0").pause();
        }
        rig.world.node(Rig.LEDGER).pause();
        rig.world.runFor(millis(150));
        rig.world.node(Rig.LEDGER).resume();
        rig.world.runFor(millis(30));
        subscriber.watch("rescued", square(0, 0, 12), false, 0);
        rig.world.runFor(millis(50));

        assertThat(ordered).containsExactly(heir);
        assertThat(subscriber.allFresh()).isTrue();
    }

    @Test
    void aHostThatWasLeftIsNotExcusedByTheRushThatFollowed() {
        Rig rig = new Rig(12, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchAreas(rig);
        rig.world.network().hold(Rig.LEDGER, "h0");
        rig.world.runFor(millis(250));
        Rig.HOSTS.forEach(host -> rig.world.network().hold(Rig.LEDGER, host));
        healAfter(rig, 300);
        subscriber.watch("new", square(0, 0, 12), false, 0);
        rig.world.runFor(millis(50));

        rig.world.network().hold(Rig.LEDGER, "h0");
        rig.world.runFor(millis(300));
        assertThat(subscriber.behindMicros("new")).isLessThan(25_000);
    }

    @Test
    void aSubscriberResumesItsAreasOnAnotherStream() {
        Rig rig = new Rig(3, OBJECTS);
        CheckingSubscriber lost = watchAreas(rig);
        lost.stream.close();
        for (int millis : new int[] {300, 3000}) {
            rig.world.runFor(millis(millis));
            CheckingSubscriber next = new CheckingSubscriber(rig, true);
            for (int i = 0; i < NAMES; i++) {
                next.resume("q" + i, lost);
            }
            assertThat(rig.world.runUntil(next::allFresh, millis(60))).isTrue();
            assertThat(next.resets).as("after %d ms", millis).isEqualTo(millis < 1000 ? 0 : NAMES);
        }
    }

    @Test
    void nothingMovesWhileAllAreLateOrForAShortStall() {
        Rig rig = new Rig(4, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchAreas(rig);
        int[] installs = {0};
        rig.world.network().tap((from, to, message) -> {
            installs[0] += Installs.in(message).size();
            return message;
        });
        // All feeds are late; one turns to another ledger copy; the cuts pause, and then one feed turns.
        Rig.HOSTS.forEach(host -> rig.world.network().hold(Rig.LEDGER, host));
        healAfter(rig, 350);
        rig.world.network().hold(Rig.LEDGER, "h0");
        healAfter(rig, 130);
        rig.world.node(Rig.LEDGER).pause();
        rig.world.runFor(millis(150));
        rig.world.network().hold(Rig.LEDGER, "h0");
        rig.world.node(Rig.LEDGER).resume();
        healAfter(rig, 130);
        rig.world.node(Rig.GATEWAY).pause();
        rig.world.runFor(millis(300));
        rig.world.node(Rig.GATEWAY).resume();
        rig.world.runFor(millis(300));
        assertThat(installs[0]).isZero();
        assertThat(subscriber.allFresh()).isTrue();
    }

    @Test
    void nothingMovesToTheOneHostThatIsOnTimeWhileAllOthersAreLate() {
        Rig rig = new Rig(7, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchAreas(rig);
        int[] installs = {0};
        rig.world.network().tap((from, to, message) -> {
            installs[0] += Installs.in(message).size();
            return message;
        });

        List.of("h0", "h1", "h2").forEach(host -> rig.world.network().hold(host, Rig.GATEWAY));
        healAfter(rig, 300);

        assertThat(installs[0]).isZero();
        assertThat(subscriber.allFresh()).isTrue();
    }

    @Test
    void whileTheClusterLacksWritesOnlyAHostThatIsGoneLosesItsParts() {
        Rig rig = new Rig(9, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchAreas(rig);
        rig.overdue = true;
        rig.world.runFor(millis(1000));
        rig.world.network().hold(Rig.LEDGER, "h0");
        healAfter(rig, 1000);
        assertThat(rig.parts().get(4)).as("the parts at the twin of h0").isZero();

        rig.world.node("h0").crash();
        rig.world.runFor(millis(600));
        assertThat(subscriber.behindMicros()).isLessThan(25_000);
    }

    @Test
    void aDeadHostDoesNotMakeUpTheMajorityOfLateOnesThatExcusesIt() {
        Rig rig = new Rig(8, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchAreas(rig);
        List.of("h2", "h3").forEach(host -> rig.world.network().hold(host, Rig.GATEWAY));
        healAfter(rig, 2000);

        rig.world.node("h0").crash();
        rig.world.runFor(millis(900));

        assertThat(subscriber.allFresh()).isTrue();
    }

    @Test
    void theGatewaysOwnOutageDoesNotExcuseAHostThatDiesSoonAfter() {
        Rig rig = new Rig(8, OBJECTS).withTwins();
        CheckingSubscriber subscriber = watchAreas(rig);
        rig.cutsReachGateway = false;
        Rig.HOSTS.forEach(host -> rig.world.network().hold(host, Rig.GATEWAY));
        healAfter(rig, 2500);
        rig.cutsReachGateway = true;
        rig.world.runFor(millis(1000));
        assertThat(subscriber.allFresh()).isTrue();
        rig.world.node("h0").crash();
        rig.world.runFor(millis(900));
        assertThat(subscriber.allFresh()).isTrue();
    }

    @Test
    void aHostThatKeepsFailingGetsItsPartsBackEverMoreSlowly() {
        Rig rig = new Rig(5, OBJECTS).withTwins();
        watchAreas(rig);
        for (int seconds : List.of(1, 2, 4)) {
            rig.world.network().hold(Rig.LEDGER, "h0");
            healAfter(rig, 400);
            rig.world.runFor(millis(1000L * seconds - 400));
            assertThat(rig.parts().get(0)).isZero();
            rig.world.runFor(millis(800));
            assertThat(rig.parts().get(4)).isZero();
        }
    }

    @Test
    void aOneShotQueryTurnsToTheTwinBeforeItsHostIsGivenUp() {
        Rig rig = new Rig(6, OBJECTS).withTwins();
        rig.world.node("h0").pause();
        callers.ask(rig, nearest(0, 1));
        rig.world.runFor(millis(90));
        assertThat(callers.outcomes).containsExactly("answered");
    }

    @Test
    void aBatchTurnsToTheTwinToo() {
        Rig rig = new Rig(6, OBJECTS).withTwins();
        rig.world.node("h0").pause();
        List<Answers> answers = new ArrayList<>();
        rig.gateway.queryAll(List.of(nearest(0, 1), nearest(0, 2)), new Reply<>() {
            @Override
            public void done(List<Answers> all) {
                answers.addAll(all);
            }

            @Override
            public void unavailable(String reason) {
                throw new AssertionError(reason);
            }
        });
        rig.world.runFor(millis(90));
        assertThat(answers).hasSize(2);
    }

    @Test
    void aOneShotQueryLeavesTheSpareAloneWhileItsHostIsOnlyBusy() {
        Rig rig = new Rig(6, OBJECTS).withTwins();
        Set<String> ordered = new HashSet<>();
        rig.world.network().tap((from, to, message) -> {
            Installs.in(message).forEach(install -> ordered.add(to.node()));
            return withLoad(message, 1);
        });
        new CheckingSubscriber(rig, true).watch("rider", nearest(0, 1), false, 0);
        rig.world.runFor(millis(100));

        rig.world.network().hold(Rig.LEDGER, "h0");
        rig.world.runFor(millis(20));
        callers.ask(rig, nearest(0, 1));
        healAfter(rig, 70);

        assertThat(callers.outcomes).containsExactly("answered");
        assertThat(ordered).containsExactly("h0");
    }

    @Test
    void partsGoHomeWhileAllHostsAreBusyButOnTime() {
        Rig rig = new Rig(6, OBJECTS).withTwins();
        rig.world.network().tap((from, to, message) -> withLoad(message, 0.8f));
        watchAreas(rig);
        List<Integer> before = rig.parts();

        rig.world.network().hold(Rig.LEDGER, "h0");
        healAfter(rig, 400);
        assertThat(rig.parts()).isNotEqualTo(before);
        rig.world.runFor(millis(3000));

        assertThat(rig.parts()).isEqualTo(before);
    }

    private static Envelope withLoad(Envelope message, float load) {
        Envelope.Builder changed = message.toBuilder();
        if (message.getRegion().hasFrame()) {
            changed.getRegionBuilder().getFrameBuilder().setLoad(load);
        }
        return changed.build();
    }

    private static void healAfter(Rig rig, int millis) {
        rig.world.runFor(millis(millis));
        rig.world.network().heal();
        rig.world.runFor(millis(200));
    }

    private static CheckingSubscriber watchAreas(Rig rig) {
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, true);
        for (int i = 0; i < NAMES; i++) {
            subscriber.watch("q" + i, square(rig.town.place(), rig.town.place(), 12), i % 2 == 0, 0);
        }
        rig.world.runFor(millis(300));
        return subscriber;
    }
}
