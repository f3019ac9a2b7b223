package io.starling.bench.roads;

import io.starling.bench.geometry.Bounds;
import io.starling.bench.geometry.Polygons.Corner;

/** Lays a town's flat map, in metres east and north of its centre, on the globe. */
public final class Projection {
    private static final double METERS_PER_DEGREE = 111_195;

    private final double centerLon;
    private final double centerLat;
    private final double metersPerLonDegree;

    Projection(double centerLon, double centerLat) {
        this.centerLon = centerLon;
        this.centerLat = centerLat;
        this.metersPerLonDegree = METERS_PER_DEGREE * StrictMath.cos(Math.toRadians(centerLat));
    }

    /** Never gives the 180th meridian itself, which has two names. */
    public int lonE7(double x) {
        long lon = unwrappedLonE7(x);
        if (Math.abs(lon) >= Bounds.HALF_TURN) {
            lon -= Long.signum(lon) * (2 * Bounds.HALF_TURN - 1);
        }
        return (int) lon;
    }

    public int latE7(double y) {
        return (int) Math.round((centerLat + y / METERS_PER_DEGREE) * 1e7);
    }

    public double lon(double x) {
        return lonE7(x) / 1e7;
    }

    public double lat(double y) {
        return latE7(y) / 1e7;
    }

    public Corner corner(double x, double y) {
        return new Corner(unwrappedLonE7(x), latE7(y));
    }

    /** The projection of a town whose centre lies here. */
    Projection at(double x, double y) {
        return new Projection(unwrappedLonE7(x) / 1e7, lat(y));
    }

    double x(double lon) {
        return (lon - centerLon) * metersPerLonDegree;
    }

    double y(double lat) {
        return (lat - centerLat) * METERS_PER_DEGREE;
    }

    private long unwrappedLonE7(double x) {
        return Math.round((centerLon + x / metersPerLonDegree) * 1e7);
    }
}
