package io.starling.cluster.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeptTimeTest {
    @Test
    void followsALeaderThatKeepsTellingAnEarlierTimeThoughThatIsSteered() {
        var kept = new KeptTime();
        kept.onTold(90_000_000, 0);
        for (long micros = 0; micros < 1_000_000; micros += 100_000) {
            kept.onTold(50_000_000 + micros * 95 / 100, micros * 1000);
            assertThat(kept.micros(micros * 1000)).isEqualTo(90_000_000 + micros);
        }
        kept.onTold(50_950_000, 1_000_000_000);
        assertThat(kept.micros(1_000_000_000)).isEqualTo(50_950_000);
    }
}
