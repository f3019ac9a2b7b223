package io.starling.cluster.feed;

import io.starling.cluster.bounds.BoxTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/** Sums up a stretch of one shard's history by object: the cells that each has been in, and what else has changed. */
final class Trails {
    /** Ends a list of visits. */
    static final int END = 0;

    // Two ints for each slot: the number of its newest change within the stretch above its flags, and its newest visit.
    private static final int SLOT_INTS = 2;
    private static final int VISIT = 1;

    private final BitSet changed = new BitSet();
    private int[] bySlot = {};

    /** Two ints for each visit: the cell, and the visit before. Objects that began in one cell share that visit. */
    private final IntArrayList visits = new IntArrayList();

    private int[] firstVisitByCell = {};
    private long first;

    /** Reads the changes from this one on. The batches are scratch. */
    void read(ShardFeed feed, long from, Routes routes, History.Batch changes, BoxTree.Batch places) {
        first = from;
        int ints = SLOT_INTS * feed.contents.slots();
        bySlot = bySlot.length >= ints ? bySlot : new int[ints + ints / 8];
        changed.clear();
        firstVisitByCell = new int[routes.cellLimit()];
        visits.size(2);
        for (long at = from; at < feed.history.end(); at += changes.size()) {
            feed.history.read(at, changes);
            for (int i = 0; i < changes.size(); i++) {
                places.set(i, changes.oldLonE7(i), changes.oldLatE7(i));
            }
            routes.locate(places, changes.size());
            for (int i = 0; i < changes.size(); i++) {
                int cell = changes.has(i, History.HAD_PLACE) ? routes.cellOf(places, i) : Routes.NOWHERE;
                add(changes.slot(i), (int) (at - from) + i, changes.flags(i), cell);
            }
        }
    }

    /** The first slot from this one on that has changed, or -1. */
    int nextSlot(int from) {
        return changed.nextSetBit(from);
    }

    long newestChange(int slot) {
        return first + (bySlot[SLOT_INTS * slot] >>> History.FLAG_BITS);
    }

    /** Has {@link History#WAS_PRESENT} if all of the slot's changes have it, and each other flag if any has. */
    int flags(int slot) {
        return (bySlot[SLOT_INTS * slot] & History.FLAGS) ^ History.WAS_PRESENT;
    }

    int newestVisit(int slot) {
        return bySlot[SLOT_INTS * slot + VISIT];
    }

    int cell(int visit) {
        return visits.getInt(visit);
    }

    /** Returns {@link #END} if there is none. */
    int before(int visit) {
        return visits.getInt(visit + 1);
    }

    private void add(int slot, int change, int flags, int cell) {
        int at = SLOT_INTS * slot;
        int summary = change << History.FLAG_BITS | (flags ^ History.WAS_PRESENT);
        if (!changed.get(slot)) {
            changed.set(slot);
            if (firstVisitByCell[cell] == END) {
                firstVisitByCell[cell] = addVisit(cell, END);
            }
            bySlot[at] = summary;
            bySlot[at + VISIT] = firstVisitByCell[cell];
            return;
        }
        bySlot[at] = summary | (bySlot[at] & History.FLAGS);
        for (int visit = bySlot[at + VISIT]; visit != END; visit = before(visit)) {
            if (cell(visit) == cell) {
                return;
            }
        }
        bySlot[at + VISIT] = addVisit(cell, bySlot[at + VISIT]);
    }

    private int addVisit(int cell, int before) {
        visits.add(cell);
        visits.add(before);
        return visits.size() - 2;
    }
}
