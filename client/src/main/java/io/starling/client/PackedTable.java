package io.starling.client;

/**
 * A map from a number to a positive int, with each pair packed into one long, so that a lookup reads one cache line. It
 * spares users of the client a collections library.
 */
final class PackedTable {
    /** The value of a key that is not there. */
    static final int ABSENT = 0;

    private final int valueBits;
    private final int mostPercentFull;

    /** The key above the value, or 0 in a free slot. Probing is linear. */
    private long[] slots = new long[8];

    private int size;

    /**
     * Keys are unsigned, and must fit in the bits that the values leave.
     *
     * @param mostPercentFull 75 at most; an emptier table has shorter and more predictable probes
     */
    PackedTable(int valueBits, int mostPercentFull) {
        this.mostPercentFull = mostPercentFull;
        this.valueBits = valueBits;
    }

    void put(long key, int value) {
        int at = claim(key);
        slots[at] = key << valueBits | value;
    }

    /** Returns the value that the key had, which it keeps. */
    int putIfAbsent(long key, int value) {
        int at = claim(key);
        int had = valueOf(slots[at]);
        if (had == ABSENT) {
            slots[at] = key << valueBits | value;
        }
        return had;
    }

    /** Removes the key if it has this value, and returns whether it had. */
    boolean remove(long key, int value) {
        int at = find(key);
        return valueOf(slots[at]) == value && removeAt(at) == value;
    }

    private int removeAt(int start) {
        int hole = start;
        int value = valueOf(slots[hole]);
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

    /**
     * Reads the key's place into the processor's cache, and returns a number that means nothing. A tight loop of these
     * waits for the memory of many keys at once instead of in turn.
     */
    int fetch(long key) {
        return (int) slots[home(key)];
    }

    /** Gives back the room of a peak that is over, so that what is left fits in the processor's cache again. */
    void trim() {
        if (slots.length > 32 * (size + 4096L)) {
            resize(slots.length / 4);
        }
    }

    /** Finds the key's slot, and counts it as taken. */
    private int claim(long key) {
        if (size * 100L >= (long) slots.length * mostPercentFull) {
            resize(2 * slots.length);
        }
        int at = find(key);
        size += slots[at] == 0 ? 1 : 0;
        return at;
    }

    private int find(long key) {
        int at = home(key);
        while (slots[at] != 0 && keyOf(slots[at]) != key) {
            at = (at + 1) & (slots.length - 1);
        }
        return at;
    }

    private int home(long key) {
        return (int) ((key * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(slots.length - 1L));
    }

    private void resize(int length) {
        long[] old = slots;
        slots = new long[length];
        for (long slot : old) {
            if (slot != 0) {
                slots[find(keyOf(slot))] = slot;
            }
        }
    }

    private long keyOf(long slot) {
        return slot >>> valueBits;
    }

    private int valueOf(long slot) {
        return (int) (slot & (1L << valueBits) - 1);
    }
}
