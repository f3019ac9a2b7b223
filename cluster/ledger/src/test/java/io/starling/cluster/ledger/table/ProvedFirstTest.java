package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.INVALID;
import static io.starling.api.v1.Outcome.SUPERSEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.rows.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A late write changes something only if it is proved the first with its version, and is invalid if that cannot be told. */
class ProvedFirstTest {
    private static final String REPORT = "id:'car' lon:1 lat:2 seq:";
    private static final String TAXI = "tags{values:'taxi'} " + REPORT;
    private static final String BUSY = "tags{values:'busy'} " + REPORT;
    private static final String FIELDS = "fields{values{key:'seats' value:4}} " + REPORT;
    private static final String REMOVAL = "id:'car' op:REMOVE seq:";
    private static final String CLAIM = "id:'car' op:MARK ttl_seconds:600 mark{add:'claimed' holder:'a' key:'1'}";
    private static final long NOON = 1_800_000_000_000L;

    private final TestTable table = new TestTable();

    @ParameterizedTest
    @ValueSource(strings = {REMOVAL, BUSY, FIELDS})
    void aFleetThatCountsByTheClockLosesNothingToAUsedSeq(String second) {
        table.write(TAXI + NOON, CLAIM, REPORT + (NOON + 2000), REPORT + (NOON + 4100), REPORT + (NOON + 5900));
        table.reload();
        StoredObject before = table.object("car");

        assertThat(table.write(second + (NOON + 2000), second + (NOON + 4100))).containsOnly(SUPERSEDED);

        assertThat(table.object("car")).isEqualTo(before);
    }

    @Test
    void aLateReportThatChangedNothingHasUsedItsSeq() {
        table.write(TAXI + 4, REPORT + 9);

        assertThat(table.write(REPORT + 6, REMOVAL + 6)).containsOnly(SUPERSEDED);

        assertThat(table.object("car").getTagsList()).containsExactly("taxi");
    }

    @ParameterizedTest
    @ValueSource(strings = {REMOVAL, BUSY, FIELDS})
    void aWriteFromBeforeAllThatIsKnownIsInvalidAtEachAttempt(String late) {
        table.write(TAXI + NOON, CLAIM);
        byTheClock(1, 20, 2000);
        StoredObject before = table.object("car");

        for (long seq : List.of(NOON + 2000, NOON + 3000, NOON + 3000)) {
            assertThat(table.results(late + seq)).singleElement().satisfies(result -> {
                assertThat(result.outcome()).isEqualTo(INVALID);
                assertThat(result.detail().getError()).contains("send what still holds with a new seq");
            });
        }

        assertThat(table.object("car")).isEqualTo(before);
    }

    @Test
    void failedTagsThatHaveBecomeTooLateAreMissingUntilNewerOnesCome() {
        table.write(TAXI + NOON);
        byTheClock(1, 20, 2000);

        assertThat(isMissing(BUSY + (NOON + 38_000))).as("another has its seq").isFalse();
        assertThat(isMissing(BUSY + (NOON + 3000))).isTrue();
        table.write(BUSY + (NOON + 50_000));
        assertThat(isMissing(BUSY + (NOON + 3000))).isFalse();
    }

    @Test
    void oneThatWouldChangeNothingIsSupersededHoweverLate() {
        table.write(REMOVAL + (NOON - 9), TAXI + NOON);
        byTheClock(1, 20, 2000);

        assertThat(table.write(REPORT + (NOON + 1), TAXI + NOON, BUSY + (NOON - 1), REMOVAL + (NOON - 9)))
                .containsOnly(SUPERSEDED);
    }

