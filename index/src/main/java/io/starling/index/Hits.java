package io.starling.index;

import java.util.Arrays;

/**
 * For one settle: the queries that have work to do, and for each the changes that may affect it. The matchers append
 * hits, each a change and a handle, in the order of the changes. {@link #chain} then links those of each query.
 */
final class Hits {
    static final int END = -1;

    private static final long IDLE = Packed.of(END, -1);
    private static final long AWAKE = Packed.of(END, 0);
    private static final int KEPT_HITS = 1 << 15;

    /** The handles of the queries with work, in the order found. */
    private int[] awake = {};

    private int awakeCount;

    /** By handle, and by chained hit: a change, and the hit that holds the one before it. */
    private long[] newest = {};

    private long[] hits = {};
    private int size;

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
            newest[handle] = AWAKE;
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

    /** Returns the change of a hit that has not been chained. */
    int changeAt(int hit) {
        return Packed.high(hits[hit]);
    }

    /** Drops repeats too. It uses masks for branches, which would be mispredicted half the time. */
    void chain() {
        int count = awakeCount;
        for (int hit = 0; hit < size; hit++) {
            int change = Packed.high(hits[hit]);
            int handle = Packed.low(hits[hit]);
            long last = newest[handle];
            awake[count] = handle;
            count += Packed.low(last) >>> 31;
            hits[hit] = last;
            long isNew = ((long) Packed.high(last) - change) >> 63;
            newest[handle] = (Packed.of(change, hit) & isNew) | (last & ~isNew);
        }
        awakeCount = count;
    }

    /** Returns a cursor at the query's first change, and marks the query idle. */
    long take(int handle) {
        long cursor = newest[handle];
        newest[handle] = IDLE;
        return cursor;
    }

    /** Returns {@link #END} after the last change. */
    static int change(long cursor) {
        return Packed.high(cursor);
    }

    long next(long cursor) {
        return hits[Packed.low(cursor)];
    }

    void clear() {
        if (hits.length > KEPT_HITS && 4 * size < hits.length) {
            hits = new long[KEPT_HITS];
        }
        awakeCount = 0;
        size = 0;
    }
}
