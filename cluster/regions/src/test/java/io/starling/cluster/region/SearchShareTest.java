package io.starling.cluster.region;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchShareTest {
    @ParameterizedTest(name = "{1} and {2} ms of work for {0} ms of snapshots")
    @CsvSource({"8, 0, 2, 3", "100, 0, 30, 10", "100, 0, 80, 5", "100, 0, 120, 3", "500, 400, 90, 3", "900, 0, 300, 25"
    })
    void searchesGrowWithATurnOnlyWhileTheHostHasTimeToSpare(long advance, long early, long upkeep, long expected) {
        var share = new SearchShare();
        share.onSnapshot(1_000_000, 0);

        share.onEarlyWork(early * 1_000_000);
        share.onSnapshot(1_000_000 + advance * 1000, upkeep * 1_000_000);

        assertThat(share.nanos()).isEqualTo(expected * 1_000_000);
    }
}
