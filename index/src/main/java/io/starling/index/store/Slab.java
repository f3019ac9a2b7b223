package io.starling.index.store;

import java.util.Arrays;

/** One array of longs that is divided into {@link Blocks}. Its users share it, since only a large array is aligned. */
public class Slab {
    private final Blocks blocks = new Blocks();

    /** It is valid until the next block is taken. */
    public long[] words = new long[blocks.longs()];

    /** Returns a block with room for this many words. */
    public int take(int length) {
        int block = blocks.take((length + Blocks.LONGS_PER_LINE - 1) / Blocks.LONGS_PER_LINE);
        if (blocks.longs() > words.length) {
            words = Arrays.copyOf(words, blocks.longs() + blocks.longs() / 2);
        }
        return block;
    }

    public void giveBack(int block) {
        blocks.giveBack(block);
    }
}
