package io.starling.index.cells;

import io.starling.index.store.Packed;
import io.starling.model.geo.Box;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Goes through the leaves of some grids that have objects, in the order of how near to a centre those can be. */
public final class NearestLeaves {
    // A waiting cell's words.
    private static final int CELL_AND_BITS = 0;
    private static final int CORNER = 1;
    private static final int MARGIN_AND_GRID = 2;
    private static final int WORDS = 3;

    public final Centre centre = new Centre();

    private final Cells cells;
    private final Effort effort;

    /** The bits of a float that is at most the chord to a cell's objects, and where its words are. */
    private final LongHeapPriorityQueue waiting = new LongHeapPriorityQueue();

    private long[] words = {};
    private int end;
    private GridFrame frame = GridFrame.of(Box.GLOBE);
    private int leaf;
    private @Nullable Polygons area;
    private int grid;

    public NearestLeaves(Cells cells, Effort effort) {
        this.effort = effort;
        this.cells = cells;
    }

    /** Estimates how far from the centre this many objects reach, from the size of the leaves there. It may be infinite. */
    public double guessMeters(Grid[] grids, int objects) {
        GridFrame around = grids[0].frame;
        long place = Place.of(centre.lonE7(), centre.latE7());
        if (around.clamp(centre.lonE7(), centre.latE7()) != place) {
            return Double.POSITIVE_INFINITY;
        }
        long path = around.path(place);
        double perSquareE7 = 0;
        for (Grid grid : grids) {
            int entry = cells.entry(grid.root, path);
            int cell = entry >>> Tiles.DEPTH_BITS;
            int depth = entry & Tiles.DEPTH_MASK;
            while (cells.link(cell) > 0) {
                cell = cells.link(cell) + GridFrame.quarter(path, depth++);
            }
            // A leaf that is nearly empty has fuller siblings, or it would not be so small.
            double side = (double) (1L << (around.bits() - depth));
            perSquareE7 += depth == 0 ? 0 : (cells.count(cell) + Cells.JOINED_OBJECTS / 4.0) / (side * side);
        }
        return perSquareE7 == 0
                ? Double.POSITIVE_INFINITY
                : Math.sqrt(objects * centre.cosLat() / (Math.PI * perSquareE7)) * Sphere.METERS_PER_E7;
    }

    /** From the next start on, it passes over cells whose objects cannot count as being in this area, unless that is null. */
    public void confine(@Nullable Polygons polygons) {
        area = polygons;
    }

    /** The bound is a chord, and is only ever lowered. */
    public void start(Grid[] grids, double aheadSeconds, double bound) {
        waiting.clear();
        end = 0;
        frame = grids[0].frame;
        for (int i = 0; i < grids.length; i++) {
            int root = grids[i].root;
            if (grids[i].isTooSlowFor(centre, bound, aheadSeconds)) {
                continue;
            }
            if (cells.link(root) < 0) {
                add(root, frame.west(), frame.south(), frame.bits(), i, 0);
            } else if (cells.link(root) > 0) {
                float margin = (float) (1.0001 * grids[i].marginMeters(centre, bound, aheadSeconds));
                centre.openWindow(bound + margin);
                offer(
                        root,
                        frame.west(),
                        frame.south(),
                        frame.bits(),
                        Packed.of(Float.floatToRawIntBits(margin), i),
                        bound);
            }
        }
    }

    /** Moves to the next leaf, unless none is left within the bound. */
    public boolean next(double bound) {
        while (mayHaveMoreWithin(bound)) {
            int at = Packed.low(waiting.dequeueLong());
            int cell = Packed.high(words[at + CELL_AND_BITS]);
            long marginAndGrid = words[at + MARGIN_AND_GRID];
            int link = cells.link(cell);
            if (link < 0) {
                leaf = cell;
                grid = Packed.low(marginAndGrid);
                return true;
            }
            int bits = Packed.low(words[at + CELL_AND_BITS]);
            long west = Place.lon(words[at + CORNER]);
            long south = Place.lat(words[at + CORNER]);
            centre.openWindow(bound + margin(marginAndGrid));
            for (int left = centre.quartersInWindow(west, south, bits--, frame); left != 0; left &= left - 1) {
                int quarter = Integer.numberOfTrailingZeros(left);
                long x = west + ((long) (quarter & 1) << bits);
                long y = south + ((long) (quarter >> 1) << bits);
                offer(link + quarter, x, y, bits, marginAndGrid, bound);
            }
        }
        return false;
    }

    /** If not, all leaves within this chord have been given. */
    public boolean mayHaveMoreWithin(double chord) {
        return !waiting.isEmpty() && Float.intBitsToFloat(Packed.high(waiting.firstLong())) <= chord;
    }

    public int leaf() {
        return leaf;
    }

    /** Returns which of the grids the leaf is in. */
    public int grid() {
        return grid;
    }

    private void offer(int top, long topWest, long topSouth, int topBits, long marginAndGrid, double bound) {
        int cell = top;
        long west = topWest;
        long south = topSouth;
        int bits = topBits;
        while (cells.link(cell) > 0) {
            int quarters = centre.quartersInWindow(west, south, bits, frame);
            if (Integer.bitCount(quarters) != 1) {
                break;
            }
            int quarter = Integer.numberOfTrailingZeros(quarters);
            cell = cells.link(cell) + quarter;
            bits--;
            west += (long) (quarter & 1) << bits;
            south += (long) (quarter >> 1) << bits;
        }
        if (cells.link(cell) != 0) {
            double chord = Math.sqrt(centre.leastSquaredChord(west, south, bits, frame)) - margin(marginAndGrid);
            if (chord <= bound && (area == null || touches(area, west, south, bits, margin(marginAndGrid)))) {
                add(cell, west, south, bits, marginAndGrid, (float) chord);
            }
        }
    }

    private boolean touches(Polygons polygons, long west, long south, int bits, double marginMeters) {
        long last = (1L << bits) - 1;
        var box = new Box((int) west, (int) south, (int) Math.min(frame.east(), west + last), (int)
                Math.min(frame.north(), south + last));
        return polygons.touches(box, marginMeters / Sphere.TOP_SPEED, effort);
    }

    private void add(int cell, long west, long south, int bits, long marginAndGrid, float chord) {
        if (end == words.length) {
            words = Arrays.copyOf(words, 2 * end + WORDS);
        }
        words[end + CELL_AND_BITS] = Packed.of(cell, bits);
        words[end + CORNER] = Place.of((int) west, (int) south);
        words[end + MARGIN_AND_GRID] = marginAndGrid;
        waiting.enqueue(Packed.of(Math.max(0, Float.floatToRawIntBits(chord)), end));
        end += WORDS;
    }

    private static float margin(long marginAndGrid) {
        return Float.intBitsToFloat(Packed.high(marginAndGrid));
    }
}
