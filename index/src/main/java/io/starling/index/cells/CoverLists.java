package io.starling.index.cells;

import io.starling.index.store.Bits;
import io.starling.index.store.Blocks;
import io.starling.index.store.Prefetch;
import io.starling.index.store.Room;
import io.starling.index.store.Slab;
import java.util.Arrays;

/** The {@link Cover}s of each leaf, all in one array: first those of circles and areas, then those of nearest queries. */
public final class CoverLists {
    /** What a cover is charged, with its part of the spare room in its list and in the slab. */
    static final int COVER_BYTES = 64;

    // By cell: its block, and where its covers start, where those of areas end, and where all end.
    private static final int BLOCK = 0;
    private static final int START = 1;
    private static final int AREAS_END = 2;
    private static final int END = 3;
    private static final int INTS = 4;

    /** The processor follows a longer list by itself. */
    private static final int FETCHED_LINES = 6;

    /** An array of this many is aligned. Until the lists are as long, they share the slab that they were given. */
    private static final int LARGE_WORDS = 1 << 18;

    /** Each region may leave that much unused, and the shared slab never shrinks. So a small room allows less. */
    private static final int ROOM_BYTES_PER_LARGE_WORD = 1024;

    private static final int MOST_WORDS_PER_TAKEN = 3;

    private final Room memory;
    private final long largeWords;
    private Slab slab;
    private boolean shared = true;

    /** The room in all leaves' blocks. */
    private long takenWords;

    private int[] bounds = {};
    private int[] lines = {};

    CoverLists(Slab slab, Room memory) {
        this.slab = slab;
        this.memory = memory;
        largeWords = Math.min(LARGE_WORDS, memory.limitBytes() / ROOM_BYTES_PER_LARGE_WORD);
    }

    /** The array is valid until a cover is added. */
    public long[] words() {
        return slab.words;
    }

    public int start(int leaf) {
        return bounds[leaf * INTS + START];
    }

    public int areasEnd(int leaf) {
        return bounds[leaf * INTS + AREAS_END];
    }

    public int end(int leaf) {
        return bounds[leaf * INTS + END];
    }

    /** Brings the lists of some leaves into the cache. */
    public void fetch(int[] leaves, int count) {
        if (lines.length < FETCHED_LINES * count) {
            lines = new int[2 * FETCHED_LINES * count];
        }
        int[] at = lines;
        for (int i = 0; i < count; i++) {
            at[i] = leaves[i] * INTS + END;
        }
        Prefetch.at(bounds, at, count);
        int size = 0;
        for (int i = 0; i < count; i++) {
            int start = start(leaves[i]);
            for (int line = 0; line < FETCHED_LINES; line++) {
                at[size + line] = start + line * Blocks.LONGS_PER_LINE;
            }
            int spare = FETCHED_LINES - linesOf(end(leaves[i]) - start);
            size += FETCHED_LINES - (spare & ~(spare >> 31));
        }
        Prefetch.at(slab.words, at, size);
    }

    void growTo(int cells) {
        bounds = Arrays.copyOf(bounds, cells * INTS);
    }

    /** A full list first loses the covers whose tickets are cancelled. */
    void add(int leaf, long centre, long shape, boolean area, Bits cancelled) {
        if (end(leaf) - start(leaf) == room(leaf)) {
            drop(leaf, cancelled);
            if (5 * (end(leaf) - start(leaf)) >= 4 * room(leaf)) {
                resize(leaf);
            }
        }
        memory.charge(COVER_BYTES);
        int at = end(leaf);
        bounds[leaf * INTS + END] += Cover.WORDS;
        if (area) {
            copy(areasEnd(leaf), at);
            at = areasEnd(leaf);
            bounds[leaf * INTS + AREAS_END] += Cover.WORDS;
        }
        slab.words[at] = centre;
        slab.words[at + 1] = shape;
    }

    /** Removes the covers with these tickets. */
    void drop(int leaf, Bits tickets) {
        int areasEnd = keep(start(leaf), areasEnd(leaf), start(leaf), tickets);
        int end = keep(areasEnd(leaf), end(leaf), areasEnd, tickets);
        giveBack(end(leaf) - end);
        bounds[leaf * INTS + AREAS_END] = areasEnd;
        bounds[leaf * INTS + END] = end;
        if (4 * (end - start(leaf) + Blocks.LONGS_PER_LINE) < room(leaf)) {
            resize(leaf);
        }
    }

    void clear(int leaf) {
        giveBack(end(leaf) - start(leaf));
        takenWords -= room(leaf);
        slab.giveBack(bounds[leaf * INTS + BLOCK]);
        Arrays.fill(bounds, leaf * INTS, (leaf + 1) * INTS, 0);
    }

    /** Moves the lists into a new slab if they have outgrown the shared one, or leave most of their own unused. */
    void tidy() {
        if (shared ? takenWords > largeWords : slab.words.length > largeWords + MOST_WORDS_PER_TAKEN * takenWords) {
            Slab old = slab;
            slab = new Slab();
            shared = false;
            for (int cell = 0; cell < bounds.length / INTS; cell++) {
                if (room(cell) > 0) {
                    move(cell, old, room(cell));
                }
            }
        }
    }

    private void giveBack(int words) {
        memory.charge((long) -COVER_BYTES * (words / Cover.WORDS));
    }

    private int keep(int from, int to, int target, Bits dropped) {
        int end = target;
        for (int at = from; at != to; at += Cover.WORDS) {
            copy(at, end);
            end += Cover.WORDS * (1 - dropped.count(Cover.ticket(slab.words[at + 1])));
        }
        return end;
    }

    private int room(int leaf) {
        return Blocks.lines(bounds[leaf * INTS + BLOCK]) * Blocks.LONGS_PER_LINE;
    }

    private void resize(int leaf) {
        tidy();
        int length = end(leaf) - start(leaf);
        move(leaf, slab, length + length / 3 + Cover.WORDS);
    }

    private void move(int leaf, Slab from, int leastWords) {
        int start = start(leaf);
        int block = slab.take(leastWords);
        int shift = Blocks.firstLong(block) - start;
        System.arraycopy(from.words, start, slab.words, start + shift, end(leaf) - start);
        from.giveBack(bounds[leaf * INTS + BLOCK]);
        takenWords -= room(leaf);
        bounds[leaf * INTS + BLOCK] = block;
        takenWords += room(leaf);
        bounds[leaf * INTS + START] += shift;
        bounds[leaf * INTS + AREAS_END] += shift;
        bounds[leaf * INTS + END] += shift;
    }

    private void copy(int from, int to) {
        slab.words[to] = slab.words[from];
        slab.words[to + 1] = slab.words[from + 1];
    }

    private static int linesOf(int length) {
        return (length + Blocks.LONGS_PER_LINE - 1) >> 3;
    }
}
