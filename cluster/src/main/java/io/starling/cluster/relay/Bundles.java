package io.starling.cluster.relay;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Bundle;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Parcel;
import java.util.LinkedHashMap;
import java.util.Map;

/** Parcels that wait to be sent, by their next stop. A bundle that is full leaves at once. */
final class Bundles {
    private static final int FULL_BYTES = 1 << 20;

    private final Env env;
    private final Map<Address, Load> loads = new LinkedHashMap<>();

    Bundles(Env env) {
        this.env = env;
    }

    boolean isEmpty() {
        return loads.isEmpty();
    }

    /** Takes the snapshot that the parcel brings its receiver to, or 0. */
    void add(Address next, Parcel parcel, long snapshot) {
        Load load = loads.computeIfAbsent(next, unused -> new Load());
        load.bundle.addParcels(parcel).setSnapshot(Math.max(snapshot, load.bundle.getSnapshot()));
        load.bytes += parcel.getEnvelope().size();
        if (load.bytes > FULL_BYTES) {
            loads.remove(next);
            send(next, load);
        }
    }

    void send() {
        loads.forEach(this::send);
        loads.clear();
    }

    private void send(Address next, Load load) {
        env.send(next, Envelope.newBuilder().setBundle(load.bundle).build());
    }

    private static final class Load {
        final Bundle.Builder bundle = Bundle.newBuilder();
        int bytes;
    }
}
