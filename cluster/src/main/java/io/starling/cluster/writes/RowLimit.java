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
    /** About a second of a busy gateway's writes: enough for a failover, and less than the feeds can hold back. */
    private static final long MOST = 400_000;

    private static final long LEAST = 20_000;
    private static final long TOLERATED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A refusal marks every query stale, so the backlog that a lost node leaves gets this long to clear by itself. */
    private static final long RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private long rows = MOST;
    private long recoveredNanos;
    private long windowStartNanos;
    private long windowRows;
    private long windowLeastWaitNanos = Long.MAX_VALUE;
    private int slowWindows;
    private int periods = 1;

    /** Hosts report seldom, so their rows finish in steps. The next step's rows must be under way already. */
    private long windowLargestStep;

    RowLimit(long nowNanos) {
        windowStartNanos = nowNanos;
        recoveredNanos = nowNanos;
    }

    long rows(long nowNanos) {
        return isRecovering(nowNanos) ? 2 * rows : rows;
    }

    /** Where hosts report this many times more seldom, it takes that much longer to tell overload from a stall. */
    void stretch(int times) {
        periods = times;
    }

    /** The other gateways take over its writes, on top of those that have piled up while it was silent. */
    void onGatewayLost(long nowNanos) {
        recoveredNanos = nowNanos + RECOVERY_NANOS;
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
        slowWindows = windowLeastWaitNanos > TOLERATED_WAIT_NANOS ? slowWindows + 1 : 0;
        if (slowWindows >= 2L * periods && !isRecovering(nowNanos)) {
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

    private boolean isRecovering(long nowNanos) {
        return nowNanos - recoveredNanos < 0;
    }
}
