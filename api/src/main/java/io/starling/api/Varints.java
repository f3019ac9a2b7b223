package io.starling.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Protobuf's variable-length numbers, for those who fill or read an array themselves. */
public final class Varints {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HIGH_BITS = 0x8080808080808080L;

    private Varints() {}

    /** Eight bytes, from which the next two methods read a number without a branch. */
    public static long word(byte[] bytes, int at) {
        return (long) LONG.get(bytes, at);
    }

    /** The bytes that the word's first number takes, or 9 if it goes on beyond the word. */
    public static int length(long word) {
        return (Long.numberOfTrailingZeros(~word & HIGH_BITS) >>> 3) + 1;
    }

    /** The word's first number, which ends within it. */
    public static long value(long word) {
        long ends = ~word & HIGH_BITS;
        long bits = word & (ends ^ (ends - 1)) & ~HIGH_BITS;
        bits = (bits & 0x007F007F007F007FL) | (bits & 0x7F007F007F007F00L) >>> 1;
        bits = (bits & 0x00003FFF00003FFFL) | (bits & 0x3FFF00003FFF0000L) >>> 2;
        return (bits & 0x0FFFFFFFL) | (bits >>> 32) << 28;
    }

    /** The low 32 bits of that number. */
    public static int intValue(long word) {
        long ends = ~word & HIGH_BITS;
        long own = word & (ends ^ (ends - 1));
        return (int) ((own & 0x7F)
                | ((own >>> 1) & (0x7FL << 7))
                | ((own >>> 2) & (0x7FL << 14))
                | ((own >>> 3) & (0x7FL << 21))
                | ((own >>> 4) & (0x7FL << 28)));
    }

    /** Reads the number that starts here. */
    public static long get(byte[] bytes, int start) {
        long value = 0;
        for (int at = skip(bytes, start) - 1; at >= start; at--) {
            value = value << 7 | (bytes[at] & 0x7F);
        }
        return value;
    }

    /** Returns where the number ends that starts here. */
    public static int skip(byte[] bytes, int start) {
        int at = start;
        while (bytes[at] < 0) {
            at++;
        }
        return at + 1;
    }

    /** As {@link #put}, but it may write eight bytes whatever the length. Numbers of any usual size take no branch. */
    public static int putWord(byte[] bytes, int at, long value) {
        if (value >>> 56 != 0) {
            return put(bytes, at, value);
        }
        long halves = (value & 0xFFFFFFFL) | (value & 0xFFFFFFF0000000L) << 4;
        long quarters = (halves & 0x3FFF00003FFFL) | (halves & 0xFFFC0000FFFC000L) << 2;
        long groups = (quarters & 0x7F007F007F007FL) | (quarters & 0x3F803F803F803F80L) << 1;
        int more = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) & -Byte.SIZE;
        LONG.set(bytes, at, groups | (HIGH_BITS & ((1L << more) - 1)));
        return at + 1 + (more >> 3);
    }

    /** Writes an unsigned number, in ten bytes at most, and returns where it ends. */
    public static int put(byte[] bytes, int start, long value) {
        int at = start;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at] = (byte) rest;
        return at + 1;
    }
}
