package io.starling.cluster.ledger.events;

import com.google.protobuf.ByteString;
import io.starling.cluster.ledger.fences.Spill;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.cluster.wire.RecordsAsk;
import io.starling.cluster.wire.RecordsChunk;

/** Fills a chunk for a peer with small records, or with one piece of a large one. */
final class ChunkReader implements PieceFile.Seeker {
    private static final int CHUNK_BYTES = 64 << 10;

    private final RecordsChunk.Builder chunk;
    private final RecordsAsk ask;
    private int bytes;

    ChunkReader(RecordsChunk.Builder chunk) {
        this.chunk = chunk;
        ask = chunk.getAsk();
    }

    @Override
    public boolean mayStartAt(int piece, EventRun run) {
        return piece <= ask.getPiece();
    }

    /** Returns whether it wants the next record. */
    @Override
    public boolean test(EventRecord record) {
        int mostBytes = ask.hasPiece() ? Pieces.BYTES : Spill.MOST_RECORD_BYTES + Pieces.BYTES;
        if (!Pieces.isPiece(record) && record.getSerializedSize() <= mostBytes) {
            chunk.addRecords(record);
            bytes += record.getSerializedSize();
            return bytes < CHUNK_BYTES && record.getThrough() < ask.getThrough();
        } else if (bytes > 0 || !ask.hasPiece()) {
            return false;
        }
        for (EventRecord piece : Pieces.of(record)) {
            // Another node's record may have had more pieces. The last one then has the asker start again.
            if (piece.getPiece() >= ask.getPiece() || !piece.getMore()) {
                EventRecord.Builder copy = piece.toBuilder();
                copy.getRunsBuilderList()
                        .forEach(run -> run.setEvents(
                                ByteString.copyFrom(run.getEvents().toByteArray())));
                chunk.addRecords(copy);
                return false;
            }
        }
        return true;
    }
}
