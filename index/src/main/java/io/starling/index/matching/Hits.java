package io.starling.index.matching;

import io.starling.index.store.Bits;
import io.starling.index.store.Packed;
import io.starling.index.store.Prefetch;
import java.util.Arrays;

/**
 * For one settle: the queries that have work to do, and for each the changes that may affect it. Hits, each a change and
 * a query, are appended in any order and with repeats. {@link #chain} then links those of each query.
 */
public final class Hits {
    private static final int IDLE = -1;
    private static final int END = Integer.MAX_VALUE;
    private static final int KEPT_HITS = 1 << 15;

    /** The queries with work, in the order found. */
    private int[] awake = {0};

    private int awakeCount;

    /** By query, its newest hit. */
    private int[] newest = {};

    /** Once chained, a hit holds the query's hit before it in place of the query. */
    private long[] hits = {};

    private int size;

    /** By change, the last query that took it. */
    private int[] takers = {};

    private int[] taken = {};
    private final Bits flooded = new Bits();

    public void allowQuery(int query) {
        int known = newest.length;
        if (query >= known) {
            newest = Arrays.copyOf(newest, query + query / 2 + 2);
            Arrays.fill(newest, known, newest.length, IDLE);
            awake = Arrays.copyOf(awake, newest.length + 1);
        }
    }

    public int awakeCount() {
        return awakeCount;
    }

    public int awake(int index) {
        return awake[index];
    }

    /** Puts the query's changes in {@link #taken}, each once, and returns how many they are. It marks the query idle. */
    public int take(int query) {
        int count = 0;
        for (int hit = newest[query]; hit != END; hit = Packed.low(hits[hit])) {
            int change = Packed.high(hits[hit]);
            int other = takers[change] ^ query;
            takers[change] = query;
            taken[count] = change;
            count += (other | -other) >>> 31;
        }
        newest[query] = IDLE;
        return count;
    }

    public int[] taken() {
        return taken;
    }

    /** Whether a nearest query was spared some of its changes, and so must search again. It is true only once. */
    public boolean takeFlooded(int query) {
        return flooded.remove(query) != 0;
    }

    public void clear() {
        if (hits.length > KEPT_HITS && 4 * size < hits.length) {
            hits = new long[KEPT_HITS];
        }
        awakeCount = 0;
        size = 0;
    }

    void flood(int query) {
        flooded.add(query);
        if (newest[query] == IDLE) {
            awake[awakeCount++] = query;
            newest[query] = END;
        }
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
        if (takers.length <= changes || takers.length > 4 * changes + KEPT_HITS) {
            takers = new int[2 * changes + 1];
            taken = new int[takers.length];
        }
        Arrays.fill(takers, 0, changes, IDLE);
        Prefetch.all(newest, newest.length);
        int count = awakeCount;
        for (int hit = 0; hit < size; hit++) {
            int query = Packed.low(hits[hit]);
            int before = newest[query];
            awake[count] = query;
            count += before >>> 31;
            hits[hit] = Packed.of(Packed.high(hits[hit]), before & END);
            newest[query] = hit;
        }
        awakeCount = count;
    }
}
