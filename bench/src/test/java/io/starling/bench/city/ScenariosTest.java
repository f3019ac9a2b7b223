package io.starling.bench.city;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.starling.api.v1.Query;
import io.starling.bench.Plans;
import io.starling.bench.geometry.Globe;
import io.starling.bench.plan.Scenario;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each scenario has what its description says. The measured time is from 20 to 80 s, and the incident from 38 to 62. */
class ScenariosTest {
    @Test
    void ridersMoveAndChangeAtTheStatedRates() {
        Seats seats = Plans.city(1, Scenario.RUSH, 0.01).seats();
        int moves = 0;
        int starts = 0;
        for (int seat = 0; seat < seats.count(); seat++) {
            for (double time = seats.nextStep(seat, 20); time < 80; time = seats.nextStep(seat, time + 0.001)) {
                starts += seats.changesHands(seat, time) ? 1 : 0;
                moves += seats.changesHands(seat, time) ? 0 : 1;
            }
        }
        assertThat(moves / 60.0).isCloseTo(300, within(5.0));
        assertThat(starts / 60.0).isCloseTo(50, within(2.0));
    }

    @Test
    void aShortageEmptiesOneDistrictWhileRidersPourIn() {
        City city = Plans.city(1, Scenario.SHORTAGE, 0.02);
        Fleet usual = Plans.city(1, Scenario.RUSH, 0.02).fleet();
        for (double time : new double[] {37, 42, 61, 66}) {
            List<Fix> lost = fixes(usual, time).stream()
                    .filter(fix ->
                            usual.labels().isFree(fix) != usual.labels().isFree(fix(city.fleet(), fix.object, time)))
                    .toList();
            boolean scarce = time > 38 && time < 62;
            assertThat(lost.size()).as("at %s s", time).isBetween(scarce ? 2000 : 0, scarce ? 8000 : 0);
            assertThat(lost).allMatch(fix -> meters(fix, lost.get(0)) < 7000);
        }
        assertThat(seated(city.seats(), 37)).isEqualTo(6000);
        assertThat(seated(city.seats(), 50)).isEqualTo(6600);
        assertThat(seated(city.seats(), 70)).isEqualTo(6000);
    }

    @Test
    void fleetsAreManyAndTownsFarApart() {
        City city = Plans.city(1, Scenario.FLEETS, 0.05);
        List<Fix> fixes = fixes(city.fleet(), 30);
        assertThat(counts(fixes, fix -> fix.fleet)).hasSize(250);
        assertThat(counts(fixes, fix -> fix.town)).hasSize(21);
        assertThat(fixes).anyMatch(fix -> meters(fix, fixes.get(0)) > 300_000);
        Predicate<Query> wantsFleet =
                query -> query.getFilter().getAllList().toString().contains("fleet:");
        assertThat(queries(city.seats()).stream().filter(wantsFleet.and(Query::hasNearest)))
                .hasSize(7800);
    }

    @Test
    void batteriesChangeWithEachReportAndHalfTheQueriesHaveRangesOfWhichATenthAreRare() {
        City city = Plans.city(1, Scenario.BATTERIES, 0.005);
        List<Fix> fixes = fixes(city.fleet(), 30);
        List<Long> passing = queries(city.seats()).stream()
                .filter(query -> query.getFilter().getWhereCount() > 0)
                .map(query -> city.fleet()
                        .labels()
                        .sieve(query.getFilter().toBuilder().clearAll().build()))
                .map(sieve ->
                        fixes.stream().filter(fix -> sieve.passes(fix, false)).count())
                .toList();

        assertThat(fixes).allMatch(fix -> fix.values[0] != fix(city.fleet(), fix.object, 32).values[0]);
        assertThat(passing).hasSize(750).doesNotContain(0L);
        assertThat(passing).filteredOn(count -> count < fixes.size() / 100).hasSize(75);
    }

