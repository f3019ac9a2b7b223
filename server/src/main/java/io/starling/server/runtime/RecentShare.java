package io.starling.server.runtime;

/** The share of recent time that went on something. Older time counts for exponentially less. */
final class RecentShare {
    private final double memoryNanos;
    private double share;

    RecentShare(long memoryNanos) {
        this.memoryNanos = (double) memoryNanos;
    }

    /** Takes the share of a span that has just ended. */
    void add(double latest, long spanNanos) {
        share = latest + (share - latest) * Math.exp(-spanNanos / memoryNanos);
    }

    float get() {
        return (float) share;
    }
}
