package io.starling.roads;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Road;
import io.starling.model.ObjectState;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import io.starling.roads.plain.RoadOracle;
import io.starling.roads.plain.Town;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreeTest {
    @ParameterizedTest(name = "seed {0}")
    @CsvSource({
        "1, CAR, 134000000, 525000000, 17000",
        "2, CAR, -512000000, -300000000, 4000",
        "3, CAR, -100000, -100000, 60000",
        "4, BIKE, 156000000, 782000000, 30000",
        "5, FOOT, 1799000000, -170000000, 9000"
    })
    void costsAreTheOraclesAndLieWithinTheirRingAndSpan(long seed, Profile profile, int west, int south, int block) {
        var town = new Town(seed, profile, west, south, 10, block);
        var oracle = new RoadOracle(town.roads);
        var snapper = new Snapper(town.map);
        var random = new SplittableRandom(seed);
        int reached = 0;
        for (int trip = 0; trip < 100; trip++) {
            Road.By by = trip % 2 == 0 ? Road.By.SECONDS : Road.By.METERS;
            var metric = new Metric(
                    town.map,
                    Road.newBuilder().setBy(by).setMax(random.nextDouble(1800)).build());
            long rider = town.somePlace(random);
            var tree = new Tree(metric, snapper, Place.lon(rider), Place.lat(rider));
            while (tree.known() < metric.most) {
                tree.grow(1 + random.nextInt(20));
            }
            assertThat(tree.span(metric.most)).isLessThan(metric.mostSpan());
            for (int ring = 0; ring + 1 < tree.rings(); ring++) {
                assertThat(tree.span(tree.bound(ring))).isLessThan(tree.span(tree.bound(ring) + 1));
            }
            assertThat(snapper.ofRider(Place.lon(rider), Place.lat(rider)).length == 0)
                    .isEqualTo(oracle.isOffRoad(rider));
            RoadOracle.Rider backwards = oracle.rider(rider, by, metric.most);
            for (int car = 0; car < 200; car++) {
                long place = car == 0 ? rider : town.somePlace(random);
                int speed = random.nextInt(-1_000_000, 9_000_000);
                int heading = car % 7 == 0 ? ObjectState.NO_HEADING : random.nextInt(-1_800_000_000, 1_800_000_000);
                long snap = snapper.ofObject(Place.lon(place), Place.lat(place), speed, heading);
                int cost = snap == Snap.NONE ? Metric.FAR : tree.cost(snap);
                long wanted = oracle.cost(place, speed, heading, rider, by).orElse(Metric.FAR);
                assertThat(cost).as("trip %d, car %d", trip, car).isEqualTo(wanted > metric.most ? Metric.FAR : wanted);
                assertThat(backwards.cost(place, speed, heading).orElse(Metric.FAR))
                        .isEqualTo(cost);
                if (cost != Metric.FAR) {
                    reached++;
                    double meters =
                            Sphere.meters(Place.lon(rider), Place.lat(rider), Place.lon(place), Place.lat(place));
                    assertThat(meters).isLessThan(tree.span(cost));
                    assertThat(meters).isLessThan(backwards.reachMeters());
                    assertThat(Spans.cost(tree.span(cost))).isEqualTo(cost);
                    assertThat(tree.span(cost)).isGreaterThan(cost == 0 ? Spans.LEAST : tree.span(cost - 1));
                }
            }
        }
        assertThat(reached).isGreaterThan(500);
    }
}
