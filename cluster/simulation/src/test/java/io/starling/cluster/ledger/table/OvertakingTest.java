package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.DUPLICATE;
import static io.starling.api.v1.Outcome.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.rows.Sheet;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.model.FenceRules;
import java.util.List;
import org.junit.jupiter.api.Test;

class OvertakingTest {
    private static final String TAGGED =
            "id:'a' seq:2 lon:2 lat:2 tags{values:'%s' values:'%s'}".formatted("x".repeat(60), "y".repeat(60));
    private static final String PLAIN = "id:'a' seq:3 lon:3 lat:2";

    private final TestTable table = new TestTable();

    @Test
    void aReportWaitsForAnEarlierOneThatFoundNoMemory() {
        table.write("id:'a' seq:1 lon:1 lat:2", "id:'b' seq:1 lon:1 lat:2");
        table.limit = GrowthLimit.of(1024, true);
        assertThat(writeBoth()).containsExactly(REFUSED, REFUSED);

        table.limit = GrowthLimit.ANY;

        assertThat(writeBoth()).containsExactly(APPLIED, APPLIED);
    }

    @Test
    void anEarlierOneThatIsStoredAlreadyHoldsNothingUp() {
        table.write(TAGGED);

        assertThat(writeBoth()).containsExactly(DUPLICATE, APPLIED);
    }

    @Test
    void anEarlierOneFromBehindTheHorizonHoldsNothingUp() {
        String old = TAGGED + " fix_time:" + table.snapshot / 1000;
        table.write("id:'a' op:REMOVE seq:2");
        table.snapshot += 100 * TestTable.SECOND;
        table.write("op:FORGET forget{gone_seconds:60}");

        assertThat(writeBefore(old)).containsExactly(Outcome.INVALID, APPLIED);
    }

    @Test
    void anEarlierOneFromBehindTheHorizonLetsNoneOvertakeTheOthers() {
        long oldMillis = table.snapshot / 1000;
        table.write("id:'a' op:REMOVE seq:901");
        table.snapshot += 100 * TestTable.SECOND;
        table.write("op:FORGET forget{gone_seconds:60}");
        table.write("id:'a' seq:1 lon:1 lat:2");
        List<Write> writes = List.of(TestTable.parse(PLAIN), TestTable.parse(TAGGED), TestTable.parse(PLAIN));
        Sheet sheet = TestTable.rows(writes);
        for (int row = 0; row < writes.size(); row++) {
            sheet.set(BatchLegend.AFTER_SEQ, row, 900);
            sheet.set(BatchLegend.AFTER_FIX_MILLIS, row, oldMillis);
            sheet.set(BatchLegend.ELSE_AFTER_SEQ, row, writes.get(row).getSeq() - 1);
        }

        assertThat(table.apply(writes, TestEntries.encode(sheet, 0)))
                .map(Result::outcome)
                .containsExactly(REFUSED, APPLIED, APPLIED);
    }

    @Test
    void anEarlierOneWithTooManyCrossingsHoldsNothingUp() {
        FencedTable fenced = beforeTooManyFences();
        fenced.take(
                fenced.after(TestTable.SECOND).build(),
                List.of(),
                List.of(TestTable.parse("id:'a' seq:2 lon:3 lat:1")));
        assertThat(fenced.outcomes).containsExactly(Outcome.INVALID);
        fenced.reload();
        fenced.take(fenced.after(TestTable.SECOND).build(), List.of(), List.of());
        List<Write> writes =
                List.of(TestTable.parse("id:'a' seq:4 lon:0 lat:1"), TestTable.parse("id:'a' seq:3 lon:0 lat:1"));
        Sheet sheet = TestTable.rows(writes);
        sheet.set(BatchLegend.AFTER_SEQ, 0, 3);
        sheet.set(BatchLegend.AFTER_SEQ, 1, 2);
        fenced.rows.snapshot++;

        assertThat(fenced.rows.apply(writes, TestEntries.encode(sheet, 0)))
                .map(Result::outcome)
                .containsExactly(REFUSED, APPLIED);
    }

    @Test
    void norDoesItIfALateOneWithTooManyFollows() {
        FencedTable fenced = beforeTooManyFences();
        fenced.take(
                fenced.after(TestTable.SECOND).build(),
                List.of(),
                List.of(TestTable.parse("id:'a' seq:3 lon:3 lat:1")));

        assertThat(afterTheThird(fenced, "id:'a' seq:2 lon:3 lat:1")).isEqualTo(Outcome.INVALID);
        assertThat(afterTheThird(fenced, "id:'a' seq:4 lon:0 lat:1")).isEqualTo(APPLIED);
    }

    private static Outcome afterTheThird(FencedTable fenced, String write) {
        fenced.take(fenced.after(5 * TestTable.SECOND).build(), List.of(), List.of());
        List<Write> writes = List.of(TestTable.parse(write));
        Sheet sheet = TestTable.rows(writes);
        sheet.set(BatchLegend.AFTER_SEQ, 0, 3);
        fenced.rows.snapshot++;
        return fenced.rows.apply(writes, TestEntries.encode(sheet, 0)).get(0).outcome();
    }

    private static FencedTable beforeTooManyFences() {
        var fenced = new FencedTable();
        fenced.take(
                fenced.after(1).build(),
                BoundedStepsTest.circles(
                        FenceRules.CROSSED + 1,
                        fence -> fence.setCross(true)
                                .getCircleBuilder()
                                .setLon(1 + Integer.parseInt(fence.getName()) % 2)),
                List.of(TestTable.parse("id:'a' seq:1 lon:0 lat:1")));
        return fenced;
    }

    private List<Outcome> writeBoth() {
        return writeBefore(TAGGED);
    }

    private List<Outcome> writeBefore(String first) {
        List<Write> writes = List.of(TestTable.parse(first), TestTable.parse(PLAIN));
        Sheet sheet = TestTable.rows(writes);
        sheet.set(BatchLegend.AFTER_EPOCH, 1, 0);
        sheet.set(BatchLegend.AFTER_SEQ, 1, 2);
        if (writes.get(0).hasFixTime()) {
            sheet.set(BatchLegend.AFTER_FIX_MILLIS, 1, writes.get(0).getFixTime());
        }
        table.snapshot++;
        return table.apply(writes, TestEntries.encode(sheet, 0)).stream()
                .map(Result::outcome)
                .toList();
    }
}
