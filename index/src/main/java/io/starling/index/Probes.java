package io.starling.index;

import java.util.Arrays;

/** Cells whose lists are still to be read, each for one move or track. Reading many together overlaps their misses. */
final class Probes {
    private static final int INTS_PER_CACHE_LINE = 16;

    private final QueryCells cells;
    private long[] probes = {};
    private int size;

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private int touched;

    Probes(QueryCells cells) {
        this.cells = cells;
    }

    /** Does nothing for a cell that lists no queries. */
    void add(int cell, int subject) {
        if (size == probes.length) {
            probes = Arrays.copyOf(probes, 2 * size + 2);
        }
        probes[size] = Packed.of(cell, subject);
        size += -cells.length(cell) >>> 31;
    }

    /** Brings the lists into the cache, and returns how many there are. They can be read until the next add. */
    int fetch() {
        int count = size;
        int sum = 0;
        for (int i = 0; i < count; i++) {
            int[] list = cells.list(cell(i));
            int last = cells.length(cell(i)) - 1;
            for (int line = 0; line < 6; line++) {
                sum += list[Math.min(last, line * INTS_PER_CACHE_LINE)];
            }
        }
        touched = sum;
        size = 0;
        return count;
    }

    int cell(int probe) {
        return Packed.high(probes[probe]);
    }

    int subject(int probe) {
        return Packed.low(probes[probe]);
    }
}
