package io.starling.cluster.queries.hosts;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The recent snapshots that one host has reported. A late host skips some, and nothing is known of its results at
 * those. It skips no anchor but after a break in its feed, so any hosts soon have a snapshot in common.
 */
public final class Reported {
    private static final int KEPT = 512;

    private final LongArrayList snapshots = new LongArrayList();
    private long newest;

    /** 0 if there is none. */
    public long newest() {
        return newest;
    }

    public boolean has(long snapshot) {
        return snapshot == newest ? newest != 0 : snapshot < newest && indexOf(snapshot) >= 0;
    }

    /** The newest one below the snapshot, or 0. */
    public long before(long snapshot) {
        int index = indexOf(snapshot);
        int before = index >= 0 ? index - 1 : -index - 2;
        return before < 0 ? 0 : snapshots.getLong(before);
    }

    /** The oldest one from the snapshot on, or 0. */
    public long from(long snapshot) {
        if (snapshot >= newest) {
            return snapshot == newest ? newest : 0;
        }
        int index = indexOf(snapshot);
        return snapshots.getLong(index >= 0 ? index : -index - 1);
    }

    public void add(long snapshot) {
        if (snapshot > newest) {
            if (snapshots.size() == KEPT) {
                snapshots.removeElements(0, KEPT / 2);
            }
            snapshots.add(snapshot);
            newest = snapshot;
        }
    }

    private int indexOf(long snapshot) {
        return Arrays.binarySearch(snapshots.elements(), 0, snapshots.size(), snapshot);
    }
}
