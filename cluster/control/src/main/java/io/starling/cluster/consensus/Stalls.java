package io.starling.cluster.consensus;

import java.util.concurrent.TimeUnit;

/**
 * A seat's own stalls that keep coming back, as a collector's pauses do on shared cores. An election needs most voters. If most
 * stall like that, a successor would soon be as silent as the leader, and to wait costs less.
 */
final class Stalls {
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final long leastNanos;
    private final long apartNanos;

    private long lastNanos;
    private long endedNanos;
    private long expectedNanos;

    /** Shorter stalls do not count, and those that are closer together are one spell of trouble. */
    Stalls(long leastNanos, long apartNanos) {
        this.leastNanos = leastNanos;
        this.apartNanos = apartNanos;
    }

    void onLate(long lateNanos, long nowNanos) {
        if (lateNanos >= leastNanos) {
            boolean again = isRecent(nowNanos) && (expectedNanos > 0 || nowNanos - endedNanos > apartNanos);
            expectedNanos = again ? Math.max(lastNanos, lateNanos) : 0;
            lastNanos = lateNanos;
            endedNanos = nowNanos;
        }
    }

    /** About how long the next will be, or 0 if none is likely. */
    long expectedNanos(long nowNanos) {
        return isRecent(nowNanos) ? expectedNanos : 0;
    }

    private boolean isRecent(long nowNanos) {
        return lastNanos > 0 && nowNanos - endedNanos < MEMORY_NANOS;
    }
}
