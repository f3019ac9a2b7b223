package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.RecentShare;
import io.starling.cluster.wire.Advice;
import io.starling.cluster.wire.Beat;

/**
 * Tells whether a longer round would gather more writes. A fleet's reports come all through a round, so it would, and
 * save cores. Callers who await each reply all send as a round's outcomes reach them, and would only be slowed down.
 */
final class Inflow {
    /** Of the time between cuts, requests keep coming for at least this share while writes stream. */
    private static final double STREAMING_SHARE = 0.25;

    private final RecentShare spanned = new RecentShare(MILLISECONDS.toNanos(500));

    /** The ages of the first and the last request since the last cut. All busy gateways beat at the same moment. */
    private long firstMicros;

    private long lastMicros = Long.MAX_VALUE;
    private boolean overdue;
    private long leastNanos = 1;
    private long nextLeastNanos = 1;

    void onBeat(Beat beat) {
        if (beat.getFirstRequestMicros() > 0) {
            firstMicros = Math.max(firstMicros, beat.getFirstRequestMicros());
            lastMicros = Math.min(lastMicros, beat.getLastRequestMicros());
        }
    }

    /** While writes are overdue, all senders await replies, and more rounds would only add to the trouble. */
    void setOverdue(boolean writesAreOverdue) {
        overdue = writesAreOverdue;
    }

    void onCut(long sinceLastNanos, Advice advice) {
        long spanNanos = MICROSECONDS.toNanos(Math.max(0, firstMicros - lastMicros));
        if (!overdue) {
            spanned.add(Math.min(1, (double) spanNanos / Math.max(1, sinceLastNanos)), sinceLastNanos);
        }
        firstMicros = 0;
        lastMicros = Long.MAX_VALUE;
        leastNanos = nextLeastNanos;
        nextLeastNanos = spanned.get() >= STREAMING_SHARE ? Math.max(1, advice.getStreamingRoundNanos()) : 1;
    }

    /** Of the round under way, whose beats were timed before the last cut was heard of. */
    long roundNanos(Advice advice) {
        return Math.max(advice.getRoundNanos(), leastNanos);
    }

    /** What the gateways are told. */
    long nextRoundNanos(Advice advice) {
        return Math.max(advice.getRoundNanos(), nextLeastNanos);
    }
}
