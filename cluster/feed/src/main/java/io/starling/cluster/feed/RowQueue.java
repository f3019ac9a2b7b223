package io.starling.cluster.feed;

import io.starling.api.Bytes;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** One region's pieces in the order of their snapshots, and else of their arrival, which is the order in which they apply. It reuses their buffers. */
final class RowQueue {
    /** A steady feed needs no more. The buffers of a backlog are left to the collector. */
    private static final int MOST_SPARE_BYTES = 1 << 20;

    private static final int MOST_SPARE_PIECES = 64;
    private static final int PIECE_BYTES = 256;

    private final PriorityQueue<Piece> pieces = new PriorityQueue<>((one, other) -> one.snapshot != other.snapshot
            ? Long.compare(one.snapshot, other.snapshot)
            : Long.compare(one.number, other.number));
    private final ArrayDeque<Piece> spare = new ArrayDeque<>();
    private int spareBytes;
    private long lastNumber;
    private long bytes;

    /** Of all pieces, as they came. */
    private long weight;

    Piece add(Piece.Kind kind, long snapshot, long shards, Bytes rows) {
        Piece piece = spare.isEmpty() ? new Piece() : spare.removeLast();
        spareBytes -= piece.capacityBytes();
        piece.kind = kind;
        piece.snapshot = snapshot;
        piece.shards = shards;

        piece.number = ++lastNumber;
        piece.fill(rows);
        bytes += PIECE_BYTES + piece.size();
        weight += piece.wholeWeight;
        pieces.add(piece);
        return piece;
    }

    /** The first piece, unless it is later. */
    @Nullable
    Piece firstThrough(long snapshot) {
        Piece first = pieces.peek();
        return first != null && first.snapshot <= snapshot ? first : null;
    }

    void removeFirst() {
        Piece spent = pieces.remove();
        bytes -= PIECE_BYTES + spent.size();
        weight -= spent.wholeWeight;
        spent.clear();
        if (spare.size() < MOST_SPARE_PIECES && spareBytes + spent.capacityBytes() <= MOST_SPARE_BYTES) {
            spareBytes += spent.capacityBytes();
            spare.add(spent);
        }
    }

    long bytes() {
        return pieces.isEmpty() ? 0 : bytes - pieces.element().readBytes();
    }

    /** Whether the rows up to the snapshot weigh more than this. */
    boolean exceeds(long mostWeight, long snapshot) {
        if (weight <= mostWeight) {
            return false;
        }
        long left = mostWeight;
        for (Piece piece : pieces) {
            left -= piece.snapshot <= snapshot ? piece.weight() : 0;
            if (left < 0) {
                return true;
            }
        }
        return false;
    }
}
