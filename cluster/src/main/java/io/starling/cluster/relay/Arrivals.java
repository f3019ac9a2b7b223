package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Drops a message that a later one has overtaken, as can happen when the way between two actors changes. */
final class Arrivals {
    private static final long FORGET_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** A run of a process. The messages of the run before it may still be on their way. */
    private record Sender(Address address, long incarnation, long precedence) {}

    private static final class Last {
        long number;
        long nanos;
    }

    private final Map<Sender, Last> bySender = new HashMap<>();

    /** Messages are in order only within one precedence. */
    static long orderOf(long count, Traffic traffic) {
        return count << 2 | Bundles.numberOf(traffic);
    }

    boolean isInOrder(Address from, Envelope message, long nowNanos) {
        if (message.getOrder() == 0) {
            return true;
        }
        Last last = bySender.computeIfAbsent(
                new Sender(from, message.getIncarnation(), message.getOrder() & 3), sender -> new Last());
        last.nanos = nowNanos;
        if (message.getOrder() <= last.number) {
            return false;
        }
        last.number = message.getOrder();
        return true;
    }

    void forgetSilent(long nowNanos) {
        bySender.values().removeIf(last -> nowNanos - last.nanos > FORGET_NANOS);
    }
}
