package io.starling.bench.oracle;

import io.starling.bench.city.Fix;

/** Great circles by plain vector algebra. Slow, and exact to far below a millimetre. */
final class Globe {
    static final double RADIUS_METERS = 6_371_008.8;
    static final double METERS_PER_E7 = Math.toRadians(1e-7) * RADIUS_METERS;

    private Globe() {}

    /** Returns the distance from a place to where a report puts its object so many seconds later. */
    static double meters(int lonE7, int latE7, Fix fix, double aheadSeconds) {
        double[] a = travel(lonE7, latE7, 0, 0);
        double[] b = travel(fix.lonE7, fix.latE7, fix.heading, fix.speed * aheadSeconds);
        double x = a[1] * b[2] - a[2] * b[1];
        double y = a[2] * b[0] - a[0] * b[2];
        double z = a[0] * b[1] - a[1] * b[0];
        return RADIUS_METERS * Math.atan2(Math.sqrt(x * x + y * y + z * z), a[0] * b[0] + a[1] * b[1] + a[2] * b[2]);
    }

    /** Returns the unit vector of the place that lies so far along a heading. */
    private static double[] travel(int lonE7, int latE7, double heading, double meters) {
        double lon = Math.toRadians(lonE7 / 1e7);
        double lat = Math.toRadians(latE7 / 1e7);
        double up = Math.cos(meters / RADIUS_METERS);
        double north = Math.sin(meters / RADIUS_METERS) * Math.cos(Math.toRadians(heading));
        double east = Math.sin(meters / RADIUS_METERS) * Math.sin(Math.toRadians(heading));
        double outward = up * Math.cos(lat) - north * Math.sin(lat);
        return new double[] {
            outward * Math.cos(lon) - east * Math.sin(lon),
            outward * Math.sin(lon) + east * Math.cos(lon),
            up * Math.sin(lat) + north * Math.cos(lat)
        };
    }
}
