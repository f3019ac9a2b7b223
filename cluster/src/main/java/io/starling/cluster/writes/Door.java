package io.starling.cluster.writes;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which requests come in, and knows the oldest that is still open. Any thread may call it.
 *
 * <p>A stall such as a failover may fill it up to the fixed limits. Overload is different: answers keep coming, but
 * even the quickest is slow. Then the limit falls to what the cluster finishes within the tolerated wait.
 */
final class Door {
    private static final long MOST_ROWS = 1_000_000;
    private static final long MOST_BYTES = 64 << 20;
    private static final long LEAST_ROW_LIMIT = 20_000;

    /** A request costs about as much memory as this many rows, besides its own. */
    private static final int ROWS_PER_REQUEST = 10;

    private static final long TOLERATED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final double LEAST_SHARE = 0.1;

    private final Set<Ticket> open = new LinkedHashSet<>();
    private long newestSnapshot;
    private long rows;
    private long bytes;
    private long rowLimit = MOST_ROWS;

    /** The share of requests that is let in, which falls while the regions are behind. */
    private double share = 1;

    private double credit;
    private long windowStartNanos;
    private long windowRows;
    private long windowLeastWaitNanos = Long.MAX_VALUE;
    private boolean wasSlow;
    private boolean refusedInWindow;
    private boolean refusedInLastWindow;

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
        windowStartNanos = nowNanos;
    }

    /** Returns null for overload. A request's own size never keeps it out, or a large one could wait for ever. */
    synchronized @Nullable Ticket admit(int writes, long nowNanos) {
        credit = Math.min(credit + share, 2);
        if (credit < 1 || rows >= rowLimit || bytes >= MOST_BYTES) {
            refusedInWindow = true;
            return null;
        }
        credit--;
        var ticket = new Ticket(nowNanos, newestSnapshot, writes + ROWS_PER_REQUEST);
        rows += ticket.rows;
        open.add(ticket);
        return ticket;
    }

    synchronized void onPacked(Ticket ticket, int packedBytes) {
        ticket.bytes = packedBytes;
        bytes += packedBytes;
    }

    /** The request has had its reply. {@code served} tells whether the ledger gave every outcome. */
    synchronized void onReplied(Ticket ticket, boolean served, long nowNanos) {
        rows -= ticket.rows;
        bytes -= ticket.bytes;
        if (served) {
            windowRows += ticket.rows;
            windowLeastWaitNanos = Math.min(windowLeastWaitNanos, nowNanos - ticket.arrivedNanos);
        }
    }

    /** None of the request's writes can apply at a later snapshot any more. */
    synchronized void onSettled(Ticket ticket) {
        open.remove(ticket);
    }

    /** The newest snapshot such that every request that arrived before it was heard of is settled. */
    synchronized long settled() {
        return open.isEmpty() ? newestSnapshot : open.iterator().next().newestSnapshot;
    }

    synchronized boolean shedding() {
        return refusedInWindow || refusedInLastWindow;
    }

    synchronized long rows() {
        return rows;
    }

    synchronized void onCut(long snapshot, boolean regionsBehind, long nowNanos) {
        newestSnapshot = snapshot;
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos < WINDOW_NANOS) {
            return;
        }
        boolean slow = windowRows > 0 && windowLeastWaitNanos > TOLERATED_WAIT_NANOS;
        if (slow && wasSlow) {
            rowLimit = Math.max(LEAST_ROW_LIMIT, Math.min(rowLimit, windowRows * TOLERATED_WAIT_NANOS / windowNanos));
        } else if (windowLeastWaitNanos < TOLERATED_WAIT_NANOS * 3 / 4 || rows == 0) {
            rowLimit = Math.min(MOST_ROWS, rowLimit + rowLimit / 4);
        }
        share = regionsBehind ? Math.max(LEAST_SHARE, share * 0.85) : Math.min(1, share + 0.1);
        wasSlow = slow;
        refusedInLastWindow = refusedInWindow;
        refusedInWindow = false;
        windowStartNanos = nowNanos;
        windowRows = 0;
        windowLeastWaitNanos = Long.MAX_VALUE;
    }
}
