package io.starling.index;

import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;

/**
 * An ellipse in longitude and latitude that holds every place of interest to a query, as a few ints in a cell's list.
 * Most objects can be dismissed from it alone, without fetching the query.
 */
final class Cover {
    static final int INTS = 6;

    private static final int LON = 0;
    private static final int LAT = 1;

    // The reciprocals of the half axes. The first is 0 for a band around the globe.
    private static final int LON_SCALE = 2;
    private static final int LAT_SCALE = 3;

    /** A look-ahead query's seconds, or else its core. */
    private static final int EXTRA = 4;

    private static final int HANDLE = 5;

    private Cover() {}

    /** Writes the cover of the disc in which the query is listed. */
    static void write(StandingQuery query, int[] into) {
        double meters = query.listedMeters;
        double halfWidth;
        double halfHeight;
        double core = -1;
        if (Plane.isFlat(query.lonE7, query.cosLat, meters)) {
            double flatMeters = (meters + Plane.slackMeters(query.cosLat, meters)) * 1.0001 + 0.01;
            halfHeight = flatMeters / Sphere.METERS_PER_E7;
            halfWidth = halfHeight / query.cosLat;
            double coreShare = query.coreMeters() / flatMeters * 0.9999;
            core = coreShare > 0 ? coreShare * coreShare : -1;
        } else {
            // Through the corners of the disc's bounding box, or a band if that wraps.
            double lonReach = Sphere.lonReachE7(query.latE7, meters);
            boolean wraps = Math.abs(query.lonE7) + lonReach >= Trig.HALF_TURN_E7;
            halfWidth = wraps ? Double.POSITIVE_INFINITY : 1.415 * lonReach;
            halfHeight = (wraps ? 1.0001 : 1.415) * Sphere.latReachE7(meters);
        }
        into[LON] = query.lonE7;
        into[LAT] = query.latE7;
        into[LON_SCALE] = Float.floatToRawIntBits((float) (1 / halfWidth));
        into[LAT_SCALE] = Float.floatToRawIntBits((float) (1 / halfHeight));
        into[EXTRA] = Float.floatToRawIntBits((float) (query.aheadSeconds > 0 ? query.aheadSeconds : core));
        into[HANDLE] = query.handle;
    }

    static int handle(int[] list, int at) {
        return list[at + HANDLE];
    }

    /** Returns the squared distance from the centre, in units that put the rim at 1. */
    static double reach(int[] list, int at, double lonE7, double latE7) {
        return scaled(list, at, lonE7 - list[at + LON], latE7 - list[at + LAT]);
    }

    /** Returns the least {@link #reach} of any place in the box with this centre and these half sides. */
    static double leastReach(int[] list, int at, double lonE7, double latE7, double halfWidth, double halfHeight) {
        double dx = Math.abs(lonE7 - list[at + LON]) - halfWidth;
        double dy = Math.abs(latE7 - list[at + LAT]) - halfHeight;
        // Twice the positive part, without the branches or NaN checks of a maximum.
        return 0.25 * scaled(list, at, dx + Math.abs(dx), dy + Math.abs(dy));
    }

    /** An object that moves only within this {@link #reach} does not change the result. */
    static double core(int[] list, int at) {
        return Float.intBitsToFloat(list[at + EXTRA]);
    }

    static double aheadSeconds(int[] list, int at) {
        return Float.intBitsToFloat(list[at + EXTRA]);
    }

    /** Whether the longer half axis is at least this long. */
    static boolean spans(int[] list, int at, double lengthE7) {
        return Float.intBitsToFloat(list[at + LON_SCALE]) * lengthE7 <= 1;
    }

    private static double scaled(int[] list, int at, double dx, double dy) {
        double x = dx * Float.intBitsToFloat(list[at + LON_SCALE]);
        double y = dy * Float.intBitsToFloat(list[at + LAT_SCALE]);
        return x * x + y * y;
    }
}
