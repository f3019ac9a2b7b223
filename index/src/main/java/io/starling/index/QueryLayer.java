package io.starling.index;

import io.starling.model.Limits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The standing queries that one tag's objects must look at, or that all must. They are listed in cells of their own size.
 * Look-ahead queries are also kept apart in slices of time, so that an object looks in each slice only along that piece of
 * its track.
 */
final class QueryLayer {
    static final int SLICE_SECONDS = 10;

    static final int ALL_SLICES = (2 << (Limits.AHEAD_SECONDS / SLICE_SECONDS)) - 1;

    // Each size in use costs every change a look. These are 45 m, and 360 m, which a piece of track seldom outgrows.
    private static final int LEAST_CELL_BITS = 12;
    private static final int LEAST_AHEAD_CELL_BITS = 15;

    final WideCovers wide = new WideCovers();
    final List<QueryCells> present = new ArrayList<>();
    final List<QueryCells> ahead = new ArrayList<>();

    /** The changes that are still to be matched with these queries. */
    final IntArrayList changes = new IntArrayList();

    boolean isEmpty() {
        return present.isEmpty() && ahead.isEmpty() && wide.isEmpty();
    }

    /** The cover is scratch space. */
    void add(StandingQuery query, int[] cover) {
        if (!Cover.fits(query)) {
            wide.add(query);
            return;
        }
        Cover.write(query, cover);
        QueryCells cells = cellsFor(query, cover);
        cells.add(cover);
        cells.leastSeconds = Math.min(cells.leastSeconds, query.aheadSeconds);
        cells.mostSeconds = Math.max(cells.mostSeconds, query.aheadSeconds);
        cells.areaCovers += query instanceof AreaQuery ? 1 : 0;
    }

    void remove(StandingQuery query, int[] cover) {
        if (!Cover.fits(query)) {
            wide.remove(query);
            return;
        }
        Cover.write(query, cover);
        QueryCells cells = cellsFor(query, cover);
        cells.remove(cover);
        cells.areaCovers -= query instanceof AreaQuery ? 1 : 0;
        if (cells.isEmpty()) {
            (cells.slices == 0 ? present : ahead).remove(cells);
        }
    }

    static int slice(double aheadSeconds) {
        return (int) (aheadSeconds / SLICE_SECONDS);
    }

    private QueryCells cellsFor(StandingQuery query, int[] cover) {
        boolean now = query.aheadSeconds == 0;
        int bits = Math.max(now ? LEAST_CELL_BITS : LEAST_AHEAD_CELL_BITS, Cover.cellBits(cover));
        int slices = now ? 0 : slicesSharing(slice(query.aheadSeconds), bits);
        List<QueryCells> all = now ? present : ahead;
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).bits == bits && all.get(i).slices == slices) {
                return all.get(i);
            }
        }
        all.add(new QueryCells(slices, bits));
        return all.get(all.size() - 1);
    }

    /** A track takes twice as long to cross a cell that is twice as large, so such cells serve twice the slices. */
    private static int slicesSharing(int slice, int bits) {
        int count = 1 << Math.min(bits - LEAST_AHEAD_CELL_BITS, 4);
        return (((1 << count) - 1) << (slice & -count)) & ALL_SLICES;
    }
}
