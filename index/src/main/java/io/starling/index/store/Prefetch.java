package io.starling.index.store;

import org.jspecify.annotations.Nullable;

/**
 * Java has no prefetch instruction. So a batch first reads what it will need in a loop without branches, where the cache
 * misses overlap, and gives the sum to this class so that the compiler keeps those reads.
 */
public final class Prefetch {
    private static final int LINE_BYTES = 64;
    private static final long UNLIKELY = 0x5EED_5EED_5EED_5EEDL;

    @SuppressWarnings("UnusedVariable")
    private static long kept;

    private Prefetch() {}

    /** Reads the start of an array in order, which is cheaper than meeting even a few of its lines one at a time. */
    public static void all(int[] array, int length) {
        long sum = 0;
        for (int at = 0; at < length; at += LINE_BYTES / Integer.BYTES) {
            sum += array[at];
        }
        keep(sum);
    }

    public static void all(long[] array) {
        long sum = 0;
        for (int at = 0; at < array.length; at += LINE_BYTES / Long.BYTES) {
            sum += array[at];
        }
        keep(sum);
    }

    public static void all(@Nullable Object[] array, int length) {
        long sum = 0;
        for (int at = 0; at < length; at += LINE_BYTES / Integer.BYTES) {
            sum += array[at] == null ? 1 : 0;
        }
        keep(sum);
    }

    public static void keep(long sum) {
        if (sum == UNLIKELY) {
            kept = sum;
        }
    }
}
