package io.starling.cluster.tickets;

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
import io.starling.client.Writes;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Arrival.Kind;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Results are stale while a live write that has failed is missing from the ledger, and only then. */
class FailedWritesTest {
    private long seq;

    static List<Write> writes() {
        return List.of(
                report("car", 6),
                report("car", 1).toBuilder().setEpoch(1).build(),
                report("newcomer", 0),
                Write.newBuilder().setOp(Write.Op.REMOVE).setId("car").setSeq(6).build(),
                mark(Mark.newBuilder().addAdd("busy").setKey("claim")),
                mark(Mark.newBuilder().addDrop("busy").setHolder("ride").setKey("release")));
    }

    @ParameterizedTest
    @MethodSource("writes")
    void theFirstRefusalMakesResultsStaleInTimeAndUntilTheRetryApplies(Write write) {
        var senders = new Senders(3);
        senders.call(senders.victim, request(report("car", 5)));
        senders.refuse(write);
        assertThat(senders.run(380)).containsOnly(false);
        senders.run(60);
        assertThat(senders.run(3000, () -> senders.apply(report("bus", ++seq)))).containsOnly(true);
        assertThat(senders.nodes.status(senders.bystander).orElseThrow().getProblemsList())
                .anyMatch(problem -> problem.startsWith("Live writes that were sent to " + senders.victim));
        senders.apply(write);
        senders.run(300);
        assertThat(senders.run(1000)).containsOnly(false);
    }

    @ParameterizedTest
    @MethodSource("writes")
    void aRetryThatAppliesElsewhereInTimeMakesNothingStale(Write write) {
        var senders = new Senders(3);
        senders.refuse(write);
        senders.run(340);
        senders.apply(report("van", 1), write);
        assertThat(senders.run(2000)).containsOnly(false);
    }

    @ParameterizedTest
    @CsvSource({"600, 200", "2500, 200", "10000, 200", "10000, 5"})
    void resultsStayStaleBetweenTheTriesOfASenderWhoIsAlwaysLate(int apartMs, int lateMs) {
        var senders = new Senders(3);
        Runnable otherSender = () -> senders.send(senders.victim, Kind.LIVE, 0, request(report("bus", ++seq)));
        for (int attempt = 0; attempt < 3; attempt++) {
            senders.send(senders.victim, Kind.DELAYED, lateMs, request(report("car", 1)));
            List<Boolean> marks = senders.run(apartMs, otherSender);
            int due = attempt == 0 ? (460 - lateMs) / Senders.STEP_MS : 0;
            assertThat(marks.subList(due, marks.size())).containsOnly(true);
        }
    }

