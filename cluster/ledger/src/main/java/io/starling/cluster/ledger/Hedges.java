package io.starling.cluster.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The budget for asking a second node for a batch while the first is silent. That one is either dead or behind a full
 * link, where the second copy does harm. Only the outcome tells which, so batches that come twice use the budget up.
 */
final class Hedges {
    /** Longer than the gaps between the messages of a live sender on a full link. */
    static final long SURE_NANOS = MILLISECONDS.toNanos(1_000);

    /** A part in so many of the useful bytes may come twice. */
    private static final int PARTS = 50;

    private static final long MOST_BYTES = 256 << 10;

    private long bytes = MOST_BYTES;

    void onBatch(int size, boolean useful) {
        bytes = useful ? Math.min(MOST_BYTES, bytes + 1 + size / PARTS) : Math.max(-MOST_BYTES, bytes - size);
    }

    /** How long to wait, given how long a hedge would. */
    long patienceNanos(long hastyNanos) {
        return bytes > 0 ? hastyNanos : SURE_NANOS;
    }
}
