package io.starling.cluster.writes;

import static io.starling.api.rows.Sheet.ABSENT;
import static io.starling.api.rows.Sheet.textLength;
import static io.starling.api.rows.Sheet.textStart;

import io.starling.api.rows.Columns;
import io.starling.api.rows.FieldSet;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Forget;
import io.starling.api.v1.Write;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.SecretHash;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The rows of one request, which its pieces share. Once all of those have their answers, it is filled again for a later one. */
final class RequestRows {
    /** The key of a row that must go with its id. */
    static final long NO_KEY = 0;

    /** The shard of an empty row. */
    static final byte INVALID = -1;

    /** What a row's numbers take when they are spelled out. */
    private static final int ROW_BYTES = 44;

    /** It has a row for each write, and an empty one for an invalid write. */
    final Sheet sheet = new Sheet();

    // By the sheet's rows. Two ids have both the same key and the same print only if they collide in two hashes.
    byte[] shards = {};
    long[] keys = {};
    long[] prints = {};

    /** Each piece sorts its own stretch. */
    int[] order = {};

    private final AtomicInteger openPieces = new AtomicInteger();

    int capacity() {
        return sheet.capacityBytes() + order.length * (1 + Integer.BYTES + 2 * Long.BYTES);
    }

    /** Comes once the sheet is filled, and gives at least one piece. The secret is for the check of {@link Handles}. */
    List<SortedRows> cut(Packers.Bounds bounds, SecretHash secret) {
        int count = sheet.rows();
        if (order.length < count) {
            order = new int[count + count / 4];
            shards = new byte[order.length];
            keys = new long[order.length];
            prints = new long[order.length];
        }
        List<SortedRows> pieces = new ArrayList<>(2);
        for (int from = 0;
                from < count || pieces.isEmpty();
                from += pieces.get(pieces.size() - 1).writes()) {
            pieces.add(nextPiece(from, bounds, secret));
        }
        openPieces.set(pieces.size());
        return pieces;
    }

    /** Returns whether that was the last piece to need the rows. */
    boolean release() {
        return openPieces.decrementAndGet() == 0;
    }

    private SortedRows nextPiece(int from, Packers.Bounds bounds, SecretHash secret) {
        byte[] texts = sheet.texts();
        long[] kinds = sheet.column(Columns.KIND);
        long[] ids = sheet.column(Columns.ID);
        long[] lists = sheet.column(Columns.LIST);
        long[] payloads = sheet.column(Columns.PAYLOAD);
        boolean hasFields = sheet.uses(Columns.FIELD_NAMES);
        long forgetting = 0;
        int emptyRows = 0;
        int dearRows = 0;
        int weight = 0;
        int bytes = 0;
        int row = from;
        for (int count = sheet.rows(); row < count && weight < bounds.rows() && bytes < bounds.bytes(); row++) {
            long id = ids[row];
            long kind = kinds[row];
            if (id != ABSENT && kind != Write.Op.FORGET_VALUE) {
                long hash = IdBytes.longHash(texts, textStart(id), textLength(id), 0);
                long print = secret.longOf(texts, textStart(id), textLength(id));
                prints[row] = print;
                keys[row] = kind == ABSENT || kind == Write.Op.UPDATE_VALUE ? (hash + print) | 1 : NO_KEY;
                shards[row] = (byte) IdBytes.shard(hash);
            } else {
                keys[row] = NO_KEY;
                shards[row] = payloads[row] == ABSENT ? INVALID : shardOfForget(row);
                forgetting |= shards[row] == INVALID ? 0 : 1L << shards[row];
                emptyRows += shards[row] == INVALID ? 1 : 0;
            }
            boolean dear = payloads[row] != ABSENT;
            dearRows += dear ? 1 : 0;
            weight += dear ? Row.REPORTS_PER_DEAR_ROW : 1;
            bytes += ROW_BYTES + textLength(id) + textLength(lists[row]) + textLength(payloads[row]);
            bytes += hasFields ? FieldSet.spelledBytes(sheet, row) : 0;
        }
        return new SortedRows(this, from, row, bytes - emptyRows * ROW_BYTES, dearRows, forgetting);
    }

    private byte shardOfForget(int row) {
        var forget = new Row();
        forget.read(sheet, row);
        return (byte) forget.payload(sheet.texts(), Forget.parser()).getShard();
    }
}