    @Test
    void aWriteThatNobodySendsAgainIsGivenUpAndCountsAnewAtItsNextTry() {
        var senders = new Senders(3);
        for (int attempt = 0; attempt < 2; attempt++) {
            senders.refuse(report("car", 1));
            senders.run(440);
            assertThat(senders.run(9900)).containsOnly(true);
            senders.run(500);
            assertThat(senders.run(36_000)).containsOnly(false);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovalThatComesTooLateToBeValidCountsOnlyIfItHadFailedBefore(boolean hadFailed) {
        var senders = new Senders(3);
        Write tagged = report("car", 1).toBuilder()
                .setTags(Tags.newBuilder().addValues("free"))
                .build();
        senders.call(senders.victim, request(tagged));
        for (int minute = 1; minute <= 10; minute++) {
            senders.call(senders.victim, request(report("car", 60_000L * minute)));
        }
        Write removal = Writes.remove("car", 2).build();
        if (hadFailed) {
            senders.refuse(removal);
        }

        assertThat(senders.call(senders.bystander, request(removal)).getOutcomes(0))
                .isEqualTo(Outcome.INVALID);

        senders.run(440);
        assertThat(senders.run(9000)).containsOnly(hadFailed);
        senders.run(1500);
        assertThat(senders.run(1000)).containsOnly(false);
    }

    @Test
    void writesThatNobodyWaitsForMakeNothingStale() {
        var senders = new Senders(5);
        senders.refuse(report("", 1), report("car", 1).toBuilder().setLat(91).build());
        senders.refuse(mark(Mark.newBuilder().addAdd("needs a key")));
        cutFromAllButTheLeader(senders);
        senders.run(1500);
        assertThat(senders.send(senders.victim, Kind.BULK, 0, request(report("car", 1))))
                .allMatch(reply -> reply.getOutcomes(0) == Outcome.REFUSED)
                .hasSize(1);
        assertThat(senders.run(2000)).containsOnly(false);
    }

    @Test
    void aWriteThatWaitedBehindItsSendersOwnTrafficCountsUntilItsRetry() {
        var senders = new Senders(5);
        senders.send(senders.victim, Kind.OBSTRUCTED, 0, request(report("car", 1)));
        assertThat(senders.run(380)).containsOnly(false);
        senders.run(60);
        assertThat(senders.run(3000)).containsOnly(true);
        senders.apply(report("car", 1));
        senders.run(300);
        assertThat(senders.run(1000)).containsOnly(false);
    }

    @Test
    void aValidWriteIsNotHiddenAmongInvalidOnes() {
        var senders = new Senders(3);
        Write[] writes = new Write[5000];
        Arrays.fill(writes, report("", 1));
        writes[1234] = report("car", 1);
        senders.refuse(writes);
        assertThat(senders.run(460)).endsWith(true);
    }

    @Test
    void resultsStayStaleWhileAMissingWriteWaitsBehindManyThatAreFoundAtOnce() {
        var senders = new Senders(3);
        Write[] writes = fleet("car", 2000, 1);
        Tags.Builder tags = Tags.newBuilder();
        List.of("a", "b", "c", "d").forEach(letter -> tags.addValues(letter.repeat(120)));
        Arrays.setAll(writes, car -> writes[car].toBuilder().setTags(tags).build());
        senders.send(senders.leader, Kind.OVERDUE, 0, request(writes));
        senders.run(500);
        senders.send(senders.leader, Kind.OVERDUE, 0, request(report("van", 1)));
        senders.run(1500);

        senders.apply(writes);

        assertThat(senders.run(2000)).containsOnly(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 600})
    void theyStayStaleTooWhileFindingsAreOnTheirWayBack(int wayMs) {
        findOverASlowWay(wayMs, wayMs > 150);
    }

    @Test
    @ExpectedToFail(
            value = "a node that hears the others over 250 ms late keeps all results stale",
            withExceptions = AssertionError.class)
    void andAreSoonFreshThoughThatWayStaysVerySlow() {
        findOverASlowWay(600, false);
    }

    private static void findOverASlowWay(int wayMs, boolean isShortened) {
        var senders = new Senders(3);
        Write[] writes = fleet("car", 1000, 1);
        senders.refuse(writes);
        senders.run(500);
        senders.refuse(report("van", 1));
        senders.all.stream()
                .filter(node -> !node.equals(senders.victim))
                .forEach(node -> senders.world.network().lengthen(node, senders.victim, millis(wayMs)));
        senders.run(1500);

        senders.apply(writes);
        assertThat(senders.run(3000)).containsOnly(true);

        if (isShortened) {
            senders.all.forEach(node -> senders.world.network().lengthen(node, senders.victim, millis(150)));
            assertThat(senders.run(wayMs)).containsOnly(true);
        }
        senders.apply(report("van", 1));
        senders.run(300);
        assertThat(senders.run(2000)).containsOnly(false);
    }

    @Test
    void aNodeRepeatsFewQuestionsThatAreStillOnTheirWay() {
        var senders = new Senders(5);
        int[] questions = {0};
        senders.all.forEach(node -> senders.world.network().narrow(senders.victim, node, 2));
        senders.world.network().tap((from, to, message) -> {
            questions[0] += from.slot() == Address.WRITES ? message.getSieve().getQuestionsCount() : 0;
            return message;
        });
        Write[] writes = fleet("car", 1000, 1);
        senders.refuse(writes);
        senders.apply(writes);
        senders.run(2000);
        assertThat(questions[0]).isBetween(writes.length, 3 * writes.length / 2);
    }

    @Test
    void aRequestThatNobodyRetriesCostsFewQuestions() {
        var senders = new Senders(5);
        int[] questions = {0};
        senders.world.network().tap((from, to, message) -> {
            questions[0] += from.slot() == Address.WRITES ? message.getSieve().getQuestionsCount() : 0;
            return message;
        });
        senders.refuse(fleet("car", 1000, 1));
        senders.run(1000);
        assertThat(questions[0]).isBetween(1, 500);
    }

    @Test
    void aRequestThatIsRetriedButForOneWriteMakesResultsStale() {
        var senders = new Senders(3);
        Write[] writes = fleet("car", 1000, 1);
        senders.refuse(writes);
        senders.apply(Arrays.copyOf(writes, 999));
        senders.run(500);
        assertThat(senders.run(2000)).containsOnly(true);
    }

    @ParameterizedTest
    @CsvSource({"100, 1", "3, 500"})
    void oneStuckSenderIsNotHiddenAmongManyWhoseRetriesApply(int requestsPerStep, int cars) {
        var senders = new Senders(3);
        Runnable crowd = () -> {
            seq++;
            for (int sender = 0; sender < requestsPerStep; sender++) {
                senders.refuse(fleet("fleet" + sender, cars, seq));
                senders.apply(fleet("fleet" + sender, cars, seq));
            }
        };
        assertThat(senders.run(1000, crowd)).containsOnly(false);
        senders.refuse(report("stuck", 1));
        senders.run(480, crowd);
        assertThat(senders.run(1000, crowd)).containsOnly(true);
    }

    @Test
    void tagsThatNobodySendsAgainAreNotHiddenAmongManyReportsWhoseRetriesApply() {
        var senders = new Senders(3);
        Runnable crowd = () -> {
            senders.refuse(fleet("car", 1500, ++seq));
            senders.apply(fleet("car", 1500, seq));
        };
        assertThat(senders.run(1000, crowd)).containsOnly(false);
        Write[] writes = fleet("car", 1500, ++seq);
        writes[777] = tagged(writes[777]);
        senders.refuse(writes);
        senders.run(480, crowd);
        assertThat(senders.run(1000, crowd)).containsOnly(true);
        senders.apply(writes[777]);
        senders.run(600, crowd);
        assertThat(senders.run(500, crowd)).containsOnly(false);
    }

    @Test
    void norInARequestThatWaitsBehindASealedLog() {
        var senders = new Senders(5);
        cutFromAllButTheLeader(senders);
        Write[] writes = fleet("car", 500, 1);
        writes[333] = tagged(writes[333]);
        senders.world.network().cut(senders.leader, senders.victim);
        senders.send(senders.victim, Kind.LIVE, 0, request(writes));
        senders.apply(fleet("car", 500, 2));
        senders.run(480);
        assertThat(senders.run(2000)).containsOnly(true);
    }

    @Test
    void aLostCopyAmongManyRefusalsMakesNothingStale() {
        var senders = new Senders(5);
        senders.all.stream()
                .filter(node -> !List.of(senders.leader, senders.victim, senders.bystander)
                        .contains(node))
                .findFirst()
                .ifPresent(node -> senders.world.node(node).powerLoss());
        senders.refuse(fleet("car", 30_000, 1));
        senders.apply(fleet("car", 30_000, 1));
        List<Boolean> marks = senders.run(
                1500, () -> assertThat(senders.timeline.hasOverdueWrites()).isFalse());
        assertThat(marks).containsOnly(false);
    }

    private static Write tagged(Write report) {
        return report.toBuilder().setTags(Tags.newBuilder().addValues("free")).build();
    }

    @Test
    void resultsStayStaleWhileAMissingWriteWaitsBehindManyThatHaveJustApplied() {
        var senders = new Senders(3);
        Write[] cars = fleet("car", 6000, 1);
        Arrays.stream(cars).forEach(senders::refuse);
        senders.run(100);
        senders.refuse(report("stuck", 1));
        senders.run(2000);
        senders.send(senders.bystander, Kind.LIVE, 0, request(cars));
        assertThat(senders.run(2000)).containsOnly(true);
        senders.apply(report("stuck", 1));
        senders.run(300);
        assertThat(senders.run(1000)).containsOnly(false);
    }

    @Test
    void moreRefusalsThanCanBeKeptCostBoundedWorkAndAreNotTakenForApplied() {
        var senders = new Senders(3);
        Runnable flood = () -> {
            for (int sender = 0; sender < 2000; sender++) {
                senders.refuse(report("car" + sender, ++seq));
            }
        };
        senders.run(460, flood);
        senders.sieveBytes = 0;
        assertThat(senders.run(1000, flood)).containsOnly(true);
        assertThat(senders.sieveBytes).isLessThan(1 << 20);
        for (int sender = 0; sender < 2000; sender++) {
            senders.apply(report("car" + sender, ++seq));
        }
        senders.run(1000);
        assertThat(senders.run(1000)).containsOnly(false);
    }

    @Test
    void aSenderWhoStaysOnANodeThatReachesOnlyTheLeaderMakesResultsStaleFromItsFirstWrite() {
        var senders = new Senders(5);
        cutFromAllButTheLeader(senders);
        Runnable drive = () -> {
            senders.send(senders.victim, Kind.LIVE, 0, request(fleet("car", 20, ++seq)));
            senders.apply(report("bus", seq));
        };
        senders.run(460, drive);
        assertThat(senders.run(25_000, drive)).containsOnly(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneWhoStaysOnANodeThatReachesOnlyAFollowerDoesSoToo(boolean hearsTheOthers) {
        var senders = new Senders(5);
        cutFromAllBut(senders.bystander, hearsTheOthers, senders);
        Runnable drive = () -> senders.send(senders.victim, Kind.LIVE, 0, request(fleet("car", 20, ++seq)));
        senders.run(460, drive);
        assertThat(senders.run(25_000, drive)).containsOnly(true);
        assertThat(senders.nodes.status(senders.bystander).orElseThrow().getProblemsList())
                .anyMatch(problem -> problem.startsWith("Live writes that were sent to " + senders.victim));
        senders.apply(fleet("car", 20, seq));
        assertThat(senders.run(1000)).endsWith(false);
    }

    /** It waits for the reply and for the delay in that, and pauses, as the Python and TypeScript clients do. */
    @ParameterizedTest
    @CsvSource({"false, 0", "false, 60", "false, 200", "false, 400", "false, 1000", "true, 0", "true, 200", "true, 400"
    })
    void oneWhoLeavesSuchANodeWhenItRefusesMakesNothingStale(boolean hearsTheOthers, int afterCutMs) {
        var senders = new Senders(5);
        cutFromAllBut(senders.bystander, hearsTheOthers, senders);
        List<Boolean> marks = senders.run(afterCutMs);

        var reply = senders.send(senders.victim, Kind.LIVE, 0, request(fleet("car", 20, 1)));
        while (reply.isEmpty()) {
            marks.addAll(senders.run(Senders.STEP_MS));
        }
        marks.addAll(senders.run(reply.get(0).getRetryAfterMs() + 50));
        senders.apply(fleet("car", 20, 1));

        marks.addAll(senders.run(5000));
        assertThat(marks).containsOnly(false);
    }

    @Test
    void oneWhomANodeThatStandsByRefusesItselfMakesResultsStale() {
        var senders = new Senders(10);
        String standby =
                senders.all.stream().filter(senders::standsBy).findFirst().orElseThrow();
        Write timed = report("car", 1).toBuilder()
                .setFixTime(
                        senders.call(senders.victim, request(report("bus", 1))).getSnapshots(0) / 1000)
                .build();
        assertThat(senders.call(standby, request(timed)).getOutcomes(0)).isEqualTo(Outcome.REFUSED);
        senders.run(460);
        assertThat(senders.run(1000)).containsOnly(true);
    }

    @Test
    void resultsStayStaleThroughAChangeOfLeader() {
        var senders = new Senders(5);
        senders.refuse(report("car", 1));
        senders.run(1000);
        senders.world.node(senders.leader).powerLoss();
        assertThat(senders.run(5000)).containsOnly(true);
        senders.apply(report("car", 2));
        assertThat(senders.run(500)).endsWith(false);
    }

    @Test
    void andThroughTheLossOfTheNodeThatRefused() {
        var senders = new Senders(5);
        senders.refuse(report("car", 1));
        senders.run(1000);
        senders.world.node(senders.victim).powerLoss();
        assertThat(senders.run(5000)).containsOnly(true);
    }

    /** The write may have come at the start of the pause. */
    @ParameterizedTest
    @ValueSource(ints = {400, 500, 2000})
    void aWriteThatANodeRefusesAsItWakesCountsFromItsArrival(int pauseMs) {
        var senders = new Senders(3);
        senders.world.node(senders.victim).pause();
        senders.run(pauseMs);
        var reply = senders.send(senders.victim, Kind.LIVE, pauseMs, request(report("car", 1)));
        senders.world.node(senders.victim).resume();
        senders.run(60);
        assertThat(senders.run(300)).containsOnly(true);
        assertThat(reply.get(0).getOutcomes(0)).isEqualTo(Outcome.REFUSED);
        senders.apply(report("car", 1));
        senders.run(100);
        assertThat(senders.run(1000)).containsOnly(false);
    }

    /** Its sender has waited for the reply all that time, so the write is late, and the node can tell as it wakes. */
    @ParameterizedTest
    @ValueSource(ints = {400, 700})
    void oneThatItHeldThroughAPauseMakesResultsStaleUntilItsRetry(int pauseMs) {
        var senders = new Senders(3);
        senders.world.network().isolate(List.of(senders.victim));
        var reply = senders.send(senders.victim, Kind.LIVE, 0, request(report("car", 1)));
        senders.world.node(senders.victim).pause();
        assertThat(senders.run(pauseMs)).containsOnly(false);
        senders.world.network().heal();
        senders.world.node(senders.victim).resume();
        senders.run(100 - Senders.STEP_MS); // The time for its word to reach a cut.
        assertThat(senders.run(300)).containsOnly(true);
        assertThat(reply.get(0).getOutcomes(0)).isIn(Outcome.REFUSED, Outcome.UNKNOWN);
        senders.apply(report("car", 1));
        senders.run(300);
        assertThat(senders.run(2000)).containsOnly(false);
    }

    /** As on a machine that is short of CPU. A large request takes another way to the leader than a small one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3000})
    void aNodeThatPausesAgainAndAgainHidesNoSender(int cars) {
        var senders = new Senders(3);
        senders.refuse(fleet("car", cars, 1));
        for (int ms = 400; ms <= 6000; ms += 400) {
            senders.world.node(senders.victim).pause();
            senders.run(300);
            senders.world.node(senders.victim).resume();
            senders.run(100);
            assertThat(senders.stale || ms < 500).as("stale after %d ms", ms).isTrue();
        }
    }

    /** Its own copies have not got the retries yet when it is asked about them. */
    @ParameterizedTest
    @ValueSource(ints = {600, 3000, 9000})
    void aNodeThatReturnsWithRefusalsWhoseRetriesHaveAppliedSoonFindsThem(int awayMs) {
        Senders senders = returnWithRefusals(awayMs);
        senders.run(140);
        assertThat(senders.run(5000)).containsOnly(false);
    }

    /** A word that comes before the finds must make results stale, and the first may be due at any moment of its period. */
    @ParameterizedTest
    @ValueSource(ints = {600, 3000, 9000})
    void andMakesNothingStaleIfItsFirstWordTakesAWholePeriod(int awayMs) {
        Senders senders = returnWithRefusals(awayMs);
        senders.losesWords = true;
        assertThat(senders.run(40)).containsOnly(false);
        senders.losesWords = false;
        assertThat(senders.run(5000)).containsOnly(false);
    }

    /** The further absences bring the node back at each phase of its words. */
    @Test
    void andMakesNothingStale() {
        for (int awayMs : List.of(600, 3000, 9000, 610, 620, 630)) {
            assertThat(returnWithRefusals(awayMs).run(5000)).containsOnly(false);
        }
    }

    @Test
    @ExpectedToFail(
            value = "K41: a first word that comes before the finds makes results stale for some milliseconds",
            withExceptions = AssertionError.class)
    void notEvenBetweenTwoSteps() {
        for (int awayMs : List.of(600, 610, 620, 630)) {
            Senders senders = returnWithRefusals(awayMs);
            assertThat(senders.world.runUntil(senders::isStaleNow, millis(1000)))
                    .isFalse();
        }
    }

    private Senders returnWithRefusals(int awayMs) {
        var senders = new Senders(3);
        senders.world.network().isolate(List.of(senders.victim));
        Runnable drive = () -> {
            senders.refuse(fleet("car", 100, ++seq));
            senders.apply(fleet("car", 100, seq));
        };
        assertThat(senders.run(awayMs, drive)).containsOnly(false);
        senders.world.network().heal();
        return senders;
    }

    private static void cutFromAllButTheLeader(Senders senders) {
        cutFromAllBut(senders.leader, false, senders);
    }

    private static void cutFromAllBut(String reached, boolean hearsTheOthers, Senders senders) {
        for (String other : senders.all) {
            if (!other.equals(senders.victim) && !other.equals(reached)) {
                senders.world.network().cut(senders.victim, other);
                if (!hearsTheOthers) {
                    senders.world.network().cut(other, senders.victim);
                }
            }
        }
    }
}
