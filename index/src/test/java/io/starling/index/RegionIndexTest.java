package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.index.cells.Grid;
import io.starling.index.objects.RegionObjects;
import io.starling.index.results.PartialSink;
import io.starling.index.selections.Grids;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Cases that random regions are too small for, or would only meet by luck. {@link CheckedRegion} checks each settle. */
class RegionIndexTest {
    private static final int LON = 134_000_000;
    private static final int LAT = 525_000_000;
    private static final double ANYWHERE = Double.POSITIVE_INFINITY;

    private final CheckedRegion region = new CheckedRegion(Box.GLOBE);
    private final Random random = new Random(1);
    private long seq;

    @Test
    void aVisitBetweenTwoSettlesIsNotReported() {
        long circle = region.watch(circle(100), ANYWHERE, true);
        long nearest = region.watch(nearest(1), 100, false);
        region.settle(1);
        put(1, LON, LAT);
        put(1, LON, LAT + 1_000_000);
        put(2, LON, LAT);
        region.remove(2);
        region.settle(2);
        assertThat(region.subscribers.get(circle).changes).isOne();
        assertThat(region.subscribers.get(nearest).changes).isOne();
    }

    @Test
    void labelsAreLongOnlyWhileAResultMayHoldThem() {
        region.put(Report.still(1, LON, LAT, 1, "free"), true);
        int shortBytes = region.index.longestLabelsBytes();
        region.put(Report.still(2, LON, LAT, 1, "t".repeat(128)), true);
        region.settle(1);
        assertThat(region.index.longestLabelsBytes()).isGreaterThan(128);

        region.remove(2);
        region.settle(2);
        region.settle(3_000_000);
        assertThat(region.index.longestLabelsBytes()).isEqualTo(shortBytes);
    }

    /** So many labels show at once what would take millions of objects with the usual number. */
    @Test
    @Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aChangeOfLabelsTakesTimeInProportionToTheirNumber() {
        var objects = new RegionObjects(Box.GLOBE);
        String[] tags = IntStream.range(0, 200_000).mapToObj(Integer::toString).toArray(String[]::new);
        ObjectState marked = Report.still(1, LON, LAT, 1, tags).toState(true, true);
        ObjectState unmarked = Report.still(1, LON, LAT, 1, Arrays.copyOf(tags, tags.length - 1))
                .toState(true, true);
        for (int change = 0; change < 40; change++) {
            objects.put(change % 2 == 0 ? marked : unmarked);
        }
        assertThat(objects.tagLists.count(objects.labels.acquireTag(ByteString.copyFromUtf8("199999"))))
                .isZero();
        assertThat(objects.tagLists.count(objects.labels.acquireTag(ByteString.copyFromUtf8("0"))))
                .isOne();
    }

    @Test
    void anObjectIsAbsentFromTheSnapshotAtWhichItExpires() {
        long tag = region.watch(nearest(1), ANYWHERE, false);
        region.put(moving(1, LAT, 0, 10, 500), true);
        region.put(moving(1, LAT, 0, 20, 1_000), true);
        region.settle(999);
        assertThat(members(tag)).hasSize(1);
        region.settle(1_000);
        assertThat(members(tag)).isEmpty();
    }

    @Test
    void theSpeedClassComesFromTheReportedOrDerivedSpeed() {
        long tag = region.watch(nearest(1), ANYWHERE, false);
        int[] speedsMicros = {0, 5_000_000, 12_000_000, 25_000_000, 90_000_000};
        for (int speedClass = 0; speedClass < speedsMicros.length; speedClass++) {
            region.put(moving(1, LAT, speedsMicros[speedClass], 0, ObjectState.NEVER), true);
            region.settle(0);
            assertThat(members(tag).get(0).getSpeedClass()).isEqualTo(speedClass);
        }
        region.put(moving(1, LAT, ~11_000_000, 2_000_000, ObjectState.NEVER), true);
        region.settle(2_000_000);
        assertThat(members(tag).get(0).getSpeedClass()).isEqualTo(2);
    }

