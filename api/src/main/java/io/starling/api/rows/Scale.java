package io.starling.api.rows;

import static io.starling.api.rows.Sheet.ABSENT;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.starling.api.Cursor;
import io.starling.api.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How one column of a message is stored: a value is the base plus a code times a power of ten, modulo 2^64.
 *
 * @param gaps some rows lack the value, and have the code with all bits set
 * @param firstBit where its code lies among a row's
 */
record Scale(int column, long base, int exponent, int bits, boolean gaps, int firstBit) {
    static final int MOST_BYTES = 12;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int HAS_GAPS = 0x80;

    /** A wider code might not lie within one word, so it takes a whole one. */
    private static final int MOST_SHIFTED_BITS = 56;

    private static final long[] STEPS = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000};

    /** Of each step's odd factor, modulo 2^64. Multiplying by it divides exactly, at a fraction of a division's cost. */
    private static final long[] INVERSES = LongStream.of(STEPS)
            .map(step -> BigInteger.valueOf(step >> Long.numberOfTrailingZeros(step))
                    .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
                    .longValue())
            .toArray();

    /** The narrowest for these cells, or null if all are absent. Its code follows so many bits of a row. */
    static @Nullable Scale fitting(int column, long[] cells, int rows, int usedBits) {
        if (rows == 0 || Arrays.equals(cells, 0, rows - 1, cells, 1, rows)) {
            return rows == 0 || cells[0] == ABSENT ? null : new Scale(column, cells[0], 0, 0, false, usedBits);
        }
        // One less than an absent cell is the highest number, so that no branch depends on the gaps.
        long belowLeast = Long.MAX_VALUE;
        long lowest = Long.MAX_VALUE;
        long most = ABSENT;
        for (int row = 0; row < rows; row++) {
            belowLeast = Math.min(belowLeast, cells[row] - 1);
            lowest = Math.min(lowest, cells[row]);
            most = Math.max(most, cells[row]);
        }
        long least = belowLeast + 1;
        long span = most - least;
        boolean gaps = lowest == ABSENT;
        int exponent = span <= 0 || span >>> MOST_SHIFTED_BITS != 0 ? 0 : commonExponent(cells, rows, least);
        int bits = Long.SIZE - Long.numberOfLeadingZeros(divide(span, exponent) + (gaps ? 1 : 0));
        bits = bits > MOST_SHIFTED_BITS ? Long.SIZE : bits;
        return new Scale(column, least, exponent, bits, gaps, place(bits, usedBits));
    }

    static Scale read(int column, Cursor in, int usedBits) {
        int head = Byte.toUnsignedInt(in.oneByte());
        int bits = head & ~HAS_GAPS;
        int exponent = bits == 0 ? 0 : Byte.toUnsignedInt(in.oneByte());
        if ((bits > MOST_SHIFTED_BITS && bits != Long.SIZE) || head == HAS_GAPS || exponent >= STEPS.length) {
            throw new Cursor.Broken("column " + column + " has no valid scale");
        }
        long base = CodedInputStream.decodeZigZag64(in.varint());
        return new Scale(column, base, exponent, bits, head > HAS_GAPS, place(bits, usedBits));
    }

    /** Returns where it ends. */
    int write(byte[] out, int from) {
        out[from] = (byte) (bits | (gaps ? HAS_GAPS : 0));
        out[from + 1] = (byte) exponent;
        return Varints.put(out, from + (bits == 0 ? 1 : 2), CodedOutputStream.encodeZigZag64(base));
    }

    int endBit() {
        return firstBit + bits;
    }

    /** Adds the codes to each row's word that begins at this byte of the row, and has room for them. */
    void pack(long[] cells, int rows, long[] words, int firstByte) {
        long gap = allSet();
        long inverse = INVERSES[exponent];
        int shift = firstBit - firstByte * Byte.SIZE;
        if (gaps) {
            for (int row = 0; row < rows; row++) {
                words[row] |= (cells[row] == ABSENT ? gap : ((cells[row] - base) * inverse) >>> exponent) << shift;
            }
        } else if (bits > 0) { // The compiler makes vector code of this one.
            for (int row = 0; row < rows; row++) {
                words[row] |= (((cells[row] - base) * inverse) >>> exponent) << shift;
            }
        }
    }

    /** Adds such words to the rows, which a spare word follows. */
    static void scatter(long[] words, int rows, byte[] codes, int firstByte, int stride) {
        for (int row = 0, at = firstByte; row < rows; row++, at += stride) {
            WORD.set(codes, at, (long) WORD.get(codes, at) | words[row]);
        }
    }

    /** Fills these cells from rows that start at the offset, and which a spare word follows. */
    void unpack(byte[] codes, int offset, int stride, long[] cells, int from, int to) {
        if (bits == 0) {
            Arrays.fill(cells, from, to, base);
            return;
        }
        long step = STEPS[exponent];
        long mask = allSet();
        int shift = firstBit % Byte.SIZE;
        int at = offset + firstBit / Byte.SIZE;
        if (!gaps) {
            for (int row = from; row < to; row++, at += stride) {
                cells[row] = base + ((long) WORD.get(codes, at) >>> shift & mask) * step;
            }
            return;
        }
        // Gaps come at random, so a branch for them would be guessed wrong all the time.
        for (int row = from; row < to; row++, at += stride) {
            long code = (long) WORD.get(codes, at) >>> shift & mask;
            long present = ((code ^ mask) | -(code ^ mask)) >> (Long.SIZE - 1);
            cells[row] = (((base + code * step) ^ ABSENT) & present) ^ ABSENT;
        }
    }

    private long allSet() {
        return -1L >>> (Long.SIZE - bits);
    }

    private static int place(int bits, int usedBits) {
        return bits == Long.SIZE ? (usedBits + Byte.SIZE - 1) & -Byte.SIZE : usedBits;
    }

    /** For a number that is no multiple of the step, the result is too high to be any quotient. */
    private static long divide(long unsigned, int exponent) {
        return Long.rotateRight(unsigned * INVERSES[exponent], exponent);
    }

    private static int commonExponent(long[] cells, int rows, long least) {
        int row = 0;
        for (int exponent = STEPS.length - 1; exponent > 0; exponent--) {
            long mostQuotient = Long.MAX_VALUE / STEPS[exponent];
            while (row < rows
                    && (cells[row] == ABSENT
                            || Long.compareUnsigned(divide(cells[row] - least, exponent), mostQuotient) <= 0)) {
                row++;
            }
            if (row == rows) {
                return exponent;
            }
        }
        return 0;
    }
}
