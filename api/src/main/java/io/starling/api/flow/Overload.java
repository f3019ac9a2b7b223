package io.starling.api.flow;

import java.util.concurrent.TimeUnit;

/**
 * Tells a queue of live writes when to give up its oldest. The backlog of a burst or a failover goes away by itself, and
 * loses nothing. One that stays is overload. Keeping it would apply no more writes, and make them all late for long after.
 */
public final class Overload {
    private static final long LONGEST_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A backlog that shrinks fast enough to be gone so long after its peak is kept. To make refusals good takes as long. */
    private static final long LONGEST_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** So is one that never was this long, since a quarter of the receiver's time would work it off as soon. */
    private static final long SHORT_BACKLOG_NANOS = LONGEST_DRAIN_NANOS / 4;

    /** A queue that is kept short runs empty now and then, which does not end the overload. */
    private static final long LONGEST_LULL_NANOS = LONGEST_BACKLOG_NANOS / 4;

    private final long usualWaitNanos;
    private boolean backlogged;
    private long sinceNanos;
    private boolean hasLasted;
    private long lastedNanos;
    private long peakWaitNanos;
    private long peakNanos;
    private boolean drains;

    /** @param usualWaitNanos what the queue is cut down to, which must be enough to keep its receiver busy */
    public Overload(long usualWaitNanos) {
        this.usualWaitNanos = usualWaitNanos;
    }

    /** Takes how long the queue's oldest has waited, or 0 if it is empty. */
    public void onWait(long waitNanos, long nowNanos) {
        hasLasted = lasts(nowNanos) || (hasLasted && nowNanos - lastedNanos < LONGEST_LULL_NANOS);
        lastedNanos = lasts(nowNanos) ? nowNanos : lastedNanos;
        sinceNanos = backlogged || hasLasted ? sinceNanos : nowNanos - waitNanos;
        if (!backlogged || waitNanos >= peakWaitNanos) {
            peakWaitNanos = waitNanos;
            peakNanos = nowNanos;
        }
        backlogged = waitNanos > usualWaitNanos / 2;
        double dueNanos = peakWaitNanos * (1 - (double) (nowNanos - peakNanos) / LONGEST_DRAIN_NANOS);
        boolean shrinks = waitNanos < peakWaitNanos && waitNanos - usualWaitNanos < (long) dueNanos;
        drains = !hasLasted && (shrinks || peakWaitNanos < SHORT_BACKLOG_NANOS);
    }

    public boolean lasts(long nowNanos) {
        return backlogged && !drains && nowNanos - sinceNanos >= LONGEST_BACKLOG_NANOS;
    }

    public boolean givesUp(long waitNanos, long nowNanos) {
        return lasts(nowNanos) && waitNanos >= usualWaitNanos;
    }
}