    @Test
    void aLargeFirstResultComesInPiecesWhileObjectsChangeAndOtherQueriesGoOn() {
        int objects = 40_000;
        for (int key = 0; key < objects; key++) {
            putWithin(key, 100_000);
        }
        long large = region.watch(circle(1_000), ANYWHERE, true);
        long small = region.watch(circle(30), ANYWHERE, false);
        region.settle(0);
        assertThat(region.subscribers.get(large).complete).isFalse();
        assertThat(region.subscribers.get(small).complete).isTrue();
        for (int snapshot = 1; region.gatherMore(); snapshot++) {
            assertThat(snapshot).isLessThan(10);
            for (int i = 0; i < 2_000; i++) {
                region.remove(random.nextInt(objects));
                putWithin(random.nextInt(objects + 5_000), 100_000);
            }
            region.settle(snapshot);
        }
        assertThat(members(large)).hasSizeGreaterThan(objects / 2);
    }

    @Test
    void aLargeFirstResultWaitsAfterEachPieceAndKeepsWhatItHasCurrent() {
        for (int key = 0; key < 20_000; key++) {
            putWithin(key, 100_000);
        }
        long tag = region.watch(square(95_000), ANYWHERE, true);
        region.settle(0);
        int pieces = 1;
        for (int snapshot = 1; !region.subscribers.get(tag).complete; snapshot += 2, pieces++) {
            int before = members(tag).size();
            for (int i = 0; i < 1_000; i++) {
                putWithin(random.nextInt(20_000), 100_000);
            }
            region.settle(snapshot);
            assertThat(region.index.gathering()).isFalse();
            assertThat(members(tag).size()).isCloseTo(before, within(100));
            region.gatherMore();
            region.settle(snapshot + 1);
        }
        assertThat(pieces).isEqualTo(3);
    }

    @Test
    void membersWithLongLabelsMakeNoLongChange() {
        String[] tags =
                IntStream.range(10, 74).mapToObj(i -> i + "t".repeat(126)).toArray(String[]::new);
        long standing = region.watch(circle(100), ANYWHERE, true);
        region.settle(0);
        for (int key = 0; key < 1_100; key++) {
            put(key, LON + key, LAT, tags);
        }
        long fresh = region.watch(circle(100), ANYWHERE, false);
        long resumed = region.watch(circle(100), ANYWHERE, false);
        region.startFrom(resumed, 0);

        do {
            region.settle(1);
        } while (region.gatherMore());

        assertThat(List.of(standing, fresh, resumed))
                .allSatisfy(tag -> assertThat(members(tag)).hasSize(1_100));
        assertThat(region.longestChange).isLessThan(PartialSink.PIECE_BYTES + 10_000);
    }

    @Test
    void manyQueriesOverLongLabelsShareTheBytesOfOneSettle() {
        String[] tags =
                IntStream.range(10, 74).mapToObj(i -> i + "t".repeat(126)).toArray(String[]::new);
        for (int i = 0; i < 10; i++) {
            region.watch(nearest(200 + i), ANYWHERE, true);
            region.watch(circle(100 + i), ANYWHERE, true);
        }
        region.settle(0);
        for (int key = 0; key < 200; key++) {
            put(key, LON + key, LAT, tags);
        }

        do {
            region.settledBytes = 0;
            region.settle(1);
            assertThat(region.settledBytes).isLessThan(PartialSink.SETTLE_BYTES + 2_000_000);
        } while (region.gatherMore());

        assertThat(region.subscribers.keySet())
                .allSatisfy(tag -> assertThat(members(tag)).hasSize(200));
    }

    @Test
    void aScribbleIsGatheredInShortStepsAndPutOffWhenItCannotKeepUp() {
        for (int key = 0; key < 120; key++) {
            putWithin(key, 10_000);
        }
        Query.Builder scribble = Query.newBuilder();
        var ring = scribble.getWithinBuilder().addPolygonsBuilder().addRingsBuilder();
        for (int corner = 0; corner < 10_000; corner++) {
            ring.addLonLat(13.4 + random.nextDouble(-0.01, 0.01)).addLonLat(52.5 + random.nextDouble(-0.01, 0.01));
        }
        ring.addLonLat(ring.getLonLat(0)).addLonLat(ring.getLonLat(1));
        long slow = region.watch(scribble.build(), ANYWHERE, false);
        long other = region.watch(square(5_000), ANYWHERE, false);
        int steps = 0;
        do {
            region.settle(++steps, 0, 0);
        } while (region.gatherMore());
        assertThat(steps).isBetween(3, 6);

        for (int key = 0; key < 120; key++) {
            putWithin(key, 10_000);
        }
        region.settle(++steps, 1_000_000, 0);
        assertThat(region.subscribers.get(slow).complete).isFalse();
        assertThat(region.subscribers.get(other).complete).isTrue();
        assertThat(region.index.dearest(1).get(0).tag()).isEqualTo(slow);
        while (region.gatherMore()) {
            region.settle(++steps, 0, 0);
        }
    }

