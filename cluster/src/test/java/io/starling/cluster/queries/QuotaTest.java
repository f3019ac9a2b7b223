package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuotaTest {
    private final Quota quota = new Quota();

    @Test
    void unfinishedWorkGetsMoreAfterALongerWaitUpToALimit() {
        quota.onTurnEnded(0, true);

        assertThat(quota.items(millis(1))).isEqualTo(1000);
        assertThat(quota.items(millis(10))).isEqualTo(5000);
        assertThat(quota.items(millis(1000))).isEqualTo(8000);
    }

    @Test
    void idleTimeEarnsNothing() {
        quota.onTurnEnded(0, false);

        assertThat(quota.items(millis(1000))).isEqualTo(1000);
    }
}
