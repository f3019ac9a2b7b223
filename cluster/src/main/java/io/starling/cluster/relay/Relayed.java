package io.starling.cluster.relay;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Envelopes;
import io.starling.cluster.env.Platform;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.Parcel;
import io.starling.cluster.wire.Relay;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Wraps a ledger, a query gateway or a region host, so that what it sends for each cut goes through the host's relay. A
 * relay that fails is like a broken link: messages are lost, and none arrives twice or out of order.
 */
public final class Relayed<A extends Actor> implements Actor {
    private final Env env;
    private final A actor;
    private final Bundles bundles;
    private final Arrivals arrivals = new Arrivals();
    private final Map<String, Address> relayByNode = new HashMap<>();

    private List<Relay> groups = List.of();
    private long sent;

    private Relayed(Env env, Function<Env, A> constructor) {
        this.env = env;
        bundles = new Bundles(env);
        actor = constructor.apply(new DivertedEnv(env, this::send));
    }

    public static <A extends Actor> A spawn(Platform platform, int slot, Function<Env, A> constructor) {
        return platform.spawn(slot, env -> new Relayed<>(env, constructor)).actor;
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.hasBundle()) {
            for (Parcel parcel : message.getBundle().getParcelsList()) {
                onMessage(
                        new Address(parcel.getFromNode(), parcel.getFromSlot()), Envelopes.parse(parcel.getEnvelope()));
            }
        } else if (arrivals.isInOrder(from, message, env.nanos())) {
            if (message.hasView()) {
                onGroups(message.getView().getRelaysList());
            }
            actor.onMessage(from, message);
        }
    }

    @Override
    public void onIdle() {
        actor.onIdle();
        bundles.send();
    }

    private void onGroups(List<Relay> next) {
        if (!next.equals(groups)) {
            groups = next;
            relayByNode.clear();
            for (Relay group : groups) {
                var relay = new Address(group.getRelay(), Address.RELAY);
                group.getNodesList().forEach(node -> relayByNode.put(node, relay));
            }
        }
        arrivals.forgetSilent(env.nanos());
    }

    private void send(Address to, Envelope plain) {
        boolean fromHost = env.self().slot() >= Address.FIRST_HOST;
        if (!(plain.hasRegion() || plain.hasFeed()) || fromHost == to.slot() >= Address.FIRST_HOST) {
            env.send(to, plain);
            return;
        }
        Envelope message = plain.toBuilder()
                .setOrder(++sent)
                .setIncarnation(env.incarnation())
                .build();
        Address relay = relayByNode.get((fromHost ? env.self() : to).node());
        // What a host tells a ledger node is rare, and should not wait for the group's next bundle.
        if (relay == null || (fromHost && message.hasFeed())) {
            env.send(to, message);
            return;
        }
        Parcel parcel = Parcel.newBuilder()
                .setFromNode(env.self().node())
                .setFromSlot(env.self().slot())
                .setToNode(to.node())
                .setToSlot(to.slot())
                .setEnvelope(message.toByteString())
                .build();
        bundles.add(relay, parcel, snapshotOf(message));
    }

    private static long snapshotOf(Envelope message) {
        long snapshot = message.getRegion().getFrame().getSnapshot();
        for (FeedProgress progress : message.getFeed().getData().getThroughList()) {
            snapshot = Math.max(snapshot, progress.getSnapshot());
        }
        return snapshot;
    }
}
