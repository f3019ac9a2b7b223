package io.starling.cluster.ledger.table;

import io.starling.cluster.ledger.rows.IdBytes;
import io.starling.model.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.SplittableRandom;

/** A hash with secret keys, so that nobody can prepare names that collide. It is stored nowhere. */
final class SecretHash {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final long a;
    private final long b;
    private final long c;
    private final long d;
    private final long e;
    private final long f;

    SecretHash(long seed) {
        var random = new SplittableRandom(seed);
        a = random.nextLong();
        b = random.nextLong();
        c = random.nextLong();
        d = random.nextLong();
        e = random.nextLong();
        f = random.nextLong();
    }

    /** For a name as long as an id, the products do not wait for each other, and there is no loop. */
    int of(byte[] name, int from, int length) {
        if (length < Long.BYTES || length > Limits.ID_BYTES) {
            return IdBytes.hash(name, from, length, a);
        }
        int last = from + length - Long.BYTES;
        long sum = product(word(name, from) ^ a, word(name, Math.min(from + 8, last)) ^ b)
                + product(word(name, Math.min(from + 16, last)) ^ c, word(name, Math.min(from + 24, last)) ^ d);
        if (length > 40) {
            sum = product(sum ^ e, word(name, from + 32) ^ c)
                    + product(word(name, Math.min(from + 40, last)) ^ f, word(name, Math.min(from + 48, last)) ^ a);
        }
        return (int) product(sum + length, product(word(name, last) ^ e, f) ^ d);
    }

    private static long word(byte[] name, int at) {
        return (long) LONG.get(name, at);
    }

    private static long product(long one, long other) {
        return Math.multiplyHigh(one, other) ^ (one * other);
    }
}
