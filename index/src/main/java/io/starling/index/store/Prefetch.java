package io.starling.index.store;

/**
 * Java has no prefetch instruction. So a batch first reads what it will need in a loop without branches, where the cache
 * misses overlap, and gives the sum to this class so that the compiler keeps those reads.
 */
public final class Prefetch {
    public static final int INTS_PER_LINE = 16;

    private static final long UNLIKELY = 0x5EED_5EED_5EED_5EEDL;

    @SuppressWarnings("UnusedVariable")
    private static long kept;

    private Prefetch() {}

    /** Reads the start of an array in order, which is cheaper than meeting most of its lines one at a time. */
    public static void all(int[] array, int length) {
        long sum = 0;
        for (int at = 0; at < length; at += INTS_PER_LINE) {
            sum += array[at];
        }
        keep(sum);
    }

    /** Reads the words at the first {@code count} of these indexes. */
    public static void at(long[] array, int[] indexes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += array[indexes[i]];
        }
        keep(sum);
    }

    public static void at(int[] array, int[] indexes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += array[indexes[i]];
        }
        keep(sum);
    }

    public static void all(long[] array, int from, int to) {
        long sum = 0;
        for (int at = from; at < to; at += INTS_PER_LINE / 2) {
            sum += array[at];
        }
        keep(sum);
    }

    public static void keep(long sum) {
        if (sum == UNLIKELY) {
            kept = sum;
        }
    }
}
