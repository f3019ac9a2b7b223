package io.starling.cluster.timeline;

/** Where a late write would put its object, or where that object is or has just been. */
public final class Spot {
    public static final long OPEN = Long.MAX_VALUE;

    public final int lonE7;
    public final int latE7;
    public final String id;
    public final String sender;

    /** On this node's clock, or earlier. */
    public final long triedNanos;

    /** It counts for the snapshots before this one. */
    long until = OPEN;

    Spot(int lonE7, int latE7, String id, String sender, long triedNanos) {
        this.lonE7 = lonE7;
        this.latE7 = latE7;
        this.id = id;
        this.sender = sender;
        this.triedNanos = triedNanos;
    }

    public boolean hasEnded() {
        return until != OPEN;
    }
}
