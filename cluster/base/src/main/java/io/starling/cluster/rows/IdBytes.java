package io.starling.cluster.rows;

import io.starling.cluster.shards.Shards;
import io.starling.model.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Hashes ids. The hash picks the shard and tells marks apart, so it is part of the disk format. */
public final class IdBytes {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private IdBytes() {}

    public static int shard(byte[] id) {
        return shard(longHash(id, 0, id.length, 0));
    }

    /** Takes an id's {@link #longHash} with the seed 0. */
    public static int shard(long hash) {
        return (int) (hash >>> 16) & (Shards.COUNT - 1);
    }

    public static int hash(byte[] bytes, int offset, int length, long seed) {
        return (int) (longHash(bytes, offset, length, seed) >>> 16);
    }

    public static long longHash(byte[] bytes, int offset, int length, long seed) {
        long hash = fold(seed + length);
        int end = offset + length;
        if (length < Long.BYTES) {
            long word = 0;
            for (int at = offset; at < end; at++) {
                word = word << 8 | (bytes[at] & 0xFF);
            }
            hash = fold(hash ^ word);
        } else {
            for (int at = offset; at < end - Long.BYTES; at += Long.BYTES) {
                hash = fold(hash ^ (long) LONG.get(bytes, at));
            }
            hash = fold(hash ^ (long) LONG.get(bytes, end - Long.BYTES));
        }
        return fold(hash);
    }

    /** The words that it compares may overlap. A loop's end would be guessed wrong for most ids. */
    public static boolean equal(byte[] a, int aOffset, byte[] b, int bOffset, int length) {
        if (length < Long.BYTES && length > 0 && Math.min(aOffset, bOffset) + length >= Long.BYTES) {
            // The words that end with them start with other bytes.
            return difference(a, aOffset, b, bOffset, length - Long.BYTES) >>> (Long.SIZE - Byte.SIZE * length) == 0;
        }
        return (length < Long.BYTES || length > Limits.ID_BYTES)
                ? Arrays.equals(a, aOffset, aOffset + length, b, bOffset, bOffset + length)
                : equalWords(a, aOffset, b, bOffset, length);
    }

    private static boolean equalWords(byte[] a, int aOffset, byte[] b, int bOffset, int length) {
        int last = length - Long.BYTES;
        long difference = difference(a, aOffset, b, bOffset, 0)
                | difference(a, aOffset, b, bOffset, Math.min(8, last))
                | difference(a, aOffset, b, bOffset, Math.min(16, last))
                | difference(a, aOffset, b, bOffset, Math.min(24, last))
                | difference(a, aOffset, b, bOffset, last);
        if (last > 32) {
            difference |= difference(a, aOffset, b, bOffset, 32)
                    | difference(a, aOffset, b, bOffset, Math.min(40, last))
                    | difference(a, aOffset, b, bOffset, Math.min(48, last));
        }
        return difference == 0;
    }

    private static long difference(byte[] a, int aOffset, byte[] b, int bOffset, int at) {
        return (long) LONG.get(a, aOffset + at) ^ (long) LONG.get(b, bOffset + at);
    }

    static long fold(long value) {
        return Math.multiplyHigh(value, ODD) ^ (value * ODD);
    }
}
