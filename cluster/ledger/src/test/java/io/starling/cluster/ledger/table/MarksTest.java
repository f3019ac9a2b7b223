package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.CONFLICT;
import static io.starling.api.v1.Outcome.DUPLICATE;
import static io.starling.api.v1.Outcome.INVALID;
import static io.starling.api.v1.Outcome.SUPERSEDED;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Mark;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.wire.Step;
import io.starling.model.Limits;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarksTest {
    private static final String REPORT = "id:'car' lon:1 lat:2 seq:";
    private static final String MARK = "id:'car' op:MARK ";
    private static final String CLAIM = MARK + "mark{add:'claimed' condition{none:'claimed'} key:'ride'}";
    private static final String HOLD = MARK + "mark{add:'claimed' holder:'a' key:'%s'}";
    private static final String RELEASE = MARK + "mark{drop:'claimed' holder:'a' key:'%s'}";
    private static final String RESTORE = "id:'car' op:RESTORE stored{seq:5 placed:true marks:['banned','claimed']}";

    private final TestTable table = new TestTable();

    @Test
    void aKeyNamesOneOperationInWhateverOrderItIsSpelled() {
        table.write(REPORT + 1, MARK + "mark{add:['a','b'] key:'k'}");
        assertThat(table.write(
                        MARK + "mark{add:['b','a','b'] key:'k'}",
                        MARK + "mark{drop:['a','b'] key:'k'}",
                        MARK + "mark{add:['a','b'] key:'k' condition{}}",
                        MARK + "mark{add:['a','b'] key:'k'} ttl_seconds:5"))
                .containsExactly(APPLIED, INVALID, INVALID, INVALID);
    }

    @Test
    void inALogOfFormatFourAKeyOfFormatOneGivesItsFirstOutcomeWhateverTheOperation() {
        table.format = 4;
        table.write(
                RESTORE, "id:'car' op:RESTORE stored{key{key:'ride' outcome:APPLIED snapshot:" + table.snapshot + "}}");
        assertThat(table.write(
                        MARK + "mark{drop:'claimed' key:'done'}", CLAIM, MARK + "mark{drop:'banned' key:'ride'}"))
                .containsOnly(APPLIED);
        assertThat(marks()).containsExactly("banned");
    }

    @Test
    void aDriverInATunnelKeepsARenewedClaimAndGetsNoNewOne() {
        String renewal = MARK + "ttl_seconds:10 mark{condition{all:'claimed'} add:'claimed' key:";
        table.write(REPORT + "1 ttl_seconds:1", CLAIM + " ttl_seconds:5");
        table.snapshot += 4 * SECOND;

        assertThat(table.write(renewal + "'1'}", renewal + "'2' add:'more'}")).containsExactly(APPLIED, CONFLICT);
        table.snapshot += 4 * SECOND;
        assertThat(table.write(REPORT + 2, CLAIM.replace("ride", "rival"))).containsExactly(APPLIED, CONFLICT);
    }

    @Test
    void aHolderRenewsAndDropsOnlyItsOwnMarksAndKeepsNoKey() {
        String hold = MARK + "ttl_seconds:5 mark{add:'claimed' condition{} holder:'%s' key:'%<s'}";
        String renew = MARK + "ttl_seconds:%d mark{renew:true holder:'%s'}";
        String drop = MARK + "mark{drop:'claimed' holder:'%s'}";
        List<Result> race = table.results(
                hold.formatted("early"), REPORT + "1 ttl_seconds:1", hold.formatted("a"), hold.formatted("b"));
        assertThat(race)
                .extracting(result -> result.detail().getReason().name())
                .containsExactly("ABSENT", "NO_REASON", "NO_REASON", "HOLDER");
        assertThat(race.get(2).detail().getExpires()).isEqualTo(table.snapshot + 5 * SECOND);
        long weightOfKeys = table.table.keys.weight();
        table.snapshot += 4 * SECOND;
        table.reload();

        assertThat(table.results(hold.formatted("a"), hold.formatted("b"))).isEqualTo(race.subList(2, 4));
        assertThat(table.results(renew.formatted(9, "a"), renew.formatted(1, "a")))
                .allMatch(result -> result.detail().getExpires() == table.snapshot + 9 * SECOND);
        assertThat(table.write(renew.formatted(9, "b"), drop.formatted("b"))).containsExactly(CONFLICT, APPLIED);
        assertThat(table.object("car").getMarkHoldersMap()).isEqualTo(Map.of("claimed", "a"));
        assertThat(table.write(drop.formatted("a"), renew.formatted(9, "a"))).containsExactly(APPLIED, CONFLICT);
        assertThat(marks()).isEmpty();
        assertThat(table.table.keys.weight()).isEqualTo(weightOfKeys);
    }

    @Test
    void aLateCopyOfAReleaseWithAKeyLeavesTheHoldersNextClaim() {
        table.write(REPORT + 1, HOLD.formatted("1"));
        List<Result> released = table.results(RELEASE.formatted("2"));
        table.write(HOLD.formatted("3"));
        table.reload();

        assertThat(table.results(RELEASE.formatted("2"))).isEqualTo(released);
        assertThat(marks()).containsExactly("claimed");
        table.write(RELEASE.formatted("4"));
        assertThat(marks()).isEmpty();
    }

    @Test
    void theRetryOfARenewalThatAlsoDropsGetsTheFirstExpiry() {
        String both = MARK + "ttl_seconds:30 mark{drop:'%s' holder:'ride' renew:true key:'%1$s'}";
        table.write(REPORT + 1, MARK + "ttl_seconds:600 mark{add:'claimed' add:'waiting' holder:'ride' key:'1'}");
        for (String dropped : List.of("waiting", "claimed")) {
            List<Result> first = table.results(both.formatted(dropped));
            table.reload();
            assertThat(table.results(both.formatted(dropped))).isEqualTo(first);
        }
    }

    @Test
    void aReleaseMayHaveTheKeyOfItsClaim() {
        assertThat(table.write(REPORT + 1, HOLD.formatted("ride"), RELEASE.formatted("ride"), HOLD.formatted("ride")))
                .containsOnly(APPLIED);
        assertThat(marks()).isEmpty();
    }

    @Test
    void aBackupKeepsTheKeyOfARelease() {
        var source = new TestTable();
        source.write(REPORT + 1, HOLD.formatted("1"), RELEASE.formatted("2"), HOLD.formatted("3"));
        table.snapshot = source.snapshot;
        table.apply(source.backup().stream().map(TestTable::restoring).toList());

        table.write(RELEASE.formatted("2"));
        assertThat(marks()).containsExactly("claimed");
    }

    @Test
    void aRowOfFormatTwoKeepsItsMeaning() {
        table.write(MARK + "mark{add:'claimed' key:'1'}");
        Mark renewal =
                TestTable.parse("mark{add:'claimed' condition{} key:'2'}").getMark();
        byte[] head = {
            (byte) (Write.Op.MARK_VALUE | 64 | 128), 3, 'c', 'a', 'r', 0, 0, (byte) renewal.getSerializedSize()
        };
        var entries = new TestEntries(List.of(ByteString.copyFrom(head).concat(renewal.toByteString())), 0, 0);
        new Applier(null).apply(table.table, entries, ++table.snapshot);

        assertThat(table.write(
                        MARK + "mark{add:'claimed' condition{} key:'2'}",
                        MARK + "mark{add:'claimed' condition{} key:'3'}"))
                .containsExactly(CONFLICT, APPLIED);
    }

    @Test
    void anAbsentObjectCanBeMarkedAndReleasedButNotClaimed() {
        assertThat(table.write(
                        CLAIM,
                        MARK + "mark{add:'claimed' key:'1'}",
                        MARK + "mark{drop:'claimed' condition{all:'claimed'} key:'2'}"))
                .containsExactly(CONFLICT, APPLIED, APPLIED);
    }

    @Test
    void anObjectTakesNoMoreMarksThanTheLimit() {
        assertThat(table.write(
                        MARK + "mark{key:'1' add:" + names(0, Limits.TAGS) + "}",
                        MARK + "mark{key:'2' add:'more'}",
                        RESTORE))
                .containsExactly(APPLIED, INVALID, CONFLICT);
    }

    @Test
    void anExpiryIsToldAtItsSnapshotAndShowsInAnImage() {
        table.write(
                REPORT + 1, MARK + "mark{add:'a' key:'1'} ttl_seconds:1", MARK + "mark{add:'b' key:'2'} ttl_seconds:2");
        long start = table.snapshot;
        table.reload();
        table.heard.clear();
        table.table.reach(start + SECOND - 1, table);
        assertThat(table.heard).isEmpty();
        table.table.reach(start + SECOND, table);
        assertThat(marks()).containsExactly("b");
        table.table.reach(start + 2 * SECOND, table);
        assertThat(table.heard).containsExactly("labels 0", "labels 0");
        table.reload();
        assertThat(table.table.snapshot()).isEqualTo(start + 2 * SECOND);
    }

    @Test
    void aRestoreAddsMarksToANewerReportButBringsBackNoneThatWasDropped() {
        table.write(REPORT + 9, MARK + "mark{add:'resting' key:'1'}");
        table.heard.clear();
        assertThat(table.write(RESTORE)).containsExactly(SUPERSEDED);
        assertThat(marks()).containsExactly("banned", "claimed", "resting");
        assertThat(table.heard).containsExactly("labels 0");
        table.write(MARK + "mark{drop:'claimed' key:'2'}", CLAIM + " ttl_seconds:0.001");
        table.reload();
        table.write(RESTORE);
        assertThat(marks()).containsExactly("banned", "resting");
    }

    @Test
    void aReleaseThatCameBeforeTheRestoreOutlivesTheSweep() {
        table.write(MARK + "mark{drop:'claimed' key:'1'}");
        IntStream.range(0, 100).forEach(i -> table.write("id:'other' seq:1 lon:1 lat:2"));
        assertThat(table.write(RESTORE)).containsExactly(APPLIED);
        assertThat(marks()).containsExactly("banned");
    }

    @ParameterizedTest(name = "it had the marks: {0}")
    @ValueSource(booleans = {true, false})
    void aRestoreBringsBackNoMarkThatLapsedAfterTheBackup(boolean hadMarks) {
        if (hadMarks) {
            table.write(MARK + "mark{add:['banned','claimed'] key:'1'}");
        }
        table.write(MARK + "mark{add:'claimed' key:'2'} ttl_seconds:1");
        table.snapshot += 2 * SECOND;
        IntStream.range(0, 100).forEach(i -> table.write("id:'other' seq:1 lon:1 lat:2"));

        table.write(RESTORE);
        assertThat(marks()).containsExactly("banned");
    }

    @Test
    void aReleaseThatMetAnothersMarkKeepsItsOwnOutOfARestore() {
        table.write(
                "id:'car' op:RESTORE stored{seq:9 placed:true marks:'claimed' mark_holders{key:'claimed' value:'b'}"
                        + " mark_expires{key:'claimed' value:" + (table.snapshot + SECOND) + "}}",
                RELEASE.formatted("1"));
        table.snapshot += 2 * SECOND;

        table.write(RESTORE);
        assertThat(marks()).containsExactly("banned");
    }

    @Test
    void aRestoreThatInsistsAddsEachMarkOnceWithItsHolder() {
        String insist = "id:'car' op:RESTORE stored{insist:true marks:['banned','claimed','m0']"
                + " mark_holders{key:'claimed' value:'a'}}";
        table.write(
                REPORT + 1,
                MARK + "mark{key:'1' drop:" + names(0, Limits.TAGS) + "}",
                MARK + "mark{key:'2' drop:'more' add:'m0' holder:'b'}");

        assertThat(table.write(insist)).containsExactly(SUPERSEDED);
        assertThat(table.object("car").getMarkHoldersMap()).isEqualTo(Map.of("claimed", "a", "m0", "b"));
        table.write(RELEASE.formatted("3"), insist);
        assertThat(marks()).containsExactly("banned", "m0");
    }

    @Test
    void aKeyAgesOnlyWhileTheClusterRuns() {
        table.write(REPORT + 1, HOLD.formatted("1"), RELEASE.formatted("2"));
        for (int outage = 0; outage < 2; outage++) {
            step(3600);
            IntStream.range(0, 300).forEach(second -> step(1));
            table.reload();
        }
        table.write(HOLD.formatted("1"));
        assertThat(marks()).isEmpty();
        assertThat(table.keys()).hasSize(2);

        IntStream.range(0, 30).forEach(second -> step(1));
        table.write(HOLD.formatted("1"));
        assertThat(marks()).containsExactly("claimed");
    }

    @Test
    void aKeyOfFormatThreeAgesDuringAnOutageAsItDidThere() {
        table.format = 3;
        table.write(REPORT + 1, HOLD.formatted("1"), RELEASE.formatted("2"));
        step(3600);
        table.write(HOLD.formatted("1"));
        assertThat(marks()).containsExactly("claimed");
    }

    @Test
    void aRemovalKeepsOutAllOfAFilesMarksButAFilesRemovalTakesNone() {
        table.write("id:'car' op:REMOVE seq:6", REPORT + 7, MARK + "mark{add:'own' key:'1'}", RESTORE);
        assertThat(marks()).containsExactly("own");
        table.write("id:'car' op:RESTORE stored{seq:8}");
        assertThat(marks()).containsExactly("own");
    }

    @Test
    void aRestoreSaysSoWhenTooManyMarksWereDroppedToTell() {
        table.write(MARK + "mark{key:'1' drop:" + names(0, Limits.TAGS) + "}", MARK + "mark{key:'2' drop:'claimed'}");
        assertThat(table.write(RESTORE)).containsExactly(CONFLICT);
        assertThat(marks()).isEmpty();
        assertThat(table.object("car").getPlaced()).isTrue();
    }

    @Test
    void aRestoredKeyKeepsItsOperationAndOutcomeForTheRestOfItsTenMinutes() {
        var source = new TestTable();
        String ride = MARK + "mark{add:'claimed' key:'ride'}";
        source.write(MARK + "mark{key:'old'}");
        source.snapshot += 500 * SECOND;
        source.write(ride);
        List<StoredObject> keys = source.table.image().keys(0, source.snapshot + 200 * SECOND).stream()
                .map(Exported::stored)
                .toList();
        assertThat(keys).extracting(stored -> stored.getKey().getKey()).containsExactly("ride");

        table.snapshot = source.snapshot + 300 * SECOND;
        Write restore = TestTable.restoring(keys.get(0));
        assertThat(table.apply(List.of(restore, restore, TestTable.parse(ride), TestTable.parse(CLAIM))))
                .extracting(Result::outcome, Result::snapshot)
                .containsExactly(
                        tuple(APPLIED, table.snapshot),
                        tuple(DUPLICATE, source.snapshot),
                        tuple(APPLIED, source.snapshot),
                        tuple(INVALID, 0L));
        assertThat(marks()).isEmpty();
        table.snapshot += 400 * SECOND;
        table.write(ride);
        assertThat(marks()).containsExactly("claimed");
    }

    private void step(int seconds) {
        table.table.onStep(
                table.snapshot,
                Step.newBuilder()
                        .setLevel(Level.ofThisRelease())
                        .setSnapshot(table.snapshot + seconds * SECOND)
                        .build());
        table.snapshot += seconds * SECOND;
        table.table.reach(table.snapshot, null);
    }

    private List<String> marks() {
        return table.object("car").getMarksList();
    }

    private static String names(int from, int to) {
        return IntStream.range(from, to).mapToObj(i -> "'m" + i + "'").collect(Collectors.joining(",", "[", "]"));
    }
}
