package io.starling.cluster.env;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's one account of its heap. The shares of callers, queries and backlogs add up to more than the heap, so each
 * draws on this too, and asks it before it grows. It counts what the heap held when it was last measured, and what has
 * been charged since. Any thread may use it.
 *
 * <p>It is local to the node, so it must never decide what applying a row does.
 */
public final class NodeRoom {
    private final long limitBytes;
    private final AtomicLong chargedBytes = new AtomicLong();

    /** What the heap held beyond the charges, when it was last measured. */
    private volatile long unchargedBytes;

    /** @param limitBytes what the heap can hold, and still leave the collector room to work */
    public NodeRoom(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public boolean fits(long bytes) {
        return bytes <= 0 || usedBytes() + bytes <= limitBytes;
    }

    /** While it is, new work should be refused, and the largest that can be started again should be ended. */
    public boolean isShort() {
        return usedBytes() > limitBytes;
    }

    /** Counts bytes whether or not they fit, or gives them back if negative. */
    public void charge(long bytes) {
        chargedBytes.addAndGet(bytes);
    }

    public long usedBytes() {
        return unchargedBytes + chargedBytes.get();
    }

    public long limitBytes() {
        return limitBytes;
    }

    /** The heap's lasting objects take no more than this. It puts right whatever the charges have missed or overrated. */
    public void onMeasured(long heldBytes) {
        unchargedBytes = heldBytes - chargedBytes.get();
    }
}
