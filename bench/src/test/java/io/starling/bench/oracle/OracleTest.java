package io.starling.bench.oracle;

import static io.starling.bench.ToyCluster.snapshotAt;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.bench.Plans;
import io.starling.bench.ToyCluster;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.plan.Scenario;
import io.starling.bench.plan.Traits;
import io.starling.bench.record.Finding;
import io.starling.bench.record.Marks;
import io.starling.bench.record.Sample;
import io.starling.client.Queries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class OracleTest {
    private static final City CITY = Plans.city(1, Scenario.AWKWARD, 0.001);
    private static final Query NEAREST = Queries.nearest(13.4, 52.5, 5).build();
    private static final Query AREA =
            CITY.seats().standing(CITY.seats().count() - 1, 0, 0).query();
    private static final long SNAPSHOT = snapshotAt(5);

    private final List<String> complaints = new ArrayList<>();
    private final Oracle oracle = new Oracle(CITY, complaints::add);
    private final ToyCluster cluster = new ToyCluster(CITY, oracle);

    @ParameterizedTest
    @EnumSource(names = {"AWKWARD", "AHEAD", "STADIUM", "FLEETS", "DEPOTS", "BATTERIES"})
    void acceptsTrueAnswersThroughUnknownWritesRefusalsAndExpiry(Scenario scenario) {
        City city = Plans.city(2, scenario, 0.0005);
        Oracle judge = new Oracle(city, complaints::add);
        ToyCluster toy = new ToyCluster(city, judge);
        toy.write(5, 0, 0);
        toy.write(5, 0.4, 0.2);
        toy.write(18, 0.01, 0.99);
        toy.write(3, 0, 0);
        toy.tellTruths(500, 62);
        toy.count(snapshotAt(63));
        Verdict verdict = judge.finish();
        assertThat(complaints).isEmpty();
        assertThat(verdict.checked()).isEqualTo(500);
        assertThat(verdict.counted()).isEqualTo(city.fleet().size());
    }

    /** Each answer is also told with one member dropped, so that a scan which misses reports cannot pass. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void tellsTrueFromFalseAnswersOnDrawnLoads(int seed) {
        City city = Plans.city(seed, Scenario.MIXED, 0.0003);
        Oracle judge = new Oracle(city, complaints::add);
        ToyCluster toy = new ToyCluster(city, judge);
        toy.write(12, 0, 0);
        for (int object = 0; object < city.fleet().size(); object += 3) {
            toy.mark(object, Marks.Effect.SET, snapshotAt(1), true);
            toy.mark(object, Marks.Effect.CLEAR, snapshotAt(object % 40 + 2), true);
        }
        long snapshot = snapshotAt(22);
        List<Query> queries = IntStream.range(0, city.seats().count())
                .mapToObj(seat -> city.seats().standing(seat, 0, 22).query())
                .toList();
        queries.forEach(query -> toy.tell(query, snapshot, toy.answer(query, snapshot)));
        judge.checkOlderThan(Integer.MIN_VALUE);
        assertThat(complaints).isEmpty();
        long falsified = 0;
        for (Query query : queries) {
            List<Member> members = toy.answer(query, snapshot);
            if (!members.isEmpty()) {
                // The last member of a circle may be within the millimetre in which either answer is right.
                members.remove(query.hasCircle() ? 0 : members.size() - 1);
                toy.tell(query, snapshot, members);
                falsified++;
            }
        }
        assertThat(judge.finish().wrong()).isEqualTo(falsified);
    }

    @Test
    void tellsTrueFromFalseAnswersByRoad() {
        City city = Plans.city(3, Scenario.ROADS, 0.0003);
        Oracle judge = new Oracle(city, complaints::add);
        ToyCluster toy = new ToyCluster(city, judge);
        toy.write(12, 0, 0);
        long snapshot = snapshotAt(22);
        List<Query> queries = IntStream.range(0, 20)
                .mapToObj(seat -> city.seats().standing(seat, 0, 22).query())
                .toList();
        queries.forEach(query -> toy.tell(query, snapshot, toy.answer(query, snapshot)));
        judge.checkOlderThan(Integer.MIN_VALUE);
        assertThat(complaints).isEmpty();
        for (Query query : queries) {
            Query.Builder wider = query.toBuilder();
            wider.getNearestBuilder().setK(6);
            List<Member> withoutFifth = toy.answer(wider.build(), snapshot);
            withoutFifth.remove(4);
            toy.tell(query, snapshot, withoutFifth);
            List<Member> tooQuick = toy.answer(query, snapshot);
            tooQuick.set(
                    0,
                    tooQuick.get(0).toBuilder()
                            .setRoadSeconds(tooQuick.get(0).getRoadSeconds() - 0.001)
                            .build());
            toy.tell(query, snapshot, tooQuick);
        }
        assertThat(judge.finish().wrong()).isEqualTo(2L * queries.size());
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 24);
    }

    @Test
    void joinsThePartsCountsAndFindsAWriteThatWasLost() {
        cluster.write(4, 0, 0);
        cluster.tamper(7, 3, Long.MAX_VALUE);
        IntStream.range(0, 3).forEach(part -> cluster.count(snapshotAt(20 + part), part, 3));
        Verdict verdict = oracle.finish();
        assertThat(verdict.counted()).isEqualTo(CITY.fleet().size());
        assertThat(verdict.wrongByKind()).isEqualTo(Map.of(Finding.Kind.LOST_WRITE, 1L));
    }

    @Test
    void aCountThatComesAfterObjectsHaveExpiredSaysHowManyItMissed() {
        cluster.write(4, 0, 0);
        cluster.count(snapshotAt(3600));
        Verdict verdict = oracle.finish();
        assertThat(verdict.wrong()).isZero();
        assertThat(verdict.counted()).isZero();
        assertThat(verdict.missed()).isEqualTo(CITY.fleet().size());
    }

    @Test
    void catchesAnObjectThatTwoPartsCounted() {
        cluster.write(4, 0, 0);
        cluster.count(snapshotAt(20), 0, 1);
        cluster.count(snapshotAt(20), 1, 2);
        assertThat(oracle.finish().wrongByKind()).containsOnlyKeys(Finding.Kind.WRONG_ANSWER);
    }

    @Test
    void catchesAMarkThatWasAcknowledgedAndNotApplied() {
        cluster.write(4, 0, 0);
        Query unclaimed = NEAREST.toBuilder()
                .setFilter(Filter.newBuilder().addNone(Traits.CLAIMED))
                .build();
        int object = CITY.fleet()
                .ids()
                .objectOf(cluster.answer(NEAREST, SNAPSHOT).get(0).getIdBytes());
        cluster.mark(object, Marks.Effect.SET, snapshotAt(4), false);
        cluster.tell(unclaimed, SNAPSHOT, cluster.answer(unclaimed, SNAPSHOT));
        cluster.count(snapshotAt(9));
        assertThat(oracle.finish().wrongByKind())
                .isEqualTo(Map.of(Finding.Kind.WRONG_ANSWER, 1L, Finding.Kind.LOST_WRITE, 1L));
    }

    @Test
    void catchesTwoClaimsThatBothWinAndOneThatLosesForNoReason() {
        cluster.write(4, 0, 0);
        Query free = NEAREST.toBuilder().setFilter(Queries.having(Traits.FREE)).build();
        int[] objects = cluster.answer(free, SNAPSHOT).stream()
                .mapToInt(member -> CITY.fleet().ids().objectOf(member.getIdBytes()))
                .toArray();
        for (int object : new int[] {objects[0], objects[1], objects[1]}) {
            cluster.mark(object, Marks.Effect.CLAIM, SNAPSHOT, true);
        }
        claim(objects[0], Sample.Kind.CLAIM_WON);
        claim(objects[0], Sample.Kind.CLAIM_LOST);
        oracle.checkOlderThan(Integer.MIN_VALUE);
        assertThat(complaints).isEmpty();
        claim(objects[1], Sample.Kind.CLAIM_WON);
        claim(objects[2], Sample.Kind.CLAIM_LOST);
        assertThat(oracle.finish().wrongByKind()).isEqualTo(Map.of(Finding.Kind.WRONG_CLAIM, 2L));
    }

    @Test
    void catchesAMemberWithTheWrongTags() {
        plant(
                NEAREST,
                members ->
                        members.set(0, members.get(0).toBuilder().addTags("old").build()),
                "not as it is");
    }

    @Test
    void catchesAnObjectDroppedFromAnArea() {
        plant(AREA, members -> members.remove(7), "is missing");
    }

    @Test
    void catchesADroppedNeighbourWhosePlaceTheNextOneTook() {
        plant(
                NEAREST,
                members -> {
                    members.add(cluster.answer(Queries.nearest(13.4, 52.5, 6).build(), SNAPSHOT)
                            .get(5));
                    members.remove(4);
                },
                "is missing");
    }

    @Test
    void catchesAResultThatIsCutShort() {
        plant(NEAREST, members -> members.remove(4), "is missing");
    }

    @Test
    void catchesADoubledObject() {
        plant(AREA, members -> members.add(members.get(3)), "is doubled");
    }

    @Test
    void catchesAWrongOrder() {
        plant(NEAREST, members -> Collections.swap(members, 1, 2), "out of order");
    }

    @Test
    void catchesADistanceThatIsTwoMillimetresOff() {
        plant(
                NEAREST,
                members -> members.set(
                        0,
                        members.get(0).toBuilder()
                                .setMeters(members.get(0).getMeters() - 0.002)
                                .build()),
                "not as it is");
    }

    @Test
    void catchesAResultOfAnOlderSnapshot() {
        plant(
                AREA,
                members -> {
                    members.clear();
                    members.addAll(cluster.answer(AREA, snapshotAt(4)));
                },
                "applied at");
    }

    @Test
    void catchesAPileThatIsNotRankedById() {
        Fix pile = new Fix();
        Fix later = new Fix();
        int object = 0;
        do {
            CITY.fleet().report(object, 0, pile);
            CITY.fleet().report(object++, 2, later);
        } while (pile.lonE7 != later.lonE7 || pile.latE7 != later.latE7);
        Query two = Queries.nearest(pile.lonE7 / 1e7, pile.latE7 / 1e7, 2).build();
        cluster.write(4, 0, 0);
        List<Member> tied = cluster.answer(two, SNAPSHOT);
        assertThat(tied).allMatch(member -> member.getMeters() < 0.001);
        cluster.tell(Queries.nearest(pile.lonE7 / 1e7, pile.latE7 / 1e7, 1).build(), SNAPSHOT, tied.subList(1, 2));
        assertFound(Finding.Kind.WRONG_ANSWER, tied.get(0).getId() + " is missing");
    }

    @Test
    void catchesAnObjectThatOutlivesItsExpiry() {
        cluster.write(1, 0, 0);
        cluster.tell(NEAREST, snapshotAt(33), cluster.answer(NEAREST, snapshotAt(29)));
        assertFound(Finding.Kind.WRONG_ANSWER, "should not be there");
    }

    @Test
    void catchesAnUnknownWriteThatIsAppliedAndThenIsNot() {
        cluster.write(1, 0, 0);
        cluster.write(1, 1, 0);
        int object = CITY.fleet()
                .ids()
                .objectOf(cluster.answer(NEAREST, SNAPSHOT).get(0).getIdBytes());
        cluster.tamper(object, 1, snapshotAt(4.5));
        cluster.tell(NEAREST, SNAPSHOT, cluster.answer(NEAREST, SNAPSHOT));
        cluster.tamper(object, 1, Long.MAX_VALUE);
        cluster.tell(NEAREST, snapshotAt(12), cluster.answer(NEAREST, snapshotAt(12)));
        assertFound(Finding.Kind.UNKNOWN_WRITE_FLICKERS, CITY.fleet().ids().text(object));
    }

    @Test
    void theFinalCountCatchesOneLostWrite() {
        cluster.write(3, 0, 0);
        cluster.tamper(1234, 2, Long.MAX_VALUE);
        cluster.count(snapshotAt(7));
        assertFound(Finding.Kind.LOST_WRITE, CITY.fleet().ids().text(1234) + " with seq 1");
    }

    @Test
    void catchesAResultThatIsLateButUnmarked() {
        Promises promises = new Promises(oracle);
        promises.onAcks(Fates.settle(Fates.unknown(0, 0, 0), 1, report -> SNAPSHOT));
        promises.tick(promises.newestAcked(), 0);
        promises.tick(promises.newestAcked(), 499_000_000);
        promises.onHeld("in-time", false, SNAPSHOT - 1);
        promises.tick(promises.newestAcked(), 501_000_000);
        promises.onHeld("marked", true, SNAPSHOT - 1);
        promises.onHeld("fresh", false, SNAPSHOT);
        promises.onHeld("late", false, SNAPSHOT - 1);
        assertFound(Finding.Kind.LATE_UNMARKED, "late holds");
    }

    @Test
    void catchesTimesThatGoBack() {
        Promises promises = new Promises(oracle);
        promises.onFirstAnswer("misses-an-ack", SNAPSHOT, SNAPSHOT + 1);
        promises.onNextResult("steps-back", SNAPSHOT, SNAPSHOT + 1);
        promises.onAcks(Fates.settle(Fates.unknown(0, 0, promises.newestSeen()), 1, report -> SNAPSHOT));
        assertThat(oracle.finish().wrongByKind()).isEqualTo(Map.of(Finding.Kind.TIME_WENT_BACK, 3L));
    }

    @Test
    void checksWhileTheLoadGoesOnAndForgetsWhatIsOld() {
        cluster.write(40, 0, 0);
        cluster.tellTruths(60, 80);
        oracle.checkOlderThan(10);
        assertThat(oracle.verdict().checked()).isBetween(40L, 59L);
        assertThat(oracle.wants(SNAPSHOT)).isFalse();
        assertThat(oracle.finish().checked()).isEqualTo(60);
        assertThat(complaints).isEmpty();
    }

    @Test
    void remembersReportsWhoseSuccessorsWereRefusedBeforeAnySnapshotWasSeen() {
        cluster.write(1, 0, 0);
        for (int slice = 0; slice < CITY.fleet().timetable().slices(); slice++) {
            oracle.settled(Fates.settle(Fates.unknown(slice, 1, 0), 1, report -> Fates.NEVER));
        }
        for (int time : new int[] {5, 15, 25}) {
            cluster.tell(NEAREST, snapshotAt(time), cluster.answer(NEAREST, snapshotAt(time)));
        }
        assertThat(oracle.finish().checked()).isEqualTo(3);
        assertThat(complaints).isEmpty();
    }

    private void claim(int object, Sample.Kind outcome) {
        oracle.answered(Sample.newBuilder()
                .setKind(outcome)
                .setSnapshot(SNAPSHOT)
                .addObjects(object)
                .build());
    }

    private void plant(Query query, Consumer<List<Member>> fault, String complaint) {
        cluster.write(4, 0, 0);
        List<Member> members = cluster.answer(query, SNAPSHOT);
        cluster.tell(query, SNAPSHOT, members);
        fault.accept(members);
        cluster.tell(query, SNAPSHOT, members);
        assertFound(Finding.Kind.WRONG_ANSWER, complaint);
    }

    private void assertFound(Finding.Kind kind, String complaint) {
        assertThat(oracle.finish().wrongByKind()).as("%s", complaints).isEqualTo(Map.of(kind, 1L));
        assertThat(complaints.get(0)).contains(complaint);
    }
}
