package io.starling.cluster.writes;

import io.starling.cluster.debts.Debts;
import io.starling.cluster.debts.Debts.Owed;
import io.starling.cluster.debts.Sieve;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.port.Writes;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Turns every write of a live request that has not applied here into a debt. Any thread may call it. */
final class MissingWrites {
    /** So many stand for a request that results wait for anyway, during the time that it spent on its way here. */
    private static final int FEW_WRITES = 2;

    private final Debts debts;
    private final Sieve sieve;
    private final Packers packers;

    /** So that other writes are picked each time. */
    private final AtomicInteger turn = new AtomicInteger();

    MissingWrites(Debts debts, Sieve sieve, Packers packers) {
        this.debts = debts;
        this.sieve = sieve;
        this.packers = packers;
    }

    /** The request was not let in, so its writes have not been checked. */
    void onRefused(Writes request, long sentNanos, long failedNanos) {
        if (!debts.isStaleUntil(lapseNanos(failedNanos))) {
            SortedRows rows = packers.pack(request, true, new EncodedReply(request, () -> 0));
            owe(rows, sentNanos, failedNanos);
            packers.recycle(rows, request.count());
        }
    }

    /** The piece was let in, and has ended as {@code refused} or {@code unknown}. */
    void onFailed(Piece piece, long nowNanos) {
        if (piece.request.isOwed(nowNanos)) {
            owe(piece.rows, piece.request.readyNanos, nowNanos);
        }
    }

    /**
     * The piece has no outcome yet. Once the gateway's log is sealed, nothing else makes results wait for it.
     *
     * @param periodNanos how soon this is called again, if it still has none
     * @param sealed whether the log may be sealed
     */
    void onUnanswered(Piece piece, long nowNanos, long periodNanos, boolean sealed) {
        long dueNanos = piece.request.readyNanos + Debts.GRACE_NANOS;
        if (!piece.request.isOwed(nowNanos) || piece.payDebts != null || dueNanos - nowNanos >= 2 * periodNanos) {
            return;
        }
        if (sealed) {
            piece.payDebts = owe(piece.rows, piece.request.readyNanos, nowNanos);
        } else if (dueNanos - nowNanos < periodNanos) {
            Sample few = Sample.of(FEW_WRITES, piece.rows.count(), turn.getAndIncrement());
            debts.add(piece.rows.pick(few), dueNanos, nowNanos + 3 * periodNanos);
        }
    }

    /**
     * The ledger has answered. If the request was too long on its way here, its sender's next one is presumably on that way
     * now. But if the ledger had it all already, the sender has found a quicker way.
     */
    void onSettled(Piece piece, long nowNanos) {
        if (piece.request.isLive() && piece.staleShards != 0) {
            sieve.add(
                    piece.rows.pick(Sample.ALL, piece.staleShards),
                    piece.request.readyNanos + Debts.GRACE_NANOS,
                    lapseNanos(nowNanos));
        }
        if (piece.payDebts != null) {
            piece.payDebts.run();
        }
        long wayNanos = piece.request.arrival.earliestNanos() - piece.request.sentNanos;
        if (piece.request.isLive() && wayNanos > Stamp.LATE_NANOS && piece.broughtNews()) {
            long forNanos = Math.min(wayNanos, Debts.GIVEN_UP_NANOS) + Debts.GRACE_NANOS;
            debts.add(List.of(Owed.UNNAMED), nowNanos, nowNanos + forNanos);
        }
    }

    private Runnable owe(SortedRows rows, long sentNanos, long nowNanos) {
        return sieve.add(rows.pick(Sample.ALL), sentNanos + Debts.GRACE_NANOS, lapseNanos(nowNanos));
    }

    private static long lapseNanos(long failedNanos) {
        return failedNanos + Debts.GIVEN_UP_NANOS + Debts.GRACE_NANOS;
    }
}
