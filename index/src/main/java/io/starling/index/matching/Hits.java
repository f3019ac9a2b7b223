package io.starling.index.matching;

import io.starling.index.store.Bits;
import io.starling.index.store.Packed;
import io.starling.index.store.Prefetch;
import java.util.Arrays;

/**
 * For one settle: the queries that have work to do, and for each the changes that may affect it. Hits, each a change and
 * a query's ticket, are appended in any order and with repeats. {@link #chain} then links those of each query.
 */
public final class Hits {
    public static final int END = Integer.MAX_VALUE;
    public static final int REPEATED = -1;

    private static final int IDLE = -1;
    private static final int KEPT_HITS = 1 << 15;

    /** The queries with work, in the order found. */
    private int[] awake = {0};

    private int awakeCount;

    /** By ticket, its newest hit. */
    private int[] newest = {};

    /** Once chained, a hit holds the query's hit before it in place of the ticket. */
    private long[] hits = {};

    private int size;

    /** By change, the last ticket that took it. */
    private int[] takers = {};

    private final Bits flooded = new Bits();
    private boolean anyFlooded;

    /** Takes the hits for a ticket, from now until it is {@link #ignore}d. */
    public void accept(int ticket) {
        int known = newest.length;
        if (ticket >= known) {
            newest = Arrays.copyOf(newest, ticket + ticket / 2 + 2);
            Arrays.fill(newest, known, newest.length, IDLE);
            awake = Arrays.copyOf(awake, newest.length + 1);
        }
        newest[ticket] = IDLE;
    }

    /** A ticket that is not idle is never woken. */
    public void ignore(int ticket) {
        newest[ticket] = END;
    }

    public int awakeCount() {
        return awakeCount;
    }

    public int awake(int index) {
        return awake[index];
    }

    /** Returns the first of the query's hits, or {@link #END}. It marks the query idle. */
    public int first(int ticket) {
        int hit = newest[ticket];
        newest[ticket] = IDLE;
        return hit;
    }

    public int next(int hit) {
        return Packed.low(hits[hit]);
    }

    /** Returns a hit's change, or {@link #REPEATED} if the query has taken that already. */
    public int take(int hit, int ticket) {
        int change = Packed.high(hits[hit]);
        if (takers[change] == ticket) {
            return REPEATED;
        }
        takers[change] = ticket;
        return change;
    }

    /** Whether a nearest query was spared some of its changes, and so must search again. It is true only once. */
    public boolean takeFlooded(int ticket) {
        return anyFlooded && flooded.remove(ticket) != 0;
    }

    public void clear() {
        if (hits.length > KEPT_HITS && 4 * size < hits.length) {
            hits = new long[KEPT_HITS];
        }
        anyFlooded = false;
        awakeCount = 0;
        size = 0;
    }

    void flood(int ticket) {
        anyFlooded = true;
        flooded.add(ticket);
        if (newest[ticket] == IDLE) {
            awake[awakeCount++] = ticket;
            newest[ticket] = END;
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
        }
        Arrays.fill(takers, 0, changes, IDLE);
        long sum = 0;
        for (int hit = 0; hit < size; hit++) {
            sum += newest[Packed.low(hits[hit])];
        }
        Prefetch.keep(sum);
        int count = awakeCount;
        for (int hit = 0; hit < size; hit++) {
            int ticket = Packed.low(hits[hit]);
            int before = newest[ticket];
            awake[count] = ticket;
            count += before >>> 31;
            hits[hit] = Packed.of(Packed.high(hits[hit]), before & END);
            newest[ticket] = hit;
        }
        awakeCount = count;
    }
}
