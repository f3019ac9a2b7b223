package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.CONFLICT;
import static io.starling.api.v1.Outcome.DUPLICATE;
import static io.starling.api.v1.Outcome.INVALID;
import static io.starling.api.v1.Outcome.SUPERSEDED;
import static io.starling.api.v1.Outcome.UNKNOWN;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.model.WriteRules;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a table gets wrong, since it lacks the facts or the room to do better. */
class OpenLimitsTest {
    private static final String REPORT = "id:'car' lon:1 lat:2 seq:";
    private static final String MARK = "id:'car' op:MARK ";
    private static final String RESTORE = "id:'car' op:RESTORE stored{seq:1 placed:true marks:'banned'}";
    private static final String FORGET = "op:FORGET forget{gone_seconds:60}";

    private final TestTable table = new TestTable();

    @Test
    void aKeyOfFormatOneAnswersOnlyForWhatTheObjectShows() {
        String claim = "add:'claimed' condition{none:'claimed'} key:";
        markInFormatOne(claim + "'ride'");
        long applied = table.snapshot;
        markInFormatOne(claim + "'rival'");

        assertThat(table.results(MARK + "mark{" + claim + "'ride'}")).containsExactly(Result.of(APPLIED, applied));
        assertThat(table.write(
                        MARK + "mark{" + claim + "'rival'}",
                        MARK + "mark{add:'banned' key:'ride'}",
                        MARK + "mark{drop:'claimed' key:'ride'}",
                        MARK + "ttl_seconds:5 mark{add:'claimed' key:'ride'}",
                        MARK + "mark{add:'banned' key:'rival'}"))
                .containsExactly(CONFLICT, UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN);
        assertThat(table.object("car").getMarksList()).containsExactly("claimed");
    }

    @Test
    void theRepeatOfAReportOfAnEarlyFormatIsADuplicate() {
        table.format = 4;
        table.write(REPORT + "1 speed:70");
        table.format = Level.ofThisRelease();

        assertThat(table.write(REPORT + "1 speed:70", REPORT + "1 speed:300", REPORT + "1 speed:9"))
                .containsExactly(DUPLICATE, DUPLICATE, SUPERSEDED);
        assertThat(table.write(REPORT + "2 speed:70", REPORT + "2 speed:300")).containsExactly(APPLIED, SUPERSEDED);
    }

    @Test
    void aReleaseNeedsAKeySoThatItsLateCopyLeavesTheNextClaim() {
        String claim = MARK + "mark{add:'claimed' holder:'a' key:'%d'}";
        String release = MARK + "mark{drop:'claimed' holder:'a' key:'r'}";

        table.write(REPORT + 1, claim.formatted(1), release, claim.formatted(2), release);

        assertThat(table.object("car").getMarksList()).containsExactly("claimed");
        for (String keyless :
                List.of("mark{drop:'claimed' holder:'a'}", "ttl_seconds:5 mark{drop:'x' renew:true holder:'a'}")) {
            assertThatThrownBy(() -> WriteRules.check(TestTable.parse(MARK + keyless)))
                    .hasMessageContaining("key is missing");
        }
    }

    @Test
    void anOldReportWithoutAFixTimeIsTheFirstOfAForgottenId() {
        long fixTime = table.snapshot / 1000;
        table.write(REPORT + 1, "id:'car' op:REMOVE seq:2");
        table.snapshot += 100 * SECOND;
        table.write(FORGET);

        assertThat(table.write(REPORT + "1 fix_time:" + fixTime)).containsExactly(INVALID);
        assertThat(table.write(REPORT + 1)).containsExactly(APPLIED);
    }

    @Test
    void aSeqFromTheFutureBlocksAnObjectUntilItsEpochIsRaised() {
        long nowMillis = table.snapshot / 1000;
        table.write(REPORT + 2 * nowMillis);

        assertThat(table.write(REPORT + nowMillis)).containsExactly(SUPERSEDED);
        assertThat(table.write(REPORT + nowMillis + " epoch:1")).containsExactly(APPLIED);
    }

    @Test
    void aRestoreLeavesOutAMarkThatFormatOneDropped() {
        markInFormatOne("add:'banned' key:'1'");
        markInFormatOne("drop:'banned' key:'2'");

        table.write(RESTORE);

        assertThat(table.object("car").getMarksList()).isEmpty();
    }

    @Test
    void aRestoreLeavesOutADroppedMarkOfAForgottenId() {
        table.write(MARK + "mark{add:'banned' key:'1'}", MARK + "mark{drop:'banned' key:'2'}");
        table.snapshot += 100 * SECOND;

        table.write(FORGET, RESTORE);

        assertThat(table.object("car").getMarksList()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "writes-4: when memory is full, a release that frees nothing may be refused for its key",
            withExceptions = AssertionError.class)
    void aFullTableTakesAnyNumberOfReleasesThatFreeNothing() {
        table.write(REPORT + 1);
        table.limit = GrowthLimit.of(10_000, true);

        assertThat(table.write(IntStream.range(0, 1000)
                        .mapToObj((MARK + "mark{drop:'claimed' holder:'a' key:'%d'}")::formatted)
                        .toArray(String[]::new)))
                .containsOnly(APPLIED);
    }

    private void markInFormatOne(String fields) {
        ByteString mark = TestTable.parse("mark{" + fields + "}").getMark().toByteString();
        byte[] head = {(byte) (Write.Op.MARK_VALUE | 64), 3, 'c', 'a', 'r', (byte) mark.size()};
        new Format1Table(table.table).apply(List.of(ByteString.copyFrom(head).concat(mark)), ++table.snapshot);
    }
}
