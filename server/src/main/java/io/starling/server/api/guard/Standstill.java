package io.starling.server.api.guard;

import io.starling.cluster.env.Freshness;
import java.util.concurrent.TimeUnit;

/** Judges by time what waits for a reader. The gateway would queue a megabyte before it took one for slow. */
public final class Standstill {
    private static final long NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The backlog that has the gateway merge changes at once. */
    public static final long ENDLESS_BYTES = 1L << 50;

    private Standstill() {}

    /** Whether a reader who has yet to get what was sent at that time is too far behind for any fresh result. */
    public static boolean isLate(long sentNanos, long nowNanos) {
        return nowNanos - sentNanos >= Freshness.PROMISED_NANOS;
    }

    /** What to tell the gateway of a stream that has waited for its reader since then, as a {@link Budget.Holder} says. */
    public static long backlogBytes(long sinceNanos, long nowNanos, long waitingBytes) {
        return sinceNanos != Budget.NOT_WAITING && nowNanos - sinceNanos >= NANOS ? ENDLESS_BYTES : waitingBytes;
    }
}
