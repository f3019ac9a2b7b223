package io.starling.index.cells;

import io.starling.index.store.Bits;
import java.util.Arrays;

/** The {@link Cover}s of one cell, in a bare array: first those of circles and areas, then those of nearest queries. */
public final class CoverList {
    public static final int START = 2;

    private static final int END = 0;
    private static final int AREAS_END = 1;
    private static final int INTS_PER_CACHE_LINE = 16;

    static final int[] EMPTY = {START, START};

    private CoverList() {}

    public static int end(int[] list) {
        return list[END];
    }

    public static int areasEnd(int[] list) {
        return list[AREAS_END];
    }

    /** Reads the lines after the first, to bring them into the cache. The processor follows a longer list by itself. */
    public static int touchRest(int[] list) {
        int last = list[END] - 1;
        return list[Math.min(last, INTS_PER_CACHE_LINE)]
                + list[Math.min(last, 2 * INTS_PER_CACHE_LINE)]
                + list[Math.min(last, 3 * INTS_PER_CACHE_LINE)]
                + list[Math.min(last, 4 * INTS_PER_CACHE_LINE)]
                + list[Math.min(last, 5 * INTS_PER_CACHE_LINE)];
    }

    /** Returns the list or a copy. A full one first loses the covers whose tickets are cancelled. */
    static int[] add(int[] list, int[] cover, int at, boolean area, Bits cancelled) {
        int[] longer = list;
        if (list[END] == list.length) {
            longer = without(list, cancelled);
            longer = 5 * longer[END] >= 4 * longer.length ? withRoom(longer) : longer;
        }
        int end = longer[END];
        longer[END] = end + Cover.INTS;
        if (area) {
            int areasEnd = longer[AREAS_END];
            Cover.copy(longer, areasEnd, longer, end);
            Cover.copy(cover, at, longer, areasEnd);
            longer[AREAS_END] = areasEnd + Cover.INTS;
        } else {
            Cover.copy(cover, at, longer, end);
        }
        return longer;
    }

    /** Removes the covers with these tickets. Returns the list, or a shorter copy. */
    static int[] without(int[] list, Bits tickets) {
        int end = list[END];
        int areasEnd = list[AREAS_END];
        if (end == START) {
            return list;
        }
        for (int at = end - Cover.INTS; at >= START; at -= Cover.INTS) {
            if (tickets.has(Cover.ticket(list, at))) {
                int hole = at;
                if (at < areasEnd) {
                    areasEnd -= Cover.INTS;
                    Cover.copy(list, areasEnd, list, at);
                    hole = areasEnd;
                }
                end -= Cover.INTS;
                Cover.copy(list, end, list, hole);
            }
        }
        list[END] = end;
        list[AREAS_END] = areasEnd;
        return 4 * (end + 2 * Cover.INTS) < list.length ? withRoom(list) : list;
    }

    private static int[] withRoom(int[] list) {
        int covers = (list[END] - START) / Cover.INTS;
        return Arrays.copyOf(list, START + (covers + covers / 2 + 2) * Cover.INTS);
    }
}
