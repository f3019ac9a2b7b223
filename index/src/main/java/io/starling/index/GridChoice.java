package io.starling.index;

import io.starling.api.v1.Filter;
import io.starling.model.geo.Trig;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses each object's grid. One that a look-ahead query could want is in a <i>projected</i> grid for its speed class, and
 * for its heading too while such queries are common. A projected grid's cells follow every report. All other objects are in
 * two <i>plain</i> grids, for the still and the moving, where a report that stays in its cell costs nothing.
 */
final class GridChoice {
    /** Grid 0 is the plain one of the still class. */
    private static final int PLAIN_MOVING = 1;

    static final int PROJECTED_STILL = 2;
    static final int GRIDS = 31;

    // By speed class.
    private static final int[] HEADINGS = {1, 1, 8, 12, 4};
    private static final int[] FIRST_GRID = {PROJECTED_STILL, 3, 7, 15, 27};

    /** With more different filters than this, every object is projected. */
    private static final int MOST_FILTERS = 8;

    /** One-shot queries come and go, and sorting a region anew takes milliseconds. */
    static final long LINGER_MICROS = 60_000_000;

    static final int SLOTS_PER_SETTLE = 16_000;

    private final ObjectTable table;
    private final Labels labels;

    /** The objects that match one of these are projected. */
    private final List<LabelFilter> filters = new ArrayList<>();

    private int lookAheadQueries;
    private long wantedAt;
    private boolean newQuery;
    private boolean byHeading;

    /** The slots below this may be in the wrong grid. */
    private int unsorted;

    /** Some of those may belong in a projected grid and be in a plain one. */
    private boolean widening;

    GridChoice(ObjectTable table, Labels labels) {
        this.table = table;
        this.labels = labels;
    }

    static boolean isProjected(int grid) {
        return grid >= PROJECTED_STILL;
    }

    /** Whether the projected grids hold every object that a look-ahead query so far could want. */
    boolean isReady() {
        return !widening;
    }

    void onLookAheadStarted(LabelFilter filter) {
        lookAheadQueries++;
        newQuery = true;
        if (filters.size() <= MOST_FILTERS && !filters.contains(filter)) {
            filters.add(labels.acquire(filters.size() < MOST_FILTERS ? filter.source : Filter.getDefaultInstance()));
            unsorted = table.slots();
            widening = true;
        }
    }

    void onLookAheadEnded() {
        lookAheadQueries--;
    }

    /** Follows the mix of queries, and moves some of the objects whose grid that has changed. */
    void adapt(long snapshot, int queries, Grids grids) {
        if (newQuery || lookAheadQueries > 0) {
            newQuery = false;
            wantedAt = snapshot;
        } else if (!filters.isEmpty() && snapshot - wantedAt >= LINGER_MICROS) {
            filters.forEach(labels::release);
            filters.clear();
            unsorted = table.slots();
        }
        // Headings make many grids, each of which costs every search something.
        if (byHeading != (lookAheadQueries >= (byHeading ? 1 : 2) * (8 + queries / 64))) {
            byHeading = !byHeading;
            unsorted = table.slots();
        }
        for (int end = Math.max(0, unsorted - SLOTS_PER_SETTLE); unsorted > end; ) {
            int slot = --unsorted;
            if (table.is(slot, ObjectTable.PRESENT) && table.grid(slot) != grid(slot)) {
                grids.refile(slot);
            }
        }
        widening &= unsorted > 0;
    }

    int grid(int slot) {
        int speedClass = table.speedClass(slot);
        for (int i = 0; i < filters.size(); i++) {
            if (labels.matches(table.labels(slot), filters.get(i))) {
                return projectedGrid(speedClass, table.motion(slot));
            }
        }
        return Math.min(speedClass, PLAIN_MOVING);
    }

    private int projectedGrid(int speedClass, long motion) {
        if (motion == Motion.NONE) {
            return PROJECTED_STILL;
        }
        int headings = byHeading ? HEADINGS[speedClass] : 1;
        // Sectors are centred on the compass points, so that a street grid's traffic does not straddle them.
        int sector = (int) ((Motion.headingE7(motion) / (2 * Trig.HALF_TURN_E7) + 1) * headings + 0.5) % headings;
        return FIRST_GRID[speedClass] + sector;
    }
}
