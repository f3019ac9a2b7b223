package io.starling.bench.oracle;

import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.geometry.Bounds;
import io.starling.bench.geometry.Globe;
import java.util.List;
import java.util.stream.IntStream;

/** The objects that will be within some distance of a place, some seconds after their report. */
final class Disc {
    static final double TOLERANCE_METERS = 0.001;

    /** A flat map is used where it is off by less than this part of a distance. */
    private static final double MOST_FLAT_ERROR = 0.005;

    private static final double[] SINES = IntStream.range(0, 450)
            .mapToDouble(degrees -> Math.sin(Math.toRadians(degrees)))
            .toArray();

    /** May be infinite. */
    final double meters;

    private final int lonE7;
    private final int latE7;
    private final double aheadSeconds;
    private final double reachMeters;
    private final double metersPerLonE7;
    private final boolean nearlyFlat;

    Disc(double lon, double lat, double meters, double aheadSeconds) {
        this.meters = meters;
        this.aheadSeconds = aheadSeconds;
        lonE7 = Globe.toE7(lon);
        latE7 = Globe.toE7(lat);
        reachMeters = meters + Fleet.TOP_SPEED * aheadSeconds;
        metersPerLonE7 = Globe.METERS_PER_E7 * Math.cos(Math.toRadians(lat));
        nearlyFlat = reachMeters / Globe.RADIUS_METERS / Math.cos(Math.toRadians(lat)) < MOST_FLAT_ERROR;
    }

    List<Bounds> reach() {
        return Globe.around(lonE7, latE7, reachMeters).pieces();
    }

    double metersTo(Fix fix) {
        return Globe.meters(lonE7, latE7, fix.lonE7, fix.latE7, fix.heading, fix.speed * aheadSeconds);
    }

    /** Quick, and never misses a report within the disc. */
    boolean mayCover(Fix fix) {
        double north = ((double) fix.latE7 - latE7) * Globe.METERS_PER_E7;
        if (!nearlyFlat) {
            return Math.abs(north) <= reachMeters + 1 && metersTo(fix) <= meters + 1;
        }
        long eastE7 = Math.floorMod((long) fix.lonE7 - lonE7 + Bounds.HALF_TURN, 2 * Bounds.HALF_TURN);
        double ahead = fix.speed * aheadSeconds;
        double east = (eastE7 - Bounds.HALF_TURN) * metersPerLonE7 + ahead * SINES[fix.heading];
        north += ahead * SINES[fix.heading + 90];
        double rough = meters + 4 * MOST_FLAT_ERROR * reachMeters + 1;
        return east * east + north * north <= rough * rough;
    }
}
