package io.starling.cluster.timeline;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The recent snapshots that one host has reported. A late host skips some, and nothing is known of its results at
 * those. It skips no anchor but after a break in its feed, so any hosts soon have a snapshot in common.
 */
public final class Reported {
    private static final int KEPT = 512;

    /** Nearly every question is about one of the last few. */
    private static final int RECENT = 3;

    private final LongArrayList snapshots = new LongArrayList();

    // The last two, which spare most questions a look at the list.
    private long newest;
    private long previous;

    /** 0 if there is none. */
    public long newest() {
        return newest;
    }

    public boolean has(long snapshot) {
        return snapshot != 0 && before(snapshot + 1) == snapshot;
    }

    /** The newest one below the snapshot, or 0. */
    public long before(long snapshot) {
        if (snapshot > previous) {
            return snapshot > newest ? newest : previous;
        }
        int count = countThrough(snapshots, snapshot - 1);
        return count == 0 ? 0 : snapshots.getLong(count - 1);
    }

    /** The oldest one from the snapshot on, or 0. */
    public long from(long snapshot) {
        if (snapshot >= newest) {
            return snapshot == newest ? newest : 0;
        }
        return snapshots.getLong(countThrough(snapshots, snapshot - 1));
    }

    public void add(long snapshot) {
        if (snapshot > newest) {
            if (snapshots.size() == KEPT) {
                snapshots.removeElements(0, KEPT / 2);
            }
            snapshots.add(snapshot);
            previous = newest;
            newest = snapshot;
        }
    }

    /** How many of the rising snapshots are no later than this one. */
    static int countThrough(LongArrayList rising, long snapshot) {
        int recent = rising.size() - RECENT;
        int from = recent > 0 && rising.getLong(recent) <= snapshot ? recent : 0;
        int index = Arrays.binarySearch(rising.elements(), from, rising.size(), snapshot);
        return index >= 0 ? index + 1 : -index - 1;
    }
}
