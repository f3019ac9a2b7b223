package io.starling.index.matching;

import io.starling.index.store.Bits;
import io.starling.index.store.Packed;
import io.starling.index.store.Prefetch;
import io.starling.index.store.Slack;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * For one settle: the queries that have work to do, and for each the changes that may affect it. Hits, each a change and
 * a query's ticket, are appended in any order and with repeats. {@link #chain} then links those of each query.
 */
public final class Hits {
    public static final int END = Integer.MAX_VALUE;

    /** In a note: the object matched the query's filter, and still does. */
    public static final int PASSES = 4;

    /** Beside its change, a hit has this many bits for what its judge has found out. */
    static final int NOTE_BITS = 3;

    private static final int ROOM_BYTES_PER_HIT = 256;
    private static final int LEAST_MOST = 1 << 12;
    private static final int GREATEST_MOST = 1 << 23;

    /** From this many on, queries are flooded in place of further hits. A crowd can hit every one with each object. */
    final int most;

    private final Tickets tickets;

    /** The queries with work, in the order found. */
    private int[] awake = {};

    private int awakeCount;

    /** Once chained, a hit holds the query's hit before it in place of the ticket. */
    private long[] hits = {};

    private int size;
    private final Slack slack = new Slack();

    private final Bits flooded = new Bits();
    private final IntArrayList floodedTickets = new IntArrayList();
    private final IntArrayList woken = new IntArrayList(0);

    /** @param roomBytes what all the queries of the node may take */
    public Hits(Tickets tickets, long roomBytes) {
        most = (int) Math.max(LEAST_MOST, Math.min(GREATEST_MOST, roomBytes / ROOM_BYTES_PER_HIT));
        this.tickets = tickets;
    }

    public int size() {
        return size;
    }

    /** It is not chained yet. */
    public int ticket(int hit) {
        return Packed.low(hits[hit]);
    }

    public int change(int hit) {
        return Packed.high(hits[hit]) >>> NOTE_BITS;
    }

    public int note(int hit) {
        return Packed.high(hits[hit]) & ((1 << NOTE_BITS) - 1);
    }

    /** Copies a hit to an earlier place, with a note. */
    public void keep(int hit, int place, int note) {
        hits[place] = hits[hit] | Packed.of(note, 0);
    }

    public void setSize(int newSize) {
        size = newSize;
    }

    /** It uses masks for branches, which would be mispredicted half the time. */
    public void chain() {
        int mostAwake = Math.min(size + floodedTickets.size() + woken.size(), tickets.limit());
        if (awake.length <= mostAwake) {
            awake = new int[mostAwake + mostAwake / 2 + 1];
        }
        long sum = 0;
        for (int hit = 0; hit < size; hit++) {
            sum += tickets.newest(Packed.low(hits[hit]));
        }
        Prefetch.keep(sum);
        int count = 0;
        while (!woken.isEmpty()) {
            awake[count] = woken.topInt();
            count += tickets.swapNewest(woken.popInt(), END) >>> 31;
        }
        for (int hit = 0; hit < size; hit++) {
            int ticket = Packed.low(hits[hit]);
            int before = tickets.swapNewest(ticket, hit);
            awake[count] = ticket;
            count += before >>> 31;
            hits[hit] = Packed.of(Packed.high(hits[hit]), before & END);
        }
        for (int i = 0; i < floodedTickets.size(); i++) {
            awake[count] = floodedTickets.getInt(i);
            count += tickets.swapNewest(floodedTickets.getInt(i), END) >>> 31;
        }
        awakeCount = count;
    }

    public int awakeCount() {
        return awakeCount;
    }

    public int awake(int index) {
        return awake[index];
    }

    /** Returns the first of the query's hits, or {@link #END}. It marks the query idle. */
    public int first(int ticket) {
        return tickets.swapNewest(ticket, Tickets.IDLE);
    }

    /** The same, but it leaves the query awake. */
    public int peek(int ticket) {
        return tickets.newest(ticket);
    }

    public int next(int hit) {
        return Packed.low(hits[hit]);
    }

    /** Whether a query was spared some of its changes, and so must search again. */
    public boolean isFlooded(int ticket) {
        return !floodedTickets.isEmpty() && flooded.has(ticket);
    }

    public void clear() {
        if (slack.isLasting(size, hits.length) || hits.length > most / 2) {
            hits = new long[0];
        }
        while (!floodedTickets.isEmpty()) {
            flooded.remove(floodedTickets.popInt());
        }
        awakeCount = 0;
        size = 0;
    }

    /** Returns a hit that still lacks its ticket. */
    static long of(int change) {
        return Packed.of(change << NOTE_BITS, 0);
    }

    public boolean isFull() {
        return size >= most;
    }

    public void add(int change, int ticket) {
        reserve(1)[size++] = of(change) | ticket;
    }

    /** Gives a query a turn, with or without hits. */
    public void wake(int ticket) {
        woken.add(ticket);
    }

    public void flood(int ticket) {
        if (flooded.add(ticket)) {
            floodedTickets.add(ticket);
        }
    }

    /** Returns the array of hits, with room for this many after {@link #size}. */
    long[] reserve(int more) {
        if (size + more > hits.length) {
            hits = Arrays.copyOf(hits, 2 * (size + more));
        }
        return hits;
    }
}
