package io.starling.api.flow;

import java.util.concurrent.TimeUnit;

/**
 * Tells a queue of live writes when to give up its oldest. The backlog of a burst or a failover goes away by itself, and
 * loses nothing. One that stays is overload. Keeping it would apply no more writes, and make them all late for long after.
 */
public final class Overload {
    private static final long LONGEST_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A queue that is kept short runs empty now and then, which does not end the overload. */
    private static final long LONGEST_LULL_NANOS = LONGEST_BACKLOG_NANOS / 4;

    private final long usualWaitNanos;
    private boolean backlogged;
    private long sinceNanos;
    private boolean hasLasted;
    private long lastedNanos;

    /** @param usualWaitNanos what the queue is cut down to, which must be enough to keep its receiver busy */
    public Overload(long usualWaitNanos) {
        this.usualWaitNanos = usualWaitNanos;
    }

    /** Takes how long the queue's oldest has waited, or 0 if it is empty. */
    public void onWait(long waitNanos, long nowNanos) {
        hasLasted = lasts(nowNanos) || (hasLasted && nowNanos - lastedNanos < LONGEST_LULL_NANOS);
        lastedNanos = lasts(nowNanos) ? nowNanos : lastedNanos;
        sinceNanos = backlogged || hasLasted ? sinceNanos : nowNanos - waitNanos;
        backlogged = waitNanos > usualWaitNanos / 2;
    }

    public boolean lasts(long nowNanos) {
        return backlogged && nowNanos - sinceNanos >= LONGEST_BACKLOG_NANOS;
    }

    public boolean givesUp(long waitNanos, long nowNanos) {
        return lasts(nowNanos) && waitNanos >= usualWaitNanos;
    }
}