    @Test
    void manyQueriesThatStartTogetherTakeTurns() {
        for (int key = 0; key < 1_000; key++) {
            putWithin(key, 1_000);
        }
        for (int i = 0; i < 40; i++) {
            region.watch(circle(100), ANYWHERE, false);
        }
        region.settle(0, 0, 1_000_000);
        assertThat(region.index.gathering()).isTrue();
        region.unwatch(39);
        region.watch(nearest(3), ANYWHERE, false);
        for (int snapshot = 1; region.gatherMore(); snapshot++) {
            assertThat(snapshot).isLessThan(10);
            putWithin(snapshot, 100_000);
            region.settle(snapshot, 0, 1_000_000);
        }
    }

    @Test
    void queriesThatMoveAShortWayNeedNoSearch() {
        for (int key = 0; key < 2_000; key++) {
            putWithin(key, 100_000);
        }
        List<Long> tags = IntStream.range(0, 100)
                .mapToObj(i -> region.move(region.watch(nearest(5), ANYWHERE, true), LON + 500 * i, LAT, ANYWHERE))
                .toList();
        region.settle(1);
        for (int i = 0; i < tags.size(); i++) {
            region.move(tags.get(i), LON + 500 * i, LAT + 5, ANYWHERE);
            putWithin(i, 100_000);
        }

        // A search is priced at over 2,000 ns, before it has read an object.
        region.settle(2, 0, 100 * 2_000);

        assertThat(region.subscribers.values()).allMatch(each -> each.complete);
    }

    @Test
    void aLargeGridIsFilledInStepsWhileObjectsChangeAndQueriesForRareTagsGoOn() {
        int objects = 140_000;
        for (int key = 0; key < objects; key++) {
            drive(key, key % 5_000 == 0 ? "rare" : "free");
        }
        long ahead = region.watch(lookAhead("free"), ANYWHERE, false);
        long rare = region.watch(lookAhead("rare"), ANYWHERE, false);
        int snapshot = 0;
        for (; region.gatherMore(); snapshot++) {
            for (int i = 0; i < 2_000; i++) {
                drive(random.nextInt(objects + 1_000), i % 2 == 0 ? "free" : "busy");
                region.remove(random.nextInt(objects));
            }
            region.settle(snapshot, 0, 0);
            assertThat(region.subscribers.get(rare).complete).isEqualTo(snapshot > 0);
        }
        assertThat(snapshot).isEqualTo(4);
        assertThat(members(ahead)).hasSize(5);
    }

    @Test
    void aRegionThatStoodByGivesAnAreaWhatHasChangedSinceASnapshotThatItRemembers() {
        for (long snapshot = 0; snapshot <= 3_000_000; snapshot += 500_000) {
            for (int i = 0; i < 500; i++) {
                putWithin(random.nextInt(2_000), 100_000);
                region.remove(random.nextInt(10_000));
            }
            region.settle(snapshot);
        }
        long recent = region.watch(square(50_000), ANYWHERE, true);
        long old = region.watch(square(50_000), ANYWHERE, true);
        assertThat(region.startFrom(recent, 1_000_000)).isTrue();
        assertThat(region.startFrom(old, 500_000)).isFalse();
        region.settle(3_000_000);
        assertThat(region.subscribers.get(recent).heldBefore).isPositive();
        assertThat(region.subscribers.get(old).heldBefore).as("after a reset").isNegative();
    }

