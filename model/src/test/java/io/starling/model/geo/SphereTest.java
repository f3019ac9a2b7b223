package io.starling.model.geo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares with vector arithmetic on the library's trigonometry. */
class SphereTest {
    private static final int TRIALS = 50_000;

    private final Random random = new Random(1);

    @Test
    void distancesAreRightFromCentimetresToTheAntipode() {
        for (int i = 0; i < TRIALS; i++) {
            int lon = lon();
            int lat = lat();
            boolean antipodal = random.nextBoolean();
            int otherLon = wrap((antipodal ? 1_800_000_000L : 0) + lon + offset());
            int otherLat = clamp((antipodal ? -lat : lat) + offset());
            assertThat(Sphere.meters(lon, lat, otherLon, otherLat))
                    .isCloseTo(between(vector(lon, lat), vector(otherLon, otherLat)), within(1e-6));
        }
    }

    @Test
    void onePlaceWrittenInTwoWaysIsAtOneDistance() {
        for (int i = 0; i < TRIALS; i++) {
            int lon = lon();
            int lat = lat();
            int otherLat = lat();
            assertThat(Sphere.meters(lon, lat, 1_800_000_000, otherLat))
                    .isEqualTo(Sphere.meters(lon, lat, -1_800_000_000, otherLat));
            assertThat(Sphere.meters(lon, lat, lon(), 900_000_000))
                    .isEqualTo(Sphere.meters(lon, lat, lon(), 900_000_000));
        }
    }

    @Test
    void noPlaceInABoxIsNearerThanItsLeastDistance() {
        for (int i = 0; i < TRIALS / 10; i++) {
            int lon = lon();
            int lat = lat();
            int west = wrap(lon + offset());
            int south = clamp(lat + offset());
            Box box = new Box(
                    west,
                    south,
                    (int) Math.min(1_800_000_000, west + Math.abs(offset())),
                    clamp(south + Math.abs(offset())));
            double nearest = Sphere.meters(
                    lon, lat, Math.max(west, Math.min(box.east(), lon)), Math.max(south, Math.min(box.north(), lat)));
            double stepE7 = (box.north() - south) / 64.0;
            for (int step = 0; step <= 64; step++) {
                nearest = Math.min(nearest, Sphere.meters(lon, lat, west, south + step * stepE7));
                nearest = Math.min(nearest, Sphere.meters(lon, lat, box.east(), south + step * stepE7));
            }
            assertThat(Sphere.leastMeters(lon, lat, box))
                    .isBetween(nearest - stepE7 * Sphere.METERS_PER_E7 - 1e-3, nearest);
        }
    }

    @Test
    void aProjectionFollowsTheGreatCircleAndStaysWithinItsReach() {
        Projection end = new Projection();
        for (int i = 0; i < TRIALS; i++) {
            int lon = lon();
            int lat = lat();
            int heading = lon();
            double meters = 8_400 * Math.pow(random.nextDouble(), 4);
            end.travel(lon, lat, heading, meters);
            double[] start = vector(lon, lat);
            double[] north = vector(lon, lat + 9e8);
            double[] east = vector(lon + 9e8, 0);
            double arc = meters / Sphere.RADIUS_METERS;
            double[] expected = new double[3];
            for (int axis = 0; axis < 3; axis++) {
                double along = north[axis] * Math.cos(radians(heading)) + east[axis] * Math.sin(radians(heading));
                expected[axis] = start[axis] * Math.cos(arc) + along * Math.sin(arc);
            }
            assertThat(between(vector(end.lonE7(), end.latE7()), expected)).isLessThan(1e-6);
            double lonChange = Math.abs(end.lonE7() - lon);
            assertThat(Math.min(lonChange, 3.6e9 - lonChange)).isLessThanOrEqualTo(Sphere.lonReachE7(lat, meters));
            assertThat(Math.abs(end.latE7() - lat)).isLessThanOrEqualTo(Sphere.latReachE7(meters));
        }
    }

    private int lon() {
        return wrap(random.nextInt(4) * 900_000_000L + offset());
    }

    private int lat() {
        return clamp(random.nextInt(-2, 3) * 450_000_000L + offset());
    }

    /** Of any size from nothing to half the globe. */
    private long offset() {
        return random.nextInt() >> random.nextInt(32);
    }

    private static int wrap(long lonE7) {
        return (int) (Math.floorMod(lonE7 + 1_800_000_000L, 3_600_000_000L) - 1_800_000_000L);
    }

    private static int clamp(long latE7) {
        return (int) Math.max(-900_000_000, Math.min(900_000_000, latE7));
    }

    private static double radians(double e7) {
        return Math.toRadians(e7 / 1e7);
    }

    private static double[] vector(double lonE7, double latE7) {
        double cosLat = Math.cos(radians(latE7));
        return new double[] {
            cosLat * Math.cos(radians(lonE7)), cosLat * Math.sin(radians(lonE7)), Math.sin(radians(latE7))
        };
    }

    private static double between(double[] a, double[] b) {
        double apart = Math.hypot(a[0] - b[0], Math.hypot(a[1] - b[1], a[2] - b[2]));
        double together = Math.hypot(a[0] + b[0], Math.hypot(a[1] + b[1], a[2] + b[2]));
        return 2 * Sphere.RADIUS_METERS * Math.atan2(apart, together);
    }
}
