package io.starling.index.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Hashes a range of bytes, eight at a time. */
public final class Hashes {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Hashes() {}

    public static int of(byte[] bytes, int from, int length) {
        long hash = length;
        int at = from;
        for (; at + Long.BYTES <= from + length; at += Long.BYTES) {
            hash = mix(hash, (long) LONGS.get(bytes, at));
        }
        long rest = 0;
        for (; at < from + length; at++) {
            rest = rest << 8 | (bytes[at] & 0xFF);
        }
        return (int) mix(hash, rest);
    }

    public static long mix(long hash, long word) {
        long mixed = (hash * 0xD6E8FEB86659FD93L + word) * 0x9E3779B97F4A7C15L;
        return mixed ^ mixed >>> 32;
    }
}
