package io.starling.index;

import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where to cut a region, from a weighted sample of its objects and queries. The median runs through the middle
 * of a hotspot, where most queries would span it, so of the fair lines the one through the thinnest crowd is taken.
 */
final class SplitFinder {
    private static final int LEAST_SAMPLES = 384;
    private static final int SAMPLES_PER_LINE = 32;

    /** A cut that takes away less than this share of the cost does not help. */
    private static final double LEAST_SHARE = 0.1;

    private static final double FAIR_SHARE = 0.3;

    /** The crowd at a line is judged from one part in this many of the sample, on either side. */
    private static final int WINDOWS = 20;

    private final int part;
    private final LongArrayList places = new LongArrayList();
    private final IntArrayList weights = new IntArrayList();
    private long total;

    /** @param widthE7 the width that a fixed part of the sample takes up, on its more crowded side */
    private record Line(int firstE7, double lowerShare, double widthE7) {
        /** The part of the cost on its lighter side. */
        double share() {
            return Math.min(lowerShare, 1 - lowerShare);
        }

        boolean beats(Line other) {
            return Math.min(share(), other.share()) < FAIR_SHARE
                    ? share() > other.share()
                    : share() * widthE7 > other.share() * other.widthE7;
        }
    }

    private SplitFinder(int part) {
        this.part = part;
    }

    /** Each line goes through the dearest part that one can divide, so the first few are a good division too. */
    static List<Split> find(Fleet fleet, StandingQueries queries, int mostLines) {
        if (fleet.size() < 2) {
            return List.of();
        }
        List<Split> splits = new ArrayList<>();
        var parts = new PriorityQueue<SplitFinder>(Comparator.comparingLong(part -> -part.total));
        parts.add(sample(fleet, queries, Math.max(LEAST_SAMPLES, SAMPLES_PER_LINE * mostLines)));
        while (splits.size() < mostLines && !parts.isEmpty()) {
            SplitFinder dearest = parts.remove();
            Split split = dearest.choose();
            if (split != null) {
                parts.addAll(dearest.halves(split, 2 * splits.size() + 1));
                splits.add(split);
            }
        }
        return splits;
    }

    private static SplitFinder sample(Fleet fleet, StandingQueries queries, int samples) {
        SplitFinder whole = new SplitFinder(0);
        ObjectTable table = fleet.table;
        int step = table.slots() / samples + 1;
        for (int slot = 0; slot < table.slots(); slot += step) {
            if (table.is(slot, ObjectTable.PRESENT)) {
                whole.add(table.place(slot), step);
            }
        }
        step = queries.handles() / samples + 1;
        for (int handle = 0; handle < queries.handles(); handle += step) {
            StandingQuery query = queries.find(handle);
            if (query != null && !queries.isGuest(query)) {
                whole.add(Packed.of(query.lonE7, query.latE7), (int) (step * query.weight()));
            }
        }
        return whole;
    }

    private void add(long place, int weight) {
        places.add(place);
        weights.add(weight);
        total += weight;
    }

    private List<SplitFinder> halves(Split split, int lowerPart) {
        SplitFinder lower = new SplitFinder(lowerPart);
        SplitFinder upper = new SplitFinder(lowerPart + 1);
        for (int i = 0; i < places.size(); i++) {
            SplitFinder half = coordinate(i, split.byLongitude()) < split.firstE7() ? lower : upper;
            half.add(places.getLong(i), weights.getInt(i));
        }
        return List.of(lower, upper);
    }

    private int coordinate(int sample, boolean longitude) {
        return longitude ? Packed.lon(places.getLong(sample)) : Packed.lat(places.getLong(sample));
    }

    /** Each is a coordinate and a weight. */
    private long[] sorted(boolean byLongitude) {
        long[] sorted = new long[places.size()];
        for (int i = 0; i < sorted.length; i++) {
            sorted[i] = Packed.of(coordinate(i, byLongitude), weights.getInt(i));
        }
        Arrays.sort(sorted);
        return sorted;
    }

    private @Nullable Split choose() {
        if (places.isEmpty()) {
            return null;
        }
        long[] lats = sorted(false);
        Line meridian = bestLine(sorted(true), Trig.cos(Packed.high(lats[lats.length / 2])));
        Line parallel = bestLine(lats, 1);
        boolean byLongitude = meridian.beats(parallel);
        Line line = byLongitude ? meridian : parallel;
        return line.share() < LEAST_SHARE ? null : new Split(part, byLongitude, line.firstE7, line.lowerShare);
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
                        (double) before / (double) total,
                        (double) Math.min(above, below) * unitLength);
                best = line.beats(best) ? line : best;
            }
        }
        return best;
    }
}
