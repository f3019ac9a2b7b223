package io.starling.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryTest {
    @Test
    void holdsThreeSecondsOfChangesWhileItsRingGrowsAndShrinks() {
        var random = new SplittableRandom(1);
        var history = new History(0);
        List<Long> snapshots = new ArrayList<>();
        for (long snapshot = 50_000; snapshot < 30_000_000; snapshot += 50_000) {
            boolean busy = snapshot / 4_000_000 % 2 == 0;
            for (int i = busy ? random.nextInt(60) : random.nextInt(10) / 9; i > 0; i--) {
                int number = snapshots.size();
                history.add(number, number % 2 == 0 ? History.HAD_PLACE : 0, -number, 2 * number);
                snapshots.add(snapshot);
            }
            history.reach(snapshot);
            history.trim(0);

            assertThat(history.start()).isLessThanOrEqualTo(Math.max(0, snapshot - 3_000_000));
            long since = random.nextLong(history.start(), snapshot + 1);
            List<Long> later = snapshots.stream().filter(at -> at > since).toList();
            long first = history.firstAfter(since);
            assertThat(first).isEqualTo(snapshots.size() - later.size());
            assertThat(history.isEarlier(first)).isEqualTo(!later.isEmpty() && later.get(0) < snapshot);
            var batch = new History.Batch(50);
            for (long from = first; from < history.end(); from += batch.size()) {
                history.read(from, batch);
                for (int i = 0; i < batch.size(); i++) {
                    long number = from + i;
                    assertThat(batch.slot(i) == number
                                    && batch.has(i, History.HAD_PLACE) == (number % 2 == 0)
                                    && batch.oldLonE7(i) == -number
                                    && batch.oldLatE7(i) == 2 * number)
                            .isTrue();
                }
            }
        }
        assertThat(history.start()).isGreaterThan(25_000_000);
    }

    @ParameterizedTest(name = "{0} changes")
    @CsvSource({"10, 3", "60, 6", "1000, 10"})
    void holdsUpToTenSecondsWhileItsChangesAreFew(int ampleChanges, int seconds) {
        var history = new History(0);
        for (long snapshot = 100_000; snapshot <= 20_000_000; snapshot += 100_000) {
            history.add(0, 0, 0, 0);
            history.reach(snapshot);
            history.trim(ampleChanges);
        }
        assertThat(history.reached() - history.start()).isCloseTo(seconds * 1_000_000L, within(100_000L));
    }
}
