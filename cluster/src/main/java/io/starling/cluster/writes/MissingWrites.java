package io.starling.cluster.writes;

import io.starling.cluster.debts.Debts;
import io.starling.cluster.debts.Debts.Owed;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.port.Writes;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Turns live requests that have not applied here into debts. Any thread may call it.
 *
 * <p>While there are few debts, every write becomes one. In overload each request still leaves some, so a sender that is
 * stuck is never hidden by many that are not.
 */
final class MissingWrites {
    private static final int FEW_DEBTS = 1024;
    private static final int LEAST_PER_REQUEST = 2;
    private static final int MOST_BYTES_PER_REQUEST = 128 << 10;

    private final Debts debts;
    private final Packers packers;

    /** So that other writes are picked from each retry. */
    private final AtomicInteger turn = new AtomicInteger();

    MissingWrites(Debts debts, Packers packers) {
        this.debts = debts;
        this.packers = packers;
    }

    /** The request was not let in, so its writes have not been checked. Only a sample is, unless that has no valid one. */
    void onRefused(Writes request, long sentNanos, long nowNanos) {
        Writes some = request.only(sample(request.count(), request.bytes())::has);
        List<Owed> writes = pack(some, rows -> rows.pick(Sample.ALL));
        if (writes.isEmpty() && some.count() < request.count()) {
            writes = pack(request, this::pick);
        }
        owe(writes, sentNanos, nowNanos);
    }

    /** The request was let in, and has ended as {@code refused} or {@code unknown}. */
    void onFailed(PackedRequest request, long nowNanos) {
        if (request.isLive()) {
            owe(pick(request.rows), request.sentNanos, nowNanos);
        }
    }

    /**
     * The request has no outcome yet. Once the gateway's log is sealed, nothing else makes results wait for it.
     *
     * @param periodNanos how soon this is called again, if it still has none
     */
    void onUnanswered(PackedRequest request, long nowNanos, long periodNanos) {
        long dueNanos = request.sentNanos + Debts.GRACE_NANOS;
        if (request.isLive() && dueNanos - nowNanos < periodNanos) {
            Sample few = Sample.of(LEAST_PER_REQUEST, request.rows.count(), turn.getAndIncrement());
            debts.add(request.rows.pick(few), dueNanos, nowNanos + 3 * periodNanos);
        }
    }

    /**
     * The ledger has answered. If the request was too long on its way here, its sender's next one is presumably on that way
     * now. But if the ledger had it all already, the sender has found a quicker way.
     */
    void onSettled(PackedRequest request, long nowNanos) {
        long wayNanos = request.arrival.earliestNanos() - request.sentNanos;
        if (request.isLive() && wayNanos > Stamp.LATE_NANOS && request.broughtNews()) {
            long forNanos = Math.min(wayNanos, Debts.GIVEN_UP_NANOS) + Debts.GRACE_NANOS;
            debts.add(List.of(Owed.UNNAMED), nowNanos, nowNanos + forNanos);
        }
    }

    private void owe(List<Owed> writes, long sentNanos, long nowNanos) {
        debts.add(writes, sentNanos + Debts.GRACE_NANOS, nowNanos + Debts.GIVEN_UP_NANOS + Debts.GRACE_NANOS);
    }

    private List<Owed> pack(Writes request, Function<SortedRows, List<Owed>> picking) {
        SortedRows rows = packers.pack(request, true, new EncodedReply(request, () -> 0));
        List<Owed> picked = picking.apply(rows);
        packers.recycle(rows, request.count());
        return picked;
    }

    private List<Owed> pick(SortedRows rows) {
        return rows.pick(sample(rows.count(), rows.bytes()));
    }

    private Sample sample(int writes, int bytes) {
        long affordable = (long) writes * MOST_BYTES_PER_REQUEST / Math.max(1, bytes);
        int wanted = (int) Math.min(affordable, FEW_DEBTS - debts.count());
        return Sample.of(Math.max(LEAST_PER_REQUEST, wanted), writes, turn.getAndIncrement());
    }
}
