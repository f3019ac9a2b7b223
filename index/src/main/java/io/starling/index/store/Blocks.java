package io.starling.index.store;

import io.starling.model.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Divides an array that its owner keeps into blocks of whole cache lines, so that lists which come, grow and go make no
 * garbage and are not objects for the collector to follow. A block is an int: its first line, and its size class.
 */
public final class Blocks {
    /** It has no room, but may be read. */
    public static final int EMPTY = 0;

    public static final int LONGS_PER_LINE = 8;
    public static final int INTS_PER_LINE = 16;

    private static final int CLASS_BITS = 6;
    private static final int CLASS_MASK = (1 << CLASS_BITS) - 1;
    private static final int MOST_LINES = 1 << (Integer.SIZE - CLASS_BITS);

    /** A large array starts a region of the heap, and its elements follow a header of 16 bytes. */
    private static final int BYTES_TO_FIRST_LINE = 48;

    /** A block that is read a little past its end stays within the array. */
    private static final int SPARE_LINES = 4;

    private @Nullable IntArrayList[] freeByClass = {};
    private int lines = 1;

    public static int firstLong(int block) {
        return BYTES_TO_FIRST_LINE / Long.BYTES + (block >>> CLASS_BITS) * LONGS_PER_LINE;
    }

    public static int firstInt(int block) {
        return 2 * firstLong(block);
    }

    /** The sizes are 0, 1, 2, 3, 4, 6, 8, 12 and so on. */
    public static int lines(int block) {
        int sizeClass = block & CLASS_MASK;
        return ((2 + (sizeClass & 1)) << (sizeClass >> 1) >> 1) & -sizeClass >> 31;
    }

    /** The caller then sees that its array still has enough {@link #longs}. */
    public int take(int leastLines) {
        int sizeClass = 0;
        while (lines(sizeClass) < leastLines) {
            sizeClass++;
        }
        IntArrayList free = sizeClass < freeByClass.length ? freeByClass[sizeClass] : null;
        if (sizeClass == 0 || (free != null && !free.isEmpty())) {
            return free == null ? EMPTY : free.popInt();
        }
        int first = lines;
        lines += lines(sizeClass);
        if (lines >= MOST_LINES) {
            Invariant.check(false, "A region's lists take %d cache lines, which is their limit. Add nodes.", lines);
        }
        return first << CLASS_BITS | sizeClass;
    }

    public void giveBack(int block) {
        int sizeClass = block & CLASS_MASK;
        if (sizeClass >= freeByClass.length) {
            freeByClass = Arrays.copyOf(freeByClass, sizeClass + 1);
        }
        IntArrayList free = freeByClass[sizeClass];
        if (free == null && sizeClass > 0) {
            free = new IntArrayList();
            freeByClass[sizeClass] = free;
        }
        if (free != null) {
            free.add(block);
        }
    }

    /** The length that the array must have. */
    public int longs() {
        return firstLong(EMPTY) + (lines + SPARE_LINES) * LONGS_PER_LINE;
    }
}
