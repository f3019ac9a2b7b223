package io.starling.cluster.writes;

import io.starling.cluster.env.NodeRoom;
import io.starling.model.Invariant;
import java.util.ArrayDeque;

/**
 * Decides which requests come in. Any thread may call it.
 *
 * <p>A write is under way until the ledger has answered it and most ledger nodes and region hosts have got past it, so one
 * limit guards them all.
 */
final class Admission {
    private static final long MOST_BYTES = 64 << 20;

    /** While the node is short, the requests keep to this part of its room. */
    private static final int ROOM_PARTS_WHILE_SHORT = 16;

    /** A request costs about as much as this many rows, besides its own. */
    private static final int ROWS_PER_REQUEST = 10;

    private final ArrayDeque<Answered> unabsorbed = new ArrayDeque<>();
    private final RowLimit limit;
    private final NodeRoom room;
    private long rows;
    private long bytes;

    /** Those of the rows that are not live, and unanswered. Live ones overtake them. */
    private long loadRows;

    /** The rows that applied at one snapshot, and when the newest of them was let in. */
    private record Answered(long snapshot, long rows, long admittedNanos) {}

    Admission(NodeRoom room, long nowNanos) {
        this.room = room;
        limit = new RowLimit(nowNanos);
    }

    /** A request's own size never keeps it out, or a large one could wait for ever. Live ones get twice the room. */
    synchronized boolean admit(int writes, boolean live) {
        int weight = live ? 1 : 2;
        // A load that came in under a higher limit has only its half of this one.
        long counted = live ? rows - Math.max(0, loadRows - limit.rows() / 2) : rows;
        if (weight * bytes >= mostBytes() || weight * counted >= limit.rows()) {
            return false;
        }
        rows += writes + ROWS_PER_REQUEST;
        return true;
    }

    /** Takes what its dear rows cost beyond as many reports. From here on, that counts among its writes. */
    synchronized void onPacked(int packedBytes, int surcharge) {
        rows += surcharge;
        bytes += packedBytes;
        room.charge(packedBytes);
    }

    synchronized void addLoad(int writes) {
        loadRows += writes + ROWS_PER_REQUEST;
    }

    synchronized void removeLoad(int writes) {
        loadRows -= writes + ROWS_PER_REQUEST;
    }

    /** An admitted request has had its reply. It applied at this snapshot, or 0 if it failed. */
    synchronized void onReplied(int writes, int packedBytes, long admittedNanos, long snapshot) {
        bytes -= packedBytes;
        room.charge(-packedBytes);
        Invariant.check(bytes >= 0, "More bytes were answered than let in: %d are under way", bytes);
        long own = (long) writes + ROWS_PER_REQUEST;
        if (snapshot == 0) {
            rows -= own;
        } else if (!unabsorbed.isEmpty() && unabsorbed.getLast().snapshot >= snapshot) {
            Answered last = unabsorbed.removeLast();
            unabsorbed.addLast(new Answered(last.snapshot, last.rows + own, admittedNanos));
        } else {
            unabsorbed.addLast(new Answered(snapshot, own, admittedNanos));
        }
    }

    synchronized void onAbsorbed(long snapshot, long nowNanos) {
        long finished = 0;
        long leastWaitNanos = Long.MAX_VALUE;
        while (!unabsorbed.isEmpty() && unabsorbed.getFirst().snapshot <= snapshot) {
            Answered oldest = unabsorbed.removeFirst();
            finished += oldest.rows;
            leastWaitNanos = Math.min(leastWaitNanos, nowNanos - oldest.admittedNanos);
        }
        if (finished > 0) {
            rows -= finished;
            limit.onFinished(finished, leastWaitNanos, nowNanos);
        }
    }

    /** Those under way. */
    synchronized long rows() {
        return rows;
    }

    private long mostBytes() {
        return room.isShort() ? Math.min(MOST_BYTES, room.limitBytes() / ROOM_PARTS_WHILE_SHORT) : MOST_BYTES;
    }
}
