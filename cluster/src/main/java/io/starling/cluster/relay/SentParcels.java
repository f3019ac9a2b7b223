package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Bundle;
import io.starling.cluster.wire.Parcel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
     * Sends again the parcels of some hosts. Each receiver's go inside one, since a new relay has not compiled its code yet.
     *
     * @param relayByHost the hosts' present relays. One that has none is reached directly.
     */
    void repeat(Set<String> hosts, Map<String, Address> relayByHost, Bundles bundles) {
        Map<Address, List<Sent>> byReceiver = new LinkedHashMap<>();
        for (Sent sent : kept) {
            if (hosts.contains(sent.host)) {
                var receiver = new Address(sent.parcel.getToNode(), sent.parcel.getToSlot());
                byReceiver
                        .computeIfAbsent(receiver, unused -> new ArrayList<>())
                        .add(sent);
            }
        }
        byReceiver.forEach((receiver, repeats) -> {
            Bundle.Builder inner = Bundle.newBuilder();
            repeats.forEach(sent -> inner.addParcels(sent.parcel));
            Sent last = repeats.get(repeats.size() - 1);
            Parcel.Builder outer = last.parcel.toBuilder()
                    .clearEnvelope()
                    .setRepeats(inner.build().toByteString());
            bundles.add(relayByHost.getOrDefault(last.host, receiver), outer.build(), last.snapshot);
        });
    }
}
