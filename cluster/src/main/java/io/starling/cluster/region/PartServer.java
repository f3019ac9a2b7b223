package io.starling.cluster.region;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.RegionMessage;
import io.starling.index.results.PartialSink;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves the gateways from one host's regions: it starts their parts, settles the regions and sends the results. */
final class PartServer implements PartialSink {
    /** Keeps a turn to a few milliseconds, so that a flood of new queries does not delay the next snapshot. */
    private static final int INSTALLS_PER_TURN = 400;

    /** A region that is loading may be a lost one, whose queries have further to go than any that wait here. */
    private static final int INSTALLS_WHILE_LOADING = 60;
    /** A new host's code is not compiled yet, so its turns start small and grow with the parts that it has started. */
    private static final int FIRST_INSTALLS_PER_TURN = 16;

    private static final int INSTALLS_TO_GROW = 16;
    /** Paces a large first result to what a subscriber can read. */
    private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final Env env;
    private final Long2ObjectMap<HostedRegion> regions;
    private final Map<String, GatewaySession> sessions = new LinkedHashMap<>();
    private final List<@Nullable GatewaySession> bySlot = new ArrayList<>();
    private List<Peer> gateways = List.of();
    private long snapshot;
    private long installed;
    private boolean gatherScheduled;
    private boolean gatherDue;

    PartServer(Env env, Long2ObjectMap<HostedRegion> regions) {
        this.env = env;
        this.regions = regions;
    }

    long snapshot() {
        return snapshot;
    }

    void onGateways(List<Peer> members) {
        gateways = members;
        closeIf(session -> !members.contains(session.gateway));
    }

    void closeAbandoned() {
        closeIf(GatewaySession::abandoned);
    }

    void onRegionClosed(HostedRegion region) {
        sessions.values().forEach(session -> session.onRegionClosed(region));
    }

    void onMessage(Address from, RegionMessage message) {
        if (!message.hasOrders() || message.getOrders().getHostIncarnation() != env.incarnation()) {
            return;
        }
        GatewaySession session = sessions.get(from.node());
        if (session == null
                || session.id != message.getSession()
                || session.gateway.getIncarnation() != message.getGatewayIncarnation()) {
            session = open(from, message);
        }
        if (session != null && !session.onOrders(message.getNumber(), message.getOrders())) {
            close(session);
            refuse(from, message, "a message to the host was lost");
        }
    }

    /** Settles a region while its new rows are in the cache. The others follow at once, and then {@link #onSnapshot}. */
    void onReached(HostedRegion region, long next) {
        moveTo(next);
        region.settle(snapshot, this);
    }

    /** Every ready region has been settled at the snapshot. */
    void onSnapshot(long next) {
        moveTo(next);
        for (GatewaySession session : sessions.values()) {
            session.flush(snapshot, true);
        }
    }

    /** Between snapshots, answers new parts and goes on with large results. */
    void serve() {
        install();
        for (HostedRegion region : regions.values()) {
            if (region.hasNewParts() || (gatherDue && region.gathering())) {
                region.settle(snapshot, this);
            }
            if (!gatherScheduled && region.gathering()) {
                gatherScheduled = true;
                env.schedule(GATHER_NANOS, () -> {
                    gatherScheduled = false;
                    gatherDue = true;
                });
            }
        }
        gatherDue = false;
        boolean unfinished = false;
        for (GatewaySession session : sessions.values()) {
            session.flush(snapshot, false);
            unfinished |= session.hasDueInstalls(snapshot);
        }
        if (unfinished) {
            env.execute(() -> {}); // Asks for another turn, after the messages that have come meanwhile.
        }
    }

    @Override
    public void partial(long tag, int count, double lastMeters, boolean complete, byte[] change, int at, int length) {
        Objects.requireNonNull(bySlot.get(GatewaySession.slotOf(tag)))
                .add(snapshot, tag, count, lastMeters, complete, change, at, length);
    }

    private void moveTo(long next) {
        if (snapshot != next) {
            snapshot = next;
            install();
        }
    }

    private void install() {
        int limit = INSTALLS_PER_TURN;
        for (HostedRegion region : regions.values()) {
            limit = region.isReady() ? limit : INSTALLS_WHILE_LOADING;
        }
        int most = (int) Math.min(limit, FIRST_INSTALLS_PER_TURN + installed / INSTALLS_TO_GROW);
        for (GatewaySession session : sessions.values()) {
            installed += session.install(snapshot, 1 + most / sessions.size(), regions);
        }
    }

    private @Nullable GatewaySession open(Address from, RegionMessage message) {
        Peer gateway = Peer.newBuilder()
                .setNode(from.node())
                .setIncarnation(message.getGatewayIncarnation())
                .build();
        if (!gateways.contains(gateway)) {
            refuse(from, message, "the host does not know this gateway as a member");
            return null;
        }
        if (message.getNumber() != 1) {
            refuse(from, message, "the host has no such session");
            return null;
        }
        GatewaySession earlier = sessions.get(from.node());
        if (earlier != null) {
            close(earlier);
        }
        if (!bySlot.contains(null)) {
            bySlot.add(null);
        }
        GatewaySession session = new GatewaySession(env, from, gateway, message.getSession(), bySlot.indexOf(null));
        bySlot.set(session.slot, session);
        sessions.put(from.node(), session);
        return session;
    }

    private void closeIf(Predicate<GatewaySession> test) {
        sessions.values().stream().filter(test).toList().forEach(this::close);
    }

    private void close(GatewaySession session) {
        session.close();
        sessions.remove(session.gateway.getNode());
        bySlot.set(session.slot, null);
    }

    private void refuse(Address to, RegionMessage message, String reason) {
        RegionMessage refusal = message.toBuilder().setRefusal(reason).build();
        env.send(to, Envelope.newBuilder().setRegion(refusal).build());
    }
}
