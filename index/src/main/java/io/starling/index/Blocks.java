package io.starling.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The contents of leaf cells. A block starts with a bit for each {@link CellEntry} that is in use and with its cell, and the
 * entries follow, so an entry never moves when another leaves. A grid that serves look-ahead keeps a place for each, too.
 */
final class Blocks {
    static final int WORDS = 64;

    private static final int USED = 0;
    private static final int CELL = 1;
    private static final long HEAD = 1 << USED | 1 << CELL;
    static final int ENTRIES = Long.bitCount(~HEAD);

    private static final int WORDS_PER_CACHE_LINE = 8;

    private final LongPages words = new LongPages();
    private final LongPages places = new LongPages();
    private final IntArrayList freeBlocks = new IntArrayList();
    private int end;

    /** A block is known by the index of its first word, and an entry by that of its own. */
    static int blockOf(int entry) {
        return entry & -WORDS;
    }

    int allocate(int cell, boolean withPlaces) {
        int block = freeBlocks.isEmpty() ? end : freeBlocks.popInt();
        end = Math.max(end, block + WORDS);
        words.ensure(end);
        places.ensure(withPlaces ? block + WORDS : 0);
        words.set(block + USED, 0);
        words.set(block + CELL, cell);
        return block;
    }

    void free(int block) {
        freeBlocks.add(block);
    }

    long used(int block) {
        return words.get(block + USED);
    }

    int size(int block) {
        return Long.bitCount(used(block));
    }

    int cell(int block) {
        return (int) words.get(block + CELL);
    }

    /** Takes an entry in a block that is not full. */
    int claim(int block) {
        long used = used(block);
        int index = Long.numberOfTrailingZeros(~(used | HEAD));
        words.set(block + USED, used | 1L << index);
        return block + index;
    }

    void release(int entry) {
        int block = blockOf(entry);
        words.set(block + USED, used(block) & ~(1L << (entry - block)));
    }

    long details(int entry) {
        return words.get(entry);
    }

    void setDetails(int entry, long details) {
        words.set(entry, details);
    }

    long place(int entry) {
        return places.get(entry);
    }

    void setPlace(int entry, long place) {
        places.set(entry, place);
    }

    /** The array in which the block's words start at {@link LongPages#offset}. */
    long[] detailsPage(int block) {
        return words.page(block);
    }

    long[] placesPage(int block) {
        return places.page(block);
    }

    /** Reads the lines that most blocks fill, to bring them into the cache. */
    static long touch(long[] page, int block) {
        long sum = 0;
        for (int line = 0; line < 7; line++) {
            sum += page[LongPages.offset(block) + line * WORDS_PER_CACHE_LINE];
        }
        return sum;
    }
}
