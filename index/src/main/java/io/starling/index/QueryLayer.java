package io.starling.index;

import io.starling.model.Limits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The standing queries that one tag's objects must look at, or that all must. Look-ahead queries are kept apart in
 * slices of time, so that an object looks in each slice only along that piece of its track.
 */
final class QueryLayer {
    static final int SLICE_SECONDS = 10;
    static final int SLICES = Limits.AHEAD_SECONDS / SLICE_SECONDS + 1;

    /** The slices, and last the queries about the present. */
    private final @Nullable QueryCells[] cells = new QueryCells[SLICES + 1];

    private int queries;
    private int lookAheadQueries;

    boolean isEmpty() {
        return queries == 0;
    }

    boolean looksAhead() {
        return lookAheadQueries > 0;
    }

    @Nullable
    QueryCells present() {
        return cells[SLICES];
    }

    @Nullable
    QueryCells slice(int slice) {
        return cells[slice];
    }

    void add(int[] cover, double aheadSeconds) {
        int index = index(aheadSeconds);
        QueryCells listed = cells[index];
        if (listed == null) {
            listed = new QueryCells();
            cells[index] = listed;
        }
        listed.add(cover);
        count(index, 1);
    }

    void remove(int[] cover, double aheadSeconds) {
        int index = index(aheadSeconds);
        QueryCells listed = Objects.requireNonNull(cells[index]);
        listed.remove(cover);
        if (listed.isEmpty()) {
            cells[index] = null;
        }
        count(index, -1);
    }

    private void count(int index, int change) {
        queries += change;
        lookAheadQueries += index < SLICES ? change : 0;
    }

    private static int index(double aheadSeconds) {
        return aheadSeconds > 0 ? (int) (aheadSeconds / SLICE_SECONDS) : SLICES;
    }
}
