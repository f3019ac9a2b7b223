package io.starling.index;

import io.starling.model.geo.Sphere;

/**
 * An ellipse in longitude and latitude that holds every place of interest to a query, as a few ints in a cell's list.
 * Most objects can be dismissed from it alone, without fetching the query.
 */
final class Cover {
    static final int INTS = 6;

    private static final int LON = 0;
    private static final int LAT = 1;

    // The reciprocals of the half axes.
    private static final int LON_SCALE = 2;
    private static final int LAT_SCALE = 3;

    /** A look-ahead query's seconds, or else its core. */
    private static final int EXTRA = 4;

    private static final int HANDLE = 5;

    private static final int RIM = Float.floatToRawIntBits(1);

    private Cover() {}

    /** Whether the disc in which the query is listed has a cover. */
    static boolean fits(StandingQuery query) {
        return Plane.isFlat(query.lonE7, query.cosLat, query.listedMeters);
    }

    static void write(StandingQuery query, int[] into) {
        double flatMeters = (query.listedMeters + Plane.slackMeters(query.cosLat, query.listedMeters)) * 1.0001 + 0.01;
        double coreShare = Math.max(0, query.coreMeters()) / flatMeters * 0.9999;
        write(query, query.lonE7, query.latE7, flatMeters / Sphere.METERS_PER_E7, coreShare * coreShare, into);
    }

    private static void write(StandingQuery query, int lonE7, int latE7, double halfHeight, double core, int[] into) {
        into[LON] = lonE7;
        into[LAT] = latE7;
        into[LON_SCALE] = Float.floatToRawIntBits((float) (query.cosLat / halfHeight));
        into[LAT_SCALE] = Float.floatToRawIntBits((float) (1 / halfHeight));
        into[EXTRA] = Float.floatToRawIntBits((float) (query.aheadSeconds > 0 ? query.aheadSeconds : core));
        into[HANDLE] = query.handle;
    }

    static void copy(int[] list, int at, int[] target, int targetAt) {
        for (int i = 0; i < INTS; i++) {
            target[targetAt + i] = list[at + i];
        }
    }

    static boolean areSame(int[] list, int at, int[] cover) {
        return list[at + HANDLE] == cover[HANDLE] && list[at + LON] == cover[LON] && list[at + LAT] == cover[LAT];
    }

    static int handle(int[] list, int at) {
        return list[at + HANDLE];
    }

    static int lonE7(int[] list, int at) {
        return list[at + LON];
    }

    static int latE7(int[] list, int at) {
        return list[at + LAT];
    }

    /** Returns the size, as a power of 2, of the least cells that are wider than the longer half axis. */
    static int cellBits(int[] cover) {
        return Quadtree.bitsToSpan((int) (1.001 / Float.intBitsToFloat(cover[LON_SCALE])) + 2);
    }

    /**
     * Returns the squared distance from the centre, in units that put the rim at 1. A reach is the bits of a float, which
     * order as the float does, so that the tests below need no branch. A difference that overflows only gets smaller, and
     * never small enough for a core.
     */
    static int reach(int[] list, int at, int lonE7, int latE7) {
        return scaled(list, at, (float) (lonE7 - list[at + LON]), (float) (latE7 - list[at + LAT]));
    }

    /** Returns the least {@link #reach} of any place in the box with this centre and these half sides. */
    static int leastReach(int[] list, int at, double lonE7, double latE7, double halfWidth, double halfHeight) {
        float dx = (float) (Math.abs(lonE7 - list[at + LON]) - halfWidth);
        float dy = (float) (Math.abs(latE7 - list[at + LAT]) - halfHeight);
        return scaled(list, at, 0.5f * (dx + Math.abs(dx)), 0.5f * (dy + Math.abs(dy)));
    }

    /** Returns 1 for a reach inside the rim, or else 0. */
    static int isWithin(int reach) {
        return (reach - RIM) >>> 31;
    }

    /** Returns 1 or 0. An object that moves only within the core does not change the result. */
    static int isInCore(int[] list, int at, int reach) {
        return (reach - list[at + EXTRA]) >>> 31;
    }

    static double aheadSeconds(int[] list, int at) {
        return Float.intBitsToFloat(list[at + EXTRA]);
    }

    private static int scaled(int[] list, int at, float dx, float dy) {
        float x = dx * Float.intBitsToFloat(list[at + LON_SCALE]);
        float y = dy * Float.intBitsToFloat(list[at + LAT_SCALE]);
        return Float.floatToRawIntBits(x * x + y * y);
    }
}
