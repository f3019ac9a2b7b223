package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.state.ClusterState;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.Commit.Senders;

/**
 * Remembers through an outage that a sender with a queue was there. It has most likely fallen behind meanwhile, and cannot say
 * so until it has found a node again.
 */
final class AwaitedSenders {
    /** No balancer gives a node up in less. */
    private static final long OUTAGE_MICROS = SECONDS.toMicros(1);

    private static final long FORGET_NANOS = SECONDS.toNanos(3);

    /** Counts from when the ledger stores and the regions serve again. The sender may have ended for good. */
    private static final long PATIENCE_NANOS = SECONDS.toNanos(10);

    /** Senders have no names. Those that can reach a node are back this long after the first, by their own pauses and a balancer's. */
    private static final long OTHERS_NANOS = MILLISECONDS.toNanos(1500);

    private final ClusterState state;
    private Senders senders = Senders.NONE;
    private boolean plannedAny;
    private long heardNanos;
    private long resumedNanos;
    private long resumedStep;
    private long storingNanos;
    private boolean oneIsBack;
    private long backNanos;

    AwaitedSenders(ClusterState state) {
        this.state = state;
    }

    void onBeat(Beat beat, long nowNanos) {
        long nanos = nowNanos - beat.getSenderAgeNanos();
        if (!beat.hasSenderAgeNanos() || !plannedAny) {
            return;
        }
        if (isAny()) {
            if (!oneIsBack && nanos - resumedNanos > 0) {
                oneIsBack = true;
                backNanos = nanos;
            }
        } else if (senders == Senders.NONE || nanos - heardNanos > 0) {
            senders = Senders.HEARD;
            heardNanos = nanos;
        }
    }

    void plan(Commit.Builder commit, long snapshot, long nowNanos) {
        Senders before = state.commit().getSenders();
        if (!plannedAny) {
            senders = before;
            heardNanos = nowNanos;
        }
        // Cuts may go on while no node is ready, and then no balancer passes a sender on.
        boolean out = snapshot - state.snapshot() > OUTAGE_MICROS
                || !state.configuration().outage().isEmpty();
        if ((before != Senders.NONE && out) || (!plannedAny && isAny())) {
            senders = Senders.AWAITED;
            resumedNanos = nowNanos;
            oneIsBack = false;
            resumedStep = state.number() + 1;
        }
        plannedAny = true;
        if (state.commit().getStored() < resumedStep) {
            storingNanos = nowNanos;
        }
        if (isAny() && oneIsBack) {
            heardNanos = backNanos;
            senders = nowNanos - backNanos > OTHERS_NANOS ? Senders.HEARD : Senders.AWAITED;
        } else if (isAny() ? nowNanos - storingNanos > PATIENCE_NANOS : nowNanos - heardNanos > FORGET_NANOS) {
            senders = Senders.NONE;
        }
        commit.setSenders(senders);
    }

    boolean isAny() {
        return senders == Senders.AWAITED;
    }
}
