package io.starling.cluster.rows;

import io.starling.model.Limits;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A hash with secret keys, so that nobody can prepare names that collide. With {@link Handles} it is part of the disk format. */
public final class SecretHash {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final long a;
    private final long b;
    private final long c;
    private final long d;
    private final long e;
    private final long f;

    public SecretHash(long seed) {
        a = next(seed);
        b = next(a);
        c = next(b);
        d = next(c);
        e = next(d);
        f = next(e);
    }

    public int of(byte[] name, int from, int length) {
        return (int) longOf(name, from, length);
    }

    /** For a name as long as an id, the products do not wait for each other, and there is no loop. */
    public long longOf(byte[] name, int from, int length) {
        if (length < Long.BYTES || length > Limits.ID_BYTES) {
            return IdBytes.longHash(name, from, length, a);
        }
        int last = from + length - Long.BYTES;
        long sum = product(word(name, from) ^ a, word(name, Math.min(from + 8, last)) ^ b)
                + product(word(name, Math.min(from + 16, last)) ^ c, word(name, Math.min(from + 24, last)) ^ d);
        if (length > 40) {
            sum = product(sum ^ e, word(name, from + 32) ^ c)
                    + product(word(name, Math.min(from + 40, last)) ^ f, word(name, Math.min(from + 48, last)) ^ a);
        }
        return product(sum + length, product(word(name, last) ^ e, f) ^ d);
    }

    private static long next(long key) {
        return HashCommon.murmurHash3(key + 1);
    }

    private static long word(byte[] name, int at) {
        return (long) LONG.get(name, at);
    }

    private static long product(long one, long other) {
        return Math.multiplyHigh(one, other) ^ (one * other);
    }
}
