package io.starling.cluster.sequencer;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When the leader committed its recent snapshots. */
final class CutTimes {
    private static final int KEPT = 500;

    private final NavigableMap<Long, Long> nanosBySnapshot = new TreeMap<>();

    void add(long snapshot, long nowNanos) {
        nanosBySnapshot.put(snapshot, nowNanos);
        if (nanosBySnapshot.size() > KEPT) {
            nanosBySnapshot.pollFirstEntry();
        }
    }

    /** How long there has been a newer snapshot than this one. */
    long lagNanos(long snapshot, long nowNanos) {
        Map.Entry<Long, Long> next = nanosBySnapshot.higherEntry(snapshot);
        return next == null ? 0 : nowNanos - next.getValue();
    }
}
