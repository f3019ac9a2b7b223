package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Silences;

/**
 * Decides whether a gateway that trails keeps its log. A seal fails the writes that wait there, which is worth it only if results
 * then stay fresh. To spare one is always safe, since the proof of freshness goes on waiting for it.
 */
final class Mercy {
    /** Results that are stale so soon after it trailed show that a seal does not help with this gateway. */
    private static final long BLAMED_NANOS = SECONDS.toNanos(2);

    private static final long REMEMBERED_NANOS = SECONDS.toNanos(30);

    private final Progress hearing;
    private final Progress storing;
    private long heardNanos;

    /** By this leader. If not, it is likely to have been lost with the last one. */
    private boolean wasHeard;

    /** When it last trailed with an open log. */
    private long trailedNanos;

    /** Until then it is known to pause, and to come back. */
    private long pausesUntilNanos;

    Mercy(Progress hearing, Progress storing, long nowNanos) {
        this.hearing = hearing;
        this.storing = storing;
        heardNanos = nowNanos - Silences.WORD_NANOS;
        trailedNanos = nowNanos - BLAMED_NANOS;
        pausesUntilNanos = nowNanos;
    }

    /** A beat or a word has come straight from it. */
    void onHeard(long nowNanos) {
        heardNanos = nowNanos;
        wasHeard = true;
    }

    /** Comes before each cut, whether or not it has a log. */
    void onCut(boolean staleAnyway, long nowNanos) {
        if (nowNanos - trailedNanos < BLAMED_NANOS
                && hearing.hasCaughtUp()
                && (staleAnyway || pausesUntilNanos - nowNanos > 0)) {
            pausesUntilNanos = nowNanos + REMEMBERED_NANOS;
        }
    }

    /**
     * Comes before each cut while its log is open. No gateway is spared for longer than its lease lasts.
     *
     * @param sitsOnWrites whether its word says that writes are stuck in it, for which results wait in any case
     */
    boolean spares(boolean staleAnyway, boolean sitsOnWrites, long nowNanos) {
        trailedNanos = hearing.trails() || storing.trails() ? nowNanos : trailedNanos;
        if (!wasHeard || Math.max(hearing.behindNanos(), storing.behindNanos()) >= Silences.LEASE_NANOS) {
            return false;
        }
        boolean isHeard = nowNanos - heardNanos < Silences.WORD_NANOS;
        if (!hearing.hasCaughtUp()
                && !hearing.keepsTrailing()
                && (pausesUntilNanos - nowNanos > 0 || (isHeard && sitsOnWrites))) {
            storing.excuse(nowNanos); // It needs a moment for that once it is back.
            return true;
        }
        return staleAnyway;
    }
}
