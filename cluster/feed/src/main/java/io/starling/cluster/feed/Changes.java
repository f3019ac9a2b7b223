package io.starling.cluster.feed;

import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.api.rows.Legend;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one message are a series of pieces, each behind its region plus one (varint), snapshot (8 bytes) and length (4). In
 * place of a region, a 0 brings the legend for the moves of the pieces that follow.
 */
final class Changes {
    private static final int LEGEND = 0;

    interface Taker {
        /** The bytes are valid only during the call. */
        void take(long region, long snapshot, @Nullable Legend moves, Bytes piece);
    }

    private Changes() {}

    static void addLegend(RowSorter rows, Buffer changes) {
        changes.addVarint(LEGEND);
        rows.writeLegendOfMoves(changes);
    }

    static void addPiece(long region, long snapshot, RowSorter rows, int piece, Buffer changes) {
        changes.addVarint(1 + region);
        changes.addLong(snapshot);
        int start = changes.reserve(Integer.BYTES) + Integer.BYTES;
        rows.write(piece, changes);
        changes.setInt(start - Integer.BYTES, changes.size - start);
    }

    static void read(Bytes changes, Taker taker) {
        Cursor in = new Cursor().open(changes.array(), changes.from(), changes.to());
        Legend moves = null;
        while (in.hasMore()) {
            long head = in.varint();
            if (head == LEGEND) {
                moves = Legend.read(in, Rows.COLUMNS);
            } else {
                taker.take(head - 1, in.fixed64(), moves, new Bytes(in.bytes(), in.skip(in.fixed32()), in.position()));
            }
        }
    }
}
