package io.starling.cluster.writes;

import io.starling.api.Cursor;
import io.starling.api.flow.Window;
import io.starling.cluster.rows.RowResult;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.BatchOutcome;
import io.starling.cluster.wire.ShardExceptions;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriterRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A batch that has been sent, and waits for each shard's outcomes from any one of its copies. */
final class OpenBatch {
    final WriterRecord writer;
    final long number;
    final Lane lane;
    final Window.Ticket ticket;
    final List<Piece> pieces;

    /** Of its rows, for all shards. */
    final int bytes;

    /** Only a batch without pieces has any. They are set before it is first sent. */
    Optional<CommonRows.Batch> common = Optional.empty();

    boolean committed;

    /** Its log has ended without it. */
    boolean isVoid;

    private final List<ShardExceptions> exceptions = new ArrayList<>(0);
    private final int limit;
    private final int level;
    private final EncodedBatch encoded;
    private long answered;

    OpenBatch(
            WriterRecord writer,
            long number,
            int limit,
            int level,
            Lane lane,
            List<Piece> pieces,
            BatchEncoder encoder,
            long nowNanos) {
        this.writer = writer;
        this.number = number;
        this.limit = limit;
        this.level = level;
        this.lane = lane;
        this.pieces = pieces;
        ticket = lane.onSent(pieces, nowNanos);
        encoded = encoder.encode(pieces.stream().map(piece -> piece.rows).toList());
        bytes = encoded.bytes(Masks.ALL);
    }

    long madeNanos() {
        return ticket.nanos();
    }

    /** Of its oldest piece. */
    long admittedNanos() {
        return pieces.isEmpty() ? madeNanos() : pieces.get(0).request.admittedNanos;
    }

    boolean isOfLargeLiveRequest() {
        return lane.live
                && !pieces.isEmpty()
                && pieces.get(pieces.size() - 1).request.isLarge();
    }

    /** What the node that keeps these shards gets. */
    WriteBatch part(long shards) {
        var part = WriteBatch.newBuilder()
                .setWriter(writer.getId())
                .setOpened(writer.getOpened())
                .setGateway(writer.getNode())
                .setNumber(number)
                .setFormat(level)
                .setLimit(limit);
        common.ifPresent(rows -> part.addAllCommon(rows.rows()));
        return encoded.addTo(part, shards).build();
    }

    /** Returns whether that was the last word needed, and the pieces have had their answers. */
    boolean onOutcome(BatchOutcome outcome) {
        if (common.isPresent()) {
            return common.get().answer(outcome.getCommonList());
        }
        encoded.onOutcome(outcome);
        for (ShardExceptions ofShard : outcome.getExceptionsList()) {
            if (Shards.isValid(ofShard.getShard()) && !Masks.has(answered, ofShard.getShard())) {
                exceptions.add(ofShard);
            }
        }
        answered |= outcome.getShards();
        if ((encoded.shardsWithRows() & ~answered) != 0) {
            return false;
        }
        pieces.forEach(piece -> piece.applied(outcome.getSnapshot()));
        exceptions.forEach(this::except);
        pieces.forEach(piece -> piece.reply(outcome.getSnapshot()));
        return true;
    }

    /** The results count rows through all pieces, in rising order. */
    private void except(ShardExceptions ofShard) {
        int shard = ofShard.getShard();
        byte[] bytes = ofShard.getRows().toByteArray();
        Cursor in = new Cursor().open(bytes, 0, bytes.length);
        var result = new RowResult();
        boolean more = result.read(in);
        int first = 0;
        for (Piece piece : pieces) {
            int end = first + piece.rows.count(shard);
            for (; more && result.row < end; more = result.read(in)) {
                if (result.row >= first) {
                    piece.except(shard, result.row - first, result);
                }
            }
            first = end;
        }
    }
}
