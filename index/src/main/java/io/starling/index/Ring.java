package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One closed ring of rounded corners. A long one lists its edges by band of latitude, so a test reads only a few. If its
 * edges run north and south, like a comb's teeth, the bands are of longitude instead.
 */
final class Ring {
    static final int OUTSIDE = 0;
    static final int INSIDE = 1;
    static final int ON_EDGE = 2;

    /** More than the edges of any ring. A place can touch many of them, so sums are longs. */
    private static final long TOUCH = 1L << 32;

    private static final int LON = 0;
    private static final int LAT = 1;

    private static final int BANDED_FROM_EDGES = 32;

    /** Long edges are listed in many bands, so bands are made wider until each edge is in this many on average. */
    private static final int BANDS_PER_EDGE = 8;

    final Box bounds;

    /** Longitude and latitude in turn. */
    private final int[] corners;

    /** Which of a corner's two coordinates the bands divide. */
    private int axis = LAT;

    private int bandBits;

    /** Where each band starts in {@code bandEdges}. Empty for a short ring. */
    private int[] bandStarts = {};

    private int[] bandEdges = {};

    Ring(io.starling.api.v1.Ring source) {
        bounds = Box.around(source);
        corners = new int[source.getLonLatCount()];
        for (int i = 0; i < corners.length; i++) {
            corners[i] = Degrees.toE7(source.getLonLat(i));
        }
        if (edges() >= BANDED_FROM_EDGES) {
            listEdgesByBand();
        }
    }

    int edges() {
        return corners.length / 2 - 1;
    }

    int lon(int corner) {
        return corners[2 * corner];
    }

    int lat(int corner) {
        return corners[2 * corner + 1];
    }

    /** The latitude that all edges span together. */
    long climbE7() {
        return travelE7(LAT);
    }

    /** Judges a place exactly, by the even-odd rule. */
    int locate(int lonE7, int latE7) {
        if (!bounds.contains(lonE7, latE7)) {
            return OUTSIDE;
        }
        long crossings = 0;
        if (bandStarts.length == 0) {
            for (int edge = 0; edge < edges(); edge++) {
                crossings += crossing(edge, lonE7, latE7);
            }
            return verdict(crossings);
        }
        int across = axis == LAT ? latE7 : lonE7;
        int along = axis == LAT ? lonE7 : latE7;
        for (int i = bandStarts[band(across)]; i < bandStarts[band(across) + 1]; i++) {
            crossings += crossing(bandEdges[i], along, across);
        }
        return verdict(crossings);
    }

    /** Returns the places of the corners of a ring that is short enough to be judged from them alone, or else null. */
    long @Nullable [] cornersIfShort() {
        if (bandStarts.length > 0) {
            return null;
        }
        long[] places = new long[edges() + 1];
        Arrays.setAll(places, corner -> Packed.of(lon(corner), lat(corner)));
        return places;
    }

    /** Judges two places in one pass. Adds 1 if the first is inside or on an edge, and 2 if the second is. */
    static int holdsEach(long[] corners, long first, long second) {
        long firstCrossings = 0;
        long secondCrossings = 0;
        for (int corner = 1; corner < corners.length; corner++) {
            firstCrossings += crossing(corners[corner - 1], corners[corner], first);
            secondCrossings += crossing(corners[corner - 1], corners[corner], second);
        }
        return Integer.signum(verdict(firstCrossings)) + 2 * Integer.signum(verdict(secondCrossings));
    }

    private static int verdict(long crossings) {
        return crossings >= TOUCH ? ON_EDGE : (int) crossings & INSIDE;
    }

    /** The y is on the axis of the bands. */
    private long crossing(int edge, long x, long y) {
        int at = 2 * edge;
        return crossing(
                corners[at + 1 - axis] - x,
                corners[at + axis] - y,
                corners[at + 3 - axis] - x,
                corners[at + 2 + axis] - y);
    }

    private static long crossing(long from, long to, long place) {
        long x = Packed.lon(place);
        long y = Packed.lat(place);
        return crossing(Packed.lon(from) - x, Packed.lat(from) - y, Packed.lon(to) - x, Packed.lat(to) - y);
    }

    /** Returns TOUCH if the edge holds the origin, 1 if it crosses the ray from there towards higher x, or else 0. */
    private static long crossing(long fromX, long fromY, long toX, long toY) {
        // Twice the area of a triangle on the map, so it is at most 360 by 180 degrees, which fits.
        long turn = fromX * toY - toX * fromY;
        if (turn == 0) {
            return Long.signum(fromX) * Long.signum(toX) <= 0 && Long.signum(fromY) * Long.signum(toY) <= 0 ? TOUCH : 0;
        }
        return ((fromY ^ toY) & ~(turn ^ toY)) >>> 63;
    }

    private void listEdgesByBand() {
        double edgesPerParallel = (double) travelE7(LAT) / (1.0 + bounds.north() - bounds.south());
        double edgesPerMeridian = (double) travelE7(LON) / (1.0 + bounds.east() - bounds.west());
        axis = edgesPerMeridian < edgesPerParallel ? LON : LAT;
        long travel = travelE7(axis);
        int last = axis == LAT ? bounds.north() : bounds.east();
        while (travel >> bandBits > (long) BANDS_PER_EDGE * edges() || offsetE7(last) >> bandBits > edges()) {
            bandBits++;
        }
        bandStarts = new int[band(last) + 2];
        for (int edge = 0; edge < edges(); edge++) {
            for (int band = firstBand(edge); band <= lastBand(edge); band++) {
                bandStarts[band]++;
            }
        }
        for (int band = 1; band < bandStarts.length; band++) {
            bandStarts[band] += bandStarts[band - 1];
        }
        bandEdges = new int[bandStarts[bandStarts.length - 1]];
        for (int edge = 0; edge < edges(); edge++) {
            for (int band = firstBand(edge); band <= lastBand(edge); band++) {
                bandEdges[--bandStarts[band]] = edge;
            }
        }
    }

    private long travelE7(int onAxis) {
        long travel = 0;
        for (int at = onAxis; at + 2 < corners.length; at += 2) {
            travel += Math.abs((long) corners[at + 2] - corners[at]);
        }
        return travel;
    }

    private int firstBand(int edge) {
        return band(Math.min(corners[2 * edge + axis], corners[2 * edge + 2 + axis]));
    }

    private int lastBand(int edge) {
        return band(Math.max(corners[2 * edge + axis], corners[2 * edge + 2 + axis]));
    }

    private int band(int e7) {
        return (int) (offsetE7(e7) >> bandBits);
    }

    private long offsetE7(int e7) {
        return (long) e7 - (axis == LAT ? bounds.south() : bounds.west());
    }
}
