package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many bytes that are not live a gateway may have on their way to the ledger. A live write waits behind them, so they are
 * about as many as the ledger answers in a tenth of a second.
 */
final class LoadWindow {
    private static final long TOLERATED_NANOS = MILLISECONDS.toNanos(100);

    /** So that a load gets on where even one small batch takes longer. */
    private static final long LEAST_BYTES = 256 << 10;

    /** One quick answer may be a link's burst. */
    private static final long MOST_GROWTH = 2;

    private long bytes = LEAST_BYTES;

    boolean isFull(long unansweredBytes) {
        return unansweredBytes >= bytes;
    }

    /** Takes how long a batch took, and the bytes that were unanswered once it had been sent. */
    void onAnswered(long unansweredBytes, long tookNanos) {
        long bearable = unansweredBytes * TOLERATED_NANOS / Math.max(1, tookNanos);
        bytes = Math.max(LEAST_BYTES, Math.min(bearable, MOST_GROWTH * Math.max(unansweredBytes, bytes / 2)));
    }
}
