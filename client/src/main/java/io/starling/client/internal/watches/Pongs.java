package io.starling.client.internal.watches;

import java.util.Arrays;

/** Until when some pongs keep their snapshots fresh. A pong says that its snapshot covers all writes before a ping. */
final class Pongs {
    // Pairs of a snapshot and the time until which it is fresh. Both rise, since any other pair would say nothing new.
    private long[] snapshots = new long[16];
    private long[] untilNanos = new long[16];
    private int size;

    void add(long snapshot, long pingedNanos, long until) {
        if (floor(until - 1) <= snapshot) {
            return;
        }
        int kept = 0;
        for (int at = 0; at < size; at++) {
            if (untilNanos[at] > until || (untilNanos[at] > pingedNanos && snapshots[at] < snapshot)) {
                snapshots[kept] = snapshots[at];
                untilNanos[kept++] = untilNanos[at];
            }
        }
        size = kept + 1;
        if (size > snapshots.length) {
            snapshots = Arrays.copyOf(snapshots, 2 * size);
            untilNanos = Arrays.copyOf(untilNanos, 2 * size);
        }
        int at = kept;
        for (; at > 0 && untilNanos[at - 1] > until; at--) {
            snapshots[at] = snapshots[at - 1];
            untilNanos[at] = untilNanos[at - 1];
        }
        snapshots[at] = snapshot;
        untilNanos[at] = until;
    }

    void clear() {
        size = 0;
    }

    /** The oldest snapshot that is fresh at this time, or the highest number if none is. */
    long floor(long nowNanos) {
        for (int at = 0; at < size; at++) {
            if (untilNanos[at] > nowNanos) {
                return snapshots[at];
            }
        }
        return Long.MAX_VALUE;
    }

    /** Until when this snapshot is fresh. */
    long untilNanos(long snapshot) {
        for (int at = size - 1; at >= 0; at--) {
            if (snapshots[at] <= snapshot) {
                return untilNanos[at];
            }
        }
        return Pings.NEVER;
    }
}
