package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where to cut a region, from a weighted sample of its objects and queries. The median runs through the middle
 * of a hotspot, where most queries would span it, so of the fair lines the one through the thinnest crowd is taken.
 */
final class SplitFinder {
    private static final int SAMPLES = 384;

    /** A cut that takes away less than this share of the cost does not help. */
    private static final double LEAST_SHARE = 0.1;

    private static final double FAIR_SHARE = 0.3;

    /** The crowd at a line is judged from one part in this many of the sample, on either side. */
    private static final int WINDOWS = 20;

    /** Each is a coordinate and a weight. */
    private final LongArrayList byLon = new LongArrayList();

    private final LongArrayList byLat = new LongArrayList();
    private long total;

    /**
     * @param share the part of the cost on its lighter side
     * @param widthE7 the width that a fixed part of the sample takes up, on its more crowded side
     */
    private record Line(int firstE7, double share, double widthE7) {
        boolean beats(Line other) {
            return Math.min(share, other.share) < FAIR_SHARE
                    ? share > other.share
                    : share * widthE7 > other.share * other.widthE7;
        }
    }

    private SplitFinder() {}

    static @Nullable Split find(Fleet fleet, StandingQueries queries) {
        if (fleet.size() < 2) {
            return null;
        }
        SplitFinder finder = new SplitFinder();
        ObjectTable table = fleet.table;
        int step = table.slots() / SAMPLES + 1;
        for (int slot = 0; slot < table.slots(); slot += step) {
            if (table.is(slot, ObjectTable.PRESENT)) {
                finder.add(Packed.lon(table.place(slot)), Packed.lat(table.place(slot)), step);
            }
        }
        Box box = fleet.grids.box;
        step = queries.handles() / SAMPLES + 1;
        for (int handle = 0; handle < queries.handles(); handle += step) {
            StandingQuery query = queries.find(handle);
            if (query != null && box.contains(query.lonE7, query.latE7)) {
                finder.add(query.lonE7, query.latE7, step * query.weight());
            }
        }
        return finder.choose();
    }

    private void add(int lonE7, int latE7, double weight) {
        byLon.add(Packed.of(lonE7, (int) weight));
        byLat.add(Packed.of(latE7, (int) weight));
        total += (int) weight;
    }

    private @Nullable Split choose() {
        long[] lons = byLon.toLongArray();
        long[] lats = byLat.toLongArray();
        if (lats.length == 0) {
            return null;
        }
        Arrays.sort(lons);
        Arrays.sort(lats);
        Line meridian = bestLine(lons, Trig.cos(Packed.high(lats[lats.length / 2])));
        Line parallel = bestLine(lats, 1);
        boolean byLongitude = meridian.beats(parallel);
        Line line = byLongitude ? meridian : parallel;
        return line.share < LEAST_SHARE ? null : new Split(byLongitude, line.firstE7);
    }

    /** @param unitLength the length of one unit on this axis, beside one of latitude */
    private Line bestLine(long[] sorted, double unitLength) {
        Line best = new Line(0, 0, 0);
        int window = sorted.length / WINDOWS;
        long before = 0;
        for (int i = 1; i < sorted.length; i++) {
            before += Packed.low(sorted[i - 1]);
            long last = Packed.high(sorted[i - 1]);
            long next = Packed.high(sorted[i]);
            if (next > last) {
                long above = Packed.high(sorted[Math.min(sorted.length - 1, i + window)]) - last;
                long below = next - Packed.high(sorted[Math.max(0, i - 1 - window)]);
                Line line = new Line(
                        (int) (last + (next - last + 1) / 2),
                        (double) Math.min(before, total - before) / (double) total,
                        (double) Math.min(above, below) * unitLength);
                best = line.beats(best) ? line : best;
            }
        }
        return best;
    }
}
