package io.starling.index.queries;

import io.starling.index.objects.Ids;
import io.starling.index.store.Packed;
import java.util.Arrays;

/**
 * Objects in rank order, by distance and then by id. Each carries a few flags for its owner. A ranking is a bare array,
 * since an object around it would cost every turn of a query one more cache miss. It holds its size, and then for each
 * object the bits of its distance and its flags with its slot.
 */
final class Ranking {
    /** Fewer are moved one by one, which is quicker than a call. */
    private static final int MANY = 12;

    private Ranking() {}

    static long[] create(int capacity) {
        return new long[1 + 2 * capacity];
    }

    /** Returns the ranking, or a copy with room for this many objects. */
    static long[] withRoom(long[] ranking, int objects) {
        return objects <= ranking.length / 2 ? ranking : Arrays.copyOf(ranking, 1 + 2 * (objects + objects / 4));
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

    /** There must be room. Returns the object's rank. */
    static int insert(long[] ranking, int slot, double meters, int flags, Ids ids) {
        int size = (int) ranking[0]++;
        int rank = size;
        if (size > MANY && precedes(ranking, slot, meters, size - MANY, ids)) {
            rank = firstAfter(ranking, slot, meters, size - MANY, ids);
            System.arraycopy(ranking, 2 * rank + 1, ranking, 2 * rank + 3, 2 * (size - rank));
        } else {
            for (; rank > 0 && precedes(ranking, slot, meters, rank - 1, ids); rank--) {
                copy(ranking, rank - 1, rank);
            }
        }
        ranking[2 * rank + 1] = Double.doubleToRawLongBits(meters);
        ranking[2 * rank + 2] = Packed.of(flags, slot);
        return rank;
    }

    static void remove(long[] ranking, int rank) {
        int size = (int) --ranking[0];
        System.arraycopy(ranking, 2 * rank + 3, ranking, 2 * rank + 1, 2 * (size - rank));
    }

    /** Returns the first rank that the object precedes, which is at most {@code last}. */
    private static int firstAfter(long[] ranking, int slot, double meters, int last, Ids ids) {
        int low = 0;
        int high = last;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (precedes(ranking, slot, meters, middle, ids)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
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
