package io.starling.bench.geometry;

import io.starling.api.v1.Area;
import io.starling.api.v1.Ring;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Polygons with holes, each under a quarter of the globe across. The boundary is inside, judged in whole numbers. */
public final class Outline {
    private enum Side {
        INSIDE,
        ON,
        OUTSIDE
    }

    /** For each polygon, the outer ring and then the holes. */
    private final Loop[][] polygons;

    public Outline(Area area) {
        polygons = area.getPolygonsList().stream()
                .map(polygon -> polygon.getRingsList().stream().map(Loop::new).toArray(Loop[]::new))
                .toArray(Loop[][]::new);
    }

    /** One for each polygon. */
    public List<Bounds> bounds() {
        return Arrays.stream(polygons).map(rings -> rings[0].bounds).toList();
    }

    public boolean contains(int lonE7, int latE7) {
        for (Loop[] rings : polygons) {
            boolean inside = rings[0].sideOf(lonE7, latE7) != Side.OUTSIDE;
            for (int hole = 1; inside && hole < rings.length; hole++) {
                inside = rings[hole].sideOf(lonE7, latE7) != Side.INSIDE;
            }
            if (inside) {
                return true;
            }
        }
        return false;
    }

    private static final class Loop {
        private final int[] lons;
        private final int[] lats;
        private final Bounds bounds;

        /** The edges that reach into each band of latitude, so that a huge polygon can be checked in time. */
        private final IntArrayList[] bands;

        Loop(Ring ring) {
            lons = coordinates(ring, 0);
            lats = coordinates(ring, 1);
            var lonRange = Arrays.stream(lons).summaryStatistics();
            var latRange = Arrays.stream(lats).summaryStatistics();
            bounds = new Bounds(lonRange.getMin(), latRange.getMin(), lonRange.getMax(), latRange.getMax());
            bands = new IntArrayList[1 + lons.length / 8];
            Arrays.setAll(bands, band -> new IntArrayList());
            for (int edge = 0; edge < lons.length - 1; edge++) {
                int last = bandOf(Math.max(lats[edge], lats[edge + 1]));
                for (int band = bandOf(Math.min(lats[edge], lats[edge + 1])); band <= last; band++) {
                    bands[band].add(edge);
                }
            }
        }

        Side sideOf(int lonE7, int latE7) {
            if (!bounds.holds(lonE7, latE7)) {
                return Side.OUTSIDE;
            }
            boolean inside = false;
            IntArrayList edges = bands[bandOf(latE7)];
            for (int i = 0; i < edges.size(); i++) {
                int edge = edges.getInt(i);
                long ax = (long) lons[edge] - lonE7;
                long ay = (long) lats[edge] - latE7;
                long bx = (long) lons[edge + 1] - lonE7;
                long by = (long) lats[edge + 1] - latE7;
                long cross = ax * by - ay * bx;
                if (cross == 0 && ax * bx + ay * by <= 0) {
                    return Side.ON;
                }
                if ((ay > 0) != (by > 0) && (cross > 0) == (by > 0)) {
                    inside = !inside;
                }
            }
            return inside ? Side.INSIDE : Side.OUTSIDE;
        }

        private int bandOf(int latE7) {
            return (int) ((latE7 - bounds.south()) * bands.length / (bounds.north() - bounds.south() + 1));
        }

        private static int[] coordinates(Ring ring, int axis) {
            return IntStream.range(0, ring.getLonLatCount() / 2)
                    .map(corner -> Globe.toE7(ring.getLonLat(2 * corner + axis)))
                    .toArray();
        }
    }
}
