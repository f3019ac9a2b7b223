package io.starling.cluster.tickets;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static io.starling.cluster.tickets.Senders.fleet;
import static io.starling.cluster.tickets.Senders.mark;
import static io.starling.cluster.tickets.Senders.report;
import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.node.Operator;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Intake;
import io.starling.cluster.port.Tickets;
import io.starling.cluster.port.WritePort;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results must be stale while they lack a failed live write, whatever its kind and wherever it failed. */
class UnheardFailuresTest {
    @Test
    void aRefusalCountsAtANodeThatStartsBehindABrokenLink() {
        var senders = new Senders(5);
        senders.world.node(senders.victim).crash();
        senders.world.network().cut(senders.victim, senders.leader);
        senders.world.network().cut(senders.leader, senders.victim);
        senders.run(1000);
        senders.nodes.start(senders.victim, senders.all.subList(0, 3));
        senders.run(500);

        checkState(senders.call(senders.victim, request(report("car", 1))).getOutcomes(0) == Outcome.REFUSED);
        senders.run(500);

        assertThat(senders.run(500)).as("whether results are stale").containsOnly(true);
    }

    @Test
    void aRefusedReportWithAFixTimeCountsAtANodeThatDoesNotKnowTheTimeYet() {
        var senders = new Senders(5);
        senders.world.node(senders.victim).crash();
        senders.nodes.start(senders.victim, senders.all.subList(0, 3));
        senders.refuse(report("car", 1).toBuilder()
                .setFixTime(senders.timeline.newest() / 1000)
                .build());
        senders.run(480);
        assertThat(senders.run(3000)).containsOnly(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyANodeThatIsHeardTakesOverWhatASenderHasGivenUp(boolean heard) {
        var senders = new Senders(5);
        if (!heard) {
            senders.world.network().isolate(List.of(senders.victim));
        }
        assertThat(senders.call(senders.victim, request(report("car", 1)).setGivenUpMs(1))
                        .getTakenOver())
                .isEqualTo(heard);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void aNodeThatReachesOnlyTheLeaderMakesResultsStaleOnlyForWhatIsMissing(int cars) {
        var senders = new Senders(5);
        others(senders).filter(node -> !node.equals(senders.leader)).forEach(node -> {
            senders.world.network().cut(senders.victim, node);
            senders.world.network().cut(node, senders.victim);
        });
        List<Boolean> marks = new ArrayList<>();
        List<Boolean> overdue = new ArrayList<>();
        for (int seq = 1; seq <= 20; seq++) {
            senders.send(senders.victim, Arrival.Kind.LIVE, 0, request(fleet("car" + seq, cars, 1)));
            marks.addAll(senders.run(200, () -> overdue.add(senders.timeline.hasOverdueWrites())));
            senders.apply(fleet("car" + seq, cars, 1));
        }
        // Until the node is unready, the cuts wait for each write that gets stuck there to be sealed out.
        assertThat(marks.subList(1000 / Senders.STEP_MS, marks.size())).containsOnly(false);
        assertThat(overdue.subList(1000 / Senders.STEP_MS, overdue.size())).containsOnly(false);
        assertThat(senders.run(1000)).containsOnly(false);
        senders.refuse(fleet("van", 20, 1));
        senders.run(460);
        assertThat(senders.run(3000)).containsOnly(true);
        senders.apply(fleet("van", 20, 1));
        assertThat(senders.run(400)).endsWith(false);
    }

    @Test
    void aNodeThatStandsByBehindLinksThatStaySlowKeepsResultsStaleButItsPauseDoesNot() {
        var senders = new Senders(10);
        String standby = senders.all.stream()
                .filter(node -> senders.standsBy(node) && !node.equals(senders.leader))
                .findFirst()
                .orElseThrow();
        senders.world.node(standby).pause();
        senders.run(3000);
        senders.world.node(standby).resume();
        assertThat(senders.run(3000)).containsOnly(false);
        senders.all.forEach(node -> senders.world.network().lengthen(standby, node, millis(700)));
        senders.run(3000);
        assertThat(senders.run(15_000)).containsOnly(true);
        senders.all.forEach(node -> senders.world.network().lengthen(standby, node, 0));
        assertThat(senders.run(1500)).endsWith(false);
    }

    @Test
    void atANodeThatStartsDeafBehindSlowLinksARefusalCountsOnceThatHasComeThrough() {
        var senders = new Senders(5);
        senders.world.node(senders.victim).crash();
        others(senders).forEach(node -> {
            senders.world.network().cut(node, senders.victim);
            senders.world.network().lengthen(senders.victim, node, millis(700));
        });
        senders.nodes.start(senders.victim, senders.all.subList(0, 3));
        senders.run(15_000);
        senders.refuse(report("car", 1));
        senders.run(700 + 480);
        assertThat(senders.run(3000)).containsOnly(true);
    }

    @Test
    void resultsAreStaleOnceAClaimHasRunOutForAFailedRenewal() {
        var senders = new Senders(3);
        Write claim = forThreeSeconds(Mark.newBuilder().addAdd("claimed").setKey("claim"));
        Write renewal = forThreeSeconds(Mark.newBuilder().setRenew(true));
        checkState(senders.call(senders.victim, request(report("car", 1), claim, renewal)).getOutcomesList().stream()
                .allMatch(Outcome.APPLIED::equals));
        senders.run(1000);

        senders.run(2500, () -> senders.refuse(renewal));

        assertThat(senders.run(500)).as("whether results are stale").containsOnly(true);
    }

    @Test
    void aDeafNodeMakesResultsStaleOnlyWhileItRefusesThoughTheLeadMoves() {
        var senders = new Senders(5);
        others(senders).forEach(node -> senders.world.network().cut(node, senders.victim));
        senders.run(1000);
        senders.world.node(senders.leader).crash();
        senders.nodes.start(senders.leader, senders.all.subList(0, 3));
        senders.run(20_000);
        assertThat(senders.run(1000)).containsOnly(false);

        senders.refuse(report("car", 1));
        senders.run(460);
        assertThat(senders.run(9500)).containsOnly(true);
        senders.run(1000);
        assertThat(senders.run(1000)).containsOnly(false);
    }

    @Test
    void aRefusalBehindSlowLinksCountsInTime() {
        var senders = new Senders(5);
        others(senders).forEach(node -> senders.world.network().lengthen(senders.victim, node, millis(550)));
        senders.run(3000);

        senders.refuse(report("car", 1));
        senders.run(460);

        assertThat(senders.run(1000)).containsOnly(true);
    }

    @Test
    void theFirstOneAtANodeThatStandsByCountsOnceThatHasComeThrough() {
        var senders = new Senders(10);
        String standby =
                senders.all.stream().filter(senders::standsBy).findFirst().orElseThrow();
        senders.all.stream()
                .filter(node -> !node.equals(standby))
                .forEach(node -> senders.world.network().lengthen(standby, node, millis(700)));

        senders.send(standby, Arrival.Kind.LIVE, 0, request(report("car", 1)));

        senders.run(700 + 480);
        assertThat(senders.run(3000)).containsOnly(true);
    }

    @Test
    void aNodeThatStallsAtOnceLooksDeadAndItsUnreadSocketsCountWhenItWakes() {
        var senders = new Senders(5);
        WritePort port = senders.nodes.ports(senders.victim).writes();
        long readNanos = port.nanos();
        port.attach(() -> readNanos);

        senders.world.node(senders.victim).pause();
        senders.run(600);

        assertThat(senders.run(1000)).containsOnly(false);

        senders.world.node(senders.victim).resume();
        senders.run(240);
        assertThat(senders.run(1000)).containsOnly(true);
    }

    @Test
    void unreadSocketsGoOnCountingWhileTheirNodeStalls() {
        var senders = new Senders(5);
        WritePort port = senders.nodes.ports(senders.victim).writes();
        long readNanos = port.nanos();
        port.attach(() -> readNanos);
        senders.run(600);
        checkState(!senders.run(200).contains(false));

        senders.world.node(senders.victim).pause();

        assertThat(senders.run(1000)).containsOnly(true);
        senders.run(10_000);
        assertThat(senders.run(200)).containsOnly(false);
    }

    @Test
    void aRefusalCountsAtANodeThatReachesOnlyOneWhichJoinedSinceItsCut() {
        var senders = new Senders(3);
        senders.world.network().isolate(List.of(senders.victim));
        senders.nodes.start("n3", senders.all);
        senders.run(3000);
        senders.refuse(report("car", 1));
        assertThat(senders.run(1000)).endsWith(true);
    }

    @Test
    void aRefusalCountsAtANodeThatReachesOnlyOneGatewayWhicheverThatIs() {
        var senders = new Senders(8);
        for (String reached :
                others(senders).filter(node -> !senders.standsBy(node)).toList()) {
            others(senders).filter(node -> !node.equals(reached)).forEach(node -> {
                senders.world.network().cut(senders.victim, node);
                senders.world.network().cut(node, senders.victim);
            });
            senders.refuse(report("car", 1));
            senders.run(460);
            assertThat(senders.run(1000)).as(reached).containsOnly(true);
            senders.world.network().heal();
            assertThat(senders.run(15_000)).endsWith(false);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unreadSocketsCountAtANodeThatStandsByOrHasYetToJoin(boolean isNew) {
        var senders = new Senders(10);
        String node = isNew
                ? "new"
                : senders.all.stream().filter(senders::standsBy).findFirst().orElseThrow();
        if (isNew) {
            senders.all.forEach(other -> senders.world.network().cut(other, node));
            senders.nodes.start(node, senders.all.subList(0, 3));
        }
        WritePort port = senders.nodes.ports(node).writes();
        var intake = new Intake() {
            long readNanos = port.nanos() - millis(60_000);
            Runnable onCalled = () -> {};

            @Override
            public long handedNanos() {
                return readNanos;
            }

            @Override
            public boolean hasCallers() {
                return true;
            }

            @Override
            public void whenCalled(Runnable task) {
                onCalled = task;
            }
        };
        port.attach(intake);
        intake.onCalled.run();
        assertThat(senders.run(300)).as("the sleep before the first caller").containsOnly(false);
        senders.run(160);
        assertThat(senders.run(1000)).containsOnly(true);
        assertThat(senders.run(400, () -> intake.readNanos = port.nanos())).endsWith(false);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aLeaderWithMostVotersButFewNodesDoesNotTakeTheOthersForDead(int phaseMs) {
        var senders = new Senders(3);
        for (String name : List.of("n3", "n4")) {
            var onlyHost =
                    new NodeSettings(name, senders.all, "", name, "", 1, EnumSet.noneOf(NodeSettings.Role.class));
            new Operator().start(onlyHost, senders.world.node(name), Level.unstored(), () -> {});
        }
        senders.run(5000 + phaseMs);
        senders.world.network().isolate(List.of(senders.leader, senders.bystander));

        senders.refuse(report("car", 1));
        senders.run(460);

        assertThat(senders.run(1000)).containsOnly(true);
    }

    @Test
    void aFailedWriteDoesNotKeepALostGatewaysLogOpen() {
        var senders = new Senders(5);
        String lost = senders.all.stream()
                .filter(node -> !List.of(senders.leader, senders.victim, senders.bystander)
                        .contains(node))
                .findFirst()
                .orElseThrow();
        senders.refuse(report("car", 1));
        senders.run(1000);

        senders.world.node(lost).crash();
        senders.run(2000);

        assertThat(senders.timeline.newest() - senders.settled).isLessThan(500_000);
    }

    @Test
    void oneSlowLinkToTheLeaderMakesNothingStale() {
        var senders = new Senders(5);
        senders.world.network().lengthen(senders.victim, senders.leader, millis(550));
        senders.world.network().lengthen(senders.leader, senders.victim, millis(550));
        senders.run(1000);

        assertThat(senders.run(15_000)).containsOnly(false);
    }

    @Test
    void aMissingWriteBehindManyThatHaveAppliedCountsInTime() {
        var senders = new Senders(3);
        Write[] cars = large(fleet("car", 200, 1));
        senders.call(senders.bystander, request(cars));
        others(senders).forEach(node -> senders.world.network().lengthen(node, senders.victim, millis(30)));
        Stream.of(cars).forEach(senders::refuse);

        senders.refuse(report("van", 1));
        senders.run(460);

        assertThat(senders.run(3000)).containsOnly(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {450, 9000})
    void largeRefusalsPushNoEarlierOneOut(int count) {
        var senders = new Senders(3);
        Write car = large(report("car", 1))[0];
        senders.refuse(report("van", 1));
        senders.run(100);
        IntStream.range(0, count).forEach(each -> senders.refuse(car));
        senders.apply(car);
        senders.run(360);

        assertThat(senders.run(9000)).containsOnly(true);
        assertThat(senders.run(2000)).endsWith(false);
    }

    @Test
    void aWriteThatWaitedBehindItsSendersOtherTrafficCounts() {
        var senders = new Senders(3);
        senders.send(senders.victim, Arrival.Kind.OBSTRUCTED, 300, request(report("car", 1)));
        senders.run(160);

        assertThat(senders.run(1000)).containsOnly(true);
    }

    @Test
    void noPongPassesTheRefusalOfANodeThatHasYetToJoin() {
        var senders = new Senders(5);
        senders.world.node(senders.victim).crash();
        senders.world.network().cut(senders.leader, senders.victim);
        senders.run(1000);
        senders.nodes.start(senders.victim, senders.all.subList(0, 3));

        senders.refuse(report("car", 1));

        for (int ms = 0; ms < 500; ms += Senders.STEP_MS) {
            assertThat(senders.pongAgeNanos()).isGreaterThanOrEqualTo(millis(ms));
            senders.run(Senders.STEP_MS);
        }
    }

    @Test
    void aTicketCountsWhileItIsOpenAndForTenSecondsAfterItFails() {
        var senders = new Senders(3);
        WritePort port = senders.nodes.ports(senders.victim).writes();
        port.tickets().open("another", port.nanos()).fail();
        assertThat(senders.run(1000)).containsOnly(false);

        Tickets.Ticket ticket = port.tickets().open("default", port.nanos());
        senders.run(460);
        assertThat(senders.run(12_000)).containsOnly(true);
        ticket.fail();
        assertThat(senders.run(10_000)).containsOnly(true);
        assertThat(senders.run(1000)).endsWith(false);
    }

    private static Stream<String> others(Senders senders) {
        return senders.all.stream().filter(node -> !node.equals(senders.victim));
    }

    private static Write[] large(Write... reports) {
        var tags = Tags.newBuilder();
        IntStream.range(0, 64).forEach(tag -> tags.addValues("%0120d".formatted(tag)));
        return Stream.of(reports)
                .map(each -> each.toBuilder().setTags(tags).build())
                .toArray(Write[]::new);
    }

    private static Write forThreeSeconds(Mark.Builder mark) {
        return mark(mark.setHolder("ride")).toBuilder().setTtlSeconds(3).build();
    }
}