    @Test
    void anAreaWithFewMatchesAmongManyChangesStartsAfreshRatherThanReadThemAll() {
        put(0, LON, LAT, "free");
        region.settle(1);
        for (int key = 1; key < 2_000; key++) {
            putWithin(key, 40_000);
        }
        region.settle(2);
        for (int key = 1; key < 2_000; key++) {
            putWithin(key, 40_000);
        }
        Filter free = Filter.newBuilder().addAll("free").build();
        long few = region.watch(square(50_000).toBuilder().setFilter(free).build(), ANYWHERE, true);
        long many = region.watch(square(50_000), ANYWHERE, true);
        region.startFrom(few, 2);
        region.startFrom(many, 2);
        region.settle(3);
        assertThat(region.subscribers.get(few).heldBefore).as("after a reset").isNegative();
        assertThat(region.subscribers.get(many).heldBefore).isPositive();
    }

    @Test
    void ridersInACrowdThatFailsTheirFiltersSoonCostNoMoreThanTheirAnswers() {
        for (int key = 0; key < 10_000; key++) {
            int spreadE7 = key < 7_000 ? 10_000 : 1_000_000;
            put(
                    key,
                    LON + random.nextInt(spreadE7),
                    LAT + random.nextInt(spreadE7),
                    key < 7_000 ? "busy" : "free",
                    "van");
        }
        List<IntFunction<Filter.Builder>> filters = List.of(
                i -> Filter.newBuilder().addAll("van").addAll("free"),
                i -> Filter.newBuilder().addNone("busy").addNone("own-" + i),
                i -> Filter.newBuilder().addAny("free").addAny("own-" + i));
        for (IntFunction<Filter.Builder> filter : filters) {
            long tag = 0;
            for (int i = 0; i < 12; i++) {
                tag = region.watch(
                        nearest(5).toBuilder().setFilter(filter.apply(i)).build(), 1e6 + i, false);
            }
            region.settle(0);
            assertThat(region.index.cost(region.subscribers.get(tag).handle).nanosPerSecond())
                    .isLessThan(30_000);
        }
    }

    @Test
    void ridersBesideAPileThatChangesItsTagsTogetherSearchAgain() {
        for (int key = 0; key < 3_000; key++) {
            put(key, LON + (key < 2_900 ? 0 : random.nextInt(9_000)), LAT, key < 2_900 ? "busy" : "free");
        }
        for (int i = 0; i < 50; i++) {
            Query.Builder query = nearest(1 + i % 7).toBuilder();
            query.getFilterBuilder().addAll("free");
            query.getNearestBuilder().setLat(52.5 + i * 1e-6);
            region.watch(query.build(), ANYWHERE, false);
        }
        region.settle(0);
        for (int snapshot = 1; snapshot < 10; snapshot++) {
            for (int key = snapshot % 3; key < 2_900; key += 3) {
                put(key, LON, LAT, snapshot % 6 < 3 ? "free" : "busy");
            }
            region.settle(snapshot);
        }
        assertThat(region.index.dearest(1).get(0).nanosPerSecond())
                .as("far less than judging each of 9,000 changes")
                .isLessThan(600_000);
    }

    @Test
    void whenATagTurnsCommonTheRidersThatFindNoTimeArePutOff() {
        for (int key = 0; key < 10; key++) {
            put(key, LON + 900_000 + key, LAT, "free");
        }
        for (int i = 0; i < 25; i++) {
            Query.Builder query = nearest(2).toBuilder();
            query.getNearestBuilder().setLat(52.5 + i * 1e-6);
            region.watch(query.build(), ANYWHERE, false);
        }
        region.settle(0);
        for (int key = 10; key < 20; key++) {
            putWithin(key, 9_000);
        }
        region.settle(1, 20_000, 0);
        assertThat(region.subscribers.values())
                .filteredOn(subscriber -> subscriber.complete)
                .hasSizeBetween(5, 15);
        region.settle(2);
        assertThat(region.subscribers.values()).allMatch(subscriber -> subscriber.complete);
    }

    @Test
    void aCrowdJustBeyondAFarRidersGuardCostsItLittle() {
        for (int key = 0; key < 10; key++) {
            put(key, LON, LAT + 130_000 + key);
        }
        int rider = region.subscribers.get(region.watch(nearest(1), ANYWHERE, false)).handle;
        for (int step = 0; step < 400; step++) {
            region.settle(step * 10_000L);
            for (int i = 0; i < 5; i++) {
                int key = 10 + (5 * step + i) % 300;
                put(key, LON + step % 7, LAT + 100_000 + 90 * key);
            }
        }
        assertThat(region.index.cost(rider).nanosPerSecond())
                .as("far less than judging 500 reports a second")
                .isLessThan(10_000);
    }

