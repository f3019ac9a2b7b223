package io.starling.index.store;

/**
 * Java has no prefetch instruction. So a batch first reads what it will need in a loop without branches, where the cache
 * misses overlap, and gives the sum to this class so that the compiler keeps those reads.
 */
public final class Prefetch {
    private static final long UNLIKELY = 0x5EED_5EED_5EED_5EEDL;

    @SuppressWarnings("UnusedVariable")
    private static long kept;

    private Prefetch() {}

    public static void keep(long sum) {
        if (sum == UNLIKELY) {
            kept = sum;
        }
    }
}
