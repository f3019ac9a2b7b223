package io.starling.cluster.writes;

import java.util.concurrent.TimeUnit;

/**
 * How many rows a gateway may have under way.
 *
 * <p>A stall such as a failover may use the fixed limit. Overload is different: rows keep finishing, but even the
 * quickest is slow. Then the limit falls to what the cluster finishes within the tolerated wait. So the cluster always
 * has work, and takes in just as much as it finishes.
 */
final class RowLimit {
    /** Over a second of a busy gateway's writes: enough for a failover, and less than the feeds can hold back. */
    private static final long MOST = 600_000;

    private static final long LEAST = 20_000;
    private static final long TOLERATED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private long rows = MOST;
    private long windowStartNanos;
    private long windowRows;
    private long windowLeastWaitNanos = Long.MAX_VALUE;
    private int slowWindows;
    private long lastLeastWaitNanos;

    /** Hosts report seldom, so rows may finish in steps. The next step's rows must be under way already. */
    private long windowLargestStep;

    RowLimit(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    long rows() {
        return rows;
    }

    /** Some rows have finished together, and the quickest of them took this long. */
    void onFinished(long finished, long leastWaitNanos, long nowNanos) {
        windowRows += finished;
        windowLargestStep = Math.max(windowLargestStep, finished);
        windowLeastWaitNanos = Math.min(windowLeastWaitNanos, leastWaitNanos);
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos < WINDOW_NANOS) {
            return;
        }
        // The backlog of a stall is slow too, but ever less so.
        boolean slow = windowLeastWaitNanos > Math.max(TOLERATED_WAIT_NANOS, lastLeastWaitNanos - windowNanos / 10);
        slowWindows = slow ? slowWindows + 1 : 0;
        lastLeastWaitNanos = windowLeastWaitNanos;
        if (slowWindows >= 2) {
            long enough = windowRows * TOLERATED_WAIT_NANOS / windowNanos + windowLargestStep;
            rows = Math.max(LEAST, Math.min(rows, enough));
        } else if (windowLeastWaitNanos < TOLERATED_WAIT_NANOS * 3 / 4) {
            // As far as the quickest rows had time to spare, so that refusals end as soon as the cluster has room.
            rows = Math.min(MOST, rows * TOLERATED_WAIT_NANOS / Math.max(1, windowLeastWaitNanos));
        }
        windowStartNanos = nowNanos;
        windowRows = 0;
        windowLargestStep = 0;
        windowLeastWaitNanos = Long.MAX_VALUE;
    }
}
