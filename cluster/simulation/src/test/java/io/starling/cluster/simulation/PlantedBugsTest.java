package io.starling.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case runs many seeds in turn, so these start before all other tests. */
@Order(0)
class PlantedBugsTest {
    @ParameterizedTest
    @CsvSource({
        "RESULT_WITHOUT_CERTIFICATE, EXACT:",
        "IMAGE_WITHOUT_EVENTS, EXACT:",
        "SETTLED_AT_ONCE, FRESH:",
        "LATE_WRITES_ELSEWHERE, which would change",
        "QUERY_ACTOR_MISSES_FAILED_WRITES, TRIED:"
    })
    void catchesAPlantedBug(PlantedBug bug, String complaint) {
        // Many seeds catch each of these. A rarer bug needs a script, as in SealTest.
        assertThat(LongStream.range(0, 200)
                        .filter(seed -> failureOf(seed, bug).contains(complaint))
                        .limit(2)
                        .count())
                .isEqualTo(2);
    }

    private static String failureOf(long seed, PlantedBug bug) {
        Throwable failure = catchThrowable(new Simulation(seed, bug.newTap())::run);
        return failure == null ? "" : failure.getMessage();
    }
}
