package io.starling.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * When an actor last held up the others. Its turns are measured in CPU time, since more threads would not help against a
 * collection, or a core that is withheld. They would only wait for more cores.
 */
final class LongTurns {
    /** A turn may have waited this long for such a reason. Beyond it, it may as well have waited for its helpers. */
    private static final long EXCUSED_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    /** One more such turn on the shared thread could have the node taken for dead, so a very long one goes on counting. */
    private static final int TIMES_LASTING = 100;

    private static final long MOST_LASTING_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final LongSupplier threadCpuNanos;
    private long beganAtCpuNanos;
    private volatile long lastNanos;

    LongTurns(LongSupplier threadCpuNanos, long nowNanos) {
        this.threadCpuNanos = threadCpuNanos;
        lastNanos = nowNanos - Long.MAX_VALUE / 2;
    }

    void beforeTurn() {
        beganAtCpuNanos = threadCpuNanos.getAsLong();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes at a time.
    void afterTurn(long beganNanos, long nowNanos) {
        if (nowNanos - beganNanos > Sharing.LONG_TURN_NANOS) {
            long ownNanos =
                    Math.max(threadCpuNanos.getAsLong() - beganAtCpuNanos, nowNanos - beganNanos - EXCUSED_NANOS);
            long excessNanos = ownNanos - Sharing.LONG_TURN_NANOS;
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
}
