package io.starling.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PauseTimesTest {
    private static final long YOUNG_BYTES = 128_000_000;
    private static final long SECOND = 1_000_000;

    @Test
    void nodesWithLessGarbagePauseOnlyWhenThoseWithMoreDo() {
        List<Long> busiest = pauses(200, 123_456);
        List<Long> busy = pauses(100, 777_777);
        List<Long> quiet = pauses(9, 2_000_001);

        assertThat(busiest).hasSize(120).containsAll(busy);
        assertThat(busy).hasSize(60).isEqualTo(pauses(70, 5)).containsAll(quiet);
        assertThat(quiet).hasSize(5);
    }

    @Test
    void nodesWithHardlyAnyGarbageOrFarTooMuchAreLeftAlone() {
        assertThat(pauses(1, 0)).isEmpty();
        assertThat(pauses(2000, 0)).isEmpty();
    }

    /** Those that a node picks in a minute, once it has run for a while. */
    private static List<Long> pauses(long megabytesPerSecond, long startMicros) {
        var times = new PauseTimes(YOUNG_BYTES);
        List<Long> pauses = new ArrayList<>();
        long usedBytes = 0;
        for (long now = startMicros, next; (next = times.momentAfter(now)) < 80 * SECOND; now = next) {
            long bytes = megabytesPerSecond * (next - now);
            usedBytes = (usedBytes + bytes) % YOUNG_BYTES;
            times.onGarbage(bytes, next - now);
            if (times.isDue(next, usedBytes)) {
                usedBytes = 0;
                pauses.add(next);
            }
        }
        return pauses.stream().filter(micros -> micros >= 20 * SECOND).toList();
    }
}
