package io.starling.cluster.sequencer;

import io.starling.cluster.wire.NodeRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** How far the gateways or the ledger nodes grow in number. */
final class Growth {
    private Growth() {}

    /** From 0 to 1: how much of their time goes on the mere number of hosts, which more of them would only multiply. */
    static double crowding(ClusterState state) {
        return Math.min(1, state.members().size() / 1000.0);
    }

    /**
     * The next larger number. Where they own no regions, each kind gets a quarter of the nodes at most, or an overload
     * would leave too few for the regions.
     *
     * @param present the nodes that have the role now
     */
    static int next(int count, List<NodeRecord> present, List<String> voters, ClusterState state) {
        int members = state.members().size();
        int more = (count + 1) / 2;
        if (members >= Regions.MEMBERS_TO_SPECIALIZE) {
            more = Math.min(more, Math.min(spare(present, voters, state), members / 4 - count));
        }
        return count + Math.max(0, more);
    }

    /**
     * All of a kind get equal work, so it takes on no node that is smaller than those it has. They are spread over the
     * zones, so it grows only as far as each zone has such nodes without a role, and one more to replace a lost one.
     */
    private static int spare(Collection<NodeRecord> present, List<String> voters, ClusterState state) {
        Set<String> central = state.centralNodes(voters);
        int smallest = present.stream().mapToInt(NodeRecord::getHosts).min().orElse(0);
        Map<String, Integer> byZone = new HashMap<>();
        present.forEach(node -> byZone.put(node.getZone(), 0));
        state.members().values().stream()
                .filter(node -> node.getHosts() >= smallest && !central.contains(Spread.name(node)))
                .filter(node -> !state.isResting(node))
                .forEach(node -> byZone.computeIfPresent(node.getZone(), (zone, count) -> count + 1));
        return byZone.isEmpty() ? 0 : byZone.size() * (Collections.min(byZone.values()) - 1);
    }
}
