package io.starling.cluster.ledger.table;

import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Level;
import io.starling.cluster.wire.Step;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DowntimeTest {
    private static final String REPORT = "id:'car' seq:1 lon:1 lat:1";
    private static final String CLAIM = "id:'car' op:MARK ttl_seconds:30 mark{add:'claimed' holder:'ride' key:'k'}";

    private final TestTable table = new TestTable();

    @Test
    void aClaimExpiresLaterByExactlyTheDowntimeAlsoInAnImage() {
        long expires = table.results(REPORT, CLAIM).get(1).detail().getExpires() + 100 * SECOND;

        step(table, 101, 100, 0);
        table.reload();

        assertThat(table.object("car").getMarkExpiresMap()).isEqualTo(Map.of("claimed", expires));
        assertThat(table.results("id:'car' op:MARK ttl_seconds:1 mark{renew:true holder:'ride'}")
                        .get(0)
                        .detail()
                        .getExpires())
                .isEqualTo(expires);
        assertThat(table.table.expiring(expires - 1)).isZero();
        assertThat(table.table.expiring(expires)).isOne();
    }

    @Test
    void aReplayRevivesNoClaimThatExpiredBeforeTheDowntime() {
        table.write(REPORT, CLAIM);

        step(table, 31, 0, 0);
        step(table, 1, 5, 0);

        assertThat(table.object("car").getMarksList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3600})
    void aRestoredClaimKeepsItsTimeWhateverTheDowntimeAndClocksOfBothClusters(long gapSeconds) {
        table.write(REPORT, CLAIM);
        step(table, 100, 100, 0);
        var other = new TestTable();
        other.snapshot = table.snapshot - 500 * SECOND;
        step(other, 510 + gapSeconds, 400, gapSeconds);

        other.apply(table.backup().stream().map(TestTable::restoring).toList());

        assertThat(other.object("car").getMarkExpiresMap()).isEqualTo(Map.of("claimed", other.snapshot + 20 * SECOND));
    }

    @ParameterizedTest(name = "snapshots {0} s ahead with a gap of {1} s, restored where they are {2} s ahead")
    @CsvSource({
        "3600, 3600, 0, 10",
        "0, 0, 3600, 10",
        "3600, 3600, 3600, 10",
        "7200, 7200, 3600, 10",
        "3600, 0, 0, 0",
        "0, 3600, 0, 10",
        "0, -3600, 0, 10"
    })
    void aRestoreCountsOnlyTheTimeSinceItsBackup(long ahead, long gap, long aheadHere, long counted) {
        step(table, ahead, 0, gap);
        String report = REPORT + " ttl_seconds:60 fix_time:" + (table.snapshot / 1000 - 5000);
        table.apply(List.of(TestTable.parse(report), TestTable.parse(CLAIM)));
        var other = new TestTable();
        other.snapshot = table.snapshot - ahead * SECOND;
        step(other, 10 + aheadHere, 0, aheadHere);

        other.apply(table.backup().stream()
                .map(stored -> stored.toBuilder()
                        .setExported(table.snapshot)
                        .setClockGapMicros(gap * SECOND)
                        .build())
                .map(TestTable::restoring)
                .toList());

        long then = other.snapshot - counted * SECOND;
        assertThat(other.object("car").getFixTime()).isEqualTo(then / 1000 - 5000);
        assertThat(other.object("car").getExpires()).isEqualTo(then + 55 * SECOND);
        assertThat(other.results(CLAIM).get(0).snapshot()).as("of a retry").isEqualTo(then);
        assertThat(other.object("car").getMarkExpiresMap()).isEqualTo(Map.of("claimed", then + 30 * SECOND));
    }

    @Test
    void aKeyOutlastsMoreOutagesThanAreRemembered() {
        long claimed = table.results(REPORT, CLAIM).get(1).snapshot();

        for (int i = 0; i < 2 * MarkClock.MOST_DOWNTIMES; i++) {
            table.snapshot += SECOND / 4;
            step(table, 1, 1, 0);
        }
        table.reload();

        assertThat(table.table.markClock.resumptions()).hasSize(MarkClock.MOST_DOWNTIMES);
        assertThat(table.results(CLAIM).get(0).snapshot()).isEqualTo(claimed);
    }

    /** As in a replay, which does not let a table reach the steps that bring it no rows. */
    private static void step(TestTable of, long seconds, long downSeconds, long gapSeconds) {
        var step = Step.newBuilder()
                .setLevel(Level.ofThisRelease())
                .setSnapshot(of.snapshot + seconds * SECOND)
                .setDownMicros(downSeconds * SECOND)
                .setClockGapMicros(gapSeconds * SECOND);
        of.table.onStep(of.snapshot, step.build());
        of.snapshot = step.getSnapshot();
    }
}
