package io.starling.cluster.consensus;

import io.starling.cluster.env.Silences;
import java.util.concurrent.TimeUnit;

/**
 * How long a leader may be silent. Each election doubles it, so that a slow group settles and a new leader has time
 * for its first steps. It then falls back as far as the leader's silences allow, and all the way after a calm second.
 * It stays above this seat's own {@link Stalls}.
 */
final class ElectionTimeout {
    private static final long LEAST_NANOS = Silences.ELECTION_NANOS;
    private static final long MOST_NANOS = 64 * LEAST_NANOS;
    private static final long ORDINARY_SILENCE_NANOS = LEAST_NANOS / 2;
    private static final long CALM_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Stalls stalls = new Stalls(LEAST_NANOS * 3 / 4, CALM_NANOS);

    private long nanos = LEAST_NANOS;
    private long heardNanos;
    private long calmSinceNanos;
    private long windowStartNanos;

    /** The most by which a silence in this window was longer than an ordinary one. */
    private long excessNanos;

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
        heardNanos = nowNanos;
        calmSinceNanos = nowNanos;
        startWindow(nowNanos);
    }

    /** A stall that no timeout would outlast is no reason to wait longer. */
    void onTick(long lateNanos, long mostNanos, long nowNanos) {
        if (LEAST_NANOS + lateNanos <= mostNanos) {
            stalls.onLate(lateNanos, nowNanos);
        }
    }

    /**
     * This seat's own timer was so late. If that is for want of CPU, the leader may be as short, and its successor would
     * be too. Returns by how much the timeout has grown.
     */
    long onHeldStill(long lateNanos, long mostNanos, long nowNanos) {
        long before = nanos;
        if (lateNanos > ORDINARY_SILENCE_NANOS / 2) {
            nanos = Math.max(nanos, Math.min(mostNanos, LEAST_NANOS + 4 * lateNanos));
            excessNanos = Math.max(excessNanos, lateNanos);
            calmSinceNanos = nowNanos;
        }
        return nanos - before;
    }

    void onHeard(long nowNanos) {
        if (silenceNanos(nowNanos) > ORDINARY_SILENCE_NANOS) {
            excessNanos = Math.max(excessNanos, silenceNanos(nowNanos) - ORDINARY_SILENCE_NANOS);
            calmSinceNanos = nowNanos;
        }
        heardNanos = nowNanos;
        if (nowNanos - calmSinceNanos >= CALM_NANOS) {
            nanos = LEAST_NANOS;
        } else if (nowNanos - windowStartNanos >= Math.max(CALM_NANOS, 4 * nanos)) {
            nanos = Math.min(nanos, LEAST_NANOS + 4 * excessNanos); // The excess varies, so it gets a wide margin.
            startWindow(nowNanos);
        }
        nanos = Math.max(nanos, LEAST_NANOS + stalls.expectedNanos(nowNanos));
    }

    private void startWindow(long nowNanos) {
        windowStartNanos = nowNanos;
        excessNanos = 0;
    }
}
