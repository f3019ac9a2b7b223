package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.CONFLICT;
import static io.starling.api.v1.Outcome.INVALID;
import static io.starling.api.v1.Outcome.SUPERSEDED;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.model.SpacePrefix;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HorizonTest {
    private static final String REPORT = "id:'car' lon:1 lat:2 seq:";
    private static final String REMOVE = "id:'car' op:REMOVE seq:";
    private static final String BAN = "id:'car' op:MARK mark{add:'banned' key:'1'}";
    private static final String PARDON = "id:'car' op:MARK mark{drop:'banned' key:'2'}";

    private final TestTable table = new TestTable();
    private final String early = " fix_time:" + table.snapshot / 1000;
    private final String restore = "id:'car' op:RESTORE stored{seq:1 placed:true exported:" + table.snapshot + " %s}";

    @ParameterizedTest(name = "by the command: {0}")
    @ValueSource(booleans = {true, false})
    void anOldReportDoesNotBringBackAForgottenId(boolean byCommand) {
        table.write(REPORT + 1 + early, REMOVE + 5);
        if (byCommand) {
            forget();
        } else {
            table.snapshot += Table.TOMBSTONE_MICROS;
            table.write("id:'other' seq:1 lon:1 lat:2");
        }

        Result result = table.results(REPORT + 1 + early).get(0);

        assertThat(result.outcome()).isEqualTo(INVALID);
        assertThat(result.detail().getReason()).isEqualTo(WriteDetail.Reason.FORGOTTEN);
        assertThat(table.object("car").hasSeq()).isFalse();
    }

    @Test
    void neitherAMarkNorAnOldRemovalOpensTheWayForOldReports() {
        table.write(REMOVE + 5);
        forget();

        assertThat(table.write(BAN, REPORT + 1 + early, REMOVE + 2, REPORT + 3 + early))
                .containsExactly(APPLIED, INVALID, APPLIED, INVALID);
        assertThat(table.write(REPORT + 6 + early)).containsExactly(APPLIED);
    }

    @Test
    void anIdThatIsBackGetsNoTagsFromBeforeItWasForgotten() {
        table.write(REMOVE + 5);
        forget();

        assertThat(table.write(
                        REPORT + 6, REPORT + 1 + early + " tags{values:'free'}", restore.formatted("tags:'free'")))
                .containsExactly(APPLIED, INVALID, CONFLICT);
        assertThat(table.object("car").getTagsList()).isEmpty();
    }

    @Test
    void anOldReportDoesNotMoveTheNextObjectWithItsId() {
        table.write(REPORT + 500 + early, REMOVE + 501);
        forget();

        assertThat(table.write(REPORT + 1)).containsExactly(APPLIED);
        assertThat(table.write(REPORT + 500 + early, REPORT + 2)).containsExactly(INVALID, APPLIED);
    }

    @ParameterizedTest(name = "its id had been forgotten: {0}")
    @ValueSource(booleans = {true, false})
    void forgettingOthersKeepsOutOnlyWhatIsFromAnObjectsEarlierLife(boolean reused) {
        if (reused) {
            table.write(REMOVE + 9);
            forget();
        }
        table.write(REPORT + "1 tags{values:'free'}");
        String delayed = " fix_time:" + table.snapshot / 1000;
        for (int day = 0; day < 20; day++) {
            table.write(many("id:'" + day + "-%d' op:REMOVE seq:100", 1000));
            table.snapshot += 100 * SECOND;
            table.write(many("op:FORGET forget{gone_seconds:60 part:%d}", 10));
        }
        table.write(REPORT + 5);
        table.reload();

        assertThat(table.write(REPORT + "2 tags{values:'busy'}" + delayed)).containsExactly(SUPERSEDED);
        assertThat(table.object("car").getTagsList()).containsExactly("busy");
        assertThat(table.write(REPORT + 6 + delayed, REPORT + "3 tags{values:'off'}" + early, REPORT + 8 + early))
                .containsExactly(APPLIED, reused ? INVALID : SUPERSEDED, reused ? INVALID : APPLIED);
    }

    @Test
    void whatOneSpaceForgetsKeepsNothingOutOfAnother() {
        for (int day = 0; day < 20; day++) {
            table.write(many("id:'" + day + "-%d' op:REMOVE seq:9", 1000));
            forget();
        }
        List<Write> writes = List.of(TestTable.parse(REPORT + 1 + early));
        Sheet rows = TestTable.rows(writes);
        byte[] id = SpacePrefix.id(1, "car").toByteArray();
        rows.setText(Columns.ID, 0, id, 0, id.length);

        assertThat(table.apply(writes)).extracting(Result::outcome).containsExactly(INVALID);
        assertThat(table.apply(writes, TestEntries.encode(rows, 0)))
                .extracting(Result::outcome)
                .containsExactly(APPLIED);
    }

    @Test
    void aForgottenIdMayStartAgainWithAnySeq() {
        table.write(REMOVE + 5);
        forget();

        assertThat(table.write(REPORT + 1 + " fix_time:" + (table.snapshot / 1000 - 20_000)))
                .containsExactly(APPLIED);
    }

    @Test
    void theBacklogOfAnObjectThatExpiredMeanwhileApplies() {
        table.write(REPORT + 1 + " ttl_seconds:3600", "id:'other' lon:1 lat:2 seq:9 ttl_seconds:3600", BAN);
        long meanwhile = table.snapshot + 60 * SECOND;
        table.snapshot += 120 * SECOND;
        table.write(PARDON);
        table.snapshot += 3600 * SECOND;
        forget();

        assertThat(table.write(
                        REPORT + 1 + early,
                        REPORT + 2 + " tags{values:'busy'} fix_time:" + meanwhile / 1000,
                        "id:'car' op:RESTORE stored{seq:1 placed:true marks:'banned' exported:" + meanwhile + "}"))
                .containsExactly(INVALID, APPLIED, CONFLICT);
        assertThat(table.object("car").getTagsList()).containsExactly("busy");
    }

    @Test
    void aReturnInABacklogAppliesThoughOtherForgottenIdsHadHigherSeqs() {
        table.write(many("id:'driver-%1$d' op:REMOVE seq:1%1$d5", 1000));
        forget();

        assertThat(table.write(many("id:'driver-%1$d' lon:1 lat:2 seq:1%1$d5" + early, 1000)))
                .containsOnly(INVALID);
        assertThat(table.write(many("id:'driver-%1$d' lon:1 lat:2 seq:1%1$d6" + early, 1000)))
                .containsOnly(APPLIED);
    }

    @Test
    void newIdsAndAHigherEpochPassHoweverOldTheirReportsAre() {
        table.write(many("id:'trip-%d' op:REMOVE seq:5", 10_000));
        forget();

        assertThat(table.write(many("id:'trip-%d' lon:1 lat:2 seq:1" + early, 10_000)))
                .containsOnly(INVALID);
        assertThat(table.write(many("id:'ride-%d' lon:1 lat:2 seq:1" + early, 10_000)))
                .containsOnly(APPLIED);
        assertThat(table.write(many("id:'trip-%d' lon:1 lat:2 epoch:1 seq:1" + early, 10_000)))
                .containsOnly(APPLIED);
    }

    /** A table asks one filter for each 4,096 ids that it has forgotten, so their mistakes add up. */
    @Test
    void aFullFilterMistakesUnderOneIdInTwoMillion() {
        var hashes = new SplittableRandom(1);
        ForgottenIds run = ForgottenIds.named();
        hashes.longs(ForgottenIds.CAPACITY).forEach(hash -> run.add(hash, 0, 0, 0, Version.NONE));

        assertThat(hashes.longs(20_000_000)
                        .filter(hash -> run.mayOutlast(hash, 0, Horizon.Of.REPORT, 0, Version.NONE))
                        .count())
                .isLessThan(10);
    }

    @ParameterizedTest(name = "in format {0}")
    @CsvSource({"5, 0", "6, 6"})
    void theTraceStaysSmallAndStillCoversTheFirstIdThatWasForgotten(int format, long bytesPerVersion) {
        table.format = format;
        table.write(REMOVE + 5);
        for (int day = 0; day < 40; day++) {
            table.write(many("id:'" + day + "-%d' op:REMOVE seq:1", 1000));
            forget();
        }

        int named = ForgottenIds.CAPACITY + 40_001 % ForgottenIds.CAPACITY;
        assertThat(table.table.horizon.bytes()).isEqualTo(2 * 4 * ForgottenIds.CAPACITY + bytesPerVersion * named);
        assertThat(table.write(REPORT + 4 + early)).containsExactly(INVALID);
        assertThat(table.write("id:'new' lon:1 lat:2 seq:1 fix_time:" + (table.snapshot / 1000 - 300_000)))
                .containsExactly(APPLIED);
    }

    @Test
    @ExpectedToFail(value = "a forgotten id's version takes 6 more bytes", withExceptions = AssertionError.class)
    void theTraceOfForgottenIdsIsAsSmallAsInFormatFive() {
        theTraceStaysSmallAndStillCoversTheFirstIdThatWasForgotten(table.format, 0);
    }

    @ParameterizedTest(name = "in format {0}")
    @ValueSource(ints = {4, 5})
    void aRestoreBringsBackAForgottenIdOnlyIfItIsToldTo(int format) {
        table.format = format;
        table.write(REPORT + 1, REMOVE + 2);
        forget();
        table.format = 5;

        Result result = table.results(restore.formatted("")).get(0);

        assertThat(result.outcome()).isEqualTo(CONFLICT);
        assertThat(result.detail().getReason()).isEqualTo(WriteDetail.Reason.FORGOTTEN);
        table.reload();
        assertThat(table.write(restore.formatted("insist:true"))).containsExactly(CONFLICT);
        assertThat(table.objects()).isEmpty();
        assertThat(table.write(restore.formatted("revive:true"))).containsExactly(APPLIED);
    }

    @Test
    void aRestoreLeavesOutADroppedMarkOfAnIdThatWasForgottenAndIsBack() {
        table.write(BAN, PARDON);
        forget();

        assertThat(table.write(REPORT + 7, restore.formatted("marks:'banned'"))).containsExactly(APPLIED, CONFLICT);
        assertThat(table.object("car").getMarksList()).isEmpty();
        assertThat(table.write(restore.formatted("marks:'banned' insist:true"))).containsExactly(SUPERSEDED);
        assertThat(table.object("car").getMarksList()).containsExactly("banned");
    }

    @Test
    void anOldBackupOfOtherIdsIsRestoredWhole() {
        table.write("id:'other' op:REMOVE seq:5");
        forget();

        assertThat(table.write(restore.formatted("marks:'banned'"))).containsExactly(APPLIED);
    }

    @Test
    void anEarlierReleaseCanHaveForgottenNothingOfASpace() {
        table.format = 4;
        table.write(REPORT + 1);
        table.format = 5;
        List<Write> writes = List.of(TestTable.parse(restore.formatted("marks:'banned'")));
        Sheet rows = TestTable.rows(writes);
        byte[] id = SpacePrefix.id(1, "car").toByteArray();
        rows.setText(Columns.ID, 0, id, 0, id.length);

        assertThat(table.apply(writes, TestEntries.encode(rows, 0)))
                .extracting(Result::outcome)
                .containsExactly(APPLIED);
    }

    @Test
    void whatFormatFourForgetsLeavesNoTraceThatItsCheckpointsWouldLack() {
        table.format = 4;
        table.write(REMOVE + 5);
        forget();

        assertThat(table.table.horizon.save()).isEmpty();
        assertThat(table.write(REPORT + 1 + early)).containsExactly(APPLIED);
    }

    private void forget() {
        table.snapshot += 100 * SECOND;
        table.write(many("op:FORGET forget{gone_seconds:60 part:%d}", 10));
        assertThat(table.table.ids()).isZero();
        table.reload();
    }

    private static String[] many(String pattern, int count) {
        return IntStream.range(0, count).mapToObj(pattern::formatted).toArray(String[]::new);
    }
}
