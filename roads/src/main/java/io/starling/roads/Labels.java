package io.starling.roads;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * An open hash table of costs by arc, in a bare array. Most trees are tiny and cold, so a library's map, with its two arrays behind
 * an object, would triple the misses of the cache.
 */
final class Labels {
    private static final int LEAST_SLOTS = 16;

    private Labels() {}

    /** An empty table, which is the old one unless that was far too large for its arcs. */
    static long[] empty(long[] old, int oldArcs) {
        if (old.length == 0 || old.length > 4 * (oldArcs + LEAST_SLOTS)) {
            return new long[LEAST_SLOTS];
        }
        Arrays.fill(old, 0);
        return old;
    }

    /** The arc's slot, or a free one. */
    static int find(long[] table, int arc) {
        int slot = HashCommon.mix(arc) & (table.length - 1);
        while (table[slot] != 0 && (int) table[slot] != arc + 1) {
            slot = (slot + 1) & (table.length - 1);
        }
        return slot;
    }

    /** {@link Metric#FAR} for a free slot. */
    static int costAt(long[] table, int slot) {
        return Metric.FAR - (int) (table[slot] >>> Integer.SIZE);
    }

    static int cost(long[] table, int arc) {
        return costAt(table, find(table, arc));
    }

    static void set(long[] table, int slot, int arc, int cost) {
        table[slot] = (long) (Metric.FAR - cost) << Integer.SIZE | (arc + 1);
    }

    static long[] doubled(long[] table) {
        long[] larger = new long[2 * table.length];
        for (long entry : table) {
            if (entry != 0) {
                larger[find(larger, (int) entry - 1)] = entry;
            }
        }
        return larger;
    }
}
