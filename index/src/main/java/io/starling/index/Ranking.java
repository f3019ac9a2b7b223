package io.starling.index;

import java.util.Arrays;

/** Objects in rank order, by distance and then by id. Each carries a few flags for its owner. */
final class Ranking {
    /** For each object: the bits of its distance, then its flags and slot. */
    private long[] items;

    private int size;

    Ranking(int capacity) {
        items = new long[2 * capacity];
    }

    int size() {
        return size;
    }

    int capacity() {
        return items.length / 2;
    }

    /** Reads the first few cache lines, to fetch them. */
    long touch() {
        return items[0] + items[Math.min(size, 8)] + items[Math.min(Math.max(0, 2 * size - 1), 24)];
    }

    double meters(int rank) {
        return Double.longBitsToDouble(items[2 * rank]);
    }

    int slot(int rank) {
        return Packed.low(items[2 * rank + 1]);
    }

    int flags(int rank) {
        return Packed.high(items[2 * rank + 1]);
    }

    void setFlags(int rank, int flags) {
        items[2 * rank + 1] = Packed.of(flags, slot(rank));
    }

    /** Returns the object's rank, or -1. */
    int find(int slot) {
        for (int rank = 0; rank < size; rank++) {
            if (slot(rank) == slot) {
                return rank;
            }
        }
        return -1;
    }

    /** Whether an object would rank before the last one here. */
    boolean beatsLast(int slot, double meters, Ids ids) {
        return size > 0 && precedes(slot, meters, size - 1, ids);
    }

    void insert(int slot, double meters, int flags, Ids ids) {
        if (2 * size == items.length) {
            items = Arrays.copyOf(items, 2 * items.length);
        }
        int rank = size++;
        for (; rank > 0 && precedes(slot, meters, rank - 1, ids); rank--) {
            items[2 * rank] = items[2 * rank - 2];
            items[2 * rank + 1] = items[2 * rank - 1];
        }
        items[2 * rank] = Double.doubleToRawLongBits(meters);
        items[2 * rank + 1] = Packed.of(flags, slot);
    }

    void remove(int rank) {
        System.arraycopy(items, 2 * rank + 2, items, 2 * rank, 2 * (--size - rank));
    }

    void truncate(int newSize) {
        size = newSize;
    }

    private boolean precedes(int slot, double meters, int rank, Ids ids) {
        double other = meters(rank);
        return meters < other || (meters == other && ids.compare(slot, slot(rank)) < 0);
    }
}
