package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import org.jspecify.annotations.Nullable;

/** One closed ring of rounded corners. A long one lists its edges by band of latitude, so a test reads only a few. */
final class Ring {
    static final int OUTSIDE = 0;
    static final int INSIDE = 1;
    static final int ON_EDGE = 2;

    /** More than the edges of any ring. A place can touch many of them, so sums are longs. */
    private static final long TOUCH = 1L << 32;

    private static final int BANDED_FROM_EDGES = 32;

    /** Long edges are listed in many bands, so bands are made wider until each edge is in this many on average. */
    private static final int BANDS_PER_EDGE = 8;

    final Box bounds;

    /** Longitude and latitude in turn. */
    private final int[] corners;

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
        long climb = 0;
        for (int edge = 0; edge < edges(); edge++) {
            climb += Math.abs(lat(edge + 1) - lat(edge));
        }
        return climb;
    }

    /** Judges a place exactly, by the even-odd rule. */
    int locate(int lonE7, int latE7) {
        if (!bounds.contains(lonE7, latE7)) {
            return OUTSIDE;
        }
        if (bandStarts.length == 0) {
            return locate(corners, lonE7, latE7);
        }
        long crossings = 0;
        for (int i = bandStarts[band(latE7)]; i < bandStarts[band(latE7) + 1]; i++) {
            crossings += crossing(corners, 2 * bandEdges[i], lonE7, latE7);
        }
        return verdict(crossings);
    }

    /** Returns the corners of a ring that is short enough to be judged from them alone, or else null. */
    int @Nullable [] cornersIfShort() {
        return bandStarts.length == 0 ? corners : null;
    }

    static int locate(int[] corners, int lonE7, int latE7) {
        long crossings = 0;
        for (int at = 0; at + 3 < corners.length; at += 2) {
            crossings += crossing(corners, at, lonE7, latE7);
        }
        return verdict(crossings);
    }

    private static int verdict(long crossings) {
        return crossings >= TOUCH ? ON_EDGE : (int) crossings & INSIDE;
    }

    /** Returns TOUCH if the edge from the given index holds the place, 1 if it crosses the ray east from it, or 0. */
    private static long crossing(int[] corners, int at, int lonE7, int latE7) {
        long fromX = (long) corners[at] - lonE7;
        long fromY = (long) corners[at + 1] - latE7;
        long toX = (long) corners[at + 2] - lonE7;
        long toY = (long) corners[at + 3] - latE7;
        // Twice the area of a triangle on the map, so it is at most 360 by 180 degrees, which fits.
        long turn = fromX * toY - toX * fromY;
        if (turn == 0) {
            return Long.signum(fromX) * Long.signum(toX) <= 0 && fromY * toY <= 0 ? TOUCH : 0;
        }
        return ((fromY ^ toY) & ~(turn ^ toY)) >>> 63;
    }

    private void listEdgesByBand() {
        long climb = climbE7();
        while (climb >> bandBits > (long) BANDS_PER_EDGE * edges() || band(bounds.north()) > edges()) {
            bandBits++;
        }
        bandStarts = new int[band(bounds.north()) + 2];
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

    private int firstBand(int edge) {
        return band(Math.min(lat(edge), lat(edge + 1)));
    }

    private int lastBand(int edge) {
        return band(Math.max(lat(edge), lat(edge + 1)));
    }

    private int band(int latE7) {
        return (latE7 - bounds.south()) >> bandBits;
    }
}
