package io.starling.cluster.links;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Traffic;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** What one actor sends to one other with one precedence. The actor's thread adds to it, and the link's takes away. */
public final class Flow {
    static final int ROOM_BYTES = 64 << 10;

    private final Flows owner;
    private final Address to;
    private final Traffic precedence;
    private final AtomicLong waitingBytes;
    private final AtomicBoolean wantsRoom = new AtomicBoolean();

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

    /** So many bytes have left, or were given up. */
    public void onGone(long bytes) {
        if (waitingBytes.addAndGet(-bytes) < ROOM_BYTES && wantsRoom.compareAndSet(true, false)) {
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
        if (backlog() < ROOM_BYTES) {
            return true;
        }
        wantsRoom.set(true);
        return backlog() < ROOM_BYTES; // It may have drained before the wish was seen.
    }
}
