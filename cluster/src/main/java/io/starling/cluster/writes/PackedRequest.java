package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Outcome;
import io.starling.cluster.ledger.rows.GrowthLimit;
import io.starling.cluster.ledger.rows.Row;
import io.starling.cluster.ledger.rows.RowResult;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.shards.Masks;
import io.starling.model.Invariant;
import java.util.function.Consumer;

/** An admitted request. Its rows all go into one batch, and share its fate. */
final class PackedRequest {
    static final int RETRY_AFTER_MS = 100;

    final Arrival arrival;
    final long admittedNanos;

    /** When it left its sender, if its stamp tells, and else when it was let in. */
    final long sentNanos;

    /** Valid until the reply. */
    final SortedRows rows;

    /** Whether all its writes are debts already. */
    boolean owed;

    /** Those whose rows the ledger has refused for a wrong handle. */
    long staleShards;

    private final EncodedReply outcomes;
    private final Listener listener;
    private final Consumer<ByteString> reply;
    private boolean answered;
    private int refusedRows;
    private long committedAt;
    private int newRows;

    interface Listener {
        /** Comes just before the reply. The snapshot is 0 unless the ledger gave the outcomes. */
        void onAnswered(PackedRequest request, long snapshot);
    }

    PackedRequest(
            Arrival arrival,
            long sentNanos,
            long nowNanos,
            SortedRows rows,
            EncodedReply outcomes,
            Listener listener,
            Consumer<ByteString> reply) {
        this.arrival = arrival;
        this.admittedNanos = nowNanos;
        this.sentNanos = sentNanos;
        this.rows = rows;
        this.outcomes = outcomes;
        this.listener = listener;
        this.reply = reply;
    }

    boolean isLive() {
        return arrival.kind() == Arrival.Kind.LIVE;
    }

    /** The invalid ones too. */
    int writes() {
        return outcomes.count();
    }

    /** How many reports more than its writes it is worth. */
    int surcharge() {
        return rows.dearRows() * (Row.REPORTS_PER_DEAR_ROW - 1);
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
        refusedRows += result.outcome == Outcome.REFUSED ? 1 : 0;
        staleShards |= result.isStale() ? Masks.of(shard) : 0;
        newRows -= result.outcome == Outcome.APPLIED && result.snapshot == committedAt ? 0 : 1;
        outcomes.set(index, result.outcome.getNumber(), result.snapshot);
        if (result.hasDetail()) {
            outcomes.add(result.detail().setIndex(index));
        } else if (result.isStale()) {
            outcomes.setFailure(RowResult.WHY_STALE, 1);
        } else if (result.outcome == Outcome.REFUSED) {
            outcomes.setFailure(GrowthLimit.REFUSAL, GrowthLimit.RETRY_AFTER_MS);
        } else if (result.outcome == Outcome.UNKNOWN) {
            outcomes.setFailure(RowResult.WHY_UNKNOWN, RETRY_AFTER_MS);
        }
    }

    void reply(long snapshot) {
        Invariant.check(!answered, "A request of %d writes is answered twice", writes());
        answered = true;
        listener.onAnswered(this, snapshot);
        reply.accept(outcomes.finish());
    }

    /** For one that is in no batch which may still be committed. */
    void refuse(String why) {
        fail(Outcome.REFUSED, why, RETRY_AFTER_MS);
    }

    /** Refuses one that another node can take at once. */
    void turnAway(String why) {
        fail(Outcome.REFUSED, why, 1);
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
        if (rows.count() == writes()) {
            outcomes.setAll(outcome.getNumber(), snapshot);
            return;
        }
        for (int row = 0; row < rows.count(); row++) {
            outcomes.set(rows.write(row), outcome.getNumber(), snapshot);
        }
    }
}
