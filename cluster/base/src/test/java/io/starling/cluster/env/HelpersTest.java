package io.starling.cluster.env;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HelpersTest {
    @ParameterizedTest(name = "{0} µs of work at {1} busy take {2} of 8 threads")
    @CsvSource({"0, 0, 1", "2900, 0.3, 1", "6100, 0.3, 4", "2900, 0.42, 3", "2900, 0.5, 8", "2900, 1, 8", "300, 1, 1"})
    void aBusierActorTakesHelpersForLessWork(long micros, float busy, int threads) {
        assertThat(Helpers.threadsFor(1000 * micros, busy, 8)).isEqualTo(threads);
    }
}
