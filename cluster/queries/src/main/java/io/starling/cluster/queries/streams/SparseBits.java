package io.starling.cluster.queries.streams;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A set of numbers that keeps only the words in use. Among a thousand hosts, each has a few of a stream's thousands of queries. */
final class SparseBits {
    /** In rising order. Each has its place in the upper half, and 32 bits in the lower. */
    private long[] words = {};

    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    void add(int number) {
        int place = number / Integer.SIZE;
        int at = firstFrom(place);
        if (at == size || placeAt(at) != place) {
            words = LongArrays.grow(words, size + 1);
            System.arraycopy(words, at, words, at + 1, size++ - at);
            words[at] = (long) place << Integer.SIZE;
        }
        words[at] |= bitOf(number);
    }

    void remove(int number) {
        int place = number / Integer.SIZE;
        int at = firstFrom(place);
        if (at < size && placeAt(at) == place) {
            words[at] &= ~bitOf(number);
            if ((int) words[at] == 0) {
                System.arraycopy(words, at + 1, words, at, --size - at);
            }
        }
    }

    /** The array is laid out as a {@link java.util.BitSet}'s, and has room for all numbers. */
    void addTo(long[] bits) {
        for (int at = 0; at < size; at++) {
            int place = placeAt(at);
            bits[place >> 1] |= Integer.toUnsignedLong((int) words[at]) << (Integer.SIZE * (place & 1));
        }
    }

    /** A word lies before its place by no more than all the missing ones, so a dense set needs no search. */
    private int firstFrom(int place) {
        if (size == 0 || place > placeAt(size - 1)) {
            return size;
        }
        int missing = placeAt(size - 1) + 1 - size;
        return ~Arrays.binarySearch(
                words, Math.max(0, place - missing), Math.min(size, place), (long) place << Integer.SIZE);
    }

    private int placeAt(int at) {
        return (int) (words[at] >>> Integer.SIZE);
    }

    private static long bitOf(int number) {
        return 1L << (number % Integer.SIZE);
    }
}
