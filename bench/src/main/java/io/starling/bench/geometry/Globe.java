package io.starling.bench.geometry;

/** Great circles by plain vector algebra. Slow, and exact to far below a millimetre. */
public final class Globe {
    public static final double RADIUS_METERS = 6_371_008.8;
    public static final double METERS_PER_E7 = Math.toRadians(1e-7) * RADIUS_METERS;

    private Globe() {}

    public static int toE7(double degrees) {
        return (int) Math.round(degrees * 1e7);
    }

    /** Returns the distance from one place to where an object gets from another, so far along a heading. */
    public static double meters(int lonE7, int latE7, int otherLonE7, int otherLatE7, double heading, double along) {
        double[] a = travel(lonE7, latE7, 0, 0);
        double[] b = travel(otherLonE7, otherLatE7, heading, along);
        double x = a[1] * b[2] - a[2] * b[1];
        double y = a[2] * b[0] - a[0] * b[2];
        double z = a[0] * b[1] - a[1] * b[0];
        return RADIUS_METERS * Math.atan2(Math.sqrt(x * x + y * y + z * z), a[0] * b[0] + a[1] * b[1] + a[2] * b[2]);
    }

    /** Returns a rectangle that holds every place within this distance. */
    public static Bounds around(int lonE7, int latE7, double meters) {
        double arc = (meters + 1) / METERS_PER_E7;
        long south = (long) Math.max((double) Bounds.WORLD.south(), latE7 - arc);
        long north = (long) Math.min((double) Bounds.WORLD.north(), latE7 + arc);
        if (south == Bounds.WORLD.south() || north == Bounds.WORLD.north()) {
            return new Bounds(Bounds.WORLD.west(), south, Bounds.WORLD.east(), north);
        }
        double sine = Math.sin((meters + 1) / RADIUS_METERS) / Math.cos(Math.toRadians(latE7 / 1e7));
        long half = (long) (1e7 * Math.toDegrees(Math.asin(Math.min(1, sine))));
        return new Bounds(lonE7 - half, south, lonE7 + half, north);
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
