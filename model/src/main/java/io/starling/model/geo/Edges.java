package io.starling.model.geo;

/** Exact tests on the straight edges between {@link Place}s. A ring holds a place by the even-odd rule. */
public final class Edges {
    /** More than the edges of any ring. A place can touch many of them, so sums are longs. */
    static final long TOUCH = 1L << 32;

    private Edges() {}

    /** Judges two places against a closed ring in one pass. Adds 1 if it holds the first, and 2 if the second. */
    public static int holdsEach(long[] ring, long first, long second) {
        long firstCrossings = 0;
        long secondCrossings = 0;
        for (int corner = 1; corner < ring.length; corner++) {
            firstCrossings += crossing(ring[corner - 1], ring[corner], first);
            secondCrossings += crossing(ring[corner - 1], ring[corner], second);
        }
        return holds(firstCrossings) + 2 * holds(secondCrossings);
    }

    /** Returns {@link #TOUCH} if the edge holds the place, 1 if it crosses the ray from there to the east, or else 0. */
    static long crossing(long from, long to, long place) {
        long fromX = (long) Place.lon(from) - Place.lon(place);
        long fromY = (long) Place.lat(from) - Place.lat(place);
        long toX = (long) Place.lon(to) - Place.lon(place);
        long toY = (long) Place.lat(to) - Place.lat(place);
        // Twice the area of a triangle on the map, so it is at most 360 by 180 degrees, which fits.
        long turn = fromX * toY - toX * fromY;
        if (turn == 0) {
            return Long.signum(fromX) * Long.signum(toX) <= 0 && Long.signum(fromY) * Long.signum(toY) <= 0 ? TOUCH : 0;
        }
        return ((fromY ^ toY) & ~(turn ^ toY)) >>> 63;
    }

    /** Whether the edge has a point in the box. */
    static boolean meets(long from, long to, Box box) {
        long x = Place.lon(from);
        long y = Place.lat(from);
        long dx = Place.lon(to) - x;
        long dy = Place.lat(to) - y;
        if (Math.max(x, x + dx) < box.west()
                || Math.min(x, x + dx) > box.east()
                || Math.max(y, y + dy) < box.south()
                || Math.min(y, y + dy) > box.north()) {
            return false;
        }
        long leftmost = dx * ((dx > 0 ? box.north() : box.south()) - y) - dy * ((dy > 0 ? box.west() : box.east()) - x);
        long rightmost =
                dx * ((dx > 0 ? box.south() : box.north()) - y) - dy * ((dy > 0 ? box.east() : box.west()) - x);
        return leftmost >= 0 && rightmost <= 0;
    }

    private static int holds(long crossings) {
        return (int) ((crossings & 1) | -(crossings >>> 32) >>> 63);
    }
}
