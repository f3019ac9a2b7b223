package io.starling.verify.check;

/** A place, with its unit vector. */
record Point(long lonE7, long latE7, double x, double y, double z) {
    private static final double EARTH_METERS = 6_371_008.8;

    static Point of(double lon, double lat) {
        long lonE7 = e7(lon);
        long latE7 = e7(lat);
        double lambda = radians(lonE7);
        double phi = radians(latE7);
        return new Point(
                lonE7, latE7, Math.cos(phi) * Math.cos(lambda), Math.cos(phi) * Math.sin(lambda), Math.sin(phi));
    }

    static long e7(double degrees) {
        return Math.round(degrees * 1e7);
    }

    /** Never above the distance, and much cheaper. */
    double chordMeters(Point to) {
        return EARTH_METERS * length(x - to.x, y - to.y, z - to.z);
    }

    double meters(Point to) {
        return 2
                * EARTH_METERS
                * Math.atan2(length(x - to.x, y - to.y, z - to.z), length(x + to.x, y + to.y, z + to.z));
    }

    /** Moves the vector along a great circle. The coordinates stay those of the report. */
    Point ahead(double headingDegrees, double meters) {
        double lambda = radians(lonE7);
        double along = Math.cos(meters / EARTH_METERS);
        double north = Math.sin(meters / EARTH_METERS) * Math.cos(Math.toRadians(headingDegrees));
        double east = Math.sin(meters / EARTH_METERS) * Math.sin(Math.toRadians(headingDegrees));
        return new Point(
                lonE7,
                latE7,
                x * along - (north * z * Math.cos(lambda)) - (east * Math.sin(lambda)),
                y * along - (north * z * Math.sin(lambda)) + (east * Math.cos(lambda)),
                z * along + north * Math.cos(radians(latE7)));
    }

    private static double radians(long e7) {
        return Math.toRadians(e7 / 1e7);
    }

    private static double length(double x, double y, double z) {
        return Math.sqrt(x * x + y * y + z * z);
    }
}
