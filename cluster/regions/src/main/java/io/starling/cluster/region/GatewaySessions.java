package io.starling.cluster.region;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.parts.Session;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.RegionMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A host's sessions, one at most for each actor of a gateway. It gives each result to the session that its tag names. */
final class GatewaySessions {
    private static final long MOST_SILENT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int WEIGHT_OF_LATE_SILENCE = 5;
    private static final long MOST_UNHEARD_BYTES = 32L << 20;
    private static final int HEAP_PARTS_FOR_QUERIES = 4;
    private static final int HEAP_PARTS_FOR_UNHEARD = 8;
    private static final int HEAP_PARTS_FOR_WINDOW = 64;

    /** More than a gateway leaves unconfirmed. */
    private static final long LEAST_WINDOW_BYTES = 2 << 20;

    /** The session that was opened last. An ended one must not be opened again, since its numbers would clash. */
    private record Opened(long incarnation, long id) {}

    final QueryRoom room;

    private final Env env;
    private final long windowBytes;
    private final long mostUnheardInAllBytes;
    private final Map<Address, GatewaySession> byPeer = new LinkedHashMap<>();
    private final Map<Address, Opened> opened = new HashMap<>();
    private final List<@Nullable GatewaySession> byNumber = new ArrayList<>();
    private List<Peer> members = List.of();
    private long chargedBytes;

    GatewaySessions(Env env, long heapBytes) {
        this.env = env;
        room = new QueryRoom(env.room(), heapBytes / HEAP_PARTS_FOR_QUERIES);
        windowBytes = Math.max(LEAST_WINDOW_BYTES, Math.min(MOST_UNHEARD_BYTES / 4, heapBytes / HEAP_PARTS_FOR_WINDOW));
        mostUnheardInAllBytes = Math.max(MOST_UNHEARD_BYTES, heapBytes / HEAP_PARTS_FOR_UNHEARD);
    }

    Collection<GatewaySession> all() {
        return byPeer.values();
    }

    GatewaySession of(long tag) {
        return Objects.requireNonNull(byNumber.get(GatewaySession.numberOf(tag)));
    }

    void onGateways(List<Peer> gateways) {
        members = gateways;
        closeIf(each -> !members.contains(each.gateway));
    }

    /**
     * Called at each of the host's reports. Ends the sessions that their gateway has forgotten. A gateway whose frames
     * are late keeps asking for them if it lives, and to merge them for long costs more than to start its parts again.
     */
    void closeAbandoned() {
        all().forEach(each -> each.silentTicks += each.frame.isLate() ? WEIGHT_OF_LATE_SILENCE : 1);
        closeIf(each -> each.silentTicks * RegionHost.REPORT_NANOS > MOST_SILENT_NANOS);
    }

    /** Charges the node for what the sessions keep, and ends the one that is furthest behind if that is too much. */
    void closeIfBacklogged() {
        long bytes = 0;
        long heapBytes = 0;
        for (GatewaySession each : all()) {
            bytes += each.frame.bytes();
            heapBytes += each.frame.heapBytes();
        }
        if (heapBytes != chargedBytes) {
            env.room().charge(heapBytes - chargedBytes);
            chargedBytes = heapBytes;
        }
        if (bytes > mostUnheardInAllBytes) {
            closeIf(Collections.max(all(), Comparator.comparingLong(each -> each.frame.bytes()))::equals);
        }
    }

    void onMessage(Address from, RegionMessage message, long snapshot) {
        if (!message.hasOrders() || message.getOrders().getHostIncarnation() != env.incarnation()) {
            return;
        }
        GatewaySession known = byPeer.get(from);
        if (known == null || !known.session.owns(message)) {
            known = open(from, message, snapshot);
        }
        if (known != null) {
            known.onMessage(message);
        }
    }

    void onResults(Results.Parcel results) {
        Objects.requireNonNull(byNumber.get(results.session)).onResults(results);
    }

    private @Nullable GatewaySession open(Address from, RegionMessage message, long snapshot) {
        Peer gateway = Peer.newBuilder()
                .setNode(from.node())
                .setIncarnation(message.getGatewayIncarnation())
                .build();
        if (!members.contains(gateway)) {
            return null; // If the view is only late, the gateway will send again.
        }
        Opened last = opened.get(from);
        if (last != null && last.incarnation == gateway.getIncarnation() && last.id >= message.getSession()) {
            RegionMessage.Builder refusal = message.toBuilder().setRefusal("the host has ended the session");
            env.send(from, Envelope.newBuilder().setRegion(refusal).build());
            return null;
        }
        opened.put(from, new Opened(gateway.getIncarnation(), message.getSession()));
        closeIf(each -> each.session.peer().equals(from));
        if (!byNumber.contains(null)) {
            byNumber.add(null);
        }
        var session = new Session(env, from, gateway.getIncarnation(), message.getSession());
        var fresh = new GatewaySession(gateway, session, byNumber.indexOf(null), room, windowBytes, snapshot);
        byNumber.set(fresh.number, fresh);
        byPeer.put(from, fresh);
        return fresh;
    }

    private void closeIf(Predicate<GatewaySession> test) {
        for (GatewaySession each : all().stream().filter(test).toList()) {
            each.close();
            byPeer.remove(each.session.peer());
            byNumber.set(each.number, null);
        }
    }
}
