package io.starling.cluster.queries.plans;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SurroundingsTest {
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void missesNoBoxWithinItsDistanceAndTakesFewBeyond(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int i = 0; i < 100_000; i++) {
            Box box = anyBox(random);
            int lonE7 = anyCoordinate(random, Box.GLOBE.east());
            int latE7 = anyCoordinate(random, Box.GLOBE.north());
            double meters = Sphere.leastMeters(lonE7, latE7, box);

            assertThat(new Surroundings(lonE7, latE7, meters + 0.001).test(box)).isTrue();
            if (meters > 2 && meters < 500_000 && Math.abs(latE7) < 600_000_000) {
                assertThat(new Surroundings(lonE7, latE7, meters * 0.9 - 1).test(box))
                        .isFalse();
            }
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void noPlaceOutsideABoxIsNearerThanItSays(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int i = 0; i < 100_000; i++) {
            Box box = anyBox(random);
            int lonE7 = (int) random.nextLong(box.west(), box.east() + 1L);
            int latE7 = (int) random.nextLong(box.south(), box.north() + 1L);
            Box all = Box.GLOBE;
            double[][] outside = {
                {all.west(), all.south(), box.west() - 1, all.north()},
                {box.east() + 1, all.south(), all.east(), all.north()},
                {all.west(), all.south(), all.east(), box.south() - 1},
                {all.west(), box.north() + 1, all.east(), all.north()}
            };
            for (double[] strip : outside) {
                if (strip[0] <= strip[2] && strip[1] <= strip[3]) {
                    assertThat(Surroundings.metersInside(box, lonE7, latE7))
                            .isLessThan(Sphere.leastMeters(lonE7, latE7, strip[0], strip[1], strip[2], strip[3]));
                }
            }
        }
    }

    private static Box anyBox(SplittableRandom random) {
        int[] lons = {anyCoordinate(random, Box.GLOBE.east()), anyCoordinate(random, Box.GLOBE.east())};
        int[] lats = {anyCoordinate(random, Box.GLOBE.north()), anyCoordinate(random, Box.GLOBE.north())};
        Arrays.sort(lons);
        Arrays.sort(lats);
        return new Box(lons[0], lats[0], lons[1], lats[1]);
    }

    /** Often near an end or the middle of its range, at any scale. */
    private static int anyCoordinate(SplittableRandom random, int most) {
        int offset = random.nextInt(most) >> random.nextInt(32);
        return (random.nextBoolean() ? offset : most - offset) * (random.nextBoolean() ? 1 : -1);
    }
}
