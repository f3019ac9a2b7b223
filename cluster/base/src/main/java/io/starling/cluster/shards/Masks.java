package io.starling.cluster.shards;

import java.util.function.IntConsumer;

/** Sets of shards, one bit for each. */
public final class Masks {
    public static final long ALL = -1L;

    private Masks() {}

    public static long of(int shard) {
        return 1L << shard;
    }

    public static boolean has(long mask, int shard) {
        return (mask & of(shard)) != 0;
    }

    public static void forEach(long mask, IntConsumer action) {
        for (long rest = mask; rest != 0; rest &= rest - 1) {
            action.accept(Long.numberOfTrailingZeros(rest));
        }
    }

    /** How many of the mask's shards come before this one. */
    public static int rank(long mask, int shard) {
        return Long.bitCount(mask & (of(shard) - 1));
    }

    public static long or(long some, long others) {
        return some | others;
    }
}
