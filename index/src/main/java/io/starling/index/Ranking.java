package io.starling.index;

import java.util.Arrays;

/**
 * Objects in rank order, by distance and then by id. Each carries a few flags for its owner. A ranking is a bare array,
 * since an object around it would cost every turn of a query one more cache miss. It holds its size, and then for each
 * object the bits of its distance and its flags with its slot.
 */
final class Ranking {
    private Ranking() {}

    static long[] create(int capacity) {
        return new long[1 + 2 * capacity];
    }

    /** Returns a copy with room for this many objects. */
    static long[] withRoom(long[] ranking, int objects) {
        return Arrays.copyOf(ranking, 1 + 2 * (objects + objects / 2));
    }

    static int capacity(long[] ranking) {
        return ranking.length / 2;
    }

    static int size(long[] ranking) {
        return (int) ranking[0];
    }

    static void truncate(long[] ranking, int size) {
        ranking[0] = size;
    }

    static double meters(long[] ranking, int rank) {
        return Double.longBitsToDouble(ranking[2 * rank + 1]);
    }

    static int slot(long[] ranking, int rank) {
        return Packed.low(ranking[2 * rank + 2]);
    }

    static int flags(long[] ranking, int rank) {
        return Packed.high(ranking[2 * rank + 2]);
    }

    static void setFlags(long[] ranking, int rank, int flags) {
        ranking[2 * rank + 2] = Packed.of(flags, slot(ranking, rank));
    }

    /** Returns the object's rank, or -1. */
    static int find(long[] ranking, int slot) {
        int rank = size(ranking) - 1;
        while (rank >= 0 && slot(ranking, rank) != slot) {
            rank--;
        }
        return rank;
    }

    /** Whether an object would rank before the last one here. */
    static boolean beatsLast(long[] ranking, int slot, double meters, Ids ids) {
        return size(ranking) > 0 && precedes(ranking, slot, meters, size(ranking) - 1, ids);
    }

    /** There must be room. */
    static void insert(long[] ranking, int slot, double meters, int flags, Ids ids) {
        int rank = (int) ranking[0]++;
        for (; rank > 0 && precedes(ranking, slot, meters, rank - 1, ids); rank--) {
            copy(ranking, rank - 1, rank);
        }
        ranking[2 * rank + 1] = Double.doubleToRawLongBits(meters);
        ranking[2 * rank + 2] = Packed.of(flags, slot);
    }

    static void remove(long[] ranking, int rank) {
        int size = (int) --ranking[0];
        for (int to = rank; to < size; to++) {
            copy(ranking, to + 1, to);
        }
    }

    private static void copy(long[] ranking, int from, int to) {
        ranking[2 * to + 1] = ranking[2 * from + 1];
        ranking[2 * to + 2] = ranking[2 * from + 2];
    }

    private static boolean precedes(long[] ranking, int slot, double meters, int rank, Ids ids) {
        double other = meters(ranking, rank);
        return meters < other || (meters == other && ids.compare(slot, slot(ranking, rank)) < 0);
    }
}
