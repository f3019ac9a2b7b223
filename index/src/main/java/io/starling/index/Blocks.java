package io.starling.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The contents of leaf cells. A block has room for a fixed number of entries, each a place and a {@link CellEntry}, and a
 * bit for each that is in use, so an entry never moves when another leaves.
 */
final class Blocks {
    static final int ENTRIES = 64;

    private final LongPages entries = new LongPages();

    /** For each block: its bits, then its cell. */
    private final LongPages heads = new LongPages();

    private final IntArrayList freeBlocks = new IntArrayList();
    private int blocks;

    static int blockOf(int entry) {
        return entry / ENTRIES;
    }

    int allocate(int cell) {
        int block = freeBlocks.isEmpty() ? blocks++ : freeBlocks.popInt();
        entries.ensure(blocks * ENTRIES * 2);
        heads.ensure(blocks * 2);
        heads.set(2 * block, 0);
        heads.set(2 * block + 1, cell);
        return block;
    }

    void free(int block) {
        freeBlocks.add(block);
    }

    long used(int block) {
        return heads.get(2 * block);
    }

    int size(int block) {
        return Long.bitCount(used(block));
    }

    int cell(int block) {
        return (int) heads.get(2 * block + 1);
    }

    /** Takes an entry in a block that is not full. */
    int claim(int block) {
        long used = used(block);
        heads.set(2 * block, used | (used + 1));
        return block * ENTRIES + Long.numberOfTrailingZeros(~used);
    }

    void release(int entry) {
        int block = blockOf(entry);
        heads.set(2 * block, used(block) & ~(1L << (entry % ENTRIES)));
    }

    void write(int entry, long place, long details) {
        long[] page = entries.page(2 * entry);
        page[LongPages.offset(2 * entry)] = place;
        page[LongPages.offset(2 * entry) + 1] = details;
    }

    long place(int entry) {
        return entries.get(2 * entry);
    }

    long details(int entry) {
        return entries.get(2 * entry + 1);
    }

    /** Reads the cache lines that a typical block fills, to fetch them. */
    long touch(int block) {
        long[] page = page(block);
        long sum = used(block);
        for (int at = 0; at < ENTRIES; at += 8) {
            sum += page[offset(block) + at];
        }
        return sum;
    }

    /** The array in which the block's entries start at {@link #offset}. */
    long[] page(int block) {
        return entries.page(block * ENTRIES * 2);
    }

    static int offset(int block) {
        return LongPages.offset(block * ENTRIES * 2);
    }
}
