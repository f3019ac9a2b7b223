package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Bundle;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RelayNote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Tells those who send through a relay what its own links tell it: that a receiver has no room, or has lost parcels. */
final class Senders {
    /** By then a silent node has been removed, and its messages matter no more. */
    private static final long FORGET_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Env env;
    private final Parcels parcels;
    private final Map<Address, Long> heardNanos = new LinkedHashMap<>();
    private final Map<Way, Set<Address>> stopped = new HashMap<>();
    private final Set<Address> told = new HashSet<>();

    Senders(Env env, Parcels parcels) {
        this.env = env;
        this.parcels = parcels;
    }

    void onBundle(Address from) {
        heardNanos.put(from, env.nanos());
    }

    void onParcel(Address from, Way way) {
        if (!env.hasRoom(way.to(), way.precedence())) {
            stopped.computeIfAbsent(way, unused -> new LinkedHashSet<>()).add(from);
            tell(from, RelayNote.Kind.FULL, way);
        }
    }

    void onRoom(Address to) {
        for (Traffic precedence : Bundles.PRECEDENCES) {
            var way = new Way(to, precedence);
            Set<Address> waiting = stopped.get(way);
            if (waiting != null && env.hasRoom(to, precedence)) {
                stopped.remove(way);
                waiting.forEach(sender -> tell(sender, RelayNote.Kind.ROOM, way));
            }
        }
    }

    void onLoss(Address to) {
        heardNanos.values().removeIf(nanos -> env.nanos() - nanos > FORGET_NANOS);
        told.retainAll(heardNanos.keySet());
        for (Address sender : heardNanos.keySet()) {
            if (sender.isHost() != to.isHost()) {
                tell(sender, RelayNote.Kind.LOST, new Way(to, Traffic.LIVE));
            }
        }
        if (told.contains(to)) { // A note may be among what was lost.
            send(to, Bundle.newBuilder().setNote(RelayNote.getDefaultInstance()));
        }
    }

    private void tell(Address sender, RelayNote.Kind kind, Way way) {
        told.add(sender);
        var note = RelayNote.newBuilder()
                .setKind(kind)
                .setTo(parcels.labelOf(way.to()))
                .setBacklogBytes(env.backlog(way.to(), way.precedence()));
        send(sender, Bundle.newBuilder().setNote(note).setPrecedence(Bundles.numberOf(way.precedence())));
    }

    private void send(Address to, Bundle.Builder note) {
        env.send(to, Envelope.newBuilder().setBundle(note).build(), Traffic.URGENT);
    }
}
