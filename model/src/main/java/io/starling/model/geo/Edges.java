package io.starling.model.geo;

/** Exact tests on the straight edges between {@link Place}s. A ring holds a place by the even-odd rule. */
public final class Edges {
    /** More than the edges of any ring. A place can touch many of them, so sums are longs. */
    static final long TOUCH = 1L << 32;

    private Edges() {}

    /** Judges two places against a closed ring in one pass. Adds 1 if it holds the first, and 2 if the second. */
    public static int holdsEach(long[] ring, long first, long second) {
        return holdsEach(ring, 0, ring.length, first, second);
    }

    /** The same for a ring that is a range of an array. */
    public static int holdsEach(long[] ring, int start, int end, long first, long second) {
        long firstX = Place.lon(first);
        long firstY = Place.lat(first);
        long secondX = Place.lon(second);
        long secondY = Place.lat(second);
        long fromX = Place.lon(ring[start]);
        long fromY = Place.lat(ring[start]);
        // Only the sign bits count: whether each has crossed an odd number of edges, and has been in line with none.
        long firstOdd = 0;
        long secondOdd = 0;
        long clear = -1;
        for (int corner = start + 1; corner != end; corner++) {
            long dx = Place.lon(ring[corner]) - fromX;
            long dy = Place.lat(ring[corner]) - fromY;
            long firstTurn = (fromX - firstX) * dy - (fromY - firstY) * dx;
            long secondTurn = (fromX - secondX) * dy - (fromY - secondY) * dx;
            firstOdd ^= ((fromY - firstY) ^ (fromY - firstY + dy)) & ~(firstTurn ^ dy);
            secondOdd ^= ((fromY - secondY) ^ (fromY - secondY + dy)) & ~(secondTurn ^ dy);
            clear &= (firstTurn | -firstTurn) & (secondTurn | -secondTurn);
            fromX += dx;
            fromY += dy;
        }
        return clear < 0
                ? (int) (firstOdd >>> 63 | secondOdd >>> 63 << 1)
                : holds(ring, start, end, first) + 2 * holds(ring, start, end, second);
    }

    /** Whether a closed ring has all its other corners strictly on the left of each edge. */
    public static boolean isConvexLeftwards(long[] ring) {
        int corners = ring.length - 1;
        for (int from = 0; from < corners; from++) {
            for (int other = from + 2; other < from + corners; other++) {
                if (turn(ring[from], ring[from + 1], ring[other % corners]) <= 0) {
                    return false;
                }
            }
        }
        return corners >= 3;
    }

    /** Like {@link #holdsEach} in half the time, for a ring that {@link #isConvexLeftwards}. */
    public static int convexHoldsEach(long[] ring, int start, int end, long first, long second) {
        long x = (long) Place.lon(ring[start]) - Place.lon(first);
        long y = (long) Place.lat(ring[start]) - Place.lat(first);
        long stepX = (long) Place.lon(second) - Place.lon(first);
        long stepY = (long) Place.lat(second) - Place.lat(first);
        long firstTurns = 0;
        long secondTurns = 0;
        for (int corner = start + 1; corner != end; corner++) {
            long nextX = (long) Place.lon(ring[corner]) - Place.lon(first);
            long nextY = (long) Place.lat(ring[corner]) - Place.lat(first);
            long turn = x * nextY - y * nextX;
            firstTurns |= turn;
            secondTurns |= turn + (nextX - x) * stepY - (nextY - y) * stepX;
            x = nextX;
            y = nextY;
        }
        return (int) (~firstTurns >>> 63 | ~secondTurns >>> 63 << 1);
    }

    /** Whether two edges have a point in common. */
    static boolean meet(long from, long to, long otherFrom, long otherTo) {
        return Long.signum(turn(from, to, otherFrom)) * Long.signum(turn(from, to, otherTo)) <= 0
                && Long.signum(turn(otherFrom, otherTo, from)) * Long.signum(turn(otherFrom, otherTo, to)) <= 0
                && Box.around(new long[] {from, to}).overlaps(Box.around(new long[] {otherFrom, otherTo}));
    }

    private static long turn(long from, long to, long place) {
        return ((long) Place.lon(from) - Place.lon(place)) * ((long) Place.lat(to) - Place.lat(place))
                - ((long) Place.lat(from) - Place.lat(place)) * ((long) Place.lon(to) - Place.lon(place));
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

    /** Returns the angle from east, in radians, of the line through a place along which the corners spread the most. */
    static double mainAxis(long[] corners, long centre) {
        double along = 0;
        double across = 0;
        for (long corner : corners) {
            double east = (double) Place.lon(corner) - Place.lon(centre);
            double north = (double) Place.lat(corner) - Place.lat(centre);
            along += east * east - north * north;
            across += 2 * east * north;
        }
        return Trig.atan2(across, along) / 2;
    }

    /** Returns the most by which a corner lies off a place, each unit east or north counted with a factor. */
    static double extent(long[] corners, long centre, double byEast, double byNorth) {
        double most = 0;
        for (long corner : corners) {
            double east = (double) Place.lon(corner) - Place.lon(centre);
            double north = (double) Place.lat(corner) - Place.lat(centre);
            most = Math.max(most, Math.abs(byEast * east + byNorth * north));
        }
        return most;
    }

    /** Returns the flat distance to the farthest corner, where a unit of longitude has this length. */
    static double farthest(long[] corners, long place, double lonLength) {
        double most = 0;
        for (long corner : corners) {
            double x = ((double) Place.lon(corner) - Place.lon(place)) * lonLength;
            double y = (double) Place.lat(corner) - Place.lat(place);
            most = Math.max(most, x * x + y * y);
        }
        return Math.sqrt(most);
    }

    /** The same for the nearest point on the lines from each corner to the next. */
    static double nearest(long[] corners, long place, double lonLength) {
        double least = Double.POSITIVE_INFINITY;
        for (int corner = 1; corner < corners.length; corner++) {
            double x = ((double) Place.lon(corners[corner]) - Place.lon(place)) * lonLength;
            double y = (double) Place.lat(corners[corner]) - Place.lat(place);
            double dx = ((double) Place.lon(corners[corner - 1]) - Place.lon(corners[corner])) * lonLength;
            double dy = (double) Place.lat(corners[corner - 1]) - Place.lat(corners[corner]);
            least = Math.min(least, leastSquare(x, y, dx, dy));
        }
        return Math.sqrt(least);
    }

    /** Returns the flat distance from 0, 0 to an edge between small coordinates. */
    static double nearest(long from, long to) {
        return Math.sqrt(leastSquare(
                Place.lon(from), Place.lat(from), Place.lon(to) - Place.lon(from), Place.lat(to) - Place.lat(from)));
    }

    private static double leastSquare(double x, double y, double dx, double dy) {
        double along = Math.max(0, Math.min(1, -(x * dx + y * dy) / Math.max(dx * dx + dy * dy, Double.MIN_NORMAL)));
        return (x + along * dx) * (x + along * dx) + (y + along * dy) * (y + along * dy);
    }

    private static int holds(long[] ring, int start, int end, long place) {
        long crossings = 0;
        for (int corner = start + 1; corner < end; corner++) {
            crossings += crossing(ring[corner - 1], ring[corner], place);
        }
        return crossings >= TOUCH ? 1 : (int) crossings & 1;
    }
}
