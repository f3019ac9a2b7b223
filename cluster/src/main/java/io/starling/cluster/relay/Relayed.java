package io.starling.cluster.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Platform;
import io.starling.cluster.wire.Bundle;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Parcel;
import io.starling.cluster.wire.Relay;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Wraps an actor so that its traffic with region hosts goes through each crowded machine's relay, which is the agent of
 * one node there.
 *
 * <p>When a machine's relay changes, a message may overtake an earlier one. Only feeds and region sessions are relayed,
 * and both number their messages and treat that as a gap.
 */
public final class Relayed<A extends Actor> implements Actor {
    /** How long a relay waits for the other hosts of its machine, which all get their feeds at the same moment. */
    private static final long GATHER_NANOS = MILLISECONDS.toNanos(6);

    private static final int BUNDLE_BYTES = 1 << 20;

    private final Env env;
    private final A actor;
    private final Map<Address, Load> prompt = new LinkedHashMap<>();
    private final Map<Address, Load> gathering = new LinkedHashMap<>();
    private final Map<String, Address> relayByNode = new HashMap<>();
    private List<Relay> relays = List.of();

    private Relayed(Env env, Function<Env, A> constructor) {
        this.env = env;
        actor = constructor.apply(new DivertedEnv(env, this::send));
    }

    public static <A extends Actor> A spawn(Platform platform, int slot, Function<Env, A> constructor) {
        return platform.spawn(slot, env -> new Relayed<>(env, constructor)).actor;
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.hasBundle()) {
            message.getBundle().getParcelsList().forEach(this::onParcel);
            return;
        }
        if (message.hasView() && !message.getView().getRelaysList().equals(relays)) {
            relays = message.getView().getRelaysList();
            relayByNode.clear();
            for (Relay relay : relays) {
                Address agent = new Address(relay.getNodes(0), Address.AGENT);
                relay.getNodesList().forEach(node -> relayByNode.put(node, agent));
            }
        }
        actor.onMessage(from, message);
    }

    @Override
    public void onIdle() {
        actor.onIdle();
        post(prompt);
    }

    private void send(Address to, Envelope message) {
        Address relay = null;
        if (message.hasRegion() || message.getFeed().hasData()) {
            Address host = env.self().slot() >= Address.FIRST_HOST ? env.self() : to;
            relay = relayByNode.get(host.node());
        }
        if (relay == null) {
            env.send(to, message);
            return;
        }
        Parcel parcel = Parcel.newBuilder()
                .setFromNode(env.self().node())
                .setFromSlot(env.self().slot())
                .setToNode(to.node())
                .setToSlot(to.slot())
                .setMessage(message)
                .build();
        add(prompt, relay, parcel);
    }

    private void onParcel(Parcel parcel) {
        Address to = new Address(parcel.getToNode(), parcel.getToSlot());
        if (to.equals(env.self())) {
            actor.onMessage(new Address(parcel.getFromNode(), parcel.getFromSlot()), parcel.getMessage());
        } else if (to.slot() >= Address.FIRST_HOST) {
            add(prompt, to, parcel);
        } else {
            if (gathering.isEmpty()) {
                env.schedule(GATHER_NANOS, () -> post(gathering));
            }
            add(gathering, to, parcel);
        }
    }

    private void add(Map<Address, Load> loads, Address next, Parcel parcel) {
        Load load = loads.computeIfAbsent(next, unused -> new Load());
        load.bundle.addParcels(parcel);
        load.bytes += parcel.getSerializedSize();
        if (load.bytes > BUNDLE_BYTES) {
            loads.remove(next);
            post(next, load);
        }
    }

    private void post(Map<Address, Load> loads) {
        loads.forEach(this::post);
        loads.clear();
    }

    private void post(Address next, Load load) {
        env.send(next, Envelope.newBuilder().setBundle(load.bundle).build());
    }

    private static final class Load {
        final Bundle.Builder bundle = Bundle.newBuilder();
        int bytes;
    }
}
