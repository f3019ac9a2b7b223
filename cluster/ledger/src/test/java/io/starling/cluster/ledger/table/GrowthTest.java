package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.CONFLICT;
import static io.starling.api.v1.Outcome.REFUSED;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.wire.TableSize;
import io.starling.model.IndexBytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class GrowthTest {
    private static final String CAR = "id:'car' lon:1 lat:2 ";

    private final TestTable table = new TestTable();

    @Test
    void aCeilingIsRoundedUpALittle() {
        new SplittableRandom(1)
                .doubles(10_000, 0, 40)
                .mapToLong(power -> (long) Math.pow(2, power))
                .forEach(bytes -> assertThat(GrowthLimit.ceilingBytes(GrowthLimit.of(bytes, bytes % 2 == 0)))
                        .isBetween(bytes, bytes + 1024));
        assertThat(GrowthLimit.ceilingBytes(GrowthLimit.of(-5, true))).isEqualTo(1024);
        assertThat(GrowthLimit.allowsNewIds(GrowthLimit.of(Long.MAX_VALUE, true)))
                .isTrue();
    }

    /** A replay must refuse what the first run refused. */
    @ParameterizedTest(name = "format {0}")
    @CsvSource({"3, 899", "4, 917"})
    void weightsNeverChange(int format, int weight) {
        table.format = format;
        table.write(
                CAR + "seq:1 tags{values:['free','van']}",
                "id:'car' op:MARK mark{add:'claimed' drop:'x' key:'k'} ttl_seconds:9");
        assertThat(table.table.weight()).isEqualTo(weight);
    }

    @Test
    void withoutRoomForIdsTheFleetStillChangesItsTagsAndIsClaimed() {
        table.write(CAR + "seq:1");
        table.limit = GrowthLimit.of(1 << 20, false);
        assertThat(table.write(
                        "id:'new' seq:1 lon:1 lat:2",
                        "id:'new' op:REMOVE seq:1",
                        "id:'new' op:MARK mark{add:'x' key:'k'}",
                        "id:'new' op:RESTORE stored{seq:1}"))
                .containsOnly(REFUSED);
        assertThat(table.write(CAR + "seq:2 tags{values:'free'}", "id:'car' op:MARK mark{add:'claimed' key:'k'}"))
                .containsOnly(APPLIED);
        assertThat(table.table.ids()).isEqualTo(1);
    }

    @Test
    void atTheCeilingOnlyWhatAddsIsRefused() {
        String claim = "id:'car' op:MARK mark{add:'claimed' key:'k'}";
        table.write(CAR + "seq:1 tags{values:'own'}", claim, "id:'0' seq:1 lon:1 lat:2 tags{values:'busy'}");
        table.write(trips(1, 100));
        table.limit = GrowthLimit.of(table.table.weight() - 1024, true);
        assertThat(table.write(
                        "id:'new' seq:1 lon:1 lat:2",
                        "id:'1' seq:2 lon:1 lat:2 tags{values:'unheard of'}",
                        "id:'1' op:MARK mark{key:'k' condition{all:'x'}}",
                        "id:'1' op:RESTORE stored{key{key:'k' outcome:APPLIED}}"))
                .containsOnly(REFUSED);
        assertThat(table.write(
                        "id:'1' seq:2 lon:1 lat:2 tags{values:'busy'}",
                        CAR + "seq:2 tags{values:['own','occupied']}",
                        claim,
                        "id:'car' op:MARK mark{drop:'claimed' key:'done'}",
                        "id:'2' op:REMOVE seq:2"))
                .containsOnly(APPLIED);
    }

    @Test
    void aRefusalTellsWhetherTheObjectCanStillMove() {
        table.write(CAR + "seq:1");
        table.write(trips(1, 100));
        table.limit = GrowthLimit.of(1024, true);

        assertThat(table.write("id:'new' seq:1 lon:1 lat:2")).containsOnly(REFUSED);
        assertThat(table.laterMayFit).isFalse();
        assertThat(table.write(CAR + "seq:2 tags{values:'unheard of'}")).containsOnly(REFUSED);
        assertThat(table.laterMayFit).isTrue();
    }

    @Test
    void aReleaseKeepsItsKeyHoweverFullTheTableIs() {
        String hold = "id:'%d' op:MARK mark{add:'claimed' holder:'a' key:'%s'}";
        String release = "id:'%d' op:MARK mark{drop:'claimed' holder:'a' key:'%s'}";
        table.write(trips(0, 100));
        table.write(hold.formatted(0, "1"), hold.formatted(1, "1"), hold.formatted(2, "1"), release.formatted(2, "2"));
        table.limit = GrowthLimit.of(table.table.weight() - 1024, true);
        assertThat(table.write(release.formatted(2, "of nothing"))).containsOnly(APPLIED);
        table.limit = GrowthLimit.of(1024, true);
        assertThat(table.write(release.formatted(0, "2"))).containsOnly(APPLIED);

        table.limit = GrowthLimit.ANY;
        table.write(hold.formatted(0, "3"), release.formatted(0, "2"));
        assertThat(table.object("0").getMarksList()).containsExactly("claimed");
    }

    @Test
    void releasesThatFreeNothingLeaveRoomForWhatKeepsTheFleetWorking() {
        table.write(trips(0, 100));
        table.write(
                CAR + "seq:1 tags{values:'own'}",
                "id:'0' op:MARK mark{add:'banned' key:'1'}",
                "id:'1' op:MARK mark{add:'banned' key:'1'}",
                "id:'2' op:MARK mark{drop:'claimed' key:'1'}");
        table.limit = GrowthLimit.of(table.table.weight(), true);
        table.write(IntStream.range(0, 1000)
                .mapToObj("id:'car' op:MARK mark{drop:'claimed' holder:'a' key:'%d'}"::formatted)
                .toArray(String[]::new));

        assertThat(table.write(
                        "id:'0' op:MARK mark{drop:'banned' key:'2'}", CAR + "seq:2 tags{values:['own','occupied']}"))
                .containsOnly(APPLIED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"add:'x'", "add:'x' condition{all:'never'}", "drop:'x' holder:'a'"})
    void oneObjectsKeysLeaveRoomForOthersAndComeBackAsTheyExpire(String mark) {
        String[] many = IntStream.range(0, 5000)
                .mapToObj(("id:'other' op:MARK mark{" + mark + " key:'%d'}")::formatted)
                .toArray(String[]::new);
        table.write(CAR + "seq:1", "id:'other' lon:1 lat:2 seq:1");
        table.limit = GrowthLimit.of(100_000, true);
        List<Outcome> first = table.write(many);
        assertThat(first).endsWith(REFUSED);
        assertThat(table.table.size().getMostKeys()).isBetween(45_000L, 55_000L);
        table.reload();

        assertThat(table.write(many[4999], "id:'car' op:MARK mark{add:'claimed' key:'ride'}", trips(0, 1)[0]))
                .containsExactly(REFUSED, APPLIED, APPLIED);

        for (int second = 0; second < 640; second++) {
            table.snapshot += SECOND;
            table.table.reach(table.snapshot, null);
        }
        table.snapshot++;
        assertThat(table.write(many[4999])).containsExactly(first.get(0));
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void copiesRefuseAlikeAndStayNearTheCeilingWhateverArrives(long seed) {
        var random = new SplittableRandom(seed);
        var inputs = new RandomWrites(random);
        var twin = new TestTable();
        table.limit = GrowthLimit.of(100_000, true);
        twin.limit = table.limit;
        List<Result> all = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            table.snapshot += random.nextLong(1, 10 * SECOND);
            table.table.reach(table.snapshot, null);
            table.snapshot += SECOND;
            twin.snapshot = table.snapshot;
            List<Write> writes = inputs.entry(step, table.snapshot);
            List<Result> results = table.apply(writes);
            assertThat(twin.apply(writes)).isEqualTo(results);
            assertThat(table.table.weight()).isLessThan(115_000);
            all.addAll(results);
            table.reload();
        }
        assertThat(all).extracting(Result::outcome).contains(APPLIED, REFUSED);
    }

    @Test
    void aHeavySetCountsForEachRegionThatItMayReachAndALightOneOnce() {
        String fat = IntStream.range(0, 64)
                .mapToObj(i -> "'" + i + "x".repeat(120) + "'")
                .collect(Collectors.joining(","));
        String report = "id:'%d' seq:%d lon:1 lat:2 tags{values:[%s]}";
        IntStream.range(0, 100).forEach(i -> table.write(report.formatted(i, 1, "'free','van'")));
        TableSize light = table.table.size();
        assertThat(light.getWeight()).isLessThan(100 * Growth.ID_WEIGHT + 1000);

        table.limit = GrowthLimit.of(light.getWeight() + 200_000, true);
        List<Outcome> outcomes = table.write(IntStream.range(0, 100)
                .mapToObj(i -> report.formatted(i, 2, fat))
                .toArray(String[]::new));
        assertThat(Collections.frequency(outcomes, APPLIED)).isEqualTo(9);
        assertThat(table.table.size().getIndexed() - light.getIndexed()).isGreaterThan(9 * 7000);
        long weight = table.table.weight();
        table.reload();
        assertThat(table.table.weight()).isEqualTo(weight);
    }

    @Test
    void inAnEmergencyOnlyThePresentReport() {
        table.write(CAR + "seq:1", trips(0, 1)[0]);
        table.snapshot += SECOND;
        table.limit = GrowthLimit.withoutReturns(GrowthLimit.of(1 << 20, true));
        assertThat(table.write(
                        CAR + "seq:2",
                        "id:'0' seq:2 lon:1 lat:2",
                        "id:'0' op:RESTORE stored{seq:2 placed:true}",
                        "id:'0' op:REMOVE seq:2"))
                .containsExactly(APPLIED, REFUSED, REFUSED, APPLIED);
    }

    @Test
    void theEstimateForRegionsTellsSharedTagsFromAnObjectsOwn() {
        String report = "id:'%d' seq:%d lon:1 lat:2 tags{values:['a%d','b%d','c%d']}";
        table.write(IntStream.range(0, 8000)
                .mapToObj(i -> report.formatted(i, 1, i, i, i))
                .toArray(String[]::new));
        long shared = IndexBytes.OBJECT + IndexBytes.ofSets(1, 21, 3);
        assertThat(table.table.size().getIndexed() / 8000 - shared)
                .isCloseTo(IndexBytes.ofLabels(15, 3), withinPercentage(10));
        table.write(IntStream.range(0, 8000)
                .mapToObj(i -> report.formatted(i, 2, i % 20, i / 20 % 20, i / 400))
                .toArray(String[]::new));
        assertThat(table.table.size().getIndexed() / 8000)
                .isCloseTo(IndexBytes.OBJECT + IndexBytes.ofSets(1, 14, 3), withinPercentage(2));
    }

    /** From format 6 on, each id leaves its version too. */
    @ParameterizedTest(name = "in format {0}")
    @CsvSource({"5, 8", "6, 14"})
    void forgettingGivesBackTheMemoryOfWhatIsGoneAndHasNoMarks(int format, long bytesPerId) {
        table.format = format;
        table.write(CAR + "seq:1");
        table.write(trips(0, 5000));
        table.write("id:'7' op:MARK mark{add:'banned' key:'k'}");
        long held = table.table.size().getHeld();
        table.snapshot += 100 * SECOND;
        assertThat(forget(120)).containsExactly(APPLIED, APPLIED, APPLIED, CONFLICT);
        assertThat(table.table.ids()).isEqualTo(5001);
        forget(60);
        table.reload();
        assertThat(table.objects()).extracting(StoredObject::getId).containsExactly("car", "7");
        long trace = table.table.horizon.bytes();
        assertThat(trace).isLessThan(bytesPerId * 5000);
        assertThat(table.table.size().getHeld() - trace).isLessThan(held / 10);
        assertThat(table.write(trips(8, 5000))).containsOnly(APPLIED);
        assertThat(table.table.slots()).isEqualTo(5001);
    }

    @Test
    @ExpectedToFail(value = "a forgotten id's version takes 6 more bytes", withExceptions = AssertionError.class)
    void theTraceOfForgottenIdsIsAsSmallAsInFormatFive() {
        forgettingGivesBackTheMemoryOfWhatIsGoneAndHasNoMarks(table.format, 8);
    }

    private List<Outcome> forget(int seconds) {
        return table.write(IntStream.range(0, 4)
                .mapToObj(part -> "op:FORGET forget{part:%d gone_seconds:%d}".formatted(part, seconds))
                .toArray(String[]::new));
    }

    private static String[] trips(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj("id:'%d' seq:1 lon:1 lat:2 ttl_seconds:1"::formatted)
                .toArray(String[]::new);
    }
}
