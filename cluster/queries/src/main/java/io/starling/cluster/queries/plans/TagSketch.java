package io.starling.cluster.queries.plans;

import it.unimi.dsi.fastutil.HashCommon;

/** A Bloom filter of the hashes of one box's tags. Unlike a library's it reads one word, since a query asks every box's. */
final class TagSketch {
    /** About one in 200 other tags then passes too. */
    static final int BYTES_PER_TAG = 2;

    private final long[] words;

    TagSketch(long bytes) {
        words = new long[(int) Math.max(1, bytes / Long.BYTES)];
    }

    static TagSketch ofEverything() {
        var sketch = new TagSketch(0);
        sketch.words[0] = -1;
        return sketch;
    }

    long bytes() {
        return (long) Long.BYTES * words.length;
    }

    void add(int hash) {
        words[word(hash)] |= bits(hash);
    }

    boolean mayHaveAny(int[] hashes) {
        for (int hash : hashes) {
            if ((bits(hash) & ~words[word(hash)]) == 0) {
                return true;
            }
        }
        return false;
    }

    private int word(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * words.length) >>> Integer.SIZE);
    }

    private static long bits(int hash) {
        int mixed = HashCommon.murmurHash3(hash);
        return 1L << mixed | 1L << (mixed >> 6) | 1L << (mixed >> 12) | 1L << (mixed >> 18) | 1L << (mixed >> 24);
    }
}
