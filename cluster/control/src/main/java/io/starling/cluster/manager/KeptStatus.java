package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the status for a moment, so that making it takes about a tenth of the planner's time at most. */
final class KeptStatus {
    private static final long LEAST_REST_NANOS = MILLISECONDS.toNanos(100);
    private static final int REST_PER_STATUS = 10;

    private final LongSupplier clock;
    private final Supplier<ByteString> maker;

    private @Nullable ByteString status;
    private long dueNanos;
    private long lastTookNanos;

    KeptStatus(LongSupplier clock, Supplier<ByteString> maker) {
        this.clock = clock;
        this.maker = maker;
    }

    void forget() {
        status = null;
    }

    ByteString at(long nowNanos) {
        if (status == null || nowNanos - dueNanos >= 0) {
            long beganNanos = clock.getAsLong();
            status = maker.get();
            long tookNanos = clock.getAsLong() - beganNanos;
            // The quicker of two, since a pause of the process says nothing of what the status costs.
            dueNanos = nowNanos + Math.max(LEAST_REST_NANOS, REST_PER_STATUS * Math.min(tookNanos, lastTookNanos));
            lastTookNanos = tookNanos;
        }
        return status;
    }
}
