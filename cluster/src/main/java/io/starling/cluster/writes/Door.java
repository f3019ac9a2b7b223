package io.starling.cluster.writes;

import io.starling.cluster.port.Arrival;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which requests come in, and knows the oldest that is still open. Any thread may call it.
 *
 * <p>A request's rows are under way until the ledger has answered them and the regions have caught up with them, so one
 * limit guards both.
 */
final class Door {
    private static final long MOST_BYTES = 64 << 20;

    /** A request costs about as much memory as this many rows, besides its own. */
    private static final int ROWS_PER_REQUEST = 10;

    /** Long enough for the leader to hear of a refusal. */
    private static final long SHEDDING_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** How many live requests are open, by the newest snapshot that had been heard of when they may have arrived. */
    private final TreeMap<Long, Integer> open = new TreeMap<>();

    /** Snapshots by when they were heard of, from the newest that no unread write is older than. */
    private final TreeMap<Long, Long> heard = new TreeMap<>();

    private final Queue<Served> unindexed = new ArrayDeque<>();
    private final RowLimit limit;
    private long newestSnapshot;
    private long offered;
    private long rows;
    private long bytes;
    private long servedRows;
    private long servedArrivedNanos;
    private long refusedNanos;
    private boolean shedding;

    /** The rows that were answered between two cuts, and when the newest of them had arrived. */
    private record Served(long snapshot, long rows, long arrivedNanos) {}

    /** One admitted request. */
    static final class Ticket {
        final long arrivedNanos;
        private final long newestSnapshot;
        private final int rows;
        private int bytes;

        private Ticket(long arrivedNanos, long newestSnapshot, int rows) {
            this.arrivedNanos = arrivedNanos;
            this.newestSnapshot = newestSnapshot;
            this.rows = rows;
        }
    }

    Door(long nowNanos) {
        limit = new RowLimit(nowNanos);
        heard.put(Long.MIN_VALUE, 0L);
    }

    /** Returns null for overload. A request's own size never keeps it out, or a large one could wait for ever. */
    synchronized @Nullable Ticket admit(int writes, Arrival arrival, long nowNanos) {
        offered += writes;
        boolean live = arrival.kind() == Arrival.Kind.LIVE;
        if (arrival.refusal().isPresent() || rows >= limit.rows(nowNanos) || bytes >= MOST_BYTES) {
            if (live || arrival.kind() == Arrival.Kind.OVERDUE) {
                shedding = true;
                refusedNanos = nowNanos;
            }
            return null;
        }
        long known = live
                ? heard.floorEntry(Math.max(arrival.earliestNanos(), heard.firstKey()))
                        .getValue()
                : Long.MAX_VALUE;
        var ticket = new Ticket(nowNanos, known, writes + ROWS_PER_REQUEST);
        rows += ticket.rows;
        open.merge(known, 1, Integer::sum);
        return ticket;
    }

    synchronized void onPacked(Ticket ticket, int packedBytes) {
        ticket.bytes = packedBytes;
        bytes += packedBytes;
    }

    /** The request has had its reply. {@code served} tells whether the ledger gave every outcome. */
    synchronized void onReplied(Ticket ticket, boolean served) {
        bytes -= ticket.bytes;
        if (!served) {
            rows -= ticket.rows;
            return;
        }
        if (servedRows == 0 || ticket.arrivedNanos - servedArrivedNanos > 0) {
            servedArrivedNanos = ticket.arrivedNanos;
        }
        servedRows += ticket.rows;
    }

    /** None of the request's writes can apply at a later snapshot any more. */
    synchronized void onSettled(Ticket ticket) {
        open.computeIfPresent(ticket.newestSnapshot, (snapshot, count) -> count == 1 ? null : count - 1);
    }

    /** The newest snapshot such that every request that arrived before it was heard of is settled. */
    synchronized long settled() {
        return Math.min(heard.firstEntry().getValue(), open.isEmpty() ? Long.MAX_VALUE : open.firstKey());
    }

    /** Every live request that reached the machine before this time has come to the door. */
    synchronized void onHanded(long handedNanos) {
        heard.headMap(heard.floorKey(Math.max(handedNanos, heard.firstKey()))).clear();
    }

    synchronized boolean shedding() {
        return shedding;
    }

    /** All writes that have come, whether or not they were let in. */
    synchronized long offered() {
        return offered;
    }

    synchronized long rows() {
        return rows;
    }

    synchronized void stretch(int times) {
        limit.stretch(times);
    }

    synchronized void onGatewayLost(long nowNanos) {
        limit.onGatewayLost(nowNanos);
    }

    synchronized void onCut(long snapshot, long indexedSnapshot, long nowNanos) {
        if (servedRows > 0) {
            unindexed.add(new Served(newestSnapshot, servedRows, servedArrivedNanos));
            servedRows = 0;
        }
        newestSnapshot = snapshot;
        heard.put(nowNanos, snapshot);
        long finished = 0;
        long leastWaitNanos = Long.MAX_VALUE;
        while (!unindexed.isEmpty() && unindexed.element().snapshot <= indexedSnapshot) {
            Served served = unindexed.remove();
            finished += served.rows;
            leastWaitNanos = Math.min(leastWaitNanos, nowNanos - served.arrivedNanos);
        }
        if (finished > 0) {
            rows -= finished;
            limit.onFinished(finished, leastWaitNanos, nowNanos);
        }
        shedding &= nowNanos - refusedNanos < SHEDDING_NANOS;
    }
}
