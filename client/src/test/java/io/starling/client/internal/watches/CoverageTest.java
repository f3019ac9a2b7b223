package io.starling.client.internal.watches;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Progress;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoverageTest {
    private static final int QUERIES = 150;

    /** Some queries are left out for long, each from its own time on, so that old claims must be put aside. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void matchesANumberForEachQuery(long seed) {
        var random = new Random(seed);
        var coverage = new Coverage();
        long[] resultAt = new long[QUERIES];
        long[] through = new long[QUERIES];
        var stuck = new BitSet();
        for (long newest = 10; newest < 1_000; newest++) {
            int restarted = random.nextInt(QUERIES);
            resultAt[restarted] = newest - random.nextInt(5);
            through[restarted] = resultAt[restarted];
            coverage.start(restarted, resultAt[restarted]);
            stuck.flip(random.nextInt(QUERIES));

            long snapshot = newest - random.nextInt(4);
            BitSet behind = (BitSet) stuck.clone();
            random.ints(random.nextInt(QUERIES), 0, QUERIES).forEach(behind::set);
            coverage.onProgress(
                    Progress.newBuilder()
                            .setSnapshot(snapshot)
                            .setBehind(ByteString.copyFrom(behind.toByteArray()))
                            .build(),
                    false,
                    QUERIES);

            long floor = newest - random.nextInt(20);
            BitSet doubtful = coverage.doubtful(floor);
            for (int number = 0; number < QUERIES; number++) {
                if (resultAt[number] != 0) {
                    through[number] = Math.max(through[number], behind.get(number) ? 0 : snapshot);
                    assertThat(Math.max(resultAt[number], coverage.through(number)))
                            .isEqualTo(through[number]);
                    assertThat(doubtful.get(number) || through[number] >= floor).isTrue();
                }
            }
        }
    }
}
