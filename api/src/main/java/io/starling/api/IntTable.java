package io.starling.api;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** A map from any int to a nonzero int in one array. It spares users of the client a collections library. */
public final class IntTable {
    /** What {@link #get} gives for a key that is not there. */
    public static final int ABSENT = 0;

    /** The key above the value, or 0 in a free slot. Probing is linear. */
    private long[] slots = new long[8];

    private int size;

    public int size() {
        return size;
    }

    public int get(int key) {
        return (int) slots[find(key)];
    }

    public void put(int key, int value) {
        if (size * 4L >= slots.length * 3L) {
            grow();
        }
        int at = find(key);
        if (slots[at] == 0) {
            size++;
        }
        slots[at] = entry(key, value);
    }

    /** Returns the value that the key had. */
    public int remove(int key) {
        int hole = find(key);
        int value = (int) slots[hole];
        if (value == ABSENT) {
            return ABSENT;
        }
        int mask = slots.length - 1;
        for (int at = (hole + 1) & mask; slots[at] != 0; at = (at + 1) & mask) {
            if (((at - home(keyOf(slots[at]))) & mask) >= ((at - hole) & mask)) {
                slots[hole] = slots[at];
                hole = at;
            }
        }
        slots[hole] = 0;
        size--;
        return value;
    }

    /** See {@link Members#fetch}. */
    int fetch() {
        return (int) (slots[0] + slots[7]);
    }

    void clear() {
        Arrays.fill(slots, 0);
        size = 0;
    }

    int[] values() {
        return Arrays.stream(slots)
                .filter(slot -> slot != 0)
                .mapToInt(slot -> (int) slot)
                .toArray();
    }

    void replaceValues(IntUnaryOperator replacement) {
        for (int at = 0; at < slots.length; at++) {
            if (slots[at] != 0) {
                slots[at] = entry(keyOf(slots[at]), replacement.applyAsInt((int) slots[at]));
            }
        }
    }

    IntTable copy() {
        var copy = new IntTable();
        copy.slots = slots.clone();
        copy.size = size;
        return copy;
    }

    private int find(int key) {
        int at = home(key);
        while (slots[at] != 0 && keyOf(slots[at]) != key) {
            at = (at + 1) & (slots.length - 1);
        }
        return at;
    }

    private int home(int key) {
        int mixed = key * 0x9E3779B9;
        return (mixed ^ (mixed >>> 16)) & (slots.length - 1);
    }

    private void grow() {
        long[] old = slots;
        slots = new long[old.length * 2];
        for (long slot : old) {
            if (slot != 0) {
                slots[find(keyOf(slot))] = slot;
            }
        }
    }

    private static long entry(int key, int value) {
        return (long) key << 32 | Integer.toUnsignedLong(value);
    }

    private static int keyOf(long slot) {
        return (int) (slot >>> 32);
    }
}
