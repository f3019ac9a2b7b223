package io.starling.cluster.writes;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteOrBuilder;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.env.Shards;
import io.starling.cluster.ledger.rows.RowWriter;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.RowResult;
import io.starling.model.BadInput;
import io.starling.model.WriteRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** An admitted request: its rows grouped by shard, and the outcomes that it has so far. */
final class PackedRequest {
    static final int RETRY_AFTER_MS = 100;

    private static final byte INVALID = -1;

    final Door.Ticket ticket;
    final List<Chunk> chunks = new ArrayList<>();

    private final long number;
    private final Consumer<WriteReply> reply;
    private final Listener listener;
    private final byte[] rows;

    /** For each row, the index of its write. */
    private final int[] writeOfRow;

    private final byte[] outcomes;
    private final long[] snapshots;
    private final List<WriteDetail> details = new ArrayList<>();
    private String reason = "";
    private int failedWrites;
    private int unanswered;
    private int unsettled;

    interface Listener {
        /** Comes just before the reply. */
        void onAnswered(Door.Ticket ticket, int writes, int failedWrites);

        void onSettled(Door.Ticket ticket);
    }

    /** Checks and packs the writes. */
    PackedRequest(Writes request, Door.Ticket ticket, Listener listener, Consumer<WriteReply> reply) {
        this.number = request.number();
        this.ticket = ticket;
        this.listener = listener;
        this.reply = reply;
        int count = request.count();
        outcomes = new byte[count];
        snapshots = new long[count];
        var writer = new RowWriter(count);
        byte[] shards = new byte[count];
        int[] ends = new int[count + 1];
        int[] nextRow = new int[Shards.COUNT];
        int[] nextByte = new int[Shards.COUNT];
        for (int i = 0; i < count; i++) {
            shards[i] = pack(request, i, writer);
            ends[i + 1] = writer.size();
            if (shards[i] != INVALID) {
                nextRow[shards[i]]++;
                nextByte[shards[i]] += ends[i + 1] - ends[i];
            }
        }
        layOutChunks(nextRow, nextByte);
        rows = new byte[writer.size()];
        writeOfRow = new int[count];
        for (int i = 0; i < count; i++) {
            if (shards[i] != INVALID) {
                int length = ends[i + 1] - ends[i];
                System.arraycopy(writer.bytes(), ends[i], rows, nextByte[shards[i]], length);
                nextByte[shards[i]] += length;
                writeOfRow[nextRow[shards[i]]++] = i;
            }
        }
        unanswered = chunks.size();
        unsettled = chunks.size();
    }

    /** The reply to a request that was not let in. Its writes are not looked at, so that a refusal costs little. */
    static WriteReply refusal(Writes request, String reason, int retryAfterMs) {
        var refusal = WriteReply.newBuilder().setNumber(request.number());
        for (int i = 0; i < request.count(); i++) {
            refusal.addOutcomesValue(Outcome.REFUSED_VALUE).addSnapshots(0);
        }
        return refusal.setReason(reason).setRetryAfterMs(retryAfterMs).build();
    }

    int bytes() {
        return rows.length;
    }

    /** Ends a request that has no valid write. */
    void finishEmpty() {
        listener.onSettled(ticket);
        reply();
    }

    private byte pack(Writes request, int index, RowWriter writer) {
        try {
            WriteOrBuilder write = request.get(index);
            WriteRules.check(write);
            return (byte) writer.add(write);
        } catch (BadInput bad) {
            outcomes[index] = Outcome.INVALID_VALUE;
            details.add(WriteDetail.newBuilder()
                    .setIndex(index)
                    .setError(bad.getMessage())
                    .build());
            return INVALID;
        }
    }

    /** Makes the chunks, and turns each shard's sizes into the positions at which it starts. */
    private void layOutChunks(int[] rowCounts, int[] byteCounts) {
        int row = 0;
        int offset = 0;
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            if (rowCounts[shard] > 0) {
                var chunk = new Chunk(shard, row, rowCounts[shard], offset, byteCounts[shard]);
                chunks.add(chunk);
                rowCounts[shard] = row;
                byteCounts[shard] = offset;
                row += chunk.rowCount;
                offset += chunk.bytes;
            }
        }
    }

    private void reply() {
        listener.onAnswered(ticket, outcomes.length, failedWrites);
        var built = WriteReply.newBuilder().setNumber(number);
        for (int i = 0; i < outcomes.length; i++) {
            built.addOutcomesValue(outcomes[i]).addSnapshots(snapshots[i]);
        }
        details.sort(Comparator.comparingInt(WriteDetail::getIndex));
        if (failedWrites > 0) {
            built.setReason(reason).setRetryAfterMs(RETRY_AFTER_MS);
        }
        reply.accept(built.addAllDetails(details).build());
    }

    /** The request's writes for one shard. They are never parted, so they apply in order and share their fate. */
    final class Chunk {
        final int shard;
        final int rowCount;
        final int bytes;
        private final int firstRow;
        private final int offset;
        private boolean answered;

        private Chunk(int shard, int firstRow, int rowCount, int offset, int bytes) {
            this.shard = shard;
            this.firstRow = firstRow;
            this.rowCount = rowCount;
            this.offset = offset;
            this.bytes = bytes;
        }

        long arrivedNanos() {
            return ticket.arrivedNanos;
        }

        boolean answered() {
            return answered;
        }

        void copyTo(byte[] target, int at) {
            System.arraycopy(rows, offset, target, at, bytes);
        }

        /** Gives the outcomes. The exceptions count rows from the start of a batch, in which this chunk starts later. */
        void applied(long snapshot, List<RowResult> exceptions, int firstRowInBatch) {
            if (answered) {
                return;
            }
            fill(Outcome.APPLIED, snapshot);
            for (RowResult result : exceptions) {
                int index = writeOfRow[firstRow + result.getRow() - firstRowInBatch];
                outcomes[index] = (byte) result.getOutcomeValue();
                snapshots[index] = result.getSnapshot();
                if (result.getOutcome() == Outcome.SUPERSEDED || result.getOutcome() == Outcome.INVALID) {
                    details.add(WriteDetail.newBuilder()
                            .setIndex(index)
                            .setEpoch(result.getEpoch())
                            .setSeq(result.getSeq())
                            .setError(result.getError())
                            .build());
                }
            }
            markAnswered();
        }

        /** Answers with {@code REFUSED} or {@code UNKNOWN}, unless the chunk has had its answer. */
        void fail(Outcome outcome, String why) {
            if (!answered) {
                fill(outcome, 0);
                reason = why;
                failedWrites += rowCount;
                markAnswered();
            }
        }

        /** Called once, when the chunk can no longer apply at a later snapshot. */
        void settle() {
            if (--unsettled == 0) {
                listener.onSettled(ticket);
            }
        }

        private void fill(Outcome outcome, long snapshot) {
            byte value = (byte) outcome.getNumber();
            for (int row = firstRow; row < firstRow + rowCount; row++) {
                outcomes[writeOfRow[row]] = value;
                snapshots[writeOfRow[row]] = snapshot;
            }
        }

        private void markAnswered() {
            answered = true;
            if (--unanswered == 0) {
                reply();
            }
        }
    }
}
