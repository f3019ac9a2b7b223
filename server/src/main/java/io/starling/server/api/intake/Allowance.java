package io.starling.server.api.intake;

import io.starling.model.Limits;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The time that a gateway leaves for writes which have reached a node that stands by. While any such node uses it, the
 * intake's time stays this far behind the loops'. Any thread may call.
 */
final class Allowance {
    static final long NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.STANDBY_WAIT_MS);

    private final LongSupplier clock;
    private volatile int users;
    private volatile long sinceNanos;

    Allowance(LongSupplier clock) {
        this.clock = clock;
    }

    synchronized void hold() {
        users++;
        if (users == 1) {
            // Whoever has just found no user has vouched for no later time than this.
            sinceNanos = clock.getAsLong();
        }
    }

    synchronized void release() {
        users--;
    }

    /** Ask it after the loops. */
    long nanos() {
        return users > 0 ? NANOS : 0;
    }

    /** For a user: the latest that the intake's time can be, if some loop has never vouched for more than this. */
    long mostVouchedNanos(long loopNanos) {
        return Math.max(sinceNanos, loopNanos - NANOS);
    }
}
