package io.starling.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** When an actor last held up the others. A turn that a collection made long does not count, since that stopped all threads. */
final class LongTurns {
    /** To count the collections after every turn would cost more than many turns do. */
    private static final long COUNT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** No more, since every very long turn meets a collection. */
    private static final long EXCUSED_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    /** One more such turn on the shared thread could have the node taken for dead, so a very long one goes on counting. */
    private static final int TIMES_LASTING = 100;

    private static final long MOST_LASTING_NANOS = TimeUnit.SECONDS.toNanos(10);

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

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes at a time.
    void afterTurn(long beganNanos, long nowNanos) {
        if (nowNanos - beganNanos > Sharing.LONG_TURN_NANOS) {
            long before = counted;
            count(nowNanos);
            long excessNanos =
                    nowNanos - beganNanos - Sharing.LONG_TURN_NANOS - (counted == before ? 0 : EXCUSED_NANOS);
            if (excessNanos > 0) {
                long untilNanos = nowNanos + Math.min(MOST_LASTING_NANOS, TIMES_LASTING * excessNanos);
                lastNanos = untilNanos - lastNanos > 0 ? untilNanos : lastNanos;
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
