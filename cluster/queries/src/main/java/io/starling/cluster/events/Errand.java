package io.starling.cluster.events;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.wire.LedgerMessage;
import java.util.Optional;

/** Something that a caller wants read from the ledger's copies. */
abstract class Errand {
    /** It is given up after so long without getting further. */
    static final long PATIENCE_NANOS = SECONDS.toNanos(3);

    /** A copy has at least this long to answer, before another is asked too. */
    static final long HEDGE_NANOS = MILLISECONDS.toNanos(100);

    final FenceReads reads;
    final long arrivedNanos;

    /** The upper half of its tokens. */
    int number;

    long lastToken;

    boolean over;

    Errand(FenceReads reads) {
        this.reads = reads;
        arrivedNanos = reads.env.nanos();
    }

    /** Follows each cut, each answer and each tick. */
    abstract void advance(long nowNanos);

    abstract void onAnswer(String node, FenceMessage answer, long nowNanos);

    abstract void fail(String reason);

    final long nextToken() {
        lastToken = (long) number << Integer.SIZE | Integer.toUnsignedLong((int) lastToken + 1);
        return lastToken;
    }

    /** Asks to this node may have been lost. */
    void onLoss(String node) {}

    /** Whether the read barrier covers every write from before its arrival. If not, it asks for a cut. */
    final boolean hasPassedBarrier() {
        boolean passed = reads.barrier.hasPassed(arrivedNanos);
        if (!passed) {
            reads.barrier.want();
        }
        return passed;
    }

    /** Why to give up now, if it last got further at that time. */
    final Optional<String> failure(long sinceNanos, long nowNanos) {
        return reads.timeline
                .lease
                .refusal(nowNanos)
                .or(() -> nowNanos - sinceNanos > PATIENCE_NANOS
                        ? Optional.of("The ledger has not answered in time. Try again.")
                        : Optional.empty());
    }

    final void ask(String node, FenceMessage.Builder message) {
        Mail.toLedger(reads.env, node, LedgerMessage.newBuilder().setFences(message));
    }
}