    /** Taking it would be a guess, and dropping it would let a backup bring back what it had ended. */
    @Test
    void aRemovalIsInvalidThoughItWouldOnlyKeepOlderTagsOut() {
        byTheClock(1, 20, 2000);

        assertThat(table.write(REMOVAL + (NOON + 1))).containsExactly(INVALID);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 500, 2000, 30_000, 60_000})
    void fiveReportsByTheClockMayOvertakeAWrite(long millisApart) {
        table.write(TAXI + NOON);
        byTheClock(1, 104, millisApart);
        table.reload();

        assertThat(table.write(BUSY + (NOON + 99 * millisApart + 1))).containsExactly(SUPERSEDED);

        assertThat(table.object("car").getTagsList()).containsExactly("busy");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " epoch:1"})
    void afterAPauseOrWithANewEpochThreeMay(String epoch) {
        long nextYear = NOON + 365 * 86_400_000L;
        table.write(TAXI + NOON);
        LongStream.rangeClosed(1, 3).forEach(minute -> table.write(REPORT + (nextYear + minute * 60_000) + epoch));

        assertThat(table.write(BUSY + nextYear + epoch)).containsExactly(SUPERSEDED);

        assertThat(table.object("car").getTagsList()).containsExactly("busy");
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void fortyNumbersOfACounterMayComeInAnyOrder(long seed) {
        var random = new Random(seed);
        for (int from = 1; from < 4000; from += 40) {
            List<Long> seqs =
                    new ArrayList<>(LongStream.range(from, from + 40).boxed().toList());
            Collections.shuffle(seqs, random);
            seqs.subList(0, random.nextInt(30)).forEach(seq -> table.write(REPORT + seq));

            assertThat(seqs.stream().map(seq -> table.write("tags{values:'%d'} ".formatted(seq) + REPORT + seq)))
                    .allSatisfy(outcomes -> assertThat(outcomes).doesNotContain(INVALID));
        }
    }

    @Test
    void theLastWritesOfAnEpochMayComeAfterTheFirstOfTheNext() {
        table.write(TAXI + NOON, REPORT + (NOON + 2000), REPORT + "1 epoch:1", REPORT + "2 epoch:1");

        assertThat(table.write(REMOVAL + (NOON + 2000))).containsExactly(SUPERSEDED);
        assertThat(table.object("car").getTagsList()).containsExactly("taxi");
        assertThat(table.write(BUSY + (NOON + 4000))).containsExactly(SUPERSEDED);
        assertThat(table.object("car").getTagsList()).containsExactly("busy");
    }

    @Test
    void aBackupBringsWhatItsObjectKnewAndTheTargetKeepsItsOwn() {
        var first = new BackedUpTable();
        var second = new BackedUpTable(first);
        first.write(TAXI + 100, REPORT + 200, REPORT + 300);
        second.write(REPORT + 400, REPORT + 500);

        second.restore(first.backup());

        assertThat(second.write(REMOVAL + 200, REMOVAL + 300, REMOVAL + 400)).containsOnly(SUPERSEDED);
        assertThat(second.object("car").getTagsList()).containsExactly("taxi");
        second.write(BUSY + 150);
        assertThat(second.object("car").getTagsList()).containsExactly("busy");
    }

    @Test
    void aBackupWithoutTrailsProvesOnlyWhatCameAfterIt() {
        table.write("id:'car' op:RESTORE stored{seq:300 placed:true tags:'taxi' tags_version{seq:100}}", REPORT + 400);

        assertThat(table.write(BUSY + 200, BUSY + 350)).containsExactly(INVALID, SUPERSEDED);
        assertThat(table.object("car").getTagsList()).containsExactly("busy");
    }

    @Test
    void anyBitsInABackupAreHarmless() {
        var random = new Random(1);
        for (int car = 0; car < 3000; car++) {
            var restore =
                    TestTable.parse("id:'%d' op:RESTORE stored{epoch:2 seq:900 placed:true}".formatted(car))
                            .toBuilder();
            restore.getStoredBuilder()
                    .getTiesBuilder()
                    .setTrailLow(random.nextLong() << random.nextInt(4))
                    .setTrailHigh(random.nextLong());
            table.apply(List.of(restore.build()));

            List<UsedVersions.Run> runs = table.table.versions.used(car).runs();
            assertThat(runs).allMatch(run -> run.epoch() >= 0 && run.first() >= 0 && run.first() <= run.last());
            assertThat(runs.get(0).end()).isEqualTo(new Version(2, 900));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {REPORT + 200, REPORT + 400})
    void whatRowsOfLevelSixUsedIsNeverTakenForFree(String ofLevelSix) {
        table.write(TAXI + 100, REPORT + 300);
        table.format = Level.SIX;
        table.write(ofLevelSix);
        table.format = Level.SEVEN;
        table.write(REPORT + 500);

        assertThat(table.write(REMOVAL + 200, BUSY + 450)).containsExactly(INVALID, SUPERSEDED);
    }

    @Test
    void levelSixStoresNoTrail() {
        table.format = Level.SIX;
        table.write(TAXI + 100, REPORT + 300, BUSY + 200, "id:'van' op:MARK mark{add:'x' key:'k'}");
        new Applier(null).erase(table.table, 1);

        assertThat(TableImage.partsOf(table.table))
                .allMatch(part -> part.getPage().getTrailsCount() == 0);
    }

    @Test
    void onlyAFleetThatSkipsSeqsTakesMemory() {
        assertThat(table.write(TAXI + 1, TAXI + 2, TAXI + 3)).containsOnly(APPLIED);
        assertThat(table.table.versions.bytes()).isZero();

        table.write(TAXI + 5);
        assertThat(table.table.versions.bytes()).isPositive();
    }

    @Test
    void trailsGiveTheirMemoryBackWithTheLastOfThem() {
        var trails = new Trails();
        var trail = new Trail();
        IntStream.range(0, 10_000).forEach(slot -> trails.set(slot % 5000, 4 + slot, 0));
        Trails frozen = trails.frozen();

        IntStream.range(0, 5000).filter(slot -> slot != 7).forEach(slot -> trails.set(slot, 0, 0));
        assertThat(trails.get(7, trail).low).isEqualTo(5011);
        trails.set(7, UsedVersions.NOTHING_EARLIER, 0);

        assertThat(trails.bytes()).isZero();
        assertThat(frozen.get(4999, trail).low).isEqualTo(10_003);
    }

    private void byTheClock(int from, int to, long millisApart) {
        LongStream.rangeClosed(from, to).forEach(step -> table.write(REPORT + (NOON + step * millisApart)));
    }

    private boolean isMissing(String text) {
        Write write = TestTable.parse(text);
        byte[] bytes = TestTable.spell(List.of(write)).toByteArray();
        var row = new Row();
        row.limit = table.limit;
        row.readFailed(bytes);
        return Lacks.isMissing(table.table, row, bytes, 1);
    }
}
