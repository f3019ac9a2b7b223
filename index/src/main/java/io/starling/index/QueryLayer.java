package io.starling.index;

import io.starling.model.Limits;

/**
 * The standing queries that one tag's objects must look at, or that all must. Look-ahead queries are kept apart in
 * slices of time, so that an object looks in each slice only along that piece of its track.
 */
final class QueryLayer {
    static final int SLICE_SECONDS = 10;

    /** In place of a slice: the queries that do not look ahead. */
    static final int PRESENT = Limits.AHEAD_SECONDS / SLICE_SECONDS + 1;

    final WideCovers wide = new WideCovers();

    private final int[] roots = new int[PRESENT + 1];

    /** A bit for each slice that has queries. */
    private int slices;

    /** The same for those that have had a circle or an area since they were last empty. */
    private int areaSlices;

    boolean isEmpty() {
        return slices == 0 && wide.isEmpty();
    }

    /** Returns a bit for each look-ahead slice that has queries. */
    int lookAheadSlices() {
        return slices & ~(1 << PRESENT);
    }

    int areaSlices() {
        return areaSlices;
    }

    /** Returns the root of the slice's tree in {@link QueryCells}. */
    int root(int slice) {
        return roots[slice];
    }

    /** The cover is scratch space. */
    void add(StandingQuery query, QueryCells cells, int[] cover) {
        if (!Cover.fits(query)) {
            wide.add(query);
            return;
        }
        int slice = slice(query.aheadSeconds);
        for (int i = 0; i < Cover.count(query); i++) {
            Cover.write(query, i, cover);
            roots[slice] = cells.add(roots[slice], cover);
        }
        slices |= 1 << slice;
        areaSlices |= query instanceof AreaQuery ? 1 << slice : 0;
    }

    void remove(StandingQuery query, QueryCells cells, int[] cover) {
        if (!Cover.fits(query)) {
            wide.remove(query);
            return;
        }
        int slice = slice(query.aheadSeconds);
        for (int i = 0; i < Cover.count(query); i++) {
            Cover.write(query, i, cover);
            roots[slice] = cells.remove(roots[slice], cover);
        }
        if (roots[slice] == QueryCells.NO_TREE) {
            slices &= ~(1 << slice);
            areaSlices &= slices;
        }
    }

    static int slice(double aheadSeconds) {
        return aheadSeconds > 0 ? (int) (aheadSeconds / SLICE_SECONDS) : PRESENT;
    }
}
