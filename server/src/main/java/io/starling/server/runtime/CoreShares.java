package io.starling.server.runtime;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Divides a node's cores between the actors that share work with helpers, which are the ledger and the host. One that is
 * alone may use them all. While both work, each gets half, since further helpers only queue behind the node's other
 * threads, and their actor waits for the last of them. See journal 1190.
 */
final class CoreShares {
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int LEAST = 3;

    private final int cores;
    private @Nullable Object lastAsker;
    private long sharedUntilNanos;

    CoreShares(int cores) {
        this.cores = cores;
    }

    /** How many threads the actor may use now, with its own. It asks whenever it has work. */
    synchronized int of(Object actor, long nowNanos) {
        if (actor != lastAsker) {
            sharedUntilNanos = nowNanos + (lastAsker == null ? 0 : MEMORY_NANOS);
            lastAsker = actor;
        }
        return nowNanos - sharedUntilNanos < 0 ? Math.min(cores, Math.max(LEAST, cores / 2)) : cores;
    }
}
