package io.starling.cluster.sequencer;

import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.wire.NodeRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells which members have been silent for too long. Those that others wait for get less time. */
final class Silences {
    private final ClusterState state;
    private final Roster roster;
    private final Consensus consensus;

    /** The gateways, ledger nodes and relays. */
    private Set<String> awaited = Set.of();

    private long awaitedVersion = -1;

    Silences(ClusterState state, Roster roster, Consensus consensus) {
        this.state = state;
        this.roster = roster;
        this.consensus = consensus;
    }

    Set<String> overdue(long nowNanos) {
        Patience patience = roster.patience();
        long usualNanos = roster.majorityAgeNanos(nowNanos);
        // The shorter window keeps a leader that was cut off from removing the others one by one as they fall silent.
        if (usualNanos > patience.timeoutNanos() / 2) {
            return Set.of();
        }
        Set<String> overdue = new HashSet<>();
        Set<String> machines = new HashSet<>();
        state.members().forEach((name, member) -> {
            long silentNanos = roster.silentNanos(name, nowNanos);
            if (silentNanos > patience.timeoutNanos()
                    || (silentNanos - usualNanos > patience.centralTimeoutNanos()
                            && roster.of(name) != null
                            && awaited().contains(name))) {
                overdue.add(name);
                machines.add(member.getMachine());
            }
        });
        machines.forEach(machine -> overdue.addAll(allIfSilent(machine, 2 * patience.heartbeatNanos(), nowNanos)));
        return overdue;
    }

    /** A lost machine's nodes go together, or the work of the first would be given to the next. */
    private List<String> allIfSilent(String machine, long leastNanos, long nowNanos) {
        List<String> nodes = new ArrayList<>();
        for (NodeRecord member : state.members().values()) {
            if (member.getMachine().equals(machine)) {
                nodes.add(Spread.name(member));
            }
        }
        return nodes.stream().allMatch(node -> roster.silentNanos(node, nowNanos) > leastNanos) ? nodes : List.of();
    }

    private Set<String> awaited() {
        if (awaitedVersion != state.version()) {
            awaitedVersion = state.version();
            awaited = state.centralNodes(List.of());
            new Relays(state, consensus.voters(), roster.patience())
                    .all()
                    .forEach(group -> awaited.addAll(Relays.relaysOf(group)));
        }
        return awaited;
    }
}
