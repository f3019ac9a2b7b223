package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Parcel;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The parcels that an actor has lately given to relays. A relay that fails takes some of them with it. */
final class SentParcels {
    /** Longer than it takes to remove a silent relay and to tell its senders. */
    private static final long KEPT_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    private static final long MOST_BYTES = 24 << 20;

    private record Sent(Parcel parcel, String host, long snapshot, long nanos) {}

    private final ArrayDeque<Sent> kept = new ArrayDeque<>();
    private long bytes;

    /** Takes the node whose group's relay carries the parcel. */
    void add(Parcel parcel, String host, long snapshot, long nowNanos) {
        kept.addLast(new Sent(parcel, host, snapshot, nowNanos));
        bytes += parcel.getEnvelope().size();
    }

    void trim(long nowNanos) {
        while (!kept.isEmpty() && (bytes > MOST_BYTES || nowNanos - kept.getFirst().nanos > KEPT_NANOS)) {
            bytes -= kept.removeFirst().parcel.getEnvelope().size();
        }
    }

    /** Sends again, in their order, the parcels of the hosts that have a new relay. */
    void repeat(Function<String, @Nullable Address> newRelayOf, Bundles bundles) {
        for (Sent sent : kept) {
            Address relay = newRelayOf.apply(sent.host);
            if (relay != null) {
                Parcel again = sent.parcel.toBuilder()
                        .clearEnvelope()
                        .setRepeat(sent.parcel.getEnvelope())
                        .build();
                bundles.add(relay, again, sent.snapshot);
            }
        }
    }
}
