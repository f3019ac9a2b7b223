package io.starling.bench.oracle;

import io.starling.api.v1.Ring;
import io.starling.bench.city.City;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A polygon without holes and no larger than a city. Its boundary is inside, judged exactly in whole numbers. */
public final class Outline {
    private final int[] lons;
    private final int[] lats;
    private final City.Bounds bounds;

    /** The edges that reach into each band of latitude, so that a huge polygon can be checked in time. */
    private final IntArrayList[] bands;

    public Outline(Ring ring) {
        lons = coordinates(ring, 0);
        lats = coordinates(ring, 1);
        var lonRange = Arrays.stream(lons).summaryStatistics();
        var latRange = Arrays.stream(lats).summaryStatistics();
        bounds = new City.Bounds(lonRange.getMin(), latRange.getMin(), lonRange.getMax(), latRange.getMax());
        bands = new IntArrayList[1 + lons.length / 8];
        Arrays.setAll(bands, band -> new IntArrayList());
        for (int edge = 0; edge < lons.length - 1; edge++) {
            int last = bandOf(Math.max(lats[edge], lats[edge + 1]));
            for (int band = bandOf(Math.min(lats[edge], lats[edge + 1])); band <= last; band++) {
                bands[band].add(edge);
            }
        }
    }

    public City.Bounds bounds() {
        return bounds;
    }

    public boolean contains(int lonE7, int latE7) {
        if (lonE7 < bounds.west() || lonE7 > bounds.east() || latE7 < bounds.south() || latE7 > bounds.north()) {
            return false;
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
                return true;
            }
            if ((ay > 0) != (by > 0) && (cross > 0) == (by > 0)) {
                inside = !inside;
            }
        }
        return inside;
    }

    private int bandOf(int latE7) {
        return (int) (((long) latE7 - bounds.south()) * bands.length / ((long) bounds.north() - bounds.south() + 1));
    }

    private static int[] coordinates(Ring ring, int axis) {
        return IntStream.range(0, ring.getLonLatCount() / 2)
                .map(corner -> (int) Math.round(ring.getLonLat(2 * corner + axis) * 1e7))
                .toArray();
    }
}