    @Test
    void queriesForMissingTagsHaveNoGridsUntilTheirTagsCome() {
        drive(0, "other");
        long[] riders = new long[20];
        for (int i = 0; i < riders.length; i++) {
            riders[i] = region.watch(lookAhead("plate-" + i % 10), ANYWHERE, false);
        }
        region.settle(0);
        assertThat(region.index.grids()).isZero();

        riders[3] = region.move(riders[3], LON + 500, LAT, ANYWHERE);
        region.settle(1);
        riders[3] = region.move(riders[3], LON + 900, LAT, ANYWHERE);
        drive(1, "plate-3");
        region.settle(2);
        assertThat(members(riders[3])).hasSize(1);
        assertThat(members(riders[13])).hasSize(1);
        assertThat(region.index.grids()).isEqualTo(Grid.SPEED_CLASSES);
    }

    @Test
    void aQueryThatNothingHitsDoesNotKeepAWideGridAlive() {
        for (int key = 0; key < 400; key++) {
            put(key, LON + 100 * key, LAT, key % 4 == 0 ? "free" : "busy");
        }
        long wide = region.watch(nearest(1).toBuilder().setAheadSeconds(30).build(), ANYWHERE, false);
        for (int i = 0; i < 60; i++) {
            region.watch(lookAhead("free").toBuilder().addExclude("nobody").build(), ANYWHERE, false);
        }
        region.settle(0);
        assertThat(region.index.grids()).isEqualTo(2 * Grid.SPEED_CLASSES);
        region.unwatch(wide);
        for (int second = 1; second < 10; second++) {
            region.settle(second * 1_000_000L);
        }
        assertThat(region.index.grids()).isEqualTo(Grid.SPEED_CLASSES);
    }

    @Test
    void theFirstQueryWithATagMakesNoGridOfAllObjects() {
        for (int key = 0; key < 400; key++) {
            drive(key, key % 4 == 0 ? "free" : "busy");
        }
        for (int i = 0; i < 60; i++) {
            region.watch(lookAhead("free").toBuilder().addExclude("nobody").build(), ANYWHERE, false);
        }
        region.settle(0);
        assertThat(region.index.grids()).isEqualTo(Grid.SPEED_CLASSES);
    }

    @Test
    void equalNearestQueriesShareTheirWorkUntilTheyMoveOrEnd() {
        for (int key = 0; key < 200; key++) {
            putWithin(key, 1_000);
        }
        for (int i = 0; i < 5; i++) {
            region.watch(nearest(3), ANYWHERE, false);
        }
        region.settle(0);
        assertThat(costs()).hasSize(1);
        assertThat(region.index.cost(0).bytes()).isLessThan(100);
        region.unwatch(0);
        long moved = region.move(2, LON + 500, LAT, ANYWHERE);
        putWithin(0, 0);
        region.settle(1);
        assertThat(costs()).hasSize(2);
        region.move(moved, LON, LAT, ANYWHERE);
        region.settle(2);
        assertThat(costs()).hasSize(1);
    }

    @Test
    void theDearestQueryIsTheOneWithTheMostWorkOfLate() {
        long small = region.watch(circle(5), ANYWHERE, true);
        long large = region.watch(circle(50), ANYWHERE, true);
        for (int snapshot = 0; snapshot < 3; snapshot++) {
            for (int key = 0; key < 500; key++) {
                putWithin(key, 3_000);
            }
            region.settle(snapshot);
        }
        assertThat(region.index.dearest(5))
                .extracting(cost -> cost.tag() & ~PartialSink.LEAN_MOVES)
                .containsExactly(large, small);
        region.settle(30_000_000);
        assertThat(region.index.dearest(1)).isEmpty();
        assertThat(region.index.queryNanosPerSecond()).isZero();
    }

