package io.starling.cluster.region;

import java.util.concurrent.TimeUnit;

/**
 * How long a host's searches may take in one settle. It grows with the turn, so that long turns bring no fewer starts. But
 * it comes only out of time that is to spare, since lateness brings more starts, and those must not keep a host late.
 */
final class SearchShare {
    private static final long LEAST_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    private static final long MOST_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final int UPKEEP_PER_SEARCH = 3;

    /** A snapshot may spend it three times: to search again, and for first results with it and after it. */
    private static final int SPARE_PER_SEARCH = 4;

    private long nanos = LEAST_NANOS;
    private long earlyNanos;
    private long snapshot;

    long nanos() {
        return nanos;
    }

    /** Counts rows that were applied ahead of their snapshot. */
    void onEarlyWork(long workedNanos) {
        earlyNanos += workedNanos;
    }

    void onSnapshot(long reached, long upkeepNanos) {
        long spareNanos = TimeUnit.MICROSECONDS.toNanos(reached - snapshot) - upkeepNanos - earlyNanos;
        long wanted = Math.min(upkeepNanos / UPKEEP_PER_SEARCH, spareNanos / SPARE_PER_SEARCH);
        nanos = Math.max(LEAST_NANOS, Math.min(MOST_NANOS, wanted));
        earlyNanos = 0;
        snapshot = reached;
    }
}
