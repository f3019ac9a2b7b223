package io.starling.index.cells;

import io.starling.index.store.Blocks;
import io.starling.index.store.Prefetch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The objects of each leaf, all in one array, and grouped by speed class. The moving fill a leaf's block from its start,
 * and the still from its end. Those that come and go have mostly moved, so they seldom touch the others' cache lines.
 */
final class SlotLists {
    // By leaf: its block, and the counts of its still and of its moving objects.
    private static final int BLOCK = 0;
    private static final int COUNTS = 1;
    private static final int INTS = 3;

    private final Blocks blocks = new Blocks();
    private int[] words = new int[2 * blocks.longs()];
    private int[] heads = {};
    private int[] lines = {};

    /** Returns an object's slot, with the sign bit set if it is moving. */
    static int marked(int slot, int moving) {
        return slot | moving << 31;
    }

    static int slot(int marked) {
        return marked & Integer.MAX_VALUE;
    }

    void growTo(int cells) {
        heads = Arrays.copyOf(heads, cells * INTS);
    }

    /** Copies a leaf's objects, each {@link #marked}, and returns where they end. */
    int copyMarked(int leaf, int[] into, int start) {
        int end = start;
        for (int moving = 0; moving < 2; moving++) {
            for (int i = 0; i < count(leaf, moving); i++) {
                into[end++] = marked(words[first(leaf, moving) + i * step(moving)], moving);
            }
        }
        return end;
    }

    void collect(int leaf, IntArrayList into) {
        into.addElements(into.size(), words, first(leaf, 1), count(leaf, 1));
        into.addElements(into.size(), words, first(leaf, 0) + 1 - count(leaf, 0), count(leaf, 0));
    }

    /** Brings whole lists into the cache. Several threads may call it at once. */
    void fetch(int[] leaves, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += heads[leaves[i] * INTS + COUNTS];
        }
        for (int i = 0; i < count; i++) {
            int moving = first(leaves[i], 1);
            sum += words[moving] + words[moving + count(leaves[i], 1)] + words[first(leaves[i], 0)];
        }
        Prefetch.keep(sum);
    }

    /** The same for the class of one marked object in each leaf. Those from {@code arriving} on need only its last line. */
    void fetchClasses(int[] leaves, int[] marked, int arriving, int count) {
        int[] at = fetchHeads(leaves, count);
        for (int i = 0; i < count; i++) {
            int moving = marked[i] >>> 31;
            at[count + i] = first(leaves[i], moving);
            at[i] = at[count + i] + count(leaves[i], moving) * step(moving);
        }
        Prefetch.at(words, at, count + arriving);
    }

    void add(int leaf, int marked) {
        int objects = count(leaf, 0) + count(leaf, 1);
        if (objects == room(leaf)) {
            resize(leaf, objects + 1);
        }
        int moving = marked >>> 31;
        words[first(leaf, moving) + heads[leaf * INTS + COUNTS + moving]++ * step(moving)] = slot(marked);
    }

    void remove(int leaf, int marked) {
        int[] list = words;
        int moving = marked >>> 31;
        int last = first(leaf, moving) + --heads[leaf * INTS + COUNTS + moving] * step(moving);
        int at = last;
        while (list[at] != slot(marked)) {
            at -= step(moving);
        }
        list[at] = list[last];
    }

    /** Replaces a list by objects that are {@link #marked}. */
    void set(int leaf, int[] objects, int from, int to) {
        clear(leaf);
        resize(leaf, to - from);
        for (int i = from; i < to; i++) {
            add(leaf, objects[i]);
        }
    }

    void clear(int leaf) {
        blocks.giveBack(heads[leaf * INTS + BLOCK]);
        Arrays.fill(heads, leaf * INTS, (leaf + 1) * INTS, 0);
    }

    private int count(int leaf, int moving) {
        return heads[leaf * INTS + COUNTS + moving];
    }

    private int room(int leaf) {
        return Blocks.lines(heads[leaf * INTS + BLOCK]) * Blocks.INTS_PER_LINE;
    }

    /** Returns where the first of a class is. */
    private int first(int leaf, int moving) {
        return Blocks.firstInt(heads[leaf * INTS + BLOCK]) + ((room(leaf) - 1) & (moving - 1));
    }

    private static int step(int moving) {
        return 2 * moving - 1;
    }

    private int[] fetchHeads(int[] leaves, int count) {
        if (lines.length < 3 * count) {
            lines = new int[6 * count];
        }
        for (int i = 0; i < count; i++) {
            lines[i] = leaves[i] * INTS + COUNTS;
        }
        Prefetch.at(heads, lines, count);
        return lines;
    }

    private void resize(int leaf, int objects) {
        int block = blocks.take((objects + Blocks.INTS_PER_LINE - 1) / Blocks.INTS_PER_LINE);
        if (2 * blocks.longs() > words.length) {
            words = Arrays.copyOf(words, 3 * blocks.longs());
        }
        int moving = first(leaf, 1);
        int still = first(leaf, 0) + 1 - count(leaf, 0);
        blocks.giveBack(heads[leaf * INTS + BLOCK]);
        heads[leaf * INTS + BLOCK] = block;
        System.arraycopy(words, moving, words, first(leaf, 1), count(leaf, 1));
        System.arraycopy(words, still, words, first(leaf, 0) + 1 - count(leaf, 0), count(leaf, 0));
    }
}
