package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Outcome;
import io.starling.cluster.env.Shards;
import io.starling.cluster.ledger.rows.GrowthLimit;
import io.starling.cluster.ledger.rows.RowResult;
import io.starling.cluster.ledger.rows.RowWriter;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Writes;
import java.util.function.Consumer;

/** An admitted request, with its rows in the order of their shards. They all go into one batch, and share its fate. */
final class PackedRequest {
    static final int RETRY_AFTER_MS = 100;

    final Arrival arrival;
    final long admittedNanos;

    private final EncodedReply outcomes;
    private final Consumer<ByteString> reply;
    private final Listener listener;
    private final byte[] rows;
    /** Shard {@code s} has the rows, and the bytes, from element {@code s} up to the next. */
    private final int[] firstRows = new int[Shards.COUNT + 1];

    private final int[] firstBytes = new int[Shards.COUNT + 1];
    /** For each row, the index of its write. */
    private final int[] writeOfRow;

    interface Listener {
        /** Comes just before the reply. The snapshot is 0 unless the ledger gave the outcomes. */
        void onAnswered(PackedRequest request, long snapshot);
    }

    /** Checks and packs the writes. */
    PackedRequest(
            Writes request,
            Arrival arrival,
            long nowNanos,
            Packer packer,
            Listener listener,
            Consumer<ByteString> reply) {
        this.arrival = arrival;
        this.listener = listener;
        this.reply = reply;
        admittedNanos = nowNanos;
        int count = request.count();
        outcomes = new EncodedReply(request);
        packer.pack(request, isLive(), outcomes);
        RowWriter writer = packer.rows;
        byte[] shards = packer.shards;
        int[] ends = packer.ends;
        for (int i = 0; i < count; i++) {
            if (shards[i] != Packer.INVALID) {
                firstRows[shards[i] + 1]++;
                firstBytes[shards[i] + 1] += ends[i + 1] - ends[i];
            }
        }
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            firstRows[shard + 1] += firstRows[shard];
            firstBytes[shard + 1] += firstBytes[shard];
        }
        int[] nextRow = firstRows.clone();
        int[] nextByte = firstBytes.clone();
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
    }

    boolean isLive() {
        return arrival.kind() == Arrival.Kind.LIVE;
    }

    /** The invalid ones too. */
    int writes() {
        return writeOfRow.length;
    }

    int bytes() {
        return rows.length;
    }

    int rows(int shard) {
        return firstRows[shard + 1] - firstRows[shard];
    }

    /** Copies one shard's rows, and returns the offset after them. */
    int copyTo(int shard, byte[] into, int offset) {
        int length = firstBytes[shard + 1] - firstBytes[shard];
        System.arraycopy(rows, firstBytes[shard], into, offset, length);
        return offset + length;
    }

    /** Gives all rows the usual outcome. */
    void applied(long snapshot) {
        fill(Outcome.APPLIED, snapshot);
    }

    /** Gives another to one of the shard's rows. */
    void except(int shard, int row, RowResult result) {
        int index = writeOfRow[firstRows[shard] + row];
        outcomes.set(index, result.outcome.getNumber(), result.snapshot);
        if (result.hasDetail()) {
            outcomes.add(result.detail().setIndex(index));
        } else if (result.outcome == Outcome.REFUSED) {
            outcomes.setFailure(GrowthLimit.REFUSAL, GrowthLimit.RETRY_AFTER_MS);
        }
    }

    void reply(long snapshot) {
        listener.onAnswered(this, snapshot);
        reply.accept(outcomes.finish());
    }

    /** Replies with {@code REFUSED} or {@code UNKNOWN}. */
    void fail(Outcome outcome, String why) {
        fill(outcome, 0);
        outcomes.setFailure(why, RETRY_AFTER_MS);
        reply(0);
    }

    private void fill(Outcome outcome, long snapshot) {
        int value = outcome.getNumber();
        for (int row = 0; row < firstRows[Shards.COUNT]; row++) {
            outcomes.set(writeOfRow[row], value, snapshot);
        }
    }
}
