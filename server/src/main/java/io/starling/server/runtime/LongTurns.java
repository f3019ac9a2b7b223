package io.starling.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** When an actor last held up the others. A turn that a collection made long does not count, since that stopped all threads. */
final class LongTurns {
    /** To count the collections after every turn would cost more than many turns do. */
    private static final long COUNT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final LongSupplier collections;
    private long counted;
    private long countedNanos;
    private volatile long lastNanos;

    LongTurns(LongSupplier collections, long nowNanos) {
        this.collections = collections;
        counted = collections.getAsLong();
        countedNanos = nowNanos;
        lastNanos = nowNanos - Long.MAX_VALUE / 2;
    }

    void beforeTurn(long nowNanos) {
        if (nowNanos - countedNanos > COUNT_NANOS) {
            count(nowNanos);
        }
    }

    void afterTurn(long beganNanos, long nowNanos) {
        if (nowNanos - beganNanos > Sharing.LONG_TURN_NANOS) {
            long before = counted;
            count(nowNanos);
            if (counted == before) {
                lastNanos = nowNanos;
            }
        }
    }

    /** Any thread may ask. */
    boolean anySince(long nanos) {
        return lastNanos - nanos > 0;
    }

    private void count(long nowNanos) {
        counted = collections.getAsLong();
        countedNanos = nowNanos;
    }
}
