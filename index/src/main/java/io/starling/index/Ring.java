package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;

/** One closed ring of rounded corners. A long one lists its edges by band of latitude, so a test reads only a few. */
final class Ring {
    static final int OUTSIDE = 0;
    static final int INSIDE = 1;
    static final int ON_EDGE = 2;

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

    /** Judges a place exactly, by the even-odd rule. */
    int locate(int lonE7, int latE7) {
        if (!bounds.contains(lonE7, latE7)) {
            return OUTSIDE;
        }
        boolean banded = bandStarts.length > 0;
        int end = banded ? bandStarts[band(latE7) + 1] : edges();
        int inside = OUTSIDE;
        for (int i = banded ? bandStarts[band(latE7)] : 0; i < end; i++) {
            int crossing = crossing(corners, 2 * (banded ? bandEdges[i] : i), lonE7, latE7);
            if (crossing == ON_EDGE) {
                return ON_EDGE;
            }
            inside ^= crossing;
        }
        return inside;
    }

    /** Returns ON_EDGE, or else 1 if the edge from the given index crosses the ray east from the place, or 0. */
    private static int crossing(int[] corners, int at, int lonE7, int latE7) {
        long fromLat = corners[at + 1];
        long toLat = corners[at + 3];
        if ((latE7 - fromLat) * (latE7 - toLat) > 0) {
            return 0;
        }
        long fromLon = corners[at];
        long toLon = corners[at + 2];
        // Each product is under 2^63, but their difference may not be.
        int side = Long.compare((toLon - fromLon) * (latE7 - fromLat), (lonE7 - fromLon) * (toLat - fromLat));
        if (side == 0) {
            return lonE7 >= Math.min(fromLon, toLon) && lonE7 <= Math.max(fromLon, toLon) ? ON_EDGE : 0;
        }
        return (fromLat > latE7) != (toLat > latE7) && (side > 0) == (toLat > fromLat) ? 1 : 0;
    }

    private void listEdgesByBand() {
        long climb = 0;
        for (int edge = 0; edge < edges(); edge++) {
            climb += Math.abs(lat(edge + 1) - lat(edge));
        }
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