    @Test
    void lookAheadWorksWithManyFiltersAndAfterALongPause() {
        long snapshot = 0;
        for (int round = 0; round < 3; round++) {
            for (int tag = 0; tag < 12; tag++) {
                for (int i = 0; i < 500; i++) {
                    drive(random.nextInt(2_000), "kind-" + random.nextInt(12));
                }
                long ahead = region.watch(lookAhead("kind-" + tag), ANYWHERE, false);
                region.settle(++snapshot);
                assertThat(members(ahead)).hasSize(5);
            }
            List.copyOf(region.subscribers.keySet()).forEach(region::unwatch);
            snapshot += Grids.LINGER_MICROS;
            region.settle(snapshot);
        }
    }

    @Test
    void aPileRanksByIdAsItGrowsAndScatters() {
        for (int k : new int[] {1, 5, 1_000}) {
            region.watch(nearest(k), ANYWHERE, false);
        }
        for (int snapshot = 0; snapshot < 12; snapshot++) {
            for (int i = 0; i < 1_500; i++) {
                putWithin(
                        random.nextInt(snapshot < 6 ? 4_000 : 4_000 - 300 * snapshot),
                        snapshot < 6 || i % 2 == 0 ? 0 : 500);
            }
            region.settle(snapshot);
        }
    }

    @Test
    void filtersWorkWithATagForEachObject() {
        int objects = 20_000;
        for (int key = 0; key < objects; key++) {
            int spreadE7 = key < objects - 6_000 ? 1_000_000 : 1_000;
            put(
                    key,
                    LON + random.nextInt(spreadE7),
                    LAT + random.nextInt(spreadE7),
                    key % 2 == 0 ? "even" : "odd",
                    "own-" + key);
        }
        region.watch(
                nearest(50).toBuilder()
                        .setFilter(Filter.newBuilder().addNone("odd"))
                        .build(),
                20,
                false);
        region.watch(
                nearest(5).toBuilder()
                        .setFilter(Filter.newBuilder().addAny("own-7").addAny("own-16000"))
                        .build(),
                ANYWHERE,
                false);
        region.settle(0);
        assertThat(members(0)).hasSize(50);
        assertThat(members(1)).hasSize(2);
    }

    @Test
    void filtersWhoseCommonTagsSeldomMeetFollowTheirFewMatches() {
        List<Filter> filters = List.of(
                Filter.newBuilder().addAll("van").addAll("cold").build(),
                Filter.newBuilder().addNone("van").addNone("cold").build(),
                Filter.newBuilder().addAll("van").addAny("cold").addAny("own-3").build());
        for (int snapshot = 0; snapshot < 30; snapshot++) {
            for (int i = 0; i < 1_000; i++) {
                int draw = random.nextInt(300);
                String own = "own-" + random.nextInt(snapshot < 15 ? 2 : 200);
                String[] tags = draw > 1 ? new String[] {draw % 2 == 0 ? "cold" : "van", own} : new String[] {own};
                put(
                        random.nextInt(3_000),
                        LON + random.nextInt(100_000),
                        LAT + random.nextInt(100_000),
                        draw == 0 ? new String[] {"cold", "van"} : tags);
            }
            Query query = nearest(random.nextInt(1, 12)).toBuilder()
                    .setFilter(filters.get(snapshot % 3))
                    .build();
            region.watch(query, ANYWHERE, false);
            if (snapshot >= 2 && snapshot < 20) {
                region.unwatch(snapshot - 2);
            }
            region.settle(snapshot);
        }
        assertThat(members(29)).isNotEmpty();
    }

    @Test
    void labelsThatComeAndGoAreForgotten() {
        for (int snapshot = 0; snapshot < 1_000; snapshot++) {
            put(snapshot % 3, LON, LAT, "ride-" + snapshot);
            put(snapshot % 3, LON, LAT, "trip-" + snapshot);
            long tag = region.watch(
                    nearest(1).toBuilder()
                            .setFilter(Filter.newBuilder().addAll("for-" + snapshot))
                            .build(),
                    ANYWHERE,
                    false);
            region.settle(snapshot);
            region.unwatch(tag);
        }
        region.settle(Grids.LINGER_MICROS + 1_000);
        assertThat(region.index.labels()).as("three sets and their three tags").isEqualTo(6);
    }

