package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.port.Stamp;

/**
 * The clock by which senders stamp their attempts. It follows snapshot time, so all gateways agree on it. Its start is
 * years apart for each cluster, so a stamp from any other clock gives itself away. Any thread may read it.
 */
final class StampClock {
    /** Keeps all times exact in a JSON number. */
    private static final int START_BITS = 50;

    private static final long FOREIGN_MS = DAYS.toMillis(30);

    /** Snapshot time may be steered to run slower by one part in this many. */
    private static final int SLEW_PARTS = 20;

    /** 0 until a cut has come. */
    private volatile long startMs;

    /** Snapshot time less this node's monotonic time. */
    private volatile long offsetMicros;

    private long heardNanos;

    /** A cut that was long on its way, or waited out a pause of this node, must not set the clock back. */
    void onCut(long cluster, long snapshot, long nowNanos) {
        long heard = snapshot - NANOSECONDS.toMicros(nowNanos);
        long least = offsetMicros - NANOSECONDS.toMicros(nowNanos - heardNanos) / SLEW_PARTS;
        offsetMicros = startMs == 0 ? heard : Math.max(heard, least);
        heardNanos = nowNanos;
        startMs = 1L << START_BITS | (cluster * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - START_BITS);
    }

    /** 0 while it is not known. */
    long millis(long nowNanos) {
        long start = startMs;
        return start == 0 ? 0 : start + (offsetMicros + NANOSECONDS.toMicros(nowNanos)) / 1000;
    }

    /** How long ago the attempt was sent, or 0 if its stamp does not tell. */
    long ageNanos(Stamp stamp, long nowNanos) {
        long ageMs = millis(nowNanos) - stamp.sentMs();
        return stamp.sentMs() > 0 && ageMs > 0 && ageMs < FOREIGN_MS ? MILLISECONDS.toNanos(ageMs) : 0;
    }
}
