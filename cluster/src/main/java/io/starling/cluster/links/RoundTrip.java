package io.starling.cluster.links;

import java.util.concurrent.TimeUnit;

/** How long a link takes to deliver something and bring back its receipt. */
final class RoundTrip {
    /** A queue that stands for longer passes for distance, and repair then takes a larger share of the link. */
    private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

    private long latestNanos;
    private long unloadedNanos;
    private long leastNanos = -1;
    private long earlierNanos;
    private long beganNanos;

    /** @param light whether the sender had so little in flight that the time cannot be its own doing */
    void add(long nanos, boolean light, long nowNanos) {
        latestNanos = nanos;
        unloadedNanos = light ? nanos : Math.min(unloadedNanos, nanos);
        if (leastNanos < 0 || nowNanos - beganNanos > PERIOD_NANOS) {
            earlierNanos = leastNanos < 0 ? nanos : leastNanos;
            leastNanos = nanos;
            beganNanos = nowNanos;
        }
        leastNanos = Math.min(leastNanos, nanos);
    }

    /** The time without this sender's own queue. It includes the queues that others make. */
    long unloadedNanos() {
        return unloadedNanos;
    }

    /** How long the last receipt and its ask have queued. */
    long queuedNanos() {
        return latestNanos - leastNanos();
    }

    /** The time without any queue, which is the least of the last minute or two. */
    long leastNanos() {
        return Math.max(0, Math.min(leastNanos, earlierNanos));
    }
}
