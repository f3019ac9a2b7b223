package io.starling.index.store;

import java.util.Arrays;

/**
 * Maps ints to ints that are not negative. Unlike a library map it keeps key and value in one word, lets the caller fetch
 * that word early, and grows a sixteenth at a time.
 */
public final class IntsByKey {
    public static final int NONE = -1;

    private static final int SEGMENTS = 16;

    /** Open addressing with linear probing. A word is the key and the value plus one; 0 is free. */
    private final long[][] segments = new long[SEGMENTS][];

    private final int[] sizes = new int[SEGMENTS];
    private int[] homes = {};

    public IntsByKey() {
        Arrays.fill(segments, new long[1]);
    }

    /** Replaces each key by its value, or by 0 if it has none. All their words are fetched together. */
    public void getAll(int[] keys, int count) {
        if (homes.length < count) {
            homes = new int[2 * count];
        }
        int[] at = homes;
        long[][] all = segments;
        for (int i = 0; i < count; i++) {
            long hash = hash(keys[i]);
            at[i] = home(hash, all[segment(hash)]) * SEGMENTS + segment(hash);
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += all[at[i] & (SEGMENTS - 1)][at[i] >>> 4];
        }
        Prefetch.keep(sum);
        for (int i = 0; i < count; i++) {
            int key = keys[i];
            long[] words = all[at[i] & (SEGMENTS - 1)];
            int home = at[i] >>> 4;
            // Nine keys in ten are in one of their first two words. Choosing between those takes no branch.
            int other = Packed.high(words[home]) ^ key;
            long word = words[(home + ((other | -other) >>> 31)) & (words.length - 1)];
            keys[i] = Math.max(0, Packed.high(word) == key ? Packed.low(word) - 1 : get(key));
        }
    }

    public int get(int key) {
        long hash = hash(key);
        long[] words = segments[segment(hash)];
        return Packed.low(words[find(words, hash, key)]) - 1;
    }

    public void put(int key, int value) {
        long hash = hash(key);
        int segment = segment(hash);
        // The segments fill at the same rate, so each has its own limit and they do not all grow at once.
        if ((sizes[segment] + 1) * 64L > segments[segment].length * (28L + segment)) {
            grow(segment);
        }
        long[] words = segments[segment];
        int at = find(words, hash, key);
        if (words[at] == 0) {
            sizes[segment]++;
        }
        words[at] = Packed.of(key, value + 1);
    }

    /** Forgets the key, unless it has been given another value. */
    public void remove(int key, int value) {
        long hash = hash(key);
        long[] words = segments[segment(hash)];
        int hole = find(words, hash, key);
        if (words[hole] != Packed.of(key, value + 1)) {
            return;
        }
        sizes[segment(hash)]--;
        int mask = words.length - 1;
        for (int at = (hole + 1) & mask; words[at] != 0; at = (at + 1) & mask) {
            int home = home(hash(Packed.high(words[at])), words);
            if (((at - home) & mask) >= ((at - hole) & mask)) {
                words[hole] = words[at];
                hole = at;
            }
        }
        words[hole] = 0;
    }

    private void grow(int segment) {
        long[] grown = new long[Math.max(4, 2 * segments[segment].length)];
        for (long word : segments[segment]) {
            if (word != 0) {
                grown[find(grown, hash(Packed.high(word)), Packed.high(word))] = word;
            }
        }
        segments[segment] = grown;
    }

    private static int find(long[] words, long hash, int key) {
        int at = home(hash, words);
        while (words[at] != 0 && Packed.high(words[at]) != key) {
            at = (at + 1) & (words.length - 1);
        }
        return at;
    }

    private static long hash(int key) {
        return (key ^ key >>> 13) * 0x9E3779B97F4A7C15L;
    }

    private static int segment(long hash) {
        return (int) (hash >>> 60);
    }

    private static int home(long hash, long[] words) {
        return (int) (((hash << 4 >>> 32) * words.length) >>> 32);
    }
}
