package io.starling.cluster.writes;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.cluster.ledger.rows.Row;
import io.starling.cluster.ledger.rows.RowWriter;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.CutNotice;
import io.starling.model.BadInput;
import io.starling.model.ClockGap;
import io.starling.model.WriteFields;
import io.starling.model.WriteRules;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Checks one request's writes after another's, and turns them into rows. */
final class Packer {
    private static final byte INVALID = -1;
    private static final int USUAL_ROWS = 1000;

    private final RowWriter rows = new RowWriter(USUAL_ROWS);
    private final WriteFields write = new WriteFields();

    /** For each write, its shard or {@link #INVALID}. */
    private byte[] shards = new byte[0];

    /** Write {@code i} has the bytes from {@code ends[i]} to {@code ends[i + 1]}. */
    private int[] ends = new int[1];

    /** The write with which the present piece begins. */
    private int first;

    /** What it keeps alive, which includes the last request. */
    int capacity() {
        return rows.bytes().length + write.bytes().length;
    }

    /**
     * Returns the valid writes in at least one piece, and notes the others in the reply.
     *
     * @param cut the newest, by which fix times are judged
     */
    List<SortedRows> pack(
            Writes request,
            boolean live,
            CutNotice cut,
            Packers.Bounds bounds,
            IntFunction<SortedRows> blank,
            EncodedReply reply) {
        List<SortedRows> pieces = new ArrayList<>(1);
        first = 0;
        if (shards.length < request.count()) {
            shards = new byte[request.count()];
            ends = new int[request.count() + 1];
        }
        rows.clear();
        request.forEach((index, bytes, from, to) -> {
            if (index - first + rows.dearRows() * (Row.REPORTS_PER_DEAR_ROW - 1) >= bounds.rows()
                    || rows.size() >= bounds.bytes()) {
                pieces.add(finish(index, blank));
            }
            try {
                request.checkAllowed(write.read(bytes, from, to).getOpValue());
                WriteRules.check(write);
                if (write.hasFixTime()) {
                    long shift = ClockGap.shiftMillis(write.getFixTime(), cut.getSnapshot(), cut.getClockGapMicros());
                    WriteRules.checkFixTime(write, live, cut.getSnapshot() / 1000 - shift);
                }
                shards[index - first] = (byte) rows.add(write);
                if (write.hasMark()) {
                    reply.onMark(index);
                }
            } catch (BadInput bad) {
                shards[index - first] = INVALID;
                reply.set(index, Outcome.INVALID_VALUE, 0);
                reply.add(WriteDetail.newBuilder().setIndex(index).setError(bad.getMessage()));
            }
            ends[index - first + 1] = rows.size();
        });
        pieces.add(finish(request.count(), blank));
        return pieces;
    }

    private SortedRows finish(int end, IntFunction<SortedRows> blank) {
        SortedRows piece = blank.apply(end - first);
        piece.fill(rows, shards, ends, first, end - first);
        rows.clear();
        first = end;
        return piece;
    }
}
