package io.starling.cluster.relay;

import com.google.protobuf.CodedInputStream;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Platform;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.Parcel;
import io.starling.cluster.wire.Relay;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Wraps a ledger, a query gateway or a region host, so that what it sends for each cut goes through the host's relay.
 *
 * <p>When a group's relay changes, messages may be lost or overtake earlier ones. Feeds and region sessions both number
 * their messages, and treat either as a gap.
 */
public final class Relayed<A extends Actor> implements Actor {
    private final Env env;
    private final A actor;
    private final Bundles bundles;
    private final Map<String, Address> relayByNode = new HashMap<>();
    private List<Relay> groups = List.of();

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
                actor.onMessage(new Address(parcel.getFromNode(), parcel.getFromSlot()), open(parcel));
            }
            return;
        }
        if (message.hasView() && !message.getView().getRelaysList().equals(groups)) {
            groups = message.getView().getRelaysList();
            relayByNode.clear();
            for (Relay group : groups) {
                boolean outward = isHost() && !group.getOutward().isEmpty();
                Address relay = new Address(outward ? group.getOutward() : group.getNodes(0), Address.RELAY);
                group.getNodesList().forEach(node -> relayByNode.put(node, relay));
            }
        }
        actor.onMessage(from, message);
    }

    @Override
    public void onIdle() {
        actor.onIdle();
        bundles.send();
    }

    private void send(Address to, Envelope message) {
        Address relay = null;
        // A subscription goes directly: it is rare, and a host would wait long for one that a dead relay had taken.
        FeedMessage feed = message.getFeed();
        if (message.hasRegion()
                || (message.hasFeed() && !feed.hasSubscribe() && !feed.getData().getDirect())) {
            Address host = isHost() ? env.self() : to;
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
                .setEnvelope(message.toByteString())
                .build();
        bundles.add(relay, parcel, snapshotOf(message));
    }

    private boolean isHost() {
        return env.self().slot() >= Address.FIRST_HOST;
    }

    private static long snapshotOf(Envelope message) {
        long snapshot = message.getRegion().getFrame().getSnapshot();
        for (FeedProgress progress : message.getFeed().getData().getThroughList()) {
            snapshot = Math.max(snapshot, progress.getSnapshot());
        }
        return snapshot;
    }

    private static Envelope open(Parcel parcel) {
        CodedInputStream in = parcel.getEnvelope().newCodedInput();
        in.enableAliasing(true);
        try {
            return Envelope.parseFrom(in);
        } catch (IOException e) {
            throw new IllegalStateException("A relay passed on a broken message from " + parcel.getFromNode(), e);
        }
    }
}
