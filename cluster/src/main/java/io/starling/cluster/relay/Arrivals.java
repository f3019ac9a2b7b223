package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Parcel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Lets each sender's parcels through once and in order, although two relays may bring them. */
final class Arrivals {
    private static final long FORGET_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** A run of a process. The parcels of the run before it may still be on their way. */
    private record Sender(Address address, long incarnation) {}

    private static final class Last {
        long number;
        long nanos;
    }

    private final Map<Sender, Last> bySender = new HashMap<>();

    boolean isNew(Address from, Parcel parcel, long nowNanos) {
        if (parcel.getNumber() == 0) {
            return true;
        }
        Last last = bySender.computeIfAbsent(new Sender(from, parcel.getIncarnation()), sender -> new Last());
        last.nanos = nowNanos;
        if (parcel.getNumber() <= last.number) {
            return false;
        }
        last.number = parcel.getNumber();
        return true;
    }

    void forgetSilent(long nowNanos) {
        bySender.values().removeIf(last -> nowNanos - last.nanos > FORGET_NANOS);
    }
}
