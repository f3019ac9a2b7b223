package io.starling.cluster.writes;

import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Freshness;

/**
 * For how long a write may be under way from each hop on, which gives that hop its {@link io.starling.api.flow.Window}.
 * An earlier hop gets more than a later one, so that the later never runs dry. Any thread may ask.
 */
final class Credit {

    private static final long LIVE_NANOS = Freshness.STAGE_NANOS;

    /** Live writes wait behind what is under way of a load. */
    private static final long LOAD_NANOS = LIVE_NANOS / 2;

    /** The distance rises by only a part in so many of the time that passes, since a longer round trip is mostly a stall. */
    private static final int RISE_PARTS = 50;

    /** A slow answer is forgotten by a part in so many of the time that passes. */
    private static final int FADE_PARTS = 4;

    private static final int QUEUE_WEIGHT = 3;

    /** From a beat to the cut that answers it, of late. A write takes about two of these, however few writes there are. */
    private volatile long roundTripNanos;

    /** What that is while no node is short of anything. */
    private volatile long distanceNanos;

    /** The ledger may be further away than the cutter. */
    private volatile long ledgerNanos;

    /** The most by which the answer to a live batch has lately been late, while little waited behind it. */
    private volatile long answerNanos;

    private long answeredNanos;
    private long measuredNanos;
    private volatile boolean stale;

    Credit(long nowNanos) {
        measuredNanos = nowNanos;
        answeredNanos = nowNanos;
    }

    void onRoundTrip(long nanos, boolean resultsAreStale, long nowNanos) {
        stale = resultsAreStale;
        distanceNanos = Math.min(nanos, distanceNanos + (nowNanos - measuredNanos) / RISE_PARTS);
        measuredNanos = nowNanos;
        // On slow disks it grows with the credit, which must stop well before leases run out.
        roundTripNanos = Math.max(distanceNanos, (roundTripNanos + Math.min(nanos, Lease.TERM_NANOS / 4)) / 2);
    }

    void onLedgerDistance(long nanos) {
        ledgerNanos = nanos;
    }

    /** No round trip to the ledger takes longer than a commit. */
    void onCommitted(long tookNanos) {
        onLedgerDistance(Math.min(ledgerNanos, tookNanos));
    }

    /** @param queuedNanos how long its writes had waited for it. If that is long, senders already send all that can be taken. */
    void onAnswered(long tookNanos, long queuedNanos, long nowNanos) {
        long faded = answerNanos - (nowNanos - answeredNanos) / FADE_PARTS;
        answerNanos = Math.max(faded, Math.min(tookNanos, Lease.TERM_NANOS) - LIVE_NANOS - QUEUE_WEIGHT * queuedNanos);
        answeredNanos = nowNanos;
    }

    /**
     * A window shrinks for as long as answers take longer than its credit, even if nothing waits for them. So the credit must
     * exceed what a write takes on nodes that are short of CPU. Senders get that only once results are stale anyway.
     */
    long ofSendersNanos() {
        return Freshness.CREDIT_NANOS
                + (stale ? Math.max(answerNanos, 2 * Math.max(ledgerNanos, roundTripNanos)) : 2 * distanceNanos);
    }

    long ofBatchesNanos(boolean live) {
        return (live ? LIVE_NANOS : LOAD_NANOS) + 2 * Math.max(ledgerNanos, live ? roundTripNanos : distanceNanos);
    }

    /** How far the region hosts may be behind the cuts. */
    long ofHostsNanos(boolean live) {
        return LIVE_NANOS + ofBatchesNanos(live);
    }
}
