package io.starling.cluster.region;

/** A share of the heap for queries. Large ones cannot fill it, so that they never keep the ordinary ones out. */
public final class QueryRoom {
    private static final long LARGE_BYTES = 16 << 10;

    private final long limitBytes;
    private long usedBytes;

    public QueryRoom(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public boolean fits(long bytes) {
        return bytes <= 0 || usedBytes + bytes <= (bytes > LARGE_BYTES ? limitBytes - limitBytes / 8 : limitBytes);
    }

    /** Counts bytes whether or not they fit, or gives them back if negative. */
    public void charge(long bytes) {
        usedBytes += bytes;
    }

    /** Queries that were let in can still grow. They may pass the limit by a quarter. */
    public boolean isOverdrawn() {
        return usedBytes > limitBytes + limitBytes / 4;
    }

    public long limitMiB() {
        return limitBytes >> 20;
    }
}
