package io.starling.bench.city;

/** Lays the city's flat map, in metres east and north of its centre, on the globe. */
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

    public int lonE7(double x) {
        return (int) Math.round((centerLon + x / metersPerLonDegree) * 1e7);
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

    double x(double lon) {
        return (lon - centerLon) * metersPerLonDegree;
    }

    double y(double lat) {
        return (lat - centerLat) * METERS_PER_DEGREE;
    }
}
