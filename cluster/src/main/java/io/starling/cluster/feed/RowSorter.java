package io.starling.cluster.feed;

import io.starling.model.ObjectState;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Takes rows in any order, and sorts them into numbered pieces. A row is written once however many pieces get it. All
 * lies in a few flat arrays, since a buffer for each piece would cost a cache miss for each row.
 */
final class RowSorter {
    /** Shorter labels are not worth looking for. */
    static final int LONG_LABELS_BYTES = 256;

    private static final int ENTRY_BYTES = 12;

    private final Buffer rows = new Buffer();

    /** For each row of each piece, three ints: the piece, and the row's start and length. */
    private final Buffer entries = new Buffer();

    /** By piece: its size, and once it has been placed, where its next row goes. */
    private int[] sizes = {};

    private int pieces;
    private int lastRow;

    /** By piece and checksum, where long labels stand in the piece and where in the rows. */
    private @Nullable Long2LongOpenHashMap longLabels;

    /** Makes room for so many more pieces, and returns the number of the first. */
    int addPieces(int count) {
        if (pieces + count > sizes.length) {
            sizes = Arrays.copyOf(sizes, pieces + pieces / 2 + count);
        }
        Arrays.fill(sizes, pieces, pieces + count, 0);
        pieces += count;
        return pieces - count;
    }

    /** Writes a row without id and labels, for {@link #putLast}. */
    void write(ObjectState object, long snapshot) {
        lastRow = rows.size;
        Rows.write(rows, object, snapshot, 0);
    }

    void writeLeave(int key) {
        lastRow = rows.size;
        Rows.writeLeave(rows, key);
    }

    void putLast(int piece) {
        int length = rows.size - lastRow;
        int at = entries.reserve(ENTRY_BYTES);
        Buffer.setInt(entries.bytes, at, piece);
        Buffer.setInt(entries.bytes, at + Integer.BYTES, lastRow);
        Buffer.setInt(entries.bytes, at + 2 * Integer.BYTES, length);
        sizes[piece] += length;
    }

    /** Writes a row with any of {@link Rows#HAS_ID} and {@link Rows#HAS_LABELS} for one piece, and returns its size. */
    int put(int piece, ObjectState object, long snapshot, int names) {
        lastRow = rows.size;
        Rows.write(rows, object, snapshot, names);
        int labelsBytes = (names & Rows.HAS_LABELS) == 0
                ? 0
                : Objects.requireNonNull(object.labels).size();
        if (labelsBytes >= LONG_LABELS_BYTES) {
            shareLabels(piece, rows.size - labelsBytes - Integer.BYTES);
        }
        putLast(piece);
        return rows.size - lastRow;
    }

    /** Until the piece is placed. */
    int sizeOf(int piece) {
        return sizes[piece];
    }

    /** Says where the piece is to begin. Each that has rows must be placed. */
    void place(int piece, int at) {
        sizes[piece] = at;
    }

    /** Copies the rows to where their pieces have been placed, and starts anew. */
    void moveTo(byte[] out) {
        byte[] from = rows.bytes;
        byte[] all = entries.bytes;
        for (int at = 0; at < entries.size; at += ENTRY_BYTES) {
            int piece = Buffer.intAt(all, at);
            int length = Buffer.intAt(all, at + 2 * Integer.BYTES);
            Rows.copy(from, Buffer.intAt(all, at + Integer.BYTES), out, sizes[piece], length);
            sizes[piece] += length;
        }
        rows.clear();
        entries.clear();
        pieces = 0;
        longLabels = null;
    }

    /** Replaces the last row's labels, whose length stands here, if the piece has had the same. */
    private void shareLabels(int piece, int at) {
        byte[] bytes = rows.bytes;
        int length = rows.size - at;
        int inPiece = sizes[piece] + at - lastRow;
        var checksum = new CRC32C();
        checksum.update(bytes, at, length);
        if (longLabels == null) {
            longLabels = new Long2LongOpenHashMap();
        }
        long key = (long) piece << Integer.SIZE | checksum.getValue();
        long first = longLabels.computeIfAbsent(key, unused -> (long) inPiece << Integer.SIZE | at);
        int firstAt = (int) first;
        if (firstAt != at && Arrays.equals(bytes, firstAt, firstAt + length, bytes, at, at + length)) {
            rows.size = at;
            rows.addInt((int) (first >>> Integer.SIZE) - inPiece);
        }
    }
}
