package io.starling.cluster.events;

import java.util.Optional;

/** An errand with one answer. It brings the ledger no work until its {@link LookupLine} has admitted it. */
abstract class Lookup extends Errand {
    final int space;

    /** When it was admitted, or last got further. */
    long heardNanos;

    private boolean admitted;

    Lookup(FenceReads reads, int space) {
        super(reads);
        this.space = space;
        heardNanos = arrivedNanos;
    }

    /** How many still wait for it. */
    abstract int callers();

    /** As {@link #advance}, once it is admitted, and so has passed its barrier. */
    abstract void proceed(long nowNanos);

    /** The node has answered one that was admitted earlier. So it is busy, not silent, and to ask again would only add work. */
    abstract void onAnswerAhead(String node, long nowNanos);

    /** Whether it is for a further page of what a caller has begun to read. */
    boolean continues() {
        return false;
    }

    /** Those with equal subjects can share an answer. */
    Object subject() {
        return this;
    }

    /** Takes over the callers of one with the same subject. Neither has begun, and both have passed their barriers. */
    void absorb(Lookup same) {
        throw new IllegalStateException("A read of the catalog has its subject to itself");
    }

    final void admit(long nowNanos) {
        admitted = true;
        heardNanos = nowNanos;
        advance(nowNanos);
    }

    @Override
    final void advance(long nowNanos) {
        Optional<String> failure = failure(heardNanos, nowNanos);
        if (callers() == 0) {
            fail("The caller has gone.");
        } else if (failure.isPresent()) {
            boolean crowdedOut = !admitted
                    && hasPassedBarrier()
                    && reads.timeline.lease.refusal(nowNanos).isEmpty();
            fail(crowdedOut ? LookupLine.REFUSAL : failure.get());
        } else if (admitted) {
            proceed(nowNanos);
        } else {
            hasPassedBarrier();
        }
    }
}