    @Test
    void atTheGatesFewAreFreeAndManyRidersShareAPoint() {
        City city = Plans.city(1, Scenario.GATES, 0.005);
        Fleet fleet = city.fleet();
        Function<Double, Long> free = time -> fixes(fleet, time).stream()
                .filter(fix -> fleet.isVisitor(fix.object) && fleet.labels().isFree(fix))
                .count();
        assertThat(free.apply(31.0)).as("of 4,000").isBetween(55L, 105L);
        assertThat(free.apply(34.0)).isBetween(1L, 20L);
        assertThat(counts(queries(city.seats()), query -> query.getNearest().getLon())
                        .values())
                .contains(600L);
    }

    @Test
    void aPulseComesEverySecondAndABacklogOnce() {
        Timetable timetable = Plans.city(1, Scenario.PULSE, 0.01).fleet().timetable();
        int[] dueByTenth = new int[1000];
        for (int slice = 0; slice < timetable.slices(); slice++) {
            for (int round = 0; round < 40; round++) {
                dueByTenth[(int) (10 * timetable.dueTime(slice, round) + 1e-6)] += timetable.sizeOf(slice);
            }
        }
        assertThat(new int[] {dueByTenth[300], dueByTenth[310]}).containsOnly(6000);
        assertThat(dueByTenth[305]).isBetween(1500, 1600);
        assertThat(IntStream.range(400, 420).map(tenth -> dueByTenth[tenth]).sum())
                .isCloseTo(26_667, within(200));
        assertThat(IntStream.range(430, 450).map(tenth -> dueByTenth[tenth]).sum())
                .isCloseTo(73_333, within(3000));
    }

    @Test
    void aDepotLeavesAndChangesItsTagsAsOne() {
        Fleet fleet = Plans.city(1, Scenario.DEPOTS, 0.01).fleet();
        assertThat(fixes(fleet, 0).stream().filter(fix -> fix.pile >= 0).count())
                .isCloseTo(13_333, within(400L));
        var states = IntStream.range(0, 20).mapToObj(step -> {
            List<Fix> depot = fixes(fleet, 5.0 * step).stream()
                    .filter(fix -> fix.pile == 0)
                    .toList();
            assertThat(counts(depot, fix -> fix.tagBits)).hasSize(1);
            boolean piled = counts(depot, fix -> fix.lonE7).size() == 1;
            return (piled ? "piled" : "out") + (fleet.labels().isFree(depot.get(0)) ? " and free" : "");
        });
        assertThat(states).contains("piled", "out", "piled and free");
    }

    @Test
    void everyKindOfObjectHasReportedWhenTheWarmUpEnds() {
        for (int seed = 1; seed <= 12; seed++) {
            Timetable timetable =
                    Plans.city(seed, Scenario.MIXED, 0.0002).fleet().timetable();
            for (int slice = 0; slice < timetable.slices(); slice++) {
                int first = timetable.firstRound(slice);
                assertThat(timetable.dueTime(slice, first)).isBetween(0.0, 12.0);
                assertThat(timetable.dueTime(slice, first + 1)).isGreaterThanOrEqualTo(timetable.dueTime(slice, first));
            }
        }
    }

    private static long seated(Seats seats, double time) {
        return IntStream.range(0, seats.count())
                .filter(seat -> seats.stay(seat).holds(time))
                .count();
    }

    private static List<Query> queries(Seats seats) {
        return IntStream.range(0, seats.count())
                .mapToObj(seat -> seats.standing(seat, 0, 30).query())
                .toList();
    }

    private static <T, K> Map<K, Long> counts(List<T> things, Function<T, K> key) {
        return things.stream().collect(Collectors.groupingBy(key, Collectors.counting()));
    }

    private static double meters(Fix a, Fix b) {
        return Globe.meters(a.lonE7, a.latE7, b.lonE7, b.latE7, 0, 0);
    }

    private static List<Fix> fixes(Fleet fleet, double time) {
        return IntStream.range(0, fleet.size())
                .mapToObj(object -> fix(fleet, object, time))
                .toList();
    }

    private static Fix fix(Fleet fleet, int object, double time) {
        Fix fix = new Fix();
        fleet.report(object, time, fix);
        return fix;
    }
}
