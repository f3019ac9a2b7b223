package io.starling.client.internal.watches;

import io.starling.client.internal.transport.Loop;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Which snapshots are fresh, on this process's clock alone. A pong says that its snapshot covers all writes before a
 * ping. That is true of the whole cluster, so it holds for the queries of every stream, and for those that have none.
 */
final class Freshness {
    /** The promised 500 ms less one tick, so that listeners too have heard by then. */
    static final long NANOS = 500 * Loop.MILLI - Loop.TICK_NANOS;

    // Pairs of a snapshot and the time until which it is fresh. Both rise, since any other pair would say nothing new.
    private long[] snapshots = new long[64];
    private long[] untilNanos = new long[64];
    private int size;

    private long staleBefore;
    private final LongSupplier ownFloor;

    /** @param ownFloor the oldest snapshot that lacks none of this client's own late writes */
    Freshness(LongSupplier ownFloor) {
        this.ownFloor = ownFloor;
    }

    /** A pong may have passed a write while nobody heard its gateway. Any stream can bring the word that it has failed. */
    void onStaleBefore(long snapshot) {
        staleBefore = Math.max(staleBefore, snapshot);
    }

    void onPong(long snapshot, long pingedNanos) {
        long until = pingedNanos + NANOS;
        if (floorByPongs(until - 1) <= snapshot) {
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

    /** The oldest snapshot that is fresh at this time, or the highest number if none is. */
    long floor(long nowNanos) {
        return Math.max(Math.max(staleBefore, ownFloor.getAsLong()), floorByPongs(nowNanos));
    }

    private long floorByPongs(long nowNanos) {
        for (int at = 0; at < size; at++) {
            if (untilNanos[at] > nowNanos) {
                return snapshots[at];
            }
        }
        return Long.MAX_VALUE;
    }
}
