package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;

/** Drops a message that a later one has overtaken, as can happen when the way between two actors changes. */
final class Arrivals {
    private static final long FORGET_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** A run of a process. The messages of the run before it may still be on their way. */
    private static final class Run {
        /** By its actor's slot and the precedence. */
        final long[] orders = new long[Address.SLOTS << 2];

        long nanos;
    }

    private final Long2ObjectMap<Run> byIncarnation = new Long2ObjectOpenHashMap<>();

    /** Messages are in order only within one precedence. */
    static long orderOf(long count, Traffic traffic) {
        return count << 2 | Bundles.numberOf(traffic);
    }

    boolean isInOrder(Address from, Envelope message, long nowNanos) {
        if (message.getOrder() == 0) {
            return true;
        }
        Run run = byIncarnation.computeIfAbsent(message.getIncarnation(), (long unused) -> new Run());
        run.nanos = nowNanos;
        int at = from.slot() << 2 | (int) (message.getOrder() & 3);
        if (message.getOrder() <= run.orders[at]) {
            return false;
        }
        run.orders[at] = message.getOrder();
        return true;
    }

    void forgetSilent(long nowNanos) {
        byIncarnation.values().removeIf(run -> nowNanos - run.nanos > FORGET_NANOS);
    }
}
