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

    /** Two may be chance. */
    private static final int LEAST_DELAYED_BURSTS = 3;

    private boolean any;
    private long firstNanos;
    private long lastNanos;
    private boolean appliedSince;

    private int delayedBursts;
    private long delayedNanos;

    synchronized void onRefused(long nowNanos) {
        firstNanos = isOver(nowNanos) ? nowNanos : firstNanos;
        lastNanos = nowNanos;
        any = true;
        appliedSince = false;
    }

    /**
     * Follows the refusal of writes that were late at a node that stands by. Their sender tries seldom, since its link is
     * slow, and other senders' applied writes say nothing of that link.
     */
    synchronized void onDelayed(long nowNanos) {
        if (delayedBursts == 0 || nowNanos - delayedNanos > FORGET_NANOS) {
            delayedBursts = 1;
        } else if (nowNanos - delayedNanos > QUIET_NANOS) {
            delayedBursts++;
        }
        delayedNanos = nowNanos;
    }

    synchronized void onApplied() {
        appliedSince = true;
    }

    /** Their cause has gone. */
    synchronized void end() {
        any = false;
        delayedBursts = 0;
    }

    synchronized boolean keepComing(long nowNanos) {
        return (!isOver(nowNanos) && lastNanos - firstNanos > BURST_NANOS)
                || (delayedBursts >= LEAST_DELAYED_BURSTS && nowNanos - delayedNanos <= FORGET_NANOS);
    }

    private boolean isOver(long nowNanos) {
        return !any || nowNanos - lastNanos > (appliedSince ? QUIET_NANOS : FORGET_NANOS);
    }
}
