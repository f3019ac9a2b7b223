package io.starling.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LongTurnsTest {
    private long cpuNanos;
    private final LongTurns turns = new LongTurns(() -> cpuNanos, 0);

    @Test
    void aTurnIsLongByItsOwnWorkAndNotByWaitingForACore() {
        turn(100, 40, 5);
        assertThat(turns.anySince(0)).isFalse();

        turn(200, 10, 10);
        assertThat(turns.anySince(MILLISECONDS.toNanos(200))).isTrue();
    }

    @Test
    void aVeryLongWaitIsNotExcusedAndCountsForSeconds() {
        turn(0, 300, 1);

        assertThat(turns.anySince(MILLISECONDS.toNanos(10_000))).isTrue();
        assertThat(turns.anySince(MILLISECONDS.toNanos(10_300))).isFalse();
    }

    private void turn(long fromMillis, long millis, long cpuMillis) {
        turns.beforeTurn();
        cpuNanos += MILLISECONDS.toNanos(cpuMillis);
        turns.afterTurn(MILLISECONDS.toNanos(fromMillis), MILLISECONDS.toNanos(fromMillis + millis));
    }
}
