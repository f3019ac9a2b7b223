package io.starling.api.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender with a window and a queue, and a receiver that serves so many requests each millisecond. */
class WindowTest {
    private static final long MILLI = 1_000_000;
    private static final long CREDIT_NANOS = 150 * MILLI;

    private final Window window = new Window(4);
    private final Overload overload = new Overload(150 * MILLI);
    private final ArrayDeque<Long> held = new ArrayDeque<>();
    private final ArrayDeque<Window.Ticket> sent = new ArrayDeque<>();
    private final ArrayDeque<Window.Ticket> unreported = new ArrayDeque<>();
    private int reportMillis = 10;
    private long nowNanos;
    private int served;
    private int refused;
    private long longestNanos;

    @ParameterizedTest(name = "answers {0} ms apart")
    @ValueSource(ints = {10, 100})
    void atTwiceTheCapacityItKeepsTheThroughputAndBoundsTheWait(int apartMillis) {
        reportMillis = apartMillis;
        run(3000, 4, 2);
        run(3000, 4, 2);
        assertThat(served).isGreaterThan(5880);
        assertThat(refused).isGreaterThan(5400);
        assertThat(longestNanos).isLessThan(300 * MILLI);

        run(500, 1, 2);
        run(1000, 1, 2);
        assertThat(refused).isZero();
        assertThat(held).isEmpty();
    }

    @Test
    void aReceiverThatAnswersAtOnceIsNeverIdleInAnOverload() {
        reportMillis = 1;
        run(3000, 2, 1);
        run(3000, 2, 1);
        assertThat(served).isEqualTo(3000);
        assertThat(longestNanos).isLessThan(300 * MILLI);
    }

    @Test
    void aStallIsNoOverload() {
        run(1000, 1, 4);
        run(700, 1, 0);
        assertThat(refused).isZero();
        run(2000, 1, 4);
        assertThat(refused).isZero();
    }

    @Test
    void theBacklogOfALostGatewayIsKeptButAnOverloadThatOutlastsItIsNot() {
        run(1000, 1, 4);
        run(450, 1, 0);
        run(600, 2, 3);
        assertThat(refused).isZero();
        run(3000, 2, 1);
        run(1000, 2, 1);
        assertThat(refused).isPositive();
        assertThat(longestNanos).isLessThan(300 * MILLI);
    }

    @Test
    void aLullInAnOverloadLetsNoLongBacklogFormAgain() {
        run(5000, 2, 1);
        run(200, 2, 8);
        assertThat(held).isEmpty();
        run(1500, 8, 1);
        assertThat(waitNanos()).isLessThan(200 * MILLI);
    }

    @Test
    void quickFailuresEarnNothing() {
        window.onFailed(window.take(100, 0), CREDIT_NANOS, MILLI);
        assertThat(window.room()).isEqualTo(4);
    }

    private void run(int millis, int offered, int capacity) {
        served = 0;
        refused = 0;
        longestNanos = 0;
        for (int i = 0; i < millis; i++) {
            nowNanos += MILLI;
            for (int j = 0; j < offered; j++) {
                held.add(nowNanos);
            }
            for (; !held.isEmpty() && window.hasRoom(); held.remove()) {
                sent.add(window.take(1, nowNanos));
            }
            overload.onWait(waitNanos(), nowNanos);
            for (; overload.givesUp(waitNanos(), nowNanos); refused++) {
                held.remove();
            }
            for (int j = 0; j < capacity && !sent.isEmpty(); j++, served++) {
                unreported.add(sent.remove());
            }
            while (nowNanos % (reportMillis * MILLI) == 0 && !unreported.isEmpty()) {
                longestNanos =
                        Math.max(longestNanos, nowNanos - unreported.element().nanos());
                window.onAnswered(unreported.remove(), CREDIT_NANOS, nowNanos);
            }
        }
    }

    private long waitNanos() {
        return held.isEmpty() ? 0 : nowNanos - held.element();
    }
}
