package io.starling.cluster.writes;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.flow.Window;
import org.junit.jupiter.api.Test;

/** Rounds turn slow, as when all nodes are short of CPU. */
class CreditTest {
    private final Credit credit = new Credit(0);

    CreditTest() {
        credit.onRoundTrip(millis(5), false, millis(1000));
        for (int cut = 1; cut <= 5; cut++) {
            credit.onRoundTrip(millis(160), true, millis(1000 + 80 * cut));
        }
    }

    @Test
    void thatShrinksNoWindow() {
        for (long creditNanos : new long[] {credit.ofBatchesNanos(true), credit.ofSendersNanos()}) {
            var window = new Window(1);
            window.onAnswered(window.take(10_000, 0), creditNanos, millis(350));
            assertThat(window.room()).isGreaterThan(10_000);
        }
    }

    @Test
    void norDoesALedgerThatAnswersLateWhileRoundsAreQuick() {
        for (int cut = 1; cut <= 10; cut++) {
            credit.onRoundTrip(millis(20), true, millis(2000 + 20 * cut));
        }
        credit.onAnswered(millis(400), millis(10), millis(2200));
        var window = new Window(1);
        window.onAnswered(window.take(10_000, 0), credit.ofSendersNanos(), millis(450));
        assertThat(window.room()).isGreaterThan(10_000);

        credit.onAnswered(millis(400), millis(100), millis(5000));
        assertThat(credit.ofSendersNanos())
                .as("once writes queue at the gateway")
                .isLessThan(millis(300));
    }
}
