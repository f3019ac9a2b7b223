package io.starling.cluster.links;

/**
 * How many bytes of one precedence a link may have in flight: a few, and what it has lately delivered in a round trip
 * and in the time that they may queue on the way.
 *
 * <p>So a window grows while its bytes queue for less than that time, and shrinks while they queue for longer, wherever
 * the bottleneck is and whoever shares it. The network's queues stay too short to drop or delay a heartbeat, and traffic
 * that may queue only briefly gives way to the rest.
 */
final class Window {
    private static final double MEMORY_NANOS = 40e6;

    final int leastBytes;
    private final long queueNanos;
    private double recentBytes;
    private long deliveredNanos;

    Window(int leastBytes, long queueNanos) {
        this.leastBytes = leastBytes;
        this.queueNanos = queueNanos;
    }

    void onDelivered(long bytes, long nowNanos) {
        recentBytes = recentBytes(nowNanos) + (double) bytes;
        deliveredNanos = nowNanos;
    }

    /** @param queuedNanos a queue that others may have made, to which the window gives way at once */
    long bytes(long roundTripNanos, long queuedNanos, long nowNanos) {
        // A long path delivers in bursts that are a round trip apart, and is not idle in between.
        double rate = recentBytes(nowNanos - roundTripNanos) / MEMORY_NANOS;
        double bytes = leastBytes + rate * (double) (roundTripNanos + queueNanos);
        return (long) Math.ceil(bytes * (double) queueNanos / (double) Math.max(queueNanos, queuedNanos));
    }

    private double recentBytes(long nanos) {
        return recentBytes * Math.exp((double) Math.min(0, deliveredNanos - nanos) / MEMORY_NANOS);
    }
}
