package io.starling.model.geo;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Area;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CourseTest {
    private static final int MERIDIAN = 1_800_000_000;
    private static final int POLE = 900_000_000;

    @Test
    void aCircleOfAnySizeIsMetToAMillimetre() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 3000; i++) {
            long centre = Place.of(nearEitherEnd(random, MERIDIAN), nearEitherEnd(random, POLE));
            long about =
                    i % 10 > 0 ? centre : Place.of(wrap((double) Place.lon(centre) + MERIDIAN), -Place.lat(centre));
            double reach = Math.pow(10, random.nextDouble(2, 9.3));
            var course = new Course(near(random, about, reach), near(random, about, reach));
            double least = leastMeters(course, centre);

            assertThat(course.comesWithin(Place.lon(centre), Place.lat(centre), least + 0.001))
                    .as("case %d", i)
                    .isTrue();
            assertThat(least > 0.001 && course.comesWithin(Place.lon(centre), Place.lat(centre), least - 0.001))
                    .as("case %d", i)
                    .isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void aCourseIsNotBentAtThe180thMeridian(int side) {
        // It passes the meridian at a latitude of half a unit.
        var course = new Course(Place.of(side * (MERIDIAN - 1000), 0), Place.of(-side * (MERIDIAN - 1000), 1));

        assertThat(triangle(side * 179.99995, 0, -0.001).hasEdgeAcross(course)).isFalse();
        assertThat(triangle(side * 179.99995, 1e-7, -0.001).hasEdgeAcross(course))
                .isTrue();
        assertThat(triangle(-side * 179.99995, 0, 0.001).hasEdgeAcross(course)).isTrue();
        assertThat(triangle(-side * 179.99995, 1e-7, 0.001).hasEdgeAcross(course))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {MERIDIAN, -MERIDIAN})
    void aCourseAlongThatMeridianMeetsBothSides(int endLon) {
        var course = new Course(Place.of(MERIDIAN, -100), Place.of(endLon, 100));

        assertThat(ring(180, 0, 179, 1, 179, -1).hasEdgeAcross(course)).isTrue();
        assertThat(ring(-180, 0, -179, 1, -179, -1).hasEdgeAcross(course)).isTrue();
        assertThat(ring(-180, 1, -179, 1, -179, -1).hasEdgeAcross(course)).isFalse();
    }

    private static Polygons triangle(double lon, double tipLat, double baseLat) {
        return ring(lon, tipLat, lon - 1e-5, baseLat, lon + 1e-5, baseLat);
    }

    private static Polygons ring(double... at) {
        var area = Area.newBuilder();
        area.addPolygonsBuilder()
                .addRingsBuilder()
                .addAllLonLat(List.of(at[0], at[1], at[2], at[3], at[4], at[5], at[0], at[1]));
        return Polygons.of(area.build());
    }

    /** Samples the course, and then ever more finely around the nearest sample. */
    private static double leastMeters(Course course, long centre) {
        double east = wrap((double) Place.lon(course.end()) - Place.lon(course.start()));
        double north = (double) Place.lat(course.end()) - Place.lat(course.start());
        DoubleUnaryOperator meters = share -> Sphere.meters(
                Place.lon(centre),
                Place.lat(centre),
                Math.IEEEremainder(Place.lon(course.start()) + share * east, 2.0 * MERIDIAN),
                Place.lat(course.start()) + share * north);
        double best = 0;
        for (double step = 1e-3; step > 1e-16; step /= 500) {
            double around = best;
            for (int i = -1000; i <= 1000; i++) {
                double share = Math.max(0, Math.min(1, around + i * step));
                best = meters.applyAsDouble(share) < meters.applyAsDouble(best) ? share : best;
            }
        }
        return meters.applyAsDouble(best);
    }

    private static int nearEitherEnd(SplittableRandom random, int end) {
        return (random.nextBoolean() ? 1 : -1) * (end - (int) (end * Math.pow(random.nextDouble(), 4)));
    }

    private static long near(SplittableRandom random, long place, double reach) {
        return Place.of(wrap(Place.lon(place) + random.nextDouble(-reach, reach)), (int)
                Math.max(-POLE, Math.min(POLE, Place.lat(place) + random.nextDouble(-reach, reach))));
    }

    private static int wrap(double lonE7) {
        return (int) Math.IEEEremainder(lonE7, 2.0 * MERIDIAN);
    }
}
