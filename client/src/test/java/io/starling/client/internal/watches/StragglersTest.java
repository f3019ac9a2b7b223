package io.starling.client.internal.watches;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class StragglersTest {
    private static final int QUERIES = 100 * Stragglers.LOOKS_PER_CALL;

    private final Stragglers stragglers = new Stragglers();
    private final long[] snapshots = new long[QUERIES];
    private int looks;

    @Test
    void manyCostNoMoreThanFewAndTheBoundStillRises() {
        Arrays.fill(snapshots, 10);
        assertThat(boundOfFirst(QUERIES)).isEqualTo(10);
        Arrays.fill(snapshots, 20);
        looks = 0;
        for (int call = 0; call < 999; call++) {
            assertThat(boundOfFirst(QUERIES)).isIn(10L, 20L);
        }
        assertThat(boundOfFirst(QUERIES)).isEqualTo(20);
        assertThat(looks).isLessThanOrEqualTo(1000 * Stragglers.LOOKS_PER_CALL);
    }

    @Test
    void aNewcomerCountsAtOnceAlsoUnderAnOldNumber() {
        Arrays.fill(snapshots, 10);
        snapshots[QUERIES - 1] = 9;
        assertThat(boundOfFirst(QUERIES - 1)).isEqualTo(10);
        assertThat(boundOfFirst(QUERIES)).isEqualTo(9);
        stragglers.forget(7);
        snapshots[7] = 8;
        assertThat(boundOfFirst(QUERIES)).isEqualTo(8);
    }

    private long boundOfFirst(int queries) {
        var numbers = new BitSet();
        numbers.set(0, queries);
        return stragglers.bound(numbers, number -> {
            looks++;
            return snapshots[number];
        });
    }
}
