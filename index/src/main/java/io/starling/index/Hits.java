package io.starling.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** For one settle: the queries that have work to do, and for each the changes that may affect it. */
final class Hits {
    static final int END = -1;

    private static final long IDLE = Packed.of(END, END - 1);
    private static final int KEPT_HITS = 1 << 15;

    /** The handles of the queries with work, in the order found. */
    final IntArrayList handles = new IntArrayList();

    /** By handle, and by hit: a change, and the hit that holds the one before it. */
    private long[] newest = {};

    private long[] hits = {};
    private int size;

    void allowHandle(int handle) {
        int known = newest.length;
        if (handle >= known) {
            newest = Arrays.copyOf(newest, 2 * handle + 2);
            Arrays.fill(newest, known, newest.length, IDLE);
        }
    }

    /** Gives the query a turn, with or without changes. */
    void wake(int handle) {
        if (newest[handle] == IDLE) {
            handles.add(handle);
            newest[handle] = Packed.of(END, END);
        }
    }

    /** All hits of one change are added together, and a repeat is ignored. */
    void add(int handle, int change) {
        long last = newest[handle];
        if (Packed.high(last) == change) {
            return;
        }
        if (last == IDLE) {
            handles.add(handle);
            last = Packed.of(END, END);
        }
        if (size == hits.length) {
            hits = Arrays.copyOf(hits, 2 * size + 4);
        }
        hits[size] = last;
        newest[handle] = Packed.of(change, size++);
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
        handles.clear();
        size = 0;
    }
}
