package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.rows.Row;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LacksTest {
    private static final String CAR = "id:'car' lon:1 lat:2 ";
    private static final String NEW_ID = "id:'new' seq:0 lon:1 lat:2";
    private static final String NEW_TAGS = CAR + "seq:6 tags{values:'busy'}";
    private static final String CLAIM = "id:'car' op:MARK mark{add:'claimed' key:'k'}";

    private final TestTable table = new TestTable();
    private long tried = 1;

    LacksTest() {
        table.write(CAR + "seq:2 tags{values:'free'}", CAR + "seq:5");
        for (int van = 0; van < 100; van++) {
            table.write("id:'van" + van + "' seq:1 lon:1 lat:2 tags{values:'free'}");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                NEW_ID,
                NEW_TAGS,
                CLAIM,
                CAR + "seq:6",
                CAR + "seq:3 tags{values:'busy'}",
                CAR + "seq:4 tags{values:'free'}",
                CAR + "seq:4 fields{}",
                "id:'car' op:REMOVE seq:1",
                "id:'car' op:REMOVE seq:3",
                "id:'car' op:MARK mark{add:'claimed' key:'loses' condition{all:'bus'}}"
            })
    void aWriteIsMissingUntilItHasHadItsOutcome(String write) {
        assertThat(isMissing(write)).isTrue();
        table.write(write);
        assertThat(isMissing(write)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                CAR + "seq:4",
                CAR + "seq:1 tags{values:'busy'}",
                "id:'car' op:REMOVE seq:5",
                "id:'car' op:MARK ttl_seconds:9 mark{holder:'ride' renew:true}"
            })
    void oneThatWouldChangeNoResultIsNot(String write) {
        assertThat(isMissing(write)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {NEW_ID, NEW_TAGS, CLAIM, "id:'new' op:REMOVE seq:1"})
    void norIsOneThatThereIsNoMemoryFor(String write) {
        table.limit = GrowthLimit.of(table.table.weight() - 1024, true);
        assertThat(table.write(write)).containsExactly(Outcome.REFUSED);
        assertThat(isMissing(write)).isFalse();
        assertThat(isMissing(CAR + "seq:6 tags{values:'free'}")).isTrue();
    }

    @Test
    void aLateRemovalIsMissingIfItWouldEndOnlyMarks() {
        table.write(CLAIM, CAR + "seq:7 tags{values:'free'}");

        aWriteIsMissingUntilItHasHadItsOutcome("id:'car' op:REMOVE seq:6");
    }

    @Test
    void orOnlyTheOlderOfTwoMarks() {
        table.write(CLAIM, CAR + "seq:7 tags{values:'free'}", "id:'car' op:MARK mark{add:'van' key:'j'}");
        aWriteIsMissingUntilItHasHadItsOutcome("id:'car' op:REMOVE seq:6");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {CAR + "seq:7 fields{values{key:'a' value:2}}", CAR + "seq:7 fields{}", "id:'car' op:REMOVE seq:7"
            })
    void aLateWriteIsMissingIfItWouldChangeOnlyFields(String write) {
        table.write(CAR + "seq:6 fields{values{key:'a' value:1}}", CAR + "seq:8 tags{values:'free'}");
        aWriteIsMissingUntilItHasHadItsOutcome(write);
    }

    @ParameterizedTest
    @ValueSource(strings = {CAR + "seq:7 tags{values:'free'} fields{}", "id:'car' op:REMOVE seq:7"})
    void norDoesAnOlderWriteMakeOneMissingAgain(String write) {
        table.write(CAR + "seq:8 tags{values:'free'}");
        boolean before = isMissing(write);
        table.write(CAR + "seq:6 fields{values{key:'a' value:1}}");

        assertThat(List.of(before, isMissing(write))).containsOnly(true);
    }

    @Test
    void aRenewalIsMissingUnlessTheClaimLastsAsLongAsItWouldHaveMadeIt() {
        String renewal = "id:'car' op:MARK ttl_seconds:9 mark{holder:'ride' renew:true}";
        table.write("id:'car' op:MARK ttl_seconds:9 mark{add:'claimed' holder:'ride' key:'k'}");
        tried = table.table.snapshot + 1;

        aWriteIsMissingUntilItHasHadItsOutcome(renewal);

        tried = table.table.snapshot + 8_000_000;
        table.table.reach(tried + 2_000_000, null);
        assertThat(isMissing(renewal)).as("one that would have saved the claim").isTrue();
        tried = table.table.snapshot + 1;
        assertThat(isMissing(renewal)).as("one that was too late anyway").isFalse();
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {
                "holder:'ride', true",
                "holder:'ride' add:'claimed', true",
                "holder:'ride' add:'paused', false",
                "holder:'other', false",
                "holder:'other' add:'claimed', false"
            })
    void anExpiryLeavesOnlyTheRenewalsOfThatMarkMissing(String renewed, boolean missing) {
        table.write(
                "id:'car' op:MARK mark{add:'banned' key:'j'}",
                "id:'car' op:MARK ttl_seconds:1 mark{add:'claimed' holder:'ride' key:'k'}");
        tried = table.table.snapshot + 1;
        table.table.reach(tried + 2_000_000, null);

        assertThat(isMissing("id:'car' op:MARK ttl_seconds:9 mark{renew:true %s}".formatted(renewed)))
                .isEqualTo(missing);
    }

    private boolean isMissing(String write) {
        byte[] bytes = TestTable.spell(List.of(TestTable.parse(write))).toByteArray();
        var row = new Row();
        row.limit = table.limit;
        row.readFailed(bytes);
        return Lacks.isMissing(table.table, row, bytes, tried);
    }
}
