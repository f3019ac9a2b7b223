package io.starling.server.api.guard;

import java.util.concurrent.TimeUnit;

/** The gateway would queue a megabyte before it took a reader for slow. One who takes nothing is so now. */
public final class Standstill {
    private static final long NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long ENDLESS_BYTES = 1L << 50;

    private Standstill() {}

    /** What to tell the gateway of a stream that has waited for its reader since then, as a {@link Budget.Holder} says. */
    public static long backlogBytes(long sinceNanos, long nowNanos, long waitingBytes) {
        return sinceNanos != Budget.NOT_WAITING && nowNanos - sinceNanos >= NANOS ? ENDLESS_BYTES : waitingBytes;
    }
}