    @Test
    void aSampleShowsWhereTheObjectsAndTheQueriesAre() {
        for (int key = 0; key < 5_000; key++) {
            put(key, key < 1_000 ? LON : LON + 10_000, LAT);
        }
        region.watch(nearest(1), ANYWHERE, false);
        region.settle(1);
        List<Integer> objectLons = new ArrayList<>();
        List<Integer> queryLons = new ArrayList<>();
        region.index.sample(200, new PlaceSink() {
            @Override
            public void object(int lonE7, int latE7) {
                objectLons.add(lonE7);
            }

            @Override
            public void query(int lonE7, int latE7, double reachMeters, double weight) {
                queryLons.add(lonE7);
            }
        });
        assertThat(objectLons).hasSizeBetween(150, 250);
        assertThat(objectLons).filteredOn(lon -> lon == LON).hasSizeBetween(20, 60);
        assertThat(queryLons).containsExactly(LON);
    }

    @Test
    void aQueryThatIsCentredOutsideTheBoxIsAGuest() {
        var east = new CheckedRegion(new Box(LON + 1, LAT - 1_000, LON + 1_000, LAT + 1_000));
        long guest = east.watch(nearest(1), ANYWHERE, false);
        region.watch(nearest(1), ANYWHERE, false);
        assertThat(east.index.guestQueries()).isOne();
        assertThat(region.index.guestQueries()).isZero();
        east.unwatch(guest);
        assertThat(east.index.guestQueries()).isZero();
    }

    @Test
    void aReportWithoutAnIdForAnUnknownObjectStopsTheNode() {
        assertThatIllegalStateException()
                .isThrownBy(() -> region.index.put(Report.still(7, LON, LAT, 1).toState(false, true)))
                .withMessageContaining("Object 7");
    }

    /** The different figures for memory, which those who share a query divide evenly. */
    private List<Long> costs() {
        return region.index.largest(10).stream()
                .map(QueryCost::bytes)
                .distinct()
                .toList();
    }

    private void put(int key, int lonE7, int latE7, String... tags) {
        region.put(Report.still(key, lonE7, latE7, ++seq, tags), true);
    }

    private void putWithin(int key, int spreadE7) {
        put(key, LON + random.nextInt(-spreadE7, spreadE7 + 1), LAT + random.nextInt(-spreadE7, spreadE7 + 1));
    }

    private void drive(int key, String tag) {
        region.put(
                new Report(
                        key,
                        "car-" + key,
                        LON + random.nextInt(-300_000, 300_000),
                        LAT + random.nextInt(-300_000, 300_000),
                        random.nextInt(40_000_000),
                        random.nextInt(-1_800_000_000, 1_800_000_000),
                        ++seq,
                        0,
                        ObjectState.NEVER,
                        List.of(tag),
                        List.of()),
                true);
    }

    private static Query lookAhead(String tag) {
        return nearest(5).toBuilder()
                .setFilter(Filter.newBuilder().addAll(tag))
                .setAheadSeconds(30)
                .build();
    }

    private Report moving(int key, int latE7, int speedMicros, long reported, long expires) {
        return new Report(key, "car", LON, latE7, speedMicros, 0, ++seq, reported, expires, List.of(), List.of());
    }

    private List<Member> members(long tag) {
        return region.subscribers.get(tag).members.ranked();
    }

    private static Query nearest(int k) {
        return Query.newBuilder()
                .setNearest(Nearest.newBuilder().setLon(13.4).setLat(52.5).setK(k))
                .build();
    }

    private static Query square(int halfSideE7) {
        Query.Builder query = Query.newBuilder();
        var ring = query.getWithinBuilder().addPolygonsBuilder().addRingsBuilder();
        for (int corner = 0; corner < 5; corner++) {
            ring.addLonLat((LON + (corner / 2 % 2 == 0 ? -halfSideE7 : halfSideE7)) / 1e7);
            ring.addLonLat((LAT + ((corner + 1) / 2 % 2 == 0 ? -halfSideE7 : halfSideE7)) / 1e7);
        }
        return query.build();
    }

    private static Query circle(double meters) {
        return Query.newBuilder()
                .setCircle(Circle.newBuilder().setLon(13.4).setLat(52.5).setMeters(meters))
                .build();
    }
}
