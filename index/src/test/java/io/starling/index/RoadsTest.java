package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.api.v1.Road;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Place;
import io.starling.roads.Metric;
import io.starling.roads.Profile;
import io.starling.roads.plain.Town;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoadsTest {
    private static final double ANY_REACH = Double.POSITIVE_INFINITY;

    /** Each test has its own, since a map shares its trees. */
    private final Town large = new Town(1, Profile.CAR, 134_000_000, 525_000_000, 50, 6_000);

    private long snapshot = 1_000_000;

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void resultsFollowObjectsThatMoveTurnAndPileUp(long seed) {
        Town town = Town.ofCars(seed);
        var roads = new ByRoad(town);
        var region = new CheckedRegion(Box.GLOBE);
        if (seed > 6) {
            region.helpers = new RealHelpers(region, seed);
        }
        var random = new SplittableRandom(seed);
        long depot = town.somePlace(random);
        List<Long> tags = new ArrayList<>();
        for (int round = 0; round < 50; round++) {
            for (int i = 0; i < (round == 0 ? 150 : 12); i++) {
                int key = random.nextInt(150);
                Report old = region.fleet.get(key);
                long place = key < 75 && seed % 2 == 0 ? depot : town.somePlace(random);
                if (old != null && random.nextInt(20) == 0) {
                    region.remove(key);
                } else if (old != null && random.nextBoolean()) {
                    region.put(report(key, Place.of(old.lonE7(), old.latE7()), old.tags(), random), true);
                } else {
                    List<String> labels =
                            List.of(random.nextInt(30) == 0 ? "rare" : random.nextBoolean() ? "free" : "busy");
                    region.put(report(key, place, labels, random), true);
                }
            }
            while (tags.size() < 45) {
                long rider = random.nextInt(4) == 0 ? depot : town.somePlace(random);
                Query.Builder query =
                        query(town, rider, 1 + random.nextInt(6), random.nextInt(2), random.nextDouble(1800));
                switch (random.nextInt(5)) {
                    case 0 -> query.getFilterBuilder().addAll("free");
                    case 1 -> query.getFilterBuilder().addAll("rare");
                    case 2 ->
                        query.addExclude("object-" + random.nextInt(150))
                                .getFilterBuilder()
                                .addAny("free")
                                .addAny("rare");
                    default -> {}
                }
                if (seed > 8) {
                    askFurther(query, town.somePlace(random), random);
                }
                tags.add(region.watch(
                        query.build(), random.nextInt(4) == 0 ? random.nextDouble(3000) : ANY_REACH, roads));
            }
            long rider = town.somePlace(random);
            tags.add(region.move(tags.remove(random.nextInt(40)), Place.lon(rider), Place.lat(rider), ANY_REACH));
            region.unwatch(tags.remove(random.nextInt(40)));
            long nanos = round % 5 == 4 ? 20_000 : CheckedRegion.AMPLE_NANOS;
            region.settle(snapshot += 8_000, nanos, nanos);
        }
        assertThat(region.subscribers.values()).anyMatch(each -> each.count > 1 && each.changes > 3);
    }

    @Test
    void aShortageIsSearchedInSlicesBehindOtherQueries() {
        var region = new CheckedRegion(Box.GLOBE);
        var roads = new ByRoad(large);
        placeOneCarFarOff(region);
        long dear = region.watch(query(large, corner(100), 5, 0, 1800).build(), ANY_REACH, roads);
        while (region.index.largest(1).get(0).bytes() < 20_000) {
            region.settle(snapshot, 100_000, 100_000);
        }

        long cheap = region.watch(
                query(large, corner(large.streets.size() - 100), 1, 0, 1800).build(), ANY_REACH, roads);
        region.settle(snapshot, 100_000, 100_000);
        assertThat(region.subscribers.get(cheap).complete).isTrue();
        assertThat(region.subscribers.get(dear).changes).isZero();

        while (region.index.gathering()) {
            region.settle(snapshot, 100_000, 100_000);
        }
        assertThat(region.subscribers.get(dear).count).isOne();
        assertThat(region.index.largest(1).get(0).bytes()).isGreaterThan(50_000);
    }

    @Test
    void aFloodOfDearQueriesDelaysNoCheaperOneAndSomeOfItIsAnswered() {
        var region = new CheckedRegion(Box.GLOBE);
        var roads = new ByRoad(large);
        placeOneCarFarOff(region);
        long near = corner(700);
        region.put(Report.still(2, Place.lon(near), Place.lat(near), 1, "free"), false);
        Query.Builder dear = query(large, corner(100), 5, 0, 1800);
        dear.getFilterBuilder().addNone("free");
        Query.Builder middling = query(large, corner(100), 1, 0, 1800);
        middling.getFilterBuilder().addAll("free");
        List<Long> cheaper = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            for (int i = 0; i < 20; i++) {
                region.watch(dear.build(), ANY_REACH, roads);
            }
            if (round >= 25) {
                cheaper.add(region.watch(middling.build(), ANY_REACH, roads));
            }
            region.settle(snapshot += 8_000, 1_000_000, 1_000_000);
            assertThat(cheaper).allMatch(tag -> region.subscribers.get(tag).count == 1);
        }
        assertThat(region.index
                        .cost(region.subscribers.get(cheaper.get(0)).handle)
                        .bytes())
                .isGreaterThan(10_000);
        assertThat(region.subscribers.values())
                .filteredOn(each -> each.complete)
                .hasSizeGreaterThan(cheaper.size() + 3);
    }

    @Test
    void aRegionTakesTheTreeThatAnotherOfItsNodeHasGrownAndGrowsOnlyACopy() {
        var roads = new ByRoad(large);
        Query query = query(large, corner(101), 5, 0, 1800).build();
        var first = new CheckedRegion(Box.GLOBE);
        long halfway = corner(large.streets.size() / 2);
        first.put(Report.still(1, Place.lon(halfway), Place.lat(halfway), 1), false);
        long grown = first.watch(query, ANY_REACH, roads);
        first.settle(snapshot);
        long bytes = first.index.largest(1).get(0).bytes();

        var second = new CheckedRegion(Box.GLOBE);
        second.put(Report.still(1, Place.lon(halfway), Place.lat(halfway), 1), false);
        long taken = second.watch(query, ANY_REACH, roads);
        second.settle(snapshot, 100_000, 100_000);
        assertThat(second.subscribers.get(taken).count).isOne();

        long far = corner(large.streets.size() - 100);
        second.put(Report.still(2, Place.lon(far), Place.lat(far), 1), false);
        second.settle(snapshot += 8_000);
        assertThat(second.subscribers.get(taken).count).isEqualTo(2);
        assertThat(large.map
                        .trees
                        .find(new Metric(large.map, query.getNearest().getRoad()), corner(101))
                        .bytes())
                .isGreaterThan(bytes);

        first.unwatch(grown);
        second.unwatch(taken);
        assertThat(large.map.trees.find(new Metric(large.map, query.getNearest().getRoad()), corner(101)))
                .isNull();
    }

    @Test
    void aRegionWithoutMatchesGrowsNoTree() {
        var region = new CheckedRegion(Box.GLOBE);
        placeOneCarFarOff(region);
        Query.Builder query = query(large, corner(100), 5, 0, 1800).addExclude("object-1");
        region.watch(query.build(), ANY_REACH, new ByRoad(large));
        region.settle(snapshot);
        assertThat(region.index.largest(1).get(0).bytes()).isLessThan(2_000);
    }

    @Test
    void aTreeWithoutRoomIsRefusedAndGivenBack() {
        var room = new SmallRoom(100_000);
        var region = new CheckedRegion(Box.GLOBE, room);
        placeOneCarFarOff(region);
        region.watch(query(large, corner(100), 5, 0, 1800).build(), ANY_REACH, new ByRoad(large));
        region.settle(snapshot);
        assertThat(region.refusals).isOne();
        assertThat(room.mostUsedBytes).isLessThan(100_000);
        assertThat(room.usedBytes).isLessThan(40_000);
    }

    private static void askFurther(Query.Builder query, long place, SplittableRandom random) {
        if (random.nextBoolean()) {
            query.getFilterBuilder().setMaxAgeSeconds(random.nextInt(10, 200) / 1000.0);
        }
        if (random.nextBoolean()) {
            double lon = Degrees.fromE7(Place.lon(place));
            double lat = Degrees.fromE7(Place.lat(place));
            query.getNearestBuilder()
                    .getWithinBuilder()
                    .addPolygonsBuilder()
                    .addRingsBuilder()
                    .addAllLonLat(List.of(lon, lat - 0.1, lon + 0.1, lat, lon, lat + 0.1, lon, lat - 0.1));
        }
    }

    private void placeOneCarFarOff(CheckedRegion region) {
        long place = corner(large.streets.size() - 100);
        region.put(Report.still(1, Place.lon(place), Place.lat(place), 1), false);
    }

    private long corner(int street) {
        return large.streets.get(street).places()[0];
    }

    private Report report(int key, long place, List<String> tags, SplittableRandom random) {
        int heading = random.nextInt(9) == 0 ? ObjectState.NO_HEADING : random.nextInt(-1_800_000_000, 1_800_000_000);
        int speed = random.nextInt(1_000_000, 9_000_000);
        return new Report(
                key,
                "object-" + key,
                Place.lon(place),
                Place.lat(place),
                speed,
                heading,
                snapshot,
                snapshot,
                ObjectState.NEVER,
                tags,
                List.of());
    }

    private static Query.Builder query(Town town, long rider, int k, int by, double max) {
        Road road = Road.newBuilder().setByValue(by).setMax(max).build();
        var metric = new Metric(town.map, road);
        Query.Builder query = Query.newBuilder();
        query.getNearestBuilder()
                .setLon(Place.lon(rider) / 1e7)
                .setLat(Place.lat(rider) / 1e7)
                .setK(k)
                .setRoad(road)
                .setMaxMeters(metric.mostSpan());
        return query;
    }
}
