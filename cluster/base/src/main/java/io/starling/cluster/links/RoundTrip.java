package io.starling.cluster.links;

import java.util.concurrent.TimeUnit;

/** How long a link takes to deliver something and bring back its receipt. */
final class RoundTrip {
    /** A queue that stands for longer passes for distance, and repair then takes a larger share of the link. */
    private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Longer than a round's burst takes on a link that keeps up. */
    static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

    private long latestNanos;
    private long lateSinceNanos;
    private long unloadedNanos;
    private long leastNanos = -1;
    private long earlierNanos;
    private long beganNanos;

    /** @param light whether the sender had so little in flight that the time cannot be its own doing */
    void add(long nanos, boolean light, long nowNanos) {
        lateSinceNanos = isLate() ? lateSinceNanos : nowNanos;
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

    boolean isLate() {
        return queuedNanos() > LATE_NANOS;
    }

    /** A pause at either end makes receipts late too, but not all of those that are asked for in the next few rounds. */
    boolean showsQueue(long askedNanos) {
        return isLate() && askedNanos - lateSinceNanos >= 2 * LATE_NANOS;
    }

    /** The time without any queue, which is the least of the last minute or two. */
    long leastNanos() {
        return Math.max(0, Math.min(leastNanos, earlierNanos));
    }
}
