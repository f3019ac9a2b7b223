package io.starling.index.cells;

import io.starling.index.store.Blocks;
import io.starling.index.store.Prefetch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The objects of each leaf, all in one array. A list is grouped by speed class: the moving and then the still. Those that
 * leave have mostly moved, so they are found early. The caller knows each list's length.
 */
final class SlotLists {
    /** A list starts with the number of its moving objects. */
    private static final int HEAD = 1;

    private static final int FETCHED_LINES = 4;

    private final Blocks blocks = new Blocks();
    private int[] words = new int[2 * blocks.longs()];
    private int[] byLeaf = {};
    private int[] lines = {};

    /** Returns an object's slot, with the sign bit set if it is moving. */
    static int marked(int slot, int moving) {
        return slot | moving << 31;
    }

    static int slot(int marked) {
        return marked & Integer.MAX_VALUE;
    }

    void growTo(int cells) {
        byLeaf = Arrays.copyOf(byLeaf, cells);
    }

    /** Returns one of the objects, marked. */
    int get(int leaf, int index) {
        int start = Blocks.firstInt(byLeaf[leaf]);
        return words[start + HEAD + index] | ((index - words[start]) & Integer.MIN_VALUE);
    }

    void collect(int leaf, int count, IntArrayList into) {
        into.addElements(into.size(), words, Blocks.firstInt(byLeaf[leaf]) + HEAD, count);
    }

    /** Brings lists into the cache. The links are the leaves' lengths with a minus sign. */
    void fetch(int[] leaves, int count, int[] links) {
        if (lines.length < FETCHED_LINES * count) {
            lines = new int[2 * FETCHED_LINES * count];
        }
        Prefetch.at(byLeaf, leaves, count);
        int[] at = lines;
        int size = 0;
        for (int i = 0; i < count; i++) {
            int start = Blocks.firstInt(byLeaf[leaves[i]]);
            for (int line = 0; line < FETCHED_LINES; line++) {
                at[size + line] = start + line * Blocks.INTS_PER_LINE;
            }
            size += 1 + ((HEAD - links[leaves[i]]) >> 4 & (FETCHED_LINES - 1));
        }
        Prefetch.at(words, at, size);
    }

    void add(int leaf, int count, int marked) {
        if (HEAD + count >= Blocks.lines(byLeaf[leaf]) * Blocks.INTS_PER_LINE) {
            resize(leaf, count, count + count / 4 + 1);
        }
        int start = Blocks.firstInt(byLeaf[leaf]);
        int end = start + HEAD + count;
        int at = end + ((words[start] - count) & marked >> 31);
        words[end] = words[at];
        words[at] = slot(marked);
        words[start] += marked >>> 31;
    }

    void remove(int leaf, int count, int marked) {
        int[] list = words;
        int start = Blocks.firstInt(byLeaf[leaf]);
        int moving = list[start];
        int last = start + count;
        int at = start + HEAD + (moving & ~(marked >> 31));
        while (list[at] != slot(marked)) {
            at++;
        }
        int lastOfClass = last + ((moving - count) & marked >> 31);
        list[at] = list[lastOfClass];
        list[lastOfClass] = list[last];
        list[start] = moving - (marked >>> 31);
    }

    /** Replaces a list by objects that are {@link #marked}. */
    void set(int leaf, int[] objects, int from, int to) {
        clear(leaf);
        if (from < to) {
            resize(leaf, 0, to - from);
        }
        for (int i = from; i < to; i++) {
            add(leaf, i - from, objects[i]);
        }
    }

    void clear(int leaf) {
        blocks.giveBack(byLeaf[leaf]);
        byLeaf[leaf] = Blocks.EMPTY;
    }

    private void resize(int leaf, int count, int room) {
        int block = blocks.take((HEAD + room) / Blocks.INTS_PER_LINE + 1);
        if (2 * blocks.longs() > words.length) {
            words = Arrays.copyOf(words, 3 * blocks.longs());
        }
        System.arraycopy(words, Blocks.firstInt(byLeaf[leaf]), words, Blocks.firstInt(block), HEAD + count);
        blocks.giveBack(byLeaf[leaf]);
        byLeaf[leaf] = block;
    }
}
