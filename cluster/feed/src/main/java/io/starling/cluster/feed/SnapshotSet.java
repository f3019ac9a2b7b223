package io.starling.cluster.feed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/** A few snapshots, in rising order. */
final class SnapshotSet {
    /** Beyond this many the oldest are forgotten. */
    private static final int MOST = 10_000;

    private final LongArrayList snapshots = new LongArrayList();

    boolean isEmpty() {
        return snapshots.isEmpty();
    }

    boolean isFull() {
        return snapshots.size() == MOST;
    }

    LongList list() {
        return snapshots;
    }

    void add(long snapshot) {
        int found = find(snapshot);
        if (found < 0) {
            snapshots.add(~found, snapshot);
            if (snapshots.size() > MOST) {
                removeFirst();
            }
        }
    }

    int countThrough(long snapshot) {
        int found = find(snapshot);
        return found < 0 ? ~found : found + 1;
    }

    long removeFirst() {
        return snapshots.removeLong(0);
    }

    void removeBefore(long snapshot) {
        snapshots.removeElements(0, countThrough(snapshot - 1));
    }

    void clear() {
        snapshots.clear();
    }

    private int find(long snapshot) {
        return Arrays.binarySearch(snapshots.elements(), 0, snapshots.size(), snapshot);
    }
}
