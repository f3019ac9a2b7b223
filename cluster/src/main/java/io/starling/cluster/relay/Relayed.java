package io.starling.cluster.relay;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Platform;
import io.starling.cluster.wire.Bundle;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.Parcel;
import io.starling.cluster.wire.Relay;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * Wraps a ledger, a query gateway or a region host, so that what it sends for each cut goes through the host's relay.
 *
 * <p>When a group gets a new relay, the last parcels are sent again through that, and receivers drop those that they
 * have. Feeds and region sessions both number their messages, and start anew if some are still missing.
 */
public final class Relayed<A extends Actor> implements Actor {
    private final Env env;
    private final A actor;
    private final Bundles bundles;
    private final SentParcels sent = new SentParcels();
    private final Arrivals arrivals = new Arrivals();
    private Map<String, Address> relayByNode = Map.of();
    private List<Relay> groups = List.of();
    private long parcels;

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
            deliver(message.getBundle(), env.nanos());
            return;
        }
        if (message.hasView() && !message.getView().getRelaysList().equals(groups)) {
            onGroups(message.getView().getRelaysList());
        }
        actor.onMessage(from, message);
    }

    @Override
    public void onIdle() {
        actor.onIdle();
        bundles.send();
        sent.trim(env.nanos());
    }

    private void deliver(Bundle bundle, long nowNanos) {
        for (Parcel parcel : bundle.getParcelsList()) {
            var sender = new Address(parcel.getFromNode(), parcel.getFromSlot());
            if (!parcel.getRepeats().isEmpty()) {
                deliver(open(Bundle.parser(), parcel.getRepeats(), parcel), nowNanos);
            } else if (arrivals.isNew(sender, parcel, nowNanos)) {
                actor.onMessage(sender, open(Envelope.parser(), parcel.getEnvelope(), parcel));
            }
        }
    }

    private void onGroups(List<Relay> next) {
        Map<String, Address> before = relayByNode;
        groups = next;
        relayByNode = new HashMap<>();
        for (Relay group : groups) {
            boolean outward = isHost() && !group.getOutward().isEmpty();
            Address relay = new Address(outward ? group.getOutward() : group.getNodes(0), Address.RELAY);
            group.getNodesList().forEach(node -> relayByNode.put(node, relay));
        }
        // A host that is missing from a list of groups has been removed.
        Set<String> rerouted = new HashSet<>(groups.isEmpty() ? before.keySet() : relayByNode.keySet());
        rerouted.removeIf(host -> Objects.equals(before.get(host), relayByNode.get(host)));
        if (!rerouted.isEmpty()) {
            sent.repeat(rerouted, relayByNode, bundles);
            bundles.send(); // A message that now goes directly must not overtake them.
        }
        arrivals.forgetSilent(env.nanos());
    }

    private void send(Address to, Envelope message) {
        String host = (isHost() ? env.self() : to).node();
        Address relay = null;
        // A subscription or its amendment goes directly: it is rare, and a host would wait long for one that a dead
        // relay had taken.
        FeedMessage feed = message.getFeed();
        if (message.hasRegion()
                || (message.hasFeed()
                        && !feed.hasSubscribe()
                        && !feed.hasAmendment()
                        && !feed.getData().getDirect())) {
            relay = relayByNode.get(host);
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
                .setNumber(++parcels)
                .setIncarnation(env.incarnation())
                .build();
        long snapshot = snapshotOf(message);
        bundles.add(relay, parcel, snapshot);
        sent.add(parcel, host, snapshot, env.nanos());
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

    private static <T> T open(Parser<T> parser, ByteString bytes, Parcel parcel) {
        CodedInputStream in = bytes.newCodedInput();
        in.enableAliasing(true);
        try {
            return parser.parseFrom(in);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A relay passed on a broken message from " + parcel.getFromNode(), e);
        }
    }
}
