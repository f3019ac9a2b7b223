package io.starling.cluster.env;

/** The share of recent time that went on something. Older time counts for exponentially less. */
public final class RecentShare {
    private final double memoryNanos;
    private double share;

    public RecentShare(long memoryNanos) {
        this.memoryNanos = (double) memoryNanos;
    }

    /** Takes the share of a span that has just ended. */
    public void add(double latest, long spanNanos) {
        share = latest + (share - latest) * Math.exp(-spanNanos / memoryNanos);
    }

    public void clear() {
        share = 0;
    }

    public float get() {
        return (float) share;
    }
}
