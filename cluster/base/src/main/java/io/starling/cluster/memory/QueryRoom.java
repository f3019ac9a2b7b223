package io.starling.cluster.memory;

import io.starling.cluster.env.NodeRoom;
import io.starling.index.store.Room;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A share of the node's room for queries. Large ones cannot fill it, so that they never keep the ordinary ones out.
 * However short the node is, ordinary ones may have an eighth of it. Any thread may use it.
 */
public class QueryRoom implements Room {
    public static final long LARGE_BYTES = 16 << 10;

    private final NodeRoom node;
    private final long limitBytes;
    private final AtomicLong usedBytes;

    public QueryRoom(NodeRoom node, long limitBytes) {
        this.node = node;
        this.limitBytes = limitBytes;
        usedBytes = new AtomicLong();
    }

    /** Another way into the same room. */
    protected QueryRoom(QueryRoom same) {
        node = same.node;
        limitBytes = same.limitBytes;
        usedBytes = same.usedBytes;
    }

    public boolean fits(long bytes) {
        return fits(bytes, bytes > LARGE_BYTES);
    }

    /** The same for bytes that may be a small part of something large. */
    public boolean fits(long bytes, boolean large) {
        return bytes <= 0 || bytes <= (large ? spareBytes(true) : spareBytesUpTo(limitBytes));
    }

    /** Ordinary queries that were let in may pass the limit by a quarter. */
    @Override
    public long spareBytes(boolean large) {
        return large
                ? Math.min(limitBytes - limitBytes / 8 - usedBytes.get(), nodeSpareBytes())
                : spareBytesUpTo(limitBytes + limitBytes / 4);
    }

    @Override
    public void charge(long bytes) {
        usedBytes.addAndGet(bytes);
        node.charge(bytes);
    }

    /** Whether its queries have grown so much that the largest must go. */
    public boolean isOverdrawn() {
        return spareBytes(false) < 0;
    }

    @Override
    public long limitBytes() {
        return limitBytes;
    }

    /** The limit that is in force, which is lower while the node is short. */
    public long limitMiB() {
        return (usedBytes.get() + spareBytesUpTo(limitBytes)) >> 20;
    }

    private long spareBytesUpTo(long mostBytes) {
        long used = usedBytes.get();
        return Math.max(mostBytes / 8 - used, Math.min(mostBytes - used, nodeSpareBytes()));
    }

    private long nodeSpareBytes() {
        return node.limitBytes() - node.usedBytes();
    }
}
