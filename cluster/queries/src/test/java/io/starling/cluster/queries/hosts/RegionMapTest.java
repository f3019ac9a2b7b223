package io.starling.cluster.queries.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Query;
import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.queries.limits.Commons;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.timeline.Timeline;
import io.starling.model.geo.Box;
import io.starling.model.geo.Footprint;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RegionMapTest {
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void findsWhatAScanFindsAndRefusesHoles(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Box> boxes = new ArrayList<>(List.of(Box.GLOBE));
        while (boxes.size() < 2000) {
            Box box = boxes.remove(random.nextInt(boxes.size()));
            boolean byLongitude = random.nextBoolean();
            int first = byLongitude ? box.west() : box.south();
            int last = byLongitude ? box.east() : box.north();
            if (first == last) {
                boxes.add(box);
            } else {
                int line = random.nextInt(first, last) + 1;
                boxes.add(Boxes.below(box, byLongitude, line));
                boxes.add(Boxes.from(box, byLongitude, line));
            }
        }
        List<Box> holes = boxes.subList(0, 100);
        List<Box> serving = boxes.subList(100, boxes.size());
        RegionMap map = mapOf(serving);
        for (int i = 0; i < 500; i++) {
            Footprint footprint =
                    circle(random.nextDouble(-180, 180), random.nextDouble(-90, 90), random.nextInt(900_000));
            List<Box> expected = holes.stream().anyMatch(hole -> footprint.touches(hole, 0))
                    ? List.of()
                    : serving.stream().filter(box -> footprint.touches(box, 0)).toList();
            assertThat(tile(map, footprint).stream().map(Twins::box)).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @Test
    void regionsThatOverlapAreNotUsedWhereTheyDo() {
        RegionMap map = mapOf(List.of(Box.GLOBE, Boxes.from(Box.GLOBE, true, 0)));
        assertThat(tile(map, circle(-10, 0, 100))).hasSize(1);
        assertThat(tile(map, circle(10, 0, 100))).isEmpty();
    }

    private static List<Twins> tile(RegionMap map, Footprint footprint) {
        return map.tile(box -> footprint.touches(box, 0));
    }

    private static Footprint circle(double lon, double lat, double meters) {
        return Footprint.of(Query.newBuilder()
                .setCircle(Circle.newBuilder().setLon(lon).setLat(lat).setMeters(meters))
                .build());
    }

    private static RegionMap mapOf(List<Box> boxes) {
        SimNode node = new World(1).node("gateway").boot();
        node.spawn(Address.QUERIES, env -> (from, message) -> {});
        Env env = node.env(Address.QUERIES);
        HostLink link = new HostLink(
                env,
                new Timeline(env, new Accounts()),
                new Address("host", Address.FIRST_HOST),
                1,
                1,
                Commons.among(1, 0).get(0));
        List<Route> routes = new ArrayList<>();
        boxes.forEach(box -> routes.add(new Route(routes.size(), box, link, 0)));
        return new RegionMap(routes);
    }
}
