package io.starling.api.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** A stall of a second, and then the wait that is left so many milliseconds after its end. */
class OverloadTest {
    private static final long MILLI = 1_000_000;

    @Test
    void aBacklogThatWillSoonBeGoneIsKept() {
        assertThat(firstGivesUpAt(after -> 1000 - after * 2 / 5)).isNegative();
    }

    @Test
    void oneThatShrinksTooSlowlyOrNoFurtherIsNot() {
        assertThat(firstGivesUpAt(after -> 1000 - after / 10)).isEqualTo(2000);
        assertThat(firstGivesUpAt(after -> Math.max(500, 1000 - after / 2))).isBetween(2000, 3000);
    }

    @Test
    void norIsOneThatGrowsInSteps() {
        assertThat(firstGivesUpAt(after -> 1000 + after / 2 - after % 200)).isBetween(2000, 2200);
    }

    @Test
    void aShortOneIsKeptUntilItGrows() {
        var overload = new Overload(150 * MILLI);
        for (int now = 0; now < 5000; now += 10) {
            overload.onWait(Math.min(now, 500) * MILLI, now * MILLI);
            assertThat(overload.lasts(now * MILLI)).isFalse();
        }
        overload.onWait(800 * MILLI, 5300 * MILLI);
        assertThat(overload.lasts(5300 * MILLI)).isTrue();
    }

    /** In milliseconds from the start of the stall, or -1. */
    private static int firstGivesUpAt(IntUnaryOperator waitAfterStall) {
        var overload = new Overload(150 * MILLI);
        for (int now = 0; now < 10_000; now += 10) {
            long waitNanos = MILLI * Math.max(0, now < 1000 ? now : waitAfterStall.applyAsInt(now - 1000));
            overload.onWait(waitNanos, now * MILLI);
            if (overload.givesUp(waitNanos, now * MILLI)) {
                return now;
            }
        }
        return -1;
    }
}
