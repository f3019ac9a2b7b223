package io.starling.cluster.feed;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** One region's pieces in the order of their snapshots, and else of their arrival, which is the order in which they apply. It reuses their buffers. */
final class RowQueue {
    /** A steady feed needs no more. The buffers of a backlog are left to the collector. */
    private static final int MOST_SPARE_BYTES = 1 << 20;

    private static final int MOST_SPARE_PIECES = 64;
    private static final int PIECE_BYTES = 128;

    private final PriorityQueue<Piece> pieces = new PriorityQueue<>((one, other) -> one.snapshot != other.snapshot
            ? Long.compare(one.snapshot, other.snapshot)
            : Long.compare(one.number, other.number));
    private final ArrayDeque<Piece> spare = new ArrayDeque<>();
    private int spareBytes;
    private long lastNumber;
    private long bytes;

    enum Kind {
        /** Those of its rows count that belong to its shards. */
        CHANGES,
        /** The objects in a run of one shard's slots. */
        CONTENTS,
        /** The objects of its shards are void. */
        GAP
    }

    static final class Piece {
        final Buffer rows = new Buffer();
        Kind kind = Kind.CHANGES;
        long snapshot;
        long shards;

        /** How many of its bytes have been applied. */
        int read;

        // Of contents.
        int firstSlot;
        int endSlot;
        float share;

        private long number;
    }

    Piece add(Kind kind, long snapshot, long shards, byte[] rows, int from, int length) {
        Piece piece = spare.isEmpty() ? new Piece() : spare.removeLast();
        spareBytes -= piece.rows.bytes.length;
        piece.kind = kind;
        piece.snapshot = snapshot;
        piece.shards = shards;
        piece.read = 0;
        piece.number = ++lastNumber;
        piece.rows.add(rows, from, length);
        bytes += PIECE_BYTES + length;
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
        bytes -= PIECE_BYTES + spent.rows.size;
        spent.rows.clear();
        if (spare.size() < MOST_SPARE_PIECES && spareBytes + spent.rows.bytes.length <= MOST_SPARE_BYTES) {
            spareBytes += spent.rows.bytes.length;
            spare.add(spent);
        }
    }

    long bytes() {
        return pieces.isEmpty() ? 0 : bytes - pieces.element().read;
    }

    /** Whether more than so many bytes of rows wait up to the snapshot. */
    boolean exceeds(long mostBytes, long snapshot) {
        if (bytes <= mostBytes) {
            return false;
        }
        long left = mostBytes;
        for (Piece piece : pieces) {
            left -= piece.snapshot <= snapshot ? piece.rows.size - piece.read : 0;
            if (left < 0) {
                return true;
            }
        }
        return false;
    }
}
