package io.starling.roads;

import it.unimi.dsi.fastutil.HashCommon;

/** An open hash table of costs by arc, in a part of a bare array, so that a {@link Chart} can lie in a few lines of the cache. */
final class Labels {
    private Labels() {}

    /** The arc's word, or a free one. The table begins there, and has one word more than the mask. */
    static int find(long[] words, int start, int mask, int arc) {
        int slot = HashCommon.mix(arc) & mask;
        while (words[start + slot] != 0 && arcOf(words[start + slot]) != arc) {
            slot = (slot + 1) & mask;
        }
        return start + slot;
    }

    static long word(int arc, int cost) {
        return (long) (Metric.FAR - cost) << Integer.SIZE | (arc + 1);
    }

    /** {@link Metric#FAR} for a free word. */
    static int costOf(long word) {
        return Metric.FAR - (int) (word >>> Integer.SIZE);
    }

    /** Adds the labels up to a cost from a whole array to a table. */
    static void copy(long[] from, int mostCost, long[] words, int start, int mask) {
        for (long word : from) {
            if (costOf(word) <= mostCost) {
                words[find(words, start, mask, arcOf(word))] = word;
            }
        }
    }

    private static int arcOf(long word) {
        return (int) word - 1;
    }
}
