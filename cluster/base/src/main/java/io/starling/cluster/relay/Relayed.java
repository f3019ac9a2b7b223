package io.starling.cluster.relay;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Envelopes;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.Spawner;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.Relay;
import io.starling.cluster.wire.RelayNote;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a ledger, a query gateway or a region host, so that what it sends for each cut goes through the host's relay. A
 * relay that fails is like a broken link: messages are lost, their senders hear of it, and none arrives twice or out
 * of order.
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

    /** The first stop of what was last sent to each receiver that may have a relay. */
    private final Map<Address, Address> firstStops = new LinkedHashMap<>();
    /** The backlogs at the relays, where they leave no room. */
    private final Map<Way, Long> full = new HashMap<>();

    private final Set<Address> wantRoom = new LinkedHashSet<>();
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
        if (message.getBundle().hasNote()) {
            onNote(from, message.getBundle().getNote(), Bundles.precedenceOf(message.getBundle()));
        } else if (message.hasBundle()) {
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
    public void onRoom(Address to) {
        if (to.slot() == Address.RELAY) {
            List.copyOf(wantRoom).stream()
                    .filter(other -> firstStop(other).equals(to))
                    .forEach(this::offerRoom);
        } else {
            actor.onRoom(to);
        }
    }

    @Override
    public void onLoss(Address to) {
        if (to.slot() == Address.RELAY) {
            lose(other -> to.equals(firstStops.get(other)));
        } else {
            actor.onLoss(to);
        }
    }

    private void onNote(Address relay, RelayNote note, Traffic precedence) {
        if (note.getTo().isEmpty()) {
            onLoss(relay);
            return;
        }
        Address to = parcels.addressOf(note.getTo());
        if (!relay.equals(firstStops.get(to))) {
            return;
        }
        switch (note.getKind()) {
            case FULL -> full.put(new Way(to, precedence), note.getBacklogBytes());
            case ROOM -> {
                full.remove(new Way(to, precedence));
                offerRoom(to);
            }
            default -> lose(to);
        }
    }

    private void lose(Predicate<Address> which) {
        firstStops.keySet().stream().filter(which).toList().forEach(this::lose);
    }

    private void lose(Address to) {
        full.keySet().removeIf(way -> way.to().equals(to));
        if (!firstStop(to).equals(firstStops.get(to))) {
            firstStops.remove(to);
        }
        actor.onLoss(to);
        offerRoom(to);
    }

    private void offerRoom(Address to) {
        if (wantRoom.remove(to)) {
            actor.onRoom(to);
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
            // What takes the new way may overtake what is on the old one, which is then dropped.
            lose(to -> !firstStop(to).equals(firstStops.get(to)));
        }
        arrivals.forgetSilent(env.nanos());
    }

    /** What a host tells a ledger node is rare, and should not wait for the group's next bundle. */
    private boolean mayRelay(Address to) {
        return env.self().isHost() ? to.isQueries() : to.isHost();
    }

    /** The relay on the way there, or else the receiver itself. */
    private Address firstStop(Address to) {
        return mayRelay(to) ? relayByNode.getOrDefault((to.isHost() ? to : env.self()).node(), to) : to;
    }

    private void route(Address to, Envelope plain, Traffic traffic) {
        if (!mayRelay(to)) {
            env.send(to, plain, traffic);
            return;
        }
        Envelope message = plain.toBuilder()
                .setOrder(Arrivals.orderOf(++sent, traffic))
                .setIncarnation(env.incarnation())
                .build();
        Address stop = firstStop(to);
        firstStops.put(to, stop);
        if (stop.equals(to)) {
            env.send(to, message, traffic);
        } else {
            long snapshot = traffic.precedence() == Traffic.LIVE ? snapshotOf(message) : 0;
            bundles.add(new Way(stop, traffic), parcels.labelOf(env.self()), parcels.labelOf(to), message, snapshot);
        }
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
        public void send(Address to, Envelope message, Traffic traffic) {
            route(to, message, traffic);
        }

        @Override
        public long backlog(Address to, Traffic traffic) {
            Address stop = firstStop(to);
            return bundles.bytes(new Way(stop, traffic))
                    + super.backlog(stop, traffic)
                    + full.getOrDefault(new Way(to, traffic), 0L);
        }

        /** What waits for this turn's bundle does not count, or a round would leave in many. */
        @Override
        public boolean hasRoom(Address to, Traffic traffic) {
            Address stop = firstStop(to);
            if (stop.equals(to)) {
                return super.hasRoom(to, traffic);
            }
            boolean room = !full.containsKey(new Way(to, traffic)) && super.hasRoom(stop, traffic);
            if (!room) {
                wantRoom.add(to);
                firstStops.put(to, stop);
            }
            return room;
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
