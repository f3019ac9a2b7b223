package io.starling.index.store;

/** Two ints in one long. */
public final class Packed {
    private Packed() {}

    public static long of(int high, int low) {
        return (long) high << 32 | Integer.toUnsignedLong(low);
    }

    public static int high(long pair) {
        return (int) (pair >> 32);
    }

    public static int low(long pair) {
        return (int) pair;
    }
}
