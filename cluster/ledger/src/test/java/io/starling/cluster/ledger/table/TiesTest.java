package io.starling.cluster.ledger.table;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.DUPLICATE;
import static io.starling.api.v1.Outcome.INVALID;
import static io.starling.api.v1.Outcome.SUPERSEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.StoredObject;
import io.starling.cluster.env.Level;
import io.starling.cluster.rows.GrowthLimit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Of two different writes with one version, the first stays. */
class TiesTest {
    private static final String REPORT = "id:'car' lon:1 lat:2 ";
    private static final String REMOVAL = "id:'car' op:REMOVE ";

    private final TestTable table = new TestTable();

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {
                "speed:0, speed:25",
                "heading:90, heading:270",
                "ttl_seconds:3, ttl_seconds:600",
                "fix_time:1799999991000, fix_time:1799999999000",
                "tags{values:'free'}, tags{}",
                "fields{values{key:'seats' value:4}}, fields{}"
            })
    void onlyTheVerySameReportIsADuplicate(String first, String other) {
        String report = REPORT + "seq:7 ";
        table.write(report + first);

        assertThat(table.write(report + first, report + other, report))
                .containsExactly(DUPLICATE, SUPERSEDED, SUPERSEDED);
        assertThat(table.write(REPORT + "seq:8", REPORT + "seq:8 " + first, REPORT + "seq:8"))
                .containsExactly(APPLIED, SUPERSEDED, DUPLICATE);
    }

    @ParameterizedTest
    @ValueSource(strings = {REMOVAL, REPORT + "tags{values:'other'} ", REPORT + "fields{} "})
    void noneOfManyLosersEverChangesAnything(String loser) {
        List<String> versions = List.of("seq:5", "seq:8", "seq:70", "seq:71", "seq:900", "epoch:2 seq:1");
        table.write(
                REPORT + "seq:1 tags{values:'taxi'} fields{values{key:'seats' value:4}}",
                "id:'car' op:MARK mark{add:'banned' key:'k'}");
        StoredObject first = table.object("car");
        versions.forEach(version -> table.write(REPORT + version, loser + version));
        table.write(REPORT + "epoch:3 seq:1");
        table.reload();

        versions.forEach(version -> assertThat(table.write(loser + version)).containsExactly(SUPERSEDED));

        assertThat(table.object("car"))
                .extracting(StoredObject::getTagsList, StoredObject::getFields, StoredObject::getMarksList)
                .containsExactly(first.getTagsList(), first.getFields(), first.getMarksList());
    }

    @Test
    void aLateWriteBetweenTwoTiesStillCounts() {
        table.write(REPORT + "seq:5", REMOVAL + "seq:5", REPORT + "seq:9", REMOVAL + "seq:9");

        for (int seq : List.of(3, 7)) {
            table.write(REPORT + "seq:%d tags{values:'%d'}".formatted(seq, seq));
            assertThat(table.object("car").getTagsList()).containsExactly(String.valueOf(seq));
        }
    }

    @Test
    void aLateWriteBeforeTwoDistantTiesStillCounts() {
        checkState(table.write(REPORT + "seq:5", REMOVAL + "seq:5", REPORT + "seq:67", REMOVAL + "seq:67")
                .equals(List.of(APPLIED, SUPERSEDED, APPLIED, SUPERSEDED)));
        table.write(REPORT + "seq:2 tags{values:'free'}");
        checkState(table.object("car").getTagsList().equals(List.of("free")));
        checkState(table.write(REPORT + "seq:68", REMOVAL + "seq:68").equals(List.of(APPLIED, SUPERSEDED)));

        table.write(REPORT + "seq:3 tags{values:'busy'}");

        assertThat(table.object("car").getTagsList()).containsExactly("busy");
    }

    @Test
    void aLoserChangesNothingThoughItFirstComesAfterANewerReport() {
        checkState(table.write(REPORT + "seq:4 tags{values:'taxi'}", REPORT + "seq:5", REPORT + "seq:6")
                .equals(List.of(APPLIED, APPLIED, APPLIED)));
        checkState(table.object("car").getTagsList().equals(List.of("taxi")));

        table.write(REMOVAL + "seq:5");

        assertThat(table.object("car").getTagsList()).containsExactly("taxi");
    }

    @Test
    void aReportWithAnotherFutureFixTimeIsNoDuplicate() {
        String report = REPORT + "seq:7 fix_time:";
        long nowMillis = table.snapshot / 1000;
        checkState(table.write(report + (nowMillis + 5000)).equals(List.of(APPLIED)));

        assertThat(table.write(report + (nowMillis + 9000))).containsExactly(SUPERSEDED);
        table.reload();
        assertThat(table.write(report + (nowMillis + 5000), REPORT + "seq:7")).containsExactly(DUPLICATE, SUPERSEDED);
        assertThat(table.write(REPORT + "seq:8", REPORT + "seq:8 fix_time:" + (nowMillis + 9000)))
                .containsExactly(APPLIED, SUPERSEDED);
    }

    @ParameterizedTest
    @ValueSource(ints = {Level.SIX, Level.SEVEN})
    void aSenderThatAlwaysTiesTakesBoundedMemory(int level) {
        table.format = level;
        table.write(REPORT + "seq:1 tags{values:'taxi'}");
        tie(1, 200);
        long weight = table.table.weight();
        tie(200, 1000);
        table.reload();

        assertThat(table.table.weight()).isEqualTo(weight);
        table.write(REMOVAL + "seq:10");
        assertThat(table.object("car").getTagsList()).containsExactly("taxi");
    }

    @Test
    void aLateWriteBeforeAnyNumberOfTiesIsNotSilentlyDropped() {
        tie(1, 1000);

        assertThat(table.write(REPORT + "seq:3 tags{values:'busy'}")).containsExactly(INVALID);
    }

    @Test
    void aLoserChangesNothingThoughItFirstComesAfterAGap() {
        table.write(REPORT + "seq:4 tags{values:'taxi'}", REPORT + "seq:5", REPORT + "seq:9");

        table.write(REMOVAL + "seq:5");

        assertThat(table.object("car").getTagsList()).containsExactly("taxi");
    }

    @ParameterizedTest
    @ValueSource(ints = {Level.SIX, Level.SEVEN})
    void aFleetThatAlwaysTiesLeavesRoomForOthers(int level) {
        table.format = level;
        table.limit = GrowthLimit.of(100 << 10, true);
        for (int seq = 0; seq < 300; seq += 2) {
            for (int car = 0; car < 100; car++) {
                String write = "id:'%d' seq:%d ".formatted(car, seq);
                assertThat(table.write(write + "lon:1 lat:2", write + "op:REMOVE"))
                        .containsExactly(APPLIED, SUPERSEDED);
            }
        }
        assertThat(table.write(REPORT + "seq:1")).containsExactly(APPLIED);
    }

    private void tie(int from, int to) {
        for (int seq = 10 * from; seq < 10 * to; seq += 10) {
            checkState(
                    table.write(REPORT + "seq:" + seq, REMOVAL + "seq:" + seq).equals(List.of(APPLIED, SUPERSEDED)));
        }
    }
}
