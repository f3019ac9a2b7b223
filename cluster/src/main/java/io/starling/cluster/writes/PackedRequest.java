package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.cluster.env.Shards;
import io.starling.cluster.ledger.rows.Room;
import io.starling.cluster.ledger.rows.RowWriter;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.RowResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** An admitted request: its rows grouped by shard, and the outcomes that it has so far. */
final class PackedRequest {
    static final int RETRY_AFTER_MS = 100;

    final Door.Ticket ticket;
    final List<Chunk> chunks = new ArrayList<>();

    private final EncodedReply outcomes;
    private final Consumer<ByteString> reply;
    private final Listener listener;
    private final byte[] rows;

    /** For each row, the index of its write. */
    private final int[] writeOfRow;

    private int failedWrites;
    private int unanswered;
    private int unsettled;

    interface Listener {
        /** Comes just before the reply. */
        void onAnswered(Door.Ticket ticket, int writes, int failedWrites);

        void onSettled(Door.Ticket ticket);
    }

    /** Checks and packs the writes. */
    PackedRequest(Writes request, Door.Ticket ticket, Packer packer, Listener listener, Consumer<ByteString> reply) {
        this.ticket = ticket;
        this.listener = listener;
        this.reply = reply;
        int count = request.count();
        outcomes = new EncodedReply(request);
        packer.pack(request, outcomes);
        RowWriter writer = packer.rows;
        byte[] shards = packer.shards;
        int[] ends = packer.ends;
        int[] nextRow = new int[Shards.COUNT];
        int[] nextByte = new int[Shards.COUNT];
        for (int i = 0; i < count; i++) {
            if (shards[i] != Packer.INVALID) {
                nextRow[shards[i]]++;
                nextByte[shards[i]] += ends[i + 1] - ends[i];
            }
        }
        layOutChunks(nextRow, nextByte);
        rows = new byte[writer.size()];
        writeOfRow = new int[count];
        for (int i = 0; i < count; i++) {
            if (shards[i] != Packer.INVALID) {
                int length = ends[i + 1] - ends[i];
                System.arraycopy(writer.bytes(), ends[i], rows, nextByte[shards[i]], length);
                nextByte[shards[i]] += length;
                writeOfRow[nextRow[shards[i]]++] = i;
            }
        }
        unanswered = chunks.size();
        unsettled = chunks.size();
    }

    int bytes() {
        return rows.length;
    }

    /** Ends a request that has no valid write. */
    void finishEmpty() {
        listener.onSettled(ticket);
        reply();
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
        listener.onAnswered(ticket, writeOfRow.length, failedWrites);
        reply.accept(outcomes.finish());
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

        ByteString rows() {
            return UnsafeByteOperations.unsafeWrap(rows, offset, bytes);
        }

        /** Gives the outcomes. The exceptions count rows from the start of a batch, in which this chunk starts later. */
        void applied(long snapshot, List<RowResult> exceptions, int firstRowInBatch) {
            if (answered) {
                return;
            }
            fill(Outcome.APPLIED, snapshot);
            for (RowResult result : exceptions) {
                int index = writeOfRow[firstRow + result.getRow() - firstRowInBatch];
                outcomes.set(index, result.getOutcomeValue(), result.getSnapshot());
                if (result.getOutcome() == Outcome.SUPERSEDED || result.getOutcome() == Outcome.INVALID) {
                    outcomes.add(WriteDetail.newBuilder()
                            .setIndex(index)
                            .setEpoch(result.getEpoch())
                            .setSeq(result.getSeq())
                            .setError(result.getError()));
                } else if (result.getOutcome() == Outcome.REFUSED) {
                    outcomes.setFailure(Room.REFUSAL, Room.RETRY_AFTER_MS);
                }
            }
            markAnswered();
        }

        /** Answers with {@code REFUSED} or {@code UNKNOWN}, unless the chunk has had its answer. */
        void fail(Outcome outcome, String why) {
            if (!answered) {
                fill(outcome, 0);
                outcomes.setFailure(why, RETRY_AFTER_MS);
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
            int value = outcome.getNumber();
            for (int row = firstRow; row < firstRow + rowCount; row++) {
                outcomes.set(writeOfRow[row], value, snapshot);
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
