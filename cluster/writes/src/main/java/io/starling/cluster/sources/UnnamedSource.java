package io.starling.cluster.sources;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Freshness;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.wire.Commit.Senders;
import io.starling.cluster.wire.StateEntry;
import io.starling.model.SpacePrefix;

/**
 * Stands for all of one space's senders that only say whether they are {@code behind}. While one is, this source has no watermark.
 * Nobody could retire it by name, so each of its phases ends by itself.
 */
final class UnnamedSource {
    /** No balancer gives a node up in less. */
    private static final long OUTAGE_MICROS = SECONDS.toMicros(1);

    /** Such a sender speaks once a second. */
    private static final long HEARD_NANOS = SECONDS.toNanos(3);

    /** Counts from when the ledger stores and the regions serve again. The sender may have ended for good. */
    private static final long AWAITED_NANOS = SECONDS.toNanos(10);

    /** Those that can reach a node are back this long after the first, by their own pauses and a balancer's. */
    private static final long OTHERS_NANOS = MILLISECONDS.toNanos(1500);

    private final ClusterState state;
    private final int space;
    private Senders phase = Senders.NONE;
    private long untilNanos;
    private long resumedStep;
    private boolean inherited;

    UnnamedSource(ClusterState state, int space) {
        this.space = space;
        this.state = state;
    }

    void onWord(boolean behind, long nanos) {
        inherit(nanos);
        if (phase == Senders.AWAITED) {
            long leftNanos = Math.min(untilNanos - nanos, OTHERS_NANOS);
            untilNanos = nanos + (behind ? Math.max(leftNanos, Freshness.PROMISED_NANOS) : leftNanos);
        } else if (behind || phase != Senders.BEHIND) {
            enter(behind ? Senders.BEHIND : Senders.HEARD, nanos);
        }
    }

    void plan(StateEntry.Builder entry, long nowNanos) {
        inherit(nowNanos);
        if (phase == Senders.NONE) {
            return;
        }
        // Cuts may go on while no node is ready, and then no balancer passes a sender on.
        if (entry.getSnapshot() - state.snapshot() > OUTAGE_MICROS
                || !state.configuration().outage().isEmpty()) {
            resumedStep = entry.getNumber();
        }
        if (state.commit().getStored() < resumedStep) {
            enter(Senders.AWAITED, nowNanos);
        } else if (nowNanos - untilNanos > 0) {
            enter(phase == Senders.HEARD ? Senders.NONE : Senders.HEARD, nowNanos);
        }
        if (phase == Senders.AWAITED) {
            entry.getCommitBuilder().putSendersAwaitedNanos(space, untilNanos - nowNanos);
        }
        if (space == SpacePrefix.DEFAULT) {
            entry.getCommitBuilder().setSenders(phase);
        } else if (phase != Senders.NONE) {
            entry.getCommitBuilder().putSendersOfSpaces(space, phase);
        }
    }

    boolean isIdle() {
        return phase == Senders.NONE && committed() == Senders.NONE;
    }

    /** By the last cut. */
    boolean makesStale() {
        return committed() == Senders.BEHIND || committed() == Senders.AWAITED;
    }

    private Senders committed() {
        return space == SpacePrefix.DEFAULT
                ? state.commit().getSenders()
                : state.commit().getSendersOfSpacesOrDefault(space, Senders.NONE);
    }

    private void inherit(long nowNanos) {
        if (!inherited) {
            inherited = true;
            enter(committed(), nowNanos);
            if (phase == Senders.AWAITED) {
                // What the senders said during the election has yet to come.
                long leftNanos = state.commit().getSendersAwaitedNanosOrDefault(space, AWAITED_NANOS);
                untilNanos = nowNanos + Math.max(leftNanos, Freshness.PROMISED_NANOS);
            }
        }
    }

    private void enter(Senders next, long nowNanos) {
        phase = next;
        untilNanos = nowNanos
                + switch (next) {
                    case BEHIND -> Freshness.PROMISED_NANOS;
                    case AWAITED -> AWAITED_NANOS;
                    default -> HEARD_NANOS;
                };
    }
}
