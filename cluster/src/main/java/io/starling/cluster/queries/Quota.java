package io.starling.cluster.queries;

/**
 * How many items of some bulk work one turn takes. A gateway that works off a backlog has few and long turns, so a fixed
 * number would starve the queries that a failover has left without an answer.
 */
final class Quota {
    private static final int LEAST = 1000;
    private static final int MOST = 8000;

    /** About what an item costs, so that the bulk work gets half of the thread. */
    private static final long NANOS_PER_ITEM = 2000;

    private boolean unfinished;
    private long endedNanos;

    int items(long nowNanos) {
        return unfinished ? (int) Math.max(LEAST, Math.min(MOST, (nowNanos - endedNanos) / NANOS_PER_ITEM)) : LEAST;
    }

    void onTurnEnded(long nowNanos, boolean usedUp) {
        unfinished = usedUp;
        endedNanos = nowNanos;
    }
}
