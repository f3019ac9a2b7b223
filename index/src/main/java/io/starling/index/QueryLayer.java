package io.starling.index;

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

    /** In place of a slice: the queries that do not look ahead. */
    static final int PRESENT = -1;

    // Each size in use costs every change a look. These are 45 m, and 180 m where a piece of track is about that long.
    private static final int LEAST_CELL_BITS = 12;
    private static final int LEAST_AHEAD_CELL_BITS = 14;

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
        for (int i = 0; i < Cover.count(query); i++) {
            Cover.write(query, i, cover);
            QueryCells cells = cellsFor(query, cover);
            cells.add(cover);
            cells.areaCovers += query instanceof AreaQuery ? 1 : 0;
        }
    }

    void remove(StandingQuery query, int[] cover) {
        if (!Cover.fits(query)) {
            wide.remove(query);
            return;
        }
        for (int i = 0; i < Cover.count(query); i++) {
            Cover.write(query, i, cover);
            QueryCells cells = cellsFor(query, cover);
            cells.remove(cover);
            cells.areaCovers -= query instanceof AreaQuery ? 1 : 0;
            if (cells.isEmpty()) {
                (cells.slice == PRESENT ? present : ahead).remove(cells);
            }
        }
    }

    static int slice(double aheadSeconds) {
        return aheadSeconds > 0 ? (int) (aheadSeconds / SLICE_SECONDS) : PRESENT;
    }

    private QueryCells cellsFor(StandingQuery query, int[] cover) {
        int slice = slice(query.aheadSeconds);
        int bits = Math.max(slice == PRESENT ? LEAST_CELL_BITS : LEAST_AHEAD_CELL_BITS, Cover.cellBits(cover));
        List<QueryCells> all = slice == PRESENT ? present : ahead;
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).bits == bits && all.get(i).slice == slice) {
                return all.get(i);
            }
        }
        all.add(new QueryCells(slice, bits));
        return all.get(all.size() - 1);
    }
}
