package io.starling.bench.city;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Query;
import io.starling.bench.Plans;
import io.starling.bench.plan.Scenario;
import io.starling.bench.plan.Traits;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class CityTest {
    private static final Fleet FLEET = Plans.city(1, Scenario.RUSH, 0.05).fleet();

    @ParameterizedTest(name = "seed {0} at scale {1}")
    @CsvSource({"1, 1", "2, 0.25", "3, 0.1", "4, 0.05", "5, 0.02"})
    void theBusiestCellsHoldTheirShareThroughAnHour(long seed, double scale) {
        Fleet fleet = Plans.city(seed, Scenario.RUSH, scale).fleet();
        for (double time : new double[] {20, 1800, 3600}) {
            int[] counts = cellCounts(fleet, time).values().toIntArray();
            Arrays.sort(counts);
            int busiest = Arrays.stream(counts, counts.length - counts.length / 100, counts.length)
                    .sum();
            assertThat((double) busiest / fleet.size()).as("at %s s", time).isBetween(0.15, 0.25);
        }
    }

    @Test
    void theHotspotsShift() {
        Long2IntOpenHashMap early = cellCounts(FLEET, 20);
        assertThat(difference(early, cellCounts(FLEET, 3600)))
                .isGreaterThan(2 * difference(early, cellCounts(FLEET, 80)));
    }

    @Test
    void objectsStandCrawlAndSpeedInTheStatedShares() {
        assertThat(share(object -> report(FLEET, object, 100).speed == 0)).isCloseTo(0.30, within(0.01));
        assertThat(share(object -> goes(object, 3, 14))).isCloseTo(0.55, within(0.01));
        assertThat(share(object -> goes(object, 20, 30))).isCloseTo(0.15, within(0.01));
        assertThat(share(object -> report(FLEET, object, 100).speed != report(FLEET, object, 160).speed))
                .isGreaterThan(0.5);
    }

    @Test
    void objectsMoveAsTheyReportButForNoiseAndRareJumps() {
        double[] misses = IntStream.range(0, FLEET.size())
                .mapToDouble(object -> {
                    Fix before = report(FLEET, object, 100);
                    Fix after = report(FLEET, object, 102);
                    double heading = Math.toRadians(before.heading);
                    return Math.hypot(
                            after.x - before.x - 2 * before.speed * Math.sin(heading),
                            after.y - before.y - 2 * before.speed * Math.cos(heading));
                })
                .sorted()
                .toArray();
        assertThat(misses[misses.length / 2]).isBetween(4.0, 7.0);
        long jumps = Arrays.stream(misses).filter(meters -> meters > 150).count();
        assertThat(jumps).as("one in 10,000 of two fixes each").isBetween(25L, 60L);
        assertThat(misses[misses.length - (int) jumps]).isGreaterThan(850);
    }

    @ParameterizedTest
    @EnumSource(Scenario.class)
    void aSliceReportsWhatItsObjectsDoAlone(Scenario scenario) {
        Fleet fleet = Plans.city(7, scenario, 0.01).fleet();
        Timetable timetable = fleet.timetable();
        Fix[] fixes = Stream.generate(Fix::new).limit(timetable.firstOf(1)).toArray(Fix[]::new);
        for (int slice = 0; slice < timetable.slices(); slice += 7) {
            fleet.reportSlice(slice, slice % 40, fixes);
            for (int object = timetable.firstOf(slice); object < timetable.firstOf(slice + 1); object++) {
                Fix alone = report(fleet, object, timetable.fixTime(slice, slice % 40));
                Fix inSlice = fixes[object - timetable.firstOf(slice)];
                assertThat(inSlice).hasToString(alone.toString());
                assertThat(fleet.labels().tagsOf(inSlice))
                        .isEqualTo(fleet.labels().tagsOf(alone));
            }
        }
    }

    /** Figures of different releases are compared on it. */
    @ParameterizedTest
    @CsvSource({"7312, -6627047360531694087", "7316, -40967617301866398"})
    void drawsWithManyTagsReportAsInEarlierReleases(long seed, long digest) {
        Fleet fleet = Plans.city(seed, Scenario.MIXED, 0.01).fleet();
        Fix fix = new Fix();
        long reports = 0;
        for (int object = 0; object < fleet.size(); object++) {
            fleet.report(object, object % 80, fix);
            reports = 31 * reports
                    + (fix.lonE7 + " " + fix.latE7 + " " + fleet.labels().tagsOf(fix)).hashCode();
        }
        assertThat(reports).isEqualTo(digest);
    }

    @Test
    void theRushHourIsThatOfEarlierReleases() {
        Fix fix = new Fix();
        long reports = 0;
        for (int object = 0; object < FLEET.size(); object++) {
            FLEET.reportOfRound(object, object % 40, fix);
            String text = FLEET.ids().text(object) + " " + fix.lonE7 + " " + fix.latE7 + " " + fix.speed + " "
                    + fix.heading + " " + FLEET.labels().tagsOf(fix);
            reports = 31 * reports + text.hashCode();
        }
        Seats seats = Plans.city(1, Scenario.RUSH, 0.05).seats();
        long queries = 0;
        for (int seat = 0; seat < seats.count(); seat++) {
            queries = 31 * queries
                    + Arrays.hashCode(seats.standing(seat, seat % 3, 30).query().toByteArray());
            queries = 31 * queries
                    + Arrays.hashCode(seats.oneShot(seat, 30).query().toByteArray());
        }
        assertThat(List.of(reports, queries)).containsExactly(-4934652990236916340L, 5108106171179310553L);
    }

    @Test
    void tagsChangeAtTheStatedRate() {
        assertThat(share(object -> isFree(object, 100))).isCloseTo(0.30, within(0.01));
        double changesPerSecond = share(object -> isFree(object, 100) != isFree(object, 110)) / 10;
        assertThat(changesPerSecond * Traits.FULL_OBJECTS).isCloseTo(20_000, within(1000.0));
    }

    @Test
    void idsHaveEveryLengthAndNameTheirObject() {
        assertThat(IntStream.range(0, 1000)
                        .map(object -> FLEET.ids().of(object).size())
                        .distinct()
                        .sorted())
                .containsExactlyElementsOf(IntStream.rangeClosed(20, 36).boxed().toList());
        assertThat(share(object -> FLEET.ids().objectOf(FLEET.ids().of(object)) == object))
                .isEqualTo(1);
        assertThat(FLEET.ids().objectOf(ByteString.copyFromUtf8("car-1"))).isNegative();
    }

    @Test
    void theCrowdArrivesAndLeaves() {
        Fleet fleet = Plans.city(1, Scenario.STADIUM, 0.05).fleet();
        assertThat(fleet.size()).isEqualTo(FLEET.size() + 40_000);
        List<Fix> arrived = crowd(fleet, 30);
        double x = arrived.stream().mapToDouble(fix -> fix.x).average().orElseThrow();
        double y = arrived.stream().mapToDouble(fix -> fix.y).average().orElseThrow();
        assertThat(countWithin(crowd(fleet, 20), x, y, 300)).isLessThan(2000);
        assertThat(countWithin(arrived, x, y, 300)).isGreaterThan(36_000);
        assertThat(countWithin(crowd(fleet, 60), x, y, 300)).isLessThan(2000);
    }

    @Test
    void anOverloadMultipliesTheRoundsOfTheMiddleThird() {
        Timetable timetable = Plans.city(1, Scenario.OVERLOAD, 0.001).fleet().timetable();
        assertThat(timetable.dueTime(0, 20)).isEqualTo(40);
        assertThat(timetable.dueTime(0, 50)).isEqualTo(60);
        assertThat(timetable.dueTime(0, 60)).isEqualTo(80);
    }

    @Test
    void theAwkwardCityHasPilesRareTagsAndOddQueries() {
        City city = Plans.city(1, Scenario.AWKWARD, 0.1);
        Long2IntOpenHashMap places = new Long2IntOpenHashMap();
        int rare = 0;
        for (int object = 0; object < city.fleet().size(); object++) {
            Fix fix = report(city.fleet(), object, 30);
            places.addTo(((long) fix.lonE7 << 32) + fix.latE7, 1);
            rare += city.fleet().labels().tagsOf(fix).contains("wheelchair") ? 1 : 0;
        }
        assertThat(places.values().intStream().filter(count -> count > 3))
                .hasSize(10)
                .allMatch(count -> count > 320);
        assertThat(rare).isBetween(25, 60);
        List<Query> queries = IntStream.range(0, city.seats().count())
                .mapToObj(seat -> city.seats().standing(seat, 0, 30).query())
                .toList();
        assertThat(queries.stream()
                        .filter(query -> query.getNearest().getK() >= 20)
                        .count())
                .isBetween(1100L, 1300L);
        assertThat(queries.stream()
                        .filter(query -> query.getFilter().getAllList().contains("wheelchair"))
                        .count())
                .isBetween(190L, 290L);
        assertThat(queries.stream().filter(query -> query.getSerializedSize() > 5000 * 16))
                .hasSize(10);
    }

    @Test
    void aboutOneQueryInAHundredIsAmongTheHottest() {
        Seats seats = Plans.city(1, Scenario.RUSH, 0.25).seats();
        assertThat(seats.count()).isEqualTo(75_000);
        assertThat(IntStream.range(0, seats.count())
                        .filter(seat -> seats.standing(seat, 0, 50).group() == Questions.Group.HOTTEST)
                        .count())
                .isBetween(600L, 1000L);
    }

    private static List<Fix> crowd(Fleet fleet, double time) {
        return IntStream.range(0, fleet.size())
                .filter(fleet::isVisitor)
                .mapToObj(object -> report(fleet, object, time))
                .toList();
    }

    private static long countWithin(List<Fix> fixes, double x, double y, double meters) {
        return fixes.stream()
                .filter(fix -> Math.hypot(fix.x - x, fix.y - y) < meters)
                .count();
    }

    private static boolean isFree(int object, double time) {
        return FLEET.labels().isFree(report(FLEET, object, time));
    }

    private static boolean goes(int object, double least, double most) {
        double speed = report(FLEET, object, 100).speed;
        return speed >= least && speed <= most;
    }

    private static double share(IntPredicate test) {
        return (double) IntStream.range(0, FLEET.size()).filter(test).count() / FLEET.size();
    }

    private static long difference(Long2IntOpenHashMap a, Long2IntOpenHashMap b) {
        return a.keySet()
                .longStream()
                .map(cell -> Math.abs(a.get(cell) - b.get(cell)))
                .sum();
    }

    private static Long2IntOpenHashMap cellCounts(Fleet fleet, double time) {
        Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
        for (int object = 0; object < fleet.size(); object++) {
            counts.addTo(Crowding.cellOf(report(fleet, object, time)), 1);
        }
        return counts;
    }

    private static Fix report(Fleet fleet, int object, double time) {
        Fix fix = new Fix();
        fleet.report(object, time, fix);
        return fix;
    }
}
