package io.starling.cluster.writes;

import io.starling.api.v1.Outcome;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowResult;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.tickets.TicketBook;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Some writes that follow each other in a request. They all go into one batch, and share its fate. */
final class Piece {
    static final int RETRY_AFTER_MS = 100;

    /** About one step, which brings a new budget. */
    private static final int BUSY_RETRY_AFTER_MS = 10;

    /** Other senders' writes may have to wait behind one piece, on however narrow a link. */
    static final Packers.Bounds BOUNDS = new Packers.Bounds(2048, 64 << 10);

    /** What a write and a piece take in memory, besides the rows. */
    private static final int BYTES_PER_WRITE = 16;

    private static final int BYTES_PER_PIECE = 1000;

    /** However short it is, a report takes the cluster about as long as so many bytes. */
    private static final int WEIGHT_PER_REPORT = 16;

    final Request request;

    /** Valid until it is answered. */
    final SortedRows rows;

    /** The work that it makes, in bytes. */
    final int weight;

    final int memoryBytes;

    /** Null unless it is live. */
    TicketBook.@Nullable Entry ticket;

    /** Those whose rows the ledger has refused for a wrong handle, behind another refusal, or while their space had room. */
    long staleShards;

    /** How many rows the ledger has refused because their space is full or deleted. */
    int refusedForSpace;

    /** The shards of those rows. */
    long placelessShards;

    /** When the {@link PlaceGate} first held it back. */
    OptionalLong awaitsTurnNanos = OptionalLong.empty();

    private final EncodedReply outcomes;
    private final Listener listener;
    private int refusedRows;
    private long committedAt;
    private int newRows;

    interface Listener {
        /** Comes before the reply. The snapshot is 0 unless the ledger gave the outcomes. */
        void onAnswered(Piece piece, long snapshot);
    }

    Piece(Request request, SortedRows rows, Listener listener) {
        this.request = request;
        this.rows = rows;
        rows.chargeTo(request.account, request.byOperator);
        this.listener = listener;
        outcomes = request.outcomes;
        weight = rows.bytes() + WEIGHT_PER_REPORT * (rows.count() + rows.dearRows() * (Row.REPORTS_PER_DEAR_ROW - 1));
        memoryBytes = rows.bytes() + BYTES_PER_WRITE * rows.writes() + BYTES_PER_PIECE;
    }

    /** How many the ledger has refused for memory. */
    int refusedRows() {
        return refusedRows;
    }

    /** Whether any of its writes has applied by this request, and not by an earlier copy. */
    boolean broughtNews() {
        return newRows > 0;
    }

    /** Gives all rows the usual outcome. */
    void applied(long snapshot) {
        committedAt = snapshot;
        newRows = rows.count();
        fill(Outcome.APPLIED, snapshot);
    }

    /** Gives another to one of the shard's rows. */
    void except(int shard, int row, RowResult result) {
        int index = rows.write(shard, row);
        staleShards |= result.isStale() || result.isOvertaking() || result.isBusy() ? Masks.of(shard) : 0;
        if (result.outcome == Outcome.REFUSED) {
            refusedRows++;
            refusedForSpace += result.isRefusedForSpace() ? 1 : 0;
            placelessShards |= result.isRefusedForSpace() ? Masks.of(shard) : 0;
            request.ledgerRefusals.add(index);
        }
        newRows -= result.outcome == Outcome.APPLIED && result.snapshot == committedAt ? 0 : 1;
        outcomes.set(index, result.outcome.getNumber(), result.snapshot);
        if (result.hasDetail()) {
            outcomes.add(result.detail().setIndex(index));
        } else if (result.isStale()) {
            outcomes.setFailure(RowResult.WHY_STALE, 1);
        } else if (result.isOvertaking()) {
            outcomes.setConsequence(RowResult.WHY_OVERTAKING, 1);
        } else if (result.isBusy()) {
            outcomes.setFailure(RowResult.WHY_BUSY, BUSY_RETRY_AFTER_MS);
        } else if (result.outcome == Outcome.REFUSED && !result.isRefusedForSpace()) {
            outcomes.setFailure(GrowthLimit.REFUSAL, GrowthLimit.RETRY_AFTER_MS);
            outcomes.noteLaterMayFit(result.laterMayFit());
        } else if (result.outcome == Outcome.UNKNOWN) {
            outcomes.setFailure(RowResult.WHY_UNKNOWN, RETRY_AFTER_MS);
        }
    }

    void reply(long snapshot) {
        listener.onAnswered(this, snapshot);
        request.onPieceAnswered(snapshot != 0);
    }

    /** For one that is in no batch which may still be committed. */
    void refuse(String why) {
        fail(Outcome.REFUSED, why, RETRY_AFTER_MS);
    }

    /** Refuses one that another node can take at once. */
    void turnAway(String why) {
        fail(Outcome.REFUSED, why, 1);
    }

    /** Refuses one whose request has failed already, for the same reason. */
    void followFailure() {
        fill(Outcome.REFUSED, 0);
        reply(0);
    }

    /** For one that may apply, but not after this snapshot. */
    void giveUp(String why, long until) {
        outcomes.setUntil(until);
        fail(Outcome.UNKNOWN, why, RETRY_AFTER_MS);
    }

    private void fail(Outcome outcome, String why, int retryAfterMs) {
        fill(outcome, 0);
        outcomes.setFailure(why, retryAfterMs);
        reply(0);
    }

    private void fill(Outcome outcome, long snapshot) {
        if (outcomes.trySetAll(outcome.getNumber(), snapshot)) {
            return;
        }
        for (int row = 0; row < rows.count(); row++) {
            outcomes.set(rows.write(row), outcome.getNumber(), snapshot);
        }
    }
}
