package io.starling.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * For one settle: the queries that have work to do, and for each the changes that may affect it. The matchers append
 * hits, each a change and a handle, in any order and with repeats. {@link #chain} then links those of each query.
 */
final class Hits {
    private static final int IDLE = -1;
    private static final int END = Integer.MAX_VALUE;
    private static final int KEPT_HITS = 1 << 15;

    /** The handles of the queries with work, in the order found. */
    private int[] awake = {};

    private int awakeCount;

    /** By handle, the query's newest hit. */
    private int[] newest = {};

    /** Once chained, a hit holds the query's hit before it in place of the handle. */
    private long[] hits = {};

    private int size;

    /** By change, the handle of the last query that took it. */
    private int[] takers = {};

    private final IntArrayList taken = new IntArrayList();

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private int touched;

    void allowHandle(int handle) {
        int known = newest.length;
        if (handle >= known) {
            newest = Arrays.copyOf(newest, 2 * handle + 2);
            Arrays.fill(newest, known, newest.length, IDLE);
            awake = Arrays.copyOf(awake, newest.length + 1);
        }
    }

    /** Gives the query a turn, with or without changes. */
    void wake(int handle) {
        if (newest[handle] == IDLE) {
            awake[awakeCount++] = handle;
            newest[handle] = END;
        }
    }

    int awakeCount() {
        return awakeCount;
    }

    int awake(int index) {
        return awake[index];
    }

    /** Returns the array of hits, with room for this many after {@link #size}. */
    long[] reserve(int more) {
        if (size + more > hits.length) {
            hits = Arrays.copyOf(hits, 2 * (size + more));
        }
        return hits;
    }

    int size() {
        return size;
    }

    void setSize(int newSize) {
        size = newSize;
    }

    /** It uses masks for branches, which would be mispredicted half the time. */
    void chain(int changes) {
        if (takers.length < changes || takers.length > 4 * changes + KEPT_HITS) {
            takers = new int[2 * changes];
        }
        Arrays.fill(takers, 0, changes, IDLE);
        int sum = 0;
        for (int hit = 0; hit < size; hit++) {
            sum += newest[Packed.low(hits[hit])];
        }
        touched = sum;
        int count = awakeCount;
        for (int hit = 0; hit < size; hit++) {
            int handle = Packed.low(hits[hit]);
            int before = newest[handle];
            awake[count] = handle;
            count += before >>> 31;
            hits[hit] = Packed.of(Packed.high(hits[hit]), before & END);
            newest[handle] = hit;
        }
        awakeCount = count;
    }

    /** Returns the query's changes, each once, in a list that the next call refills. It marks the query idle. */
    IntArrayList take(int handle) {
        taken.clear();
        for (int hit = newest[handle]; hit != END; hit = Packed.low(hits[hit])) {
            int change = Packed.high(hits[hit]);
            if (takers[change] != handle) {
                takers[change] = handle;
                taken.add(change);
            }
        }
        newest[handle] = IDLE;
        return taken;
    }

    void clear() {
        if (hits.length > KEPT_HITS && 4 * size < hits.length) {
            hits = new long[KEPT_HITS];
        }
        awakeCount = 0;
        size = 0;
    }
}
