package io.starling.roads;

import it.unimi.dsi.fastutil.HashCommon;

/** A set of arcs in a few words of an array, with one bit for each. Many arcs have the same bit. */
public final class ArcFilter {
    public static final int WORDS = 4;

    private static final int LAST_BIT = WORDS * Long.SIZE - 1;

    private ArcFilter() {}

    /** The bits of the one or two arcs on which a {@link Snap} lies, for {@link #meets}. */
    public static int bitsOf(long snap, RoadMap map) {
        if (snap == Snap.NONE) {
            return 0;
        }
        int forward = 2 * map.edgeOf(Snap.segment(snap));
        return bitOf(forward + (Snap.goes(snap, 0) ? 0 : 1)) << Short.SIZE | bitOf(forward + (Snap.goes(snap, 1) ? 1 : 0));
    }

    /** Returns 0 if the filter that begins there has neither arc, and else 1. */
    public static int meets(long[] words, int start, int bits) {
        return (has(words, start, bits >> Short.SIZE) | has(words, start, bits & LAST_BIT)) & 1;
    }

    static void add(long[] words, int arc) {
        words[bitOf(arc) / Long.SIZE] |= 1L << bitOf(arc);
    }

    private static int has(long[] words, int start, int bit) {
        return (int) (words[start + (bit >> 6)] >> bit);
    }

    private static int bitOf(int arc) {
        return HashCommon.mix(arc) & LAST_BIT;
    }
}
