package io.starling.index.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** A set of small numbers. Unlike {@code BitSet} it does not track its highest word, so clearing a bit is always quick. */
public final class Bits {
    public static final int NONE = -1;

    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    private long[] words = {};

    public boolean has(int number) {
        return number >>> 6 < words.length && (words[number >>> 6] >>> number & 1) != 0;
    }

    /** Returns 1 if it is there, or else 0. */
    public int count(int number) {
        return number >>> 6 < words.length ? (int) (words[number >>> 6] >>> number) & 1 : 0;
    }

    /** Returns whether it was new. */
    public boolean add(int number) {
        reserve(number);
        long word = words[number >>> 6];
        words[number >>> 6] = word | 1L << number;
        return (word >>> number & 1) == 0;
    }

    /** Makes room for all numbers below this. */
    public void reserve(int limit) {
        if (limit >>> 6 >= words.length) {
            words = Arrays.copyOf(words, 1 + (limit >>> 6) + (limit >>> 7));
        }
    }

    /** Several threads may call this at once, for numbers that have been {@linkplain #reserve reserved}. */
    public void addAtomically(int number) {
        if ((words[number >>> 6] >>> number & 1) == 0) {
            var unused = (long) WORDS.getAndBitwiseOr(words, number >>> 6, 1L << number);
        }
    }

    /** Returns 1 if it was there, or else 0. */
    public int remove(int number) {
        if (number >>> 6 >= words.length) {
            return 0;
        }
        long word = words[number >>> 6];
        words[number >>> 6] = word & ~(1L << number);
        return (int) (word >>> number) & 1;
    }

    public void clear() {
        Arrays.fill(words, 0);
    }

    /** Returns the least member that is not below the number, or {@link #NONE}. */
    public int next(int number) {
        long mask = -1L << number;
        for (int at = number >>> 6; at < words.length; at++, mask = -1) {
            if ((words[at] & mask) != 0) {
                return at << 6 | Long.numberOfTrailingZeros(words[at] & mask);
            }
        }
        return NONE;
    }

    /** Brings it into the cache, if this many uses would meet most of its lines anyway. */
    public void fetchFor(int uses) {
        if (words.length <= Blocks.LONGS_PER_LINE * uses) {
            Prefetch.all(words, 0, words.length);
        }
    }

    public int bytes() {
        return Long.BYTES * words.length;
    }
}
