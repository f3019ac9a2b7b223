package io.starling.cluster.tickets;

import static io.starling.cluster.sim.World.millis;
import static io.starling.cluster.tickets.Senders.fleet;
import static io.starling.cluster.tickets.Senders.report;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A subscriber whose gateway falls silent trusts its last pong for 500 ms. So no pong passes a write that has failed. */
class DoubtsTest {
    private final Senders senders = new Senders(3);
    private long seq;

    @ParameterizedTest
    @ValueSource(ints = {1, 5000})
    void noPongPassesAWriteThatIsNotRetriedUntilResultsAreStale(int cars) {
        run(200);
        senders.refuse(fleet("car", cars, 1));
        senders.apply(Arrays.copyOf(fleet("car", cars, 1), cars - 1));

        for (int ms = 0; !senders.stale; ms += Senders.STEP_MS) {
            assertThat(ms).as("how long results have passed for fresh").isLessThan(1000);
            assertThat(senders.pongAgeNanos()).isGreaterThanOrEqualTo(millis(ms));
            run(Senders.STEP_MS);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5000})
    void pongsGoOnSoonAfterTheRetry(int cars) {
        run(200);
        senders.refuse(fleet("car", cars, 1));
        run(260);
        senders.apply(fleet("car", cars, 1));

        for (int ms = 0; ms < 1000; ms += Senders.STEP_MS) {
            run(Senders.STEP_MS);
            assertThat(senders.pongAgeNanos()).isLessThan(millis(380));
        }
    }

    @Test
    void norDoesOnePassAWriteThatASealedGatewayHasToldOf() {
        keepTheVictimSealed();
        senders.refuse(report("car", 1));
        run(2 * Senders.STEP_MS);

        for (int ms = 2 * Senders.STEP_MS; !senders.stale; ms += Senders.STEP_MS) {
            assertThat(ms).as("how long results have passed for fresh").isLessThan(1000);
            assertThat(senders.pongAgeNanos()).isGreaterThanOrEqualTo(millis(ms));
            run(Senders.STEP_MS);
        }
    }

    @Test
    @ExpectedToFail(
            value = "a node that falls silent after a refusal keeps results stale though the retry applies",
            withExceptions = AssertionError.class)
    void theDoubtsOfASealedGatewayEndWhenItFallsSilent() {
        keepTheVictimSealed();
        senders.refuse(report("car", 1));
        run(200);
        senders.apply(report("car", 1));
        senders.world.node(senders.victim).pause();
        run(400);

        assertThat(senders.pongAgeNanos()).isLessThan(millis(100));
    }

    @Test
    void whatItHasToldOfCountsUntilItLapsesThoughItFallsSilent() {
        keepTheVictimSealed();
        senders.refuse(report("car", 1));
        run(200);
        senders.world.node(senders.victim).pause();
        run(9_800);
        assertThat(senders.stale).isTrue();
        run(1000);

        assertThat(senders.pongAgeNanos()).isLessThan(millis(100));
    }

    private void keepTheVictimSealed() {
        senders.world.network().lengthen(senders.leader, senders.victim, millis(450));
        run(1000);
        assertThat(senders.stale).isFalse();
        assertThat(senders.pongAgeNanos()).isLessThan(millis(100));
    }

    private void run(int ms) {
        senders.run(ms, () -> senders.apply(report("bus", ++seq)));
    }
}
