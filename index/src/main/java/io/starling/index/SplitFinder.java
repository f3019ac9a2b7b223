package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Chooses where to cut a region, from a weighted sample of its objects and queries. */
final class SplitFinder {
    private static final int SAMPLES = 384;

    /** A cut that takes away less than this share of the cost does not help. */
    private static final double LEAST_SHARE = 0.1;

    /** Each is a coordinate and a weight. */
    private final LongArrayList byLon = new LongArrayList();

    private final LongArrayList byLat = new LongArrayList();
    private long total;

    /** The best line on one axis: the share on its lighter side, and the spread of the middle of the sample. */
    private record Line(int firstE7, double share, double spreadE7) {}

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
        Line meridian = bestLine(byLon);
        Line parallel = bestLine(byLat);
        // Of two fair cuts, the one across the longer side makes the shorter border.
        boolean byLongitude = Math.abs(meridian.share - parallel.share) > LEAST_SHARE
                ? meridian.share > parallel.share
                : meridian.spreadE7 * Trig.cos(parallel.firstE7) >= parallel.spreadE7;
        Line line = byLongitude ? meridian : parallel;
        return line.share < LEAST_SHARE ? null : new Split(byLongitude, line.firstE7);
    }

    private Line bestLine(LongArrayList samples) {
        long[] sorted = samples.toLongArray();
        Arrays.sort(sorted);
        int firstE7 = 0;
        long lightest = 0;
        long before = 0;
        for (int i = 1; i < sorted.length; i++) {
            before += Packed.low(sorted[i - 1]);
            long last = Packed.high(sorted[i - 1]);
            long next = Packed.high(sorted[i]);
            if (next > last && Math.min(before, total - before) > lightest) {
                lightest = Math.min(before, total - before);
                firstE7 = (int) (last + (next - last + 1) / 2);
            }
        }
        if (lightest == 0) {
            return new Line(0, 0, 0);
        }
        int tail = sorted.length / 10;
        double spreadE7 = (double) Packed.high(sorted[sorted.length - 1 - tail]) - Packed.high(sorted[tail]);
        return new Line(firstE7, (double) lightest / (double) total, spreadE7);
    }
}
