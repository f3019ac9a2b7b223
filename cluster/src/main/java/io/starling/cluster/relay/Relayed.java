package io.starling.cluster.relay;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Envelopes;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.Spawner;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.Relay;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a ledger, a query gateway or a region host, so that what it sends for each cut goes through the host's relay. A
 * relay that fails is like a broken link: messages are lost, and none arrives twice or out of order.
 */
public final class Relayed<A extends Actor> implements Actor {
    /** A smaller parcel is copied, so that it does not keep its bundle's array from being used again. */
    private static final int LEAST_SHARED_BYTES = 1024;

    private final Env env;
    private final A actor;
    private final Bundles bundles;
    private final Parcels parcels = new Parcels();
    private final Arrivals arrivals = new Arrivals();
    private final Map<String, Address> relayByNode = new HashMap<>();

    private List<Relay> groups = List.of();
    private long sent;

    /** The parcel that the actor is reading, until it gives that back. */
    private @Nullable Envelope lent;

    private boolean bundleInUse;

    private Relayed(Env env, Function<Env, A> constructor) {
        this.env = env;
        bundles = new Bundles(env);
        actor = constructor.apply(new Diverted());
    }

    public static <A extends Actor> A spawn(Spawner platform, int slot, Function<Env, A> constructor) {
        return platform.spawn(slot, env -> new Relayed<>(env, constructor)).actor;
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.hasBundle()) {
            bundleInUse = false;
            Parcels.read(message.getBundle().getParcels(), this::onParcel);
            if (!bundleInUse) {
                env.recycle(message);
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

    private void onParcel(ByteString from, ByteString to, ByteString envelope) {
        boolean shared = envelope.size() >= LEAST_SHARED_BYTES;
        Envelope message = Envelopes.parse(shared ? envelope : UnsafeByteOperations.unsafeWrap(envelope.toByteArray()));
        lent = message;
        onMessage(parcels.addressOf(from), message);
        bundleInUse |= shared && lent != null;
        lent = null;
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

    private void route(Address to, Envelope plain) {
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
        bundles.add(relay, parcels.labelOf(env.self()), parcels.labelOf(to), message, snapshotOf(message));
    }

    private static long snapshotOf(Envelope message) {
        long snapshot = message.getRegion().getFrame().getSnapshot();
        for (FeedProgress progress : message.getFeed().getData().getThroughList()) {
            snapshot = Math.max(snapshot, progress.getSnapshot());
        }
        return snapshot;
    }

    /** The actor's world, in which its messages pass through this wrapper. */
    private final class Diverted extends ForwardingEnv {
        Diverted() {
            super(Relayed.this.env);
        }

        @Override
        public void send(Address to, Envelope message) {
            route(to, message);
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // Equal messages have arrays of their own.
        public void recycle(Envelope message) {
            if (message == lent) {
                lent = null;
            } else {
                super.recycle(message);
            }
        }
    }
}
