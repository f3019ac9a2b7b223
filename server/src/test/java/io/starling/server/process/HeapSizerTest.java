package io.starling.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class HeapSizerTest {
    private static final long MB = 1 << 20;
    private static final long YOUNG = 200 * MB;

    private final HeapSizer sizer = new HeapSizer(YOUNG, 400 * MB);
    private long heap = 400 * MB;
    private long limit = Long.MAX_VALUE;
    private long old;

    @Test
    void theHeapGrowsInFewStepsAndThenComesDownToTheData() {
        int markings = 0;
        for (int second = 0; second < 30; second++) {
            markings += run(1, 100 * MB);
            assertThat(heap - old).isGreaterThanOrEqualTo(YOUNG);
        }
        assertThat(markings).isLessThanOrEqualTo(6);
        assertThat(run(100, 0)).isLessThanOrEqualTo(1);
        assertThat(heap).isLessThanOrEqualTo(YOUNG + old * 5 / 4);

        old = 100 * MB;
        assertThat(run(100, 0)).isEqualTo(1);
        assertThat(heap).isLessThanOrEqualTo(400 * MB);
    }

    @Test
    void theGarbageOfAGrowthIsLookedForThoughTheHeapJustFitsIt() {
        run(3, 100 * MB);
        while (heap - old > YOUNG + 100 * MB) {
            assertThat(run(1, 50 * MB)).isZero();
        }

        assertThat(run(100, 0)).isEqualTo(1);
    }

    @Test
    void garbageThatGathersSlowlyDoesNotResizeTheHeap() {
        run(10, 100 * MB);
        run(100, 0);
        long data = old;
        long settled = heap;
        for (int second = 0; second < 300; second++) {
            old = run(1, 5 * MB) > 0 ? data : old;
            assertThat(heap).isEqualTo(settled);
        }
    }

    @Test
    void dataThatGrowsSlowlyDoes() {
        run(10, 100 * MB);
        for (int second = 0; second < 300; second++) {
            run(1, 5 * MB);
            assertThat(heap - old).isGreaterThan(YOUNG * 3 / 4);
        }
    }

    @Test
    void aFullHeapIsMarkedOnlyWhenThereIsMoreToFind() {
        limit = heap;
        old = 300 * MB;
        assertThat(run(100, 0)).isEqualTo(1);
        assertThat(run(40, MB)).isEqualTo(1);
    }

    @Test
    void aHeapThatDoesNotShrinkIsLeftAlone() {
        int markings = 0;
        for (int second = 0; second < 100; second++) {
            markings += sizer.review(10 * MB, 4000 * MB).isPresent() ? 1 : 0;
        }
        assertThat(markings).isEqualTo(1);
    }

    @Test
    void norIsOneThatHardlyShrinksMarkedAgain() {
        int markings = 0;
        for (int second = 0; second < 100; second++) {
            markings += sizer.review(600 * MB, 960 * MB - 4 * MB * markings).isPresent() ? 1 : 0;
        }
        assertThat(markings).isEqualTo(1);
    }

    /** Returns the markings. */
    private int run(int seconds, long growth) {
        int markings = 0;
        for (int i = 0; i < seconds; i++) {
            old += growth;
            OptionalLong wanted = sizer.review(old, heap);
            heap = Math.min(limit, wanted.orElse(heap));
            markings += wanted.isPresent() ? 1 : 0;
        }
        return markings;
    }
}
