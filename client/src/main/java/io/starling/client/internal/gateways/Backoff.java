package io.starling.client.internal.gateways;

import io.starling.client.internal.transport.Link;
import io.starling.client.internal.transport.Loop;
import java.util.HashMap;
import java.util.Map;

/** Spaces the attempts to reach each gateway. */
public final class Backoff {
    private static final long FIRST_NANOS = 20 * Loop.MILLI;
    private static final long LONGEST_NANOS = 500 * Loop.MILLI;

    /** With its jitter. */
    public static final long MOST_NANOS = LONGEST_NANOS + LONGEST_NANOS / 2;

    private record Wait(int failures, long untilNanos) {}

    private final Loop loop;
    private final Map<String, Wait> waits = new HashMap<>();

    public Backoff(Loop loop) {
        this.loop = loop;
    }

    /** A wait that doubles with each failure, with jitter so that clients do not return together. */
    public static long delayNanos(Loop loop, int failures, long atLeastNanos) {
        long delay = Math.max(atLeastNanos, Math.min(LONGEST_NANOS, FIRST_NANOS << Math.min(failures - 1, 8)));
        return delay + loop.random().nextLong(delay / 2 + 1);
    }

    public void failed(String gateway, long now, long atLeastNanos) {
        waits.values().removeIf(wait -> now - wait.untilNanos > 2 * Link.PATIENCE_NANOS);
        Wait before = waits.get(gateway);
        int failures = before == null ? 1 : before.failures + 1;
        waits.put(gateway, new Wait(failures, now + delayNanos(loop, failures, atLeastNanos)));
    }

    public boolean allows(String gateway, long now) {
        Wait wait = waits.get(gateway);
        return wait == null || now >= wait.untilNanos;
    }
}
