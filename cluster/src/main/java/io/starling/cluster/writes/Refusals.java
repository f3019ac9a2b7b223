package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Knows whether this gateway keeps refusing live writes, which makes all results stale. One burst of refusals does not:
 * its sender has tried again, here or elsewhere, before its writes are late. Any thread may call it.
 */
final class Refusals {
    private static final long BURST_NANOS = MILLISECONDS.toNanos(250);
    private static final long QUIET_NANOS = MILLISECONDS.toNanos(300);
    /** A sender that seldom writes and is refused each time also counts. */
    private static final long FORGET_NANOS = MILLISECONDS.toNanos(2_000);

    private boolean any;
    private long firstNanos;
    private long lastNanos;
    private boolean appliedSince;

    synchronized void onRefused(long nowNanos) {
        firstNanos = isOver(nowNanos) ? nowNanos : firstNanos;
        lastNanos = nowNanos;
        any = true;
        appliedSince = false;
    }

    synchronized void onApplied() {
        appliedSince = true;
    }

    /** Their cause has gone. */
    synchronized void end() {
        any = false;
    }

    synchronized boolean keepComing(long nowNanos) {
        return !isOver(nowNanos) && lastNanos - firstNanos > BURST_NANOS;
    }

    private boolean isOver(long nowNanos) {
        return !any || nowNanos - lastNanos > (appliedSince ? QUIET_NANOS : FORGET_NANOS);
    }
}
