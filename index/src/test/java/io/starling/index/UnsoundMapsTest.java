package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.starling.api.v1.Query;
import io.starling.api.v1.Road;
import io.starling.model.BadInput;
import io.starling.model.geo.Box;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import io.starling.roads.Chart;
import io.starling.roads.MapBuilder;
import io.starling.roads.Metric;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import io.starling.roads.Snap;
import io.starling.roads.Snapper;
import io.starling.roads.Tree;
import io.starling.roads.plain.RoadOracle;
import io.starling.roads.plain.Town;
import java.util.HashMap;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of maps that were altered, and given a new hash. */
class UnsoundMapsTest {
    private static final int CARS = 40;

    @Test
    void eachIsRefusedOrAnswersAsAFullScanDoes() {
        var town = new Town(1, Profile.CAR, 134_000_000, 525_000_000, 3, 12_000);
        var random = new SplittableRandom(1);
        int size = new MapWords(town.map).words.limit();
        int opened = 0;
        for (int at = MapWords.HASHED_FROM; at < size; at++) {
            int was = new MapWords(town.map).words.get(at);
            int near = new MapWords(town.map).words.get(Math.min(size - 1, at + random.nextInt(1, 9)));
            for (int value : new int[] {0, was - 1, was + 1, was / 2, was + 5_000, near}) {
                var altered = new MapWords(town.map);
                altered.words.put(at, value);
                RoadMap map;
                try {
                    map = altered.open();
                } catch (BadInput refused) {
                    continue;
                }
                if (value != was) {
                    opened++;
                    assertThatCode(() -> drive(town, new ByRoad(map, new RoadOracle(altered.streets())), 2, random))
                            .as("word %d is %d, and was %d", at, value, was)
                            .doesNotThrowAnyException();
                }
            }
        }
        assertThat(opened).as("other speeds and turns make sound maps").isGreaterThan(100);
    }

    /** A way that is shorter than the great circle counts as none, since its query would not hear of the object again. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4})
    void evenPastTheInspectionNoResultKeepsAnObjectThatHasGone(long seed) {
        Town town = Town.ofCars(seed);
        var random = new SplittableRandom(seed);
        var altered = new MapWords(town.map);
        RoadMap map = altered.open();
        for (int i = 0; i < 40; i++) {
            int other = altered.words.get(altered.turn(random.nextInt(altered.turns())));
            altered.words.put(altered.turn(random.nextInt(altered.turns())), other);
        }
        var snapper = new Snapper(map);
        ByRoad.Costs costs = (report, rider, by, tree) -> {
            long snap = snapper.ofObject(report.lonE7(), report.latE7(), report.speedMicros(), report.headingE7());
            int cost = snap == Snap.NONE ? Metric.FAR : tree.cost(snap);
            double meters = Sphere.meters(Place.lon(rider), Place.lat(rider), report.lonE7(), report.latE7());
            return cost == Metric.FAR || tree.span(cost) < meters ? OptionalLong.empty() : OptionalLong.of(cost);
        };
        drive(town, new ByRoad(map, costs, new HashMap<>()), 30, random);
    }

    @Test
    void aRiderAmidVeryManyRoadsThatAreEquallyNearHasThemAll() {
        var builder = new MapBuilder(Profile.CAR);
        int latE7 = 600_000_000;
        int roads = 0;
        Set<Long> cells = new HashSet<>();
        // A circle of this radius has 180 whole places, and here a degree is half as wide as it is high.
        for (int east = -16_575; east <= 16_575; east++) {
            double north = Math.sqrt(16_575.0 * 16_575 - (double) east * east);
            for (int side = -1; side <= 1 && north == Math.rint(north); side += 2) {
                long place = Place.of(2 * east, latE7 + side * (int) north);
                boolean isFree = cells.add(Place.of(Place.lon(place) >> 13, Place.lat(place) >> 13));
                for (int i = 0; isFree && i < 4_000; i++, roads++) {
                    builder.addEdge(new long[] {place, place}, 100_000, 0, true);
                }
            }
        }
        RoadMap map = builder.build();
        var snapper = new Snapper(map);
        assertThat(snapper.ofRider(0, latE7).length).isEqualTo(roads).isGreaterThan(1 << 16);

        var metric = new Metric(map, Road.newBuilder().setMax(1800).build());
        var tree = new Tree(metric, snapper, 0, latE7);
        while (tree.known() < metric.most) {
            tree.grow(100);
        }
        long snap = snapper.ofObject(-2 * 16_575, latE7, 0, 0);
        Chart kept = new Chart(metric).open(metric, tree.keep(tree.rings(), new long[0]));
        assertThat(kept.cost(snap)).isEqualTo(tree.cost(snap)).isLessThan(Metric.FAR);
    }

    /** The region checks every result after each round. */
    private static void drive(Town town, ByRoad roads, int rounds, SplittableRandom random) {
        var region = new CheckedRegion(Box.GLOBE);
        for (int i = 0; i < 4 + rounds; i++) {
            long rider = town.somePlace(random);
            Road road = Road.newBuilder().setByValue(i % 2).setMax(1800).build();
            Query.Builder query = Query.newBuilder();
            query.getNearestBuilder()
                    .setLon(Place.lon(rider) / 1e7)
                    .setLat(Place.lat(rider) / 1e7)
                    .setK(i % 3 == 0 ? CARS : 2)
                    .setRoad(road)
                    .setMaxMeters(new Metric(roads.map(), road).mostSpan());
            region.watch(query.build(), Double.POSITIVE_INFINITY, roads);
        }
        for (int round = 1; round <= rounds; round++) {
            for (int key = 0; key < CARS; key++) {
                long place = town.somePlace(random);
                if (!region.fleet.containsKey(key)) {
                    region.put(Report.still(key, Place.lon(place), Place.lat(place), round), false);
                } else if (random.nextInt(4) == 0) {
                    region.remove(key);
                }
            }
            region.settle(1_000_000 + 8_000L * round);
        }
    }
}
