package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * For how long a write may be under way from each hop on, which gives that hop its {@link io.starling.api.flow.Window}.
 * An earlier hop gets more than a later one, so that the later never runs dry. Any thread may ask.
 */
final class Credit {
    /** With the way to a subscriber, this leaves room within 500 ms. */
    private static final long SENDERS_NANOS = MILLISECONDS.toNanos(250);

    private static final long LIVE_NANOS = MILLISECONDS.toNanos(150);

    /** Live writes wait behind what is under way of a load. */
    private static final long LOAD_NANOS = LIVE_NANOS / 2;

    /** A longer round trip is mostly a stall, so the estimate rises by only a part in so many of the time that passes. */
    private static final int RISE_PARTS = 50;

    /** From a beat to the cut that answers it. A write takes about two without any queue. */
    private volatile long roundTripNanos;

    private volatile long slowNanos;
    private volatile boolean wasSlow;
    private long measuredNanos;

    Credit(long nowNanos) {
        measuredNanos = nowNanos;
    }

    void onRoundTrip(long nanos, long nowNanos) {
        roundTripNanos = Math.min(nanos, roundTripNanos + (nowNanos - measuredNanos) / RISE_PARTS);
        measuredNanos = nowNanos;
    }

    long ofSendersNanos() {
        return SENDERS_NANOS + 2 * roundTripNanos;
    }

    long ofBatchesNanos(boolean live) {
        return (live ? LIVE_NANOS : LOAD_NANOS) + 2 * roundTripNanos;
    }

    /** A live write has been at this gateway for so long. */
    void onWaited(long nanos, long nowNanos) {
        if (nanos > SENDERS_NANOS / 5 + 2 * roundTripNanos) {
            slowNanos = nowNanos;
            wasSlow = true;
        }
    }

    /** If not, a sender who has lacked credit since then is held back by its own link, which makes nobody else stale. */
    boolean wasSlowSince(long nanos) {
        return wasSlow && slowNanos - nanos >= 0;
    }
}
