package io.starling.cluster.queries.plans;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Lends a backlog to each plan that has entries waiting. Most keep theirs for a part of one cut, so the same few are
 * used again and again, and are in the cache.
 */
final class Backlogs {
    static final int NONE = -1;

    private static final int MOST_SPARE = 4096;

    private final List<Backlog> backlogs = new ArrayList<>();
    private final IntArrayList free = new IntArrayList();

    /** Lends it one if it has none. */
    Backlog of(Plan plan) {
        if (plan.backlog == NONE && free.isEmpty()) {
            plan.backlog = backlogs.size();
            backlogs.add(new Backlog());
        } else if (plan.backlog == NONE) {
            plan.backlog = free.popInt();
        }
        return backlogs.get(plan.backlog);
    }

    /** The greatest value if it has no entries. */
    long oldest(Plan plan) {
        return plan.backlog == NONE ? Long.MAX_VALUE : of(plan).oldest();
    }

    void clear(Plan plan) {
        if (plan.backlog != NONE) {
            of(plan).clear(free.size() < MOST_SPARE);
            free.add(plan.backlog);
            plan.backlog = NONE;
        }
    }
}
