package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Gives a gateway's batches more time after its log has ended with some on their way. Those still fill its links, so the next
 * log would be sealed too, and leave yet more of them.
 */
final class Congestion {
    /** A sender's retry comes within this time. */
    private static final long LASTING_NANOS = SECONDS.toNanos(5);

    /** While a batch takes longer, the links still have a backlog. */
    private static final long SLOW_NANOS = MILLISECONDS.toNanos(100);

    private boolean any;
    private long lastNanos;

    /** Of the batches that nothing has been committed behind. */
    private long voidBytes;

    void onVoid(long bytes, long nowNanos) {
        voidBytes = bytes + (lasts(nowNanos) ? voidBytes : 0);
        any = true;
        lastNanos = nowNanos;
    }

    /** Takes how long the batch took. */
    void onCommitted(long tookNanos, long nowNanos) {
        voidBytes = 0;
        if (tookNanos > SLOW_NANOS && lasts(nowNanos)) {
            lastNanos = nowNanos;
        }
    }

    /** How much longer than usual the next commit may take. */
    long allowanceNanos(long uncommittedBytes, long nowNanos) {
        return lasts(nowNanos) && uncommittedBytes > 0
                ? Math.min(GatewayLog.PATIENCE_NANOS, OpenBatch.NANOS_PER_BYTE * (voidBytes + uncommittedBytes))
                : 0;
    }

    private boolean lasts(long nowNanos) {
        return any && nowNanos - lastNanos < LASTING_NANOS;
    }
}
