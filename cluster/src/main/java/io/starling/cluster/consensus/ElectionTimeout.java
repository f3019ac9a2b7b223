package io.starling.cluster.consensus;

import java.util.concurrent.TimeUnit;

/**
 * How long a leader may be silent. Each election doubles it, so that a slow group settles and a new leader has time
 * for its first steps. It then falls back as far as the leader's silences allow.
 */
final class ElectionTimeout {
    private static final long LEAST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MOST_NANOS = 64 * LEAST_NANOS;
    private static final long LEAST_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long nanos = LEAST_NANOS;
    private long heardNanos;
    private long windowStartNanos;
    private long longestSilenceNanos;

    long nanos() {
        return nanos;
    }

    long silenceNanos(long nowNanos) {
        return nowNanos - heardNanos;
    }

    /** This seat votes, for itself or for another. A majority does so in each election, and that is enough. */
    void onVote() {
        nanos = Math.min(MOST_NANOS, 2 * nanos);
    }

    /** The time that it took to find a leader is not that leader's silence. */
    void onNewLeader(long nowNanos) {
        startWindow(nowNanos);
    }

    void onHeard(long nowNanos) {
        longestSilenceNanos = Math.max(longestSilenceNanos, silenceNanos(nowNanos));
        heardNanos = nowNanos;
        long windowNanos = Math.max(LEAST_WINDOW_NANOS, Math.min(4 * nanos, 20 * longestSilenceNanos));
        if (nowNanos - windowStartNanos >= windowNanos) {
            // Half of the least timeout is an ordinary silence. What exceeds it varies, and gets a wide margin.
            long excessNanos = Math.max(0, longestSilenceNanos - LEAST_NANOS / 2);
            nanos = Math.min(nanos, LEAST_NANOS + 4 * excessNanos);
            startWindow(nowNanos);
        }
    }

    private void startWindow(long nowNanos) {
        heardNanos = nowNanos;
        windowStartNanos = nowNanos;
        longestSilenceNanos = 0;
    }
}
