package io.starling.cluster.sequencer;

import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.ShardRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Works out up to which snapshot all writes that reached gateways have had their outcome.
 *
 * <p>Each gateway vouches for its own writes. One that was removed, has restarted or stands by no longer does, and its writes may
 * still wait in a log. So nothing more counts as settled until each primary knows that the gateway is gone, and all
 * that it had appended by then is committed or void.
 */
final class Settlement {
    private static final long UNKNOWN = -1;

    private final ClusterState state;
    private final Roster roster;
    private final Map<Integer, Fence> fences = new TreeMap<>();
    private List<Peer> gateways = List.of();

    /** A new leader cannot tell which gateways the one before it had just removed. */
    Settlement(ClusterState state, Roster roster) {
        this.state = state;
        this.roster = roster;
        fence();
        onReconfigured();
    }

    void onReconfigured() {
        List<Peer> next = Views.gateways(state);
        if (!next.containsAll(gateways)) {
            fence();
        }
        gateways = next;
    }

    /** Returns 0 while nothing can be said. */
    long settled() {
        fences.entrySet().removeIf(fence -> passed(state.shards().get(fence.getKey()), fence.getValue()));
        long settled = fences.isEmpty() ? state.snapshot() : 0;
        for (Peer gateway : gateways) {
            Presence presence = roster.of(gateway.getNode());
            settled = Math.min(settled, presence == null ? 0 : presence.writes.getSettled());
        }
        return settled;
    }

    List<Peer> gateways() {
        return gateways;
    }

    boolean shedding() {
        return anyGateway(presence -> presence.writes.getShedding());
    }

    boolean watched() {
        return anyGateway(presence -> presence.vitals.getGateway().getStreams() > 0);
    }

    private boolean anyGateway(Predicate<Presence> test) {
        return gateways.stream()
                .map(gateway -> roster.of(gateway.getNode()))
                .anyMatch(presence -> presence != null && test.test(presence));
    }

    private void fence() {
        state.shards()
                .forEach(shard -> fences.put(
                        shard.getNumber(),
                        new Fence(state.version(), shard.getShard().getEpoch())));
    }

    private boolean passed(ShardRecord shard, Fence fence) {
        if (shard.getShard().getEpoch() != fence.epoch) {
            return true;
        }
        Peer primary = shard.getShard().getPrimary();
        Presence presence = state.isMember(primary) ? roster.of(primary.getNode()) : null;
        if (fence.appended == UNKNOWN
                && presence != null
                && presence.ledger != null
                && presence.ledger.getView() >= fence.view) {
            fence.appended = presence.copy(shard.getNumber()).getAppended();
        }
        return fence.appended != UNKNOWN && shard.getCut().getLength() >= fence.appended;
    }

    private static final class Fence {
        final long view;
        final long epoch;
        long appended = UNKNOWN;

        Fence(long view, long epoch) {
            this.view = view;
            this.epoch = epoch;
        }
    }
}
