package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.port.Stamp;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlineTest {
    @ParameterizedTest
    @CsvSource({"1100, 100, false", "1100, 101, true", "1000, 1, true", "900, 1, true", "900, 0, false", "0, 900, false"
    })
    void aDeadlineCountsHoweverShortItIs(long deadlineMs, long ageMs, boolean givenUp) {
        assertThat(new Stamp(1000, deadlineMs).isGivenUp(MILLISECONDS.toNanos(ageMs)))
                .isEqualTo(givenUp);
    }
}
