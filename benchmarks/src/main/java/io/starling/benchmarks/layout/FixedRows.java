package io.starling.benchmarks.layout;

import io.starling.api.Cursor;
import java.util.Arrays;

/**
 * Rows with whole numbers at fixed widths. They have the sizes of 0.5.0's feeds and checkpoints, whose own classes are not
 * public, but not the order of their fields.
 */
final class FixedRows implements Layout {
    private static final int ID = 1;
    private static final int TAGS = 2;
    private static final int ONLY_KEY = 4;

    private final int[] ints;
    private final int[] longs;
    private final int paddedBytes;

    private FixedRows(int[] ints, int[] longs, int paddedBytes) {
        this.ints = ints;
        this.longs = longs;
        this.paddedBytes = paddedBytes;
    }

    static Layout ofFeed() {
        return new FixedRows(
                new int[] {Sheet.LON, Sheet.LAT, Sheet.SPEED, Sheet.HEADING},
                new int[] {Sheet.SEQ, Sheet.TTL, Sheet.EPOCH},
                0);
    }

    /** A record takes 60 bytes and the longest id, and the version of its tags 16. */
    static Layout ofCheckpoint(int longestId) {
        return new FixedRows(
                new int[] {Sheet.LON, Sheet.LAT, Sheet.SPEED, Sheet.HEADING},
                new int[] {Sheet.SEQ, Sheet.TTL, Sheet.EPOCH, Sheet.REPORTED, Sheet.TAGS_SEQ},
                76 + longestId);
    }

    @Override
    public void encode(Sheet sheet, Bytes out) {
        for (int row = 0; row < sheet.rows; row++) {
            int end = out.size + paddedBytes;
            Arrays.fill(out.array, out.size, end, (byte) 0);
            boolean placed = sheet.has(Sheet.LON, row);
            out.fixed((sheet.ids.has(row) ? ID : 0) | (sheet.tags.has(row) ? TAGS : 0) | (placed ? 0 : ONLY_KEY), 1);
            out.fixed(sheet.get(Sheet.KEY, row), 4);
            if (placed) {
                writeRest(sheet, row, out);
            }
            out.size = Math.max(out.size, end);
        }
    }

    @Override
    public void decode(Bytes message, Sheet sheet) {
        for (Cursor in = message.read(); in.hasMore(); sheet.rows++) {
            int end = in.position() + paddedBytes;
            int flags = in.oneByte();
            sheet.set(Sheet.KEY, sheet.rows, in.fixed32());
            if (flags != ONLY_KEY) {
                readRest(in, flags, sheet, sheet.rows);
            }
            in.skip(Math.max(0, end - in.position()));
        }
        sheet.endRun();
    }

    private void writeRest(Sheet sheet, int row, Bytes out) {
        for (int column : ints) {
            out.fixed(sheet.getOr(column, row, Integer.MIN_VALUE), 4);
        }
        for (int column : longs) {
            out.fixed(sheet.get(column, row), 8);
        }
        if (sheet.ids.has(row)) {
            sheet.ids.writeSized(row, out);
        }
        if (sheet.tags.has(row)) {
            out.fixed(sheet.tags.lengths[row], 4);
            sheet.tags.write(row, out);
        }
    }

    private void readRest(Cursor in, int flags, Sheet sheet, int row) {
        for (int column : ints) {
            sheet.setUnless(column, row, in.fixed32(), Integer.MIN_VALUE);
        }
        for (int column : longs) {
            sheet.set(column, row, in.fixed64());
        }
        if ((flags & ID) != 0) {
            sheet.ids.read(row, in, in.varint());
        }
        if ((flags & TAGS) != 0) {
            sheet.tags.read(row, in, in.fixed32());
        }
    }
}
