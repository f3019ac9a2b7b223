package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Bundle;
import io.starling.cluster.wire.Parcel;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The parcels that an actor has lately given to relays. A relay that fails takes some of them with it. */
final class SentParcels {
    /** Longer than it takes to remove a silent relay and to tell its senders. */
    private static final long KEPT_NANOS = TimeUnit.MILLISECONDS.toNanos(850);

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

    /**
     * Sends again the parcels of the hosts that have a new relay. Each receiver's go inside one, since that relay has not
     * compiled its code yet.
     */
    void repeat(Map<String, Address> newRelayByHost, Bundles bundles) {
        Map<Address, Bundle.Builder> byReceiver = new LinkedHashMap<>();
        Map<Address, Sent> last = new HashMap<>();
        for (Sent sent : kept) {
            if (newRelayByHost.containsKey(sent.host)) {
                var receiver = new Address(sent.parcel.getToNode(), sent.parcel.getToSlot());
                byReceiver
                        .computeIfAbsent(receiver, unused -> Bundle.newBuilder())
                        .addParcels(sent.parcel);
                last.put(receiver, sent);
            }
        }
        byReceiver.forEach((receiver, repeats) -> {
            Sent sent = Objects.requireNonNull(last.get(receiver));
            Parcel.Builder outer = sent.parcel.toBuilder()
                    .clearEnvelope()
                    .setRepeats(repeats.build().toByteString());
            bundles.add(Objects.requireNonNull(newRelayByHost.get(sent.host)), outer.build(), sent.snapshot);
        });
    }
}
