package io.starling.bench.city;

import it.unimi.dsi.fastutil.HashCommon;

/** Random numbers that are looked up by name instead of drawn in order, so that any report can be derived alone. */
final class Dice {
    private Dice() {}

    static long roll(long seed, long name) {
        return HashCommon.murmurHash3(seed + (name + 1) * 0x9E3779B97F4A7C15L);
    }

    /** Returns a number in [0, 1) from one of a roll's four 16-bit quarters. */
    static double unit(long roll, int quarter) {
        return ((roll >>> (16 * quarter)) & 0xFFFF) / 65536.0;
    }

    /** Returns a number in [0, 1) from the whole roll, which is fine enough for the rarest of chances. */
    static double fraction(long roll) {
        return (roll >>> 11) * 0x1p-53;
    }

    static boolean oneIn(long roll, int chances) {
        return (roll >>> 1) % chances == 0;
    }
}
