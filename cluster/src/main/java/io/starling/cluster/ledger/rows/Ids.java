package io.starling.cluster.ledger.rows;

import io.starling.cluster.env.Shards;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Hashes ids. With the seed 0 the hash picks the shard, so it is part of the disk format. */
public final class Ids {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private Ids() {}

    public static int shard(byte[] id) {
        return shard(id, 0, id.length);
    }

    static int shard(byte[] bytes, int offset, int length) {
        return hash(bytes, offset, length, 0) & (Shards.COUNT - 1);
    }

    public static int hash(byte[] bytes, int offset, int length, long seed) {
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
        return (int) (fold(hash) >>> 16);
    }

    private static long fold(long value) {
        return Math.multiplyHigh(value, ODD) ^ (value * ODD);
    }
}
