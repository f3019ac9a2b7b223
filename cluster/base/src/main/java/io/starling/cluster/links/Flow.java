package io.starling.cluster.links;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Traffic;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** What one actor sends to one other with one precedence. The actor's thread adds to it, and the link's takes away. */
public final class Flow {
    private static final int MOST_ROOM_BYTES = 64 << 10;

    private final Flows owner;
    private final Address to;
    private final Traffic precedence;
    private final AtomicLong waitingBytes;
    private final AtomicBoolean wantsRoom = new AtomicBoolean();
    private volatile long roomBytes = MOST_ROOM_BYTES;

    /** @param freeBytes so many may wait before they count as a backlog */
    Flow(Flows owner, Address to, Traffic precedence, long freeBytes) {
        this.owner = owner;
        this.to = to;
        this.precedence = precedence;
        waitingBytes = new AtomicLong(-freeBytes);
    }

    public Address from() {
        return owner.self;
    }

    public Address to() {
        return to;
    }

    public Traffic precedence() {
        return precedence;
    }

    public void onQueued(long bytes) {
        waitingBytes.addAndGet(bytes);
    }

    /** What waits here cannot be merged any more, so on a narrow link little may. */
    void onWindow(long bytes) {
        roomBytes = Math.min(MOST_ROOM_BYTES, bytes);
    }

    /** So many bytes have left, or were given up. */
    public void onGone(long bytes) {
        if (waitingBytes.addAndGet(-bytes) < roomBytes && wantsRoom.compareAndSet(true, false)) {
            owner.onRoom(to);
        }
    }

    public void onLoss() {
        owner.onLoss(to);
    }

    public long backlog() {
        return Math.max(0, waitingBytes.get());
    }

    public boolean hasRoom() {
        if (backlog() < roomBytes) {
            return true;
        }
        wantsRoom.set(true);
        return backlog() < roomBytes; // It may have drained before the wish was seen.
    }
}
