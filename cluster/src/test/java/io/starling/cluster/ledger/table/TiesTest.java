package io.starling.cluster.ledger.table;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.DUPLICATE;
import static io.starling.api.v1.Outcome.SUPERSEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.StoredObject;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(
            value = "loss-13: a tie over 62 seqs below the newest also blocks all older late writes",
            withExceptions = AssertionError.class)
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
    @ExpectedToFail(
            value = "loss-13: a losing write that first comes after its rival was overtaken passes as late",
            withExceptions = AssertionError.class)
    void aLoserChangesNothingThoughItFirstComesAfterANewerReport() {
        checkState(table.write(REPORT + "seq:4 tags{values:'taxi'}", REPORT + "seq:5", REPORT + "seq:6")
                .equals(List.of(APPLIED, APPLIED, APPLIED)));
        checkState(table.object("car").getTagsList().equals(List.of("taxi")));

        table.write(REMOVAL + "seq:5");

        assertThat(table.object("car").getTagsList()).containsExactly("taxi");
    }

    @Test
    @ExpectedToFail(
            value = "wrong-28: two reports that differ only in future fix times are called duplicate",
            withExceptions = AssertionError.class)
    void aReportWithAnotherFutureFixTimeIsNoDuplicate() {
        String report = REPORT + "seq:7 fix_time:";
        long nowMillis = table.snapshot / 1000;
        checkState(table.write(report + (nowMillis + 5000)).equals(List.of(APPLIED)));

        assertThat(table.write(report + (nowMillis + 9000))).containsExactly(SUPERSEDED);
    }
}
