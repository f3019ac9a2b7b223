package io.starling.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Freshness;
import io.starling.cluster.sim.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Five nodes at the full load, coarsely modelled. All times are simulated. */
class DrillTest {
    private static final int STANDS_FOR = 1_000;
    private static final int FAULT_SECONDS = 3;

    /** A node that was cut off tells of the writes that failed there, and then finds their retries in the ledger. */
    static final int CHECK_MILLIS = 150;

    /** A test of an open bug ends at the first seed that shows it, and has so many that it needs no lucky timing. */
    private static final int SEEDS_OF_A_BUG = 24;

    private static Drill fiveNodes() {
        return fiveNodes(1);
    }

    private static Drill fiveNodes(int seed) {
        return new Drill(seed, new Layout(5), STANDS_FOR);
    }

    @ParameterizedTest
    @CsvSource({"lose:gateway, 2000, 2000"})
    void aFaultCostsLittle(String mishap, long mostStaleMillis, long mostWriteMillis) {
        assertCost(fiveNodes(), mishap, mostStaleMillis, mostWriteMillis);
    }

    @Test
    @ExpectedToFail(
            value = "Machines of four cores start a lost leader's queries too late (journal 590)",
            withExceptions = AssertionError.class)
    void aLostLeaderMakesNothingStale() {
        for (int seed = 1; seed <= SEEDS_OF_A_BUG; seed++) {
            assertCost(fiveNodes(seed), "lose:leader", 0, 500);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aLostLeaderCostsLittle(int seed) {
        assertCost(fiveNodes(seed), "lose:leader", 1000, 1500, 600);
    }

    /** These are the machines that the sizing guide advises, and each client has enough queries for a stream to every gateway. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aLostLeaderMakesNothingStaleOnEightCores(int seed) {
        assertCost(onEightCores(seed), "lose:leader", 0, CHECK_MILLIS, 500);
    }

    @Test
    @ExpectedToFail(
            value = "a node that was cut off makes results stale until it has checked its failed writes",
            withExceptions = AssertionError.class)
    void aLostLeaderAndItsReturnMakeNothingStaleOnEightCores() {
        for (int seed = 1; seed <= SEEDS_OF_A_BUG; seed++) {
            assertCost(onEightCores(seed), "lose:leader", 0, 500);
        }
    }

    @Test
    void aGatewayThatCannotReachTheLeaderIsLeftInTime() {
        assertCost(onEightCores(13), "cut:leader:host", 0, 500);
    }

    @Test
    @ExpectedToFail(
            value =
                    "K100: a node that cannot even keep up with its packets is heard late, and all results wait for its word",
            withExceptions = AssertionError.class)
    void aNodeWithATenthOfItsCpuMakesNothingStale() {
        assertCost(fiveNodes(), "slow:gateway", 0, 500);
    }

    private static Drill onEightCores(int seed) {
        return new Drill(seed, new Layout(5, 5, 8), STANDS_FOR / 2);
    }

    private static void assertCost(Drill drill, String mishap, long mostStaleMillis, long mostWriteMillis) {
        assertCost(drill, mishap, mostStaleMillis, mostStaleMillis, mostWriteMillis);
    }

    private static void assertCost(
            Drill drill, String mishap, long mostStaleMillis, long mostAtReturnMillis, long mostWriteMillis) {
        List<Drill.Span> spans = drill.suffer(Mishap.parse(mishap), FAULT_SECONDS);

        assertThat(spans).hasSize(2).allSatisfy(span -> {
            assertThat(span.waits().longestStale())
                    .as("%s", span)
                    .isLessThanOrEqualTo(span.equals(spans.get(0)) ? mostStaleMillis : mostAtReturnMillis);
            assertThat(span.waits().longestWrite()).as("%s", span).isBetween(1L, mostWriteMillis);
            assertThat(span.waits().unapplied()).as("%s", span).isZero();
        });
    }

    @Test
    @ExpectedToFail(
            value = "a node that was cut off makes results stale until it has checked its failed writes",
            withExceptions = AssertionError.class)
    void aNodeThatReturnsMakesNothingStale() {
        for (int seed = 1; seed <= SEEDS_OF_A_BUG; seed++) {
            assertNothingStaleAtTheReturn(fiveNodes(seed), "lose:gateway");
            assertNothingStaleAtTheReturn(fiveNodes(seed), "lose:leader");
        }
    }

    @ParameterizedTest
    @CsvSource({"crash:gateway", "crash:leader"})
    void aNodeThatReturnsWithoutFailedWritesMakesNothingStale(String mishap) {
        assertNothingStaleAtTheReturn(fiveNodes(), mishap);
    }

    private static void assertNothingStaleAtTheReturn(Drill drill, String mishap) {
        Drill.Span homecoming =
                drill.suffer(Mishap.parse(mishap), FAULT_SECONDS).get(1);

        assertThat(homecoming.citySeconds()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "hang-28: the backlog of a shortage of CPU keeps results stale for as long again",
            withExceptions = AssertionError.class)
    void resultsAreFreshASecondAfterAShortageOfCpu() {
        Drill drill = fiveNodes();
        drill.throttle(0.1);
        drill.calm(FAULT_SECONDS);
        drill.throttle(1);
        drill.calm(1);

        assertThat(drill.calm(1).citySeconds()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "hang-28: CPU time that is withheld in bursts makes results stale, though enough is left",
            withExceptions = AssertionError.class)
    void aLoadThatTakesAThirdOfTheCoresStaysFreshOnNearlyHalfOfTheirTime() {
        Drill drill = fiveNodes();
        drill.throttle(0.45);

        assertThat(drill.calm(4).citySeconds()).isZero();
    }

    /** They are marked stale until any write that failed as the nodes died has lapsed, but must have caught up before. */
    @Test
    void resultsAreSoonFreshAfterARestartOfAll() {
        Drill drill = fiveNodes();
        long catchUpNanos = World.millis(10_000);
        drill.restartAll();

        assertThat(drill.isBehindAfter(catchUpNanos)).isFalse();
        assertThat(drill.isStaleAfter(Freshness.LAPSE_NANOS - catchUpNanos + World.millis(CHECK_MILLIS)))
                .isFalse();
    }

    @Test
    void workTakesTimeAndASeedReplaysExactly() {
        Drill.Span calm = fiveNodes().calm(1);

        assertThat(calm.cores()).isBetween(2.0, 20.0);
        assertThat(calm.waits().freshP50()).isBetween(10L, 100L);
        assertThat(fiveNodes().calm(1)).isEqualTo(calm);
    }
}
