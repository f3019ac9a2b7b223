package io.starling.benchmarks.layout;

import io.starling.api.Cursor;
import java.util.Arrays;

/** How one column of a message is stored: a value is the base plus a code times a power of ten. */
final class Scale {
    private static final int HAS_GAPS = 0x80;
    private static final int MOST_SHIFTED_BITS = 56;
    private static final long[] STEPS = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000};

    private long base;
    private int exponent;
    private int bits;

    /** Some rows lack the value, and have the code with all bits set. */
    private boolean gaps;

    private int firstBit;

    /** Returns whether any row has a value. */
    boolean fit(long[] values, int rows) {
        long least = Long.MAX_VALUE;
        long most = Sheet.ABSENT;
        gaps = false;
        boolean alike = Arrays.equals(values, 0, rows - 1, values, 1, rows);
        for (int row = 0, end = alike ? 1 : rows; row < end; row++) {
            if (values[row] == Sheet.ABSENT) {
                gaps = true;
            } else {
                least = Math.min(least, values[row]);
                most = Math.max(most, values[row]);
            }
        }
        if (most == Sheet.ABSENT) {
            return false;
        }
        base = least;
        exponent = least == most ? 0 : commonExponent(values, rows);
        bits = Long.SIZE - Long.numberOfLeadingZeros((most - least) / STEPS[exponent] + (gaps ? 1 : 0));
        bits = bits > MOST_SHIFTED_BITS ? Long.SIZE : bits;
        return true;
    }

    /** Takes the first free bit of a row, and returns the next. A whole word starts at a byte. */
    int placeAt(int bit) {
        firstBit = bits == Long.SIZE ? (bit + 7) & -8 : bit;
        return firstBit + bits;
    }

    void write(Bytes out) {
        out.fixed(bits | (gaps ? HAS_GAPS : 0) | exponent << 8, bits == 0 ? 1 : 2);
        out.varint(base << 1 ^ base >> 63);
    }

    void read(Cursor in) {
        int head = Byte.toUnsignedInt(in.oneByte());
        bits = head & ~HAS_GAPS;
        gaps = head >= HAS_GAPS;
        exponent = bits == 0 ? 0 : in.oneByte();
        long zigzag = in.varint();
        base = zigzag >>> 1 ^ -(zigzag & 1);
    }

    /** Adds the codes to rows whose bits for this column are 0. */
    void pack(long[] values, int rows, byte[] to, int stride) {
        long step = STEPS[exponent];
        long gap = mask();
        int shift = firstBit & 7;
        for (int row = 0, at = firstBit >> 3; bits > 0 && row < rows; row++, at += stride) {
            long above = values[row] - base;
            long code = values[row] == Sheet.ABSENT ? gap : step == 1 ? above : above / step;
            Bytes.LONG.set(to, at, (long) Bytes.LONG.get(to, at) | code << shift);
        }
    }

    void unpack(byte[] from, int offset, int stride, long[] values, int firstRow, int endRow) {
        if (bits == 0) {
            Arrays.fill(values, firstRow, endRow, base);
            return;
        }
        long step = STEPS[exponent];
        long mask = mask();
        int shift = firstBit & 7;
        for (int row = firstRow, at = offset + (firstBit >> 3); row < endRow; row++, at += stride) {
            long code = (long) Bytes.LONG.get(from, at) >>> shift & mask;
            values[row] = gaps && code == mask ? Sheet.ABSENT : base + code * step;
        }
    }

    private long mask() {
        return -1L >>> (Long.SIZE - bits);
    }

    private int commonExponent(long[] values, int rows) {
        int common = STEPS.length - 1;
        for (int row = 0; row < rows && common > 0; row++) {
            while (values[row] != Sheet.ABSENT && (values[row] - base) % STEPS[common] != 0) {
                common--;
            }
        }
        return common;
    }
}
