package io.starling.cluster.sequencer;

import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Relay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Divides the region nodes into groups, and chooses the node that relays for each.
 *
 * <p>A group has about as many hosts as there are groups, so that no node's messages for a cut grow faster than the
 * square root of the hosts. A node keeps its group for as long as it runs, so no join or loss disturbs another group.
 */
final class Relays {
    /** Up to here the messages are few enough, and are not worth two more hops. */
    private static final int MOST_DIRECT_HOSTS = 32;

    private static final int SMALLEST_LIMIT = 12;

    private final Map<Integer, Relay> byGroup = new TreeMap<>();
    private final List<Relay> all;

    Relays(ClusterState state, List<String> voters, Patience patience) {
        // In a crowd, each hop through a relay would queue for a core again.
        if (!patience.crowded()
                && state.members().values().stream()
                                .mapToInt(NodeRecord::getHosts)
                                .sum()
                        > MOST_DIRECT_HOSTS) {
            Set<String> central = state.centralNodes(voters);
            Map<Integer, List<NodeRecord>> groups = new TreeMap<>();
            state.members().values().stream()
                    .filter(node -> node.getHosts() > 0)
                    // A node that was ever slow goes last, and one that has just joined displaces none of its size.
                    .sorted(Comparator.comparing(NodeRecord::getDrain)
                            .thenComparingLong(NodeRecord::getSlowUntil)
                            .thenComparing(NodeRecord::getWaiting)
                            .thenComparing(node -> central.contains(Spread.name(node)))
                            .thenComparingInt(node -> -node.getHosts())
                            .thenComparingLong(NodeRecord::getAdmission))
                    .forEach(node -> groups.computeIfAbsent(node.getRelayGroup(), group -> new ArrayList<>())
                            .add(node));
            groups.forEach((group, nodes) -> byGroup.put(
                    group, Relay.newBuilder().addAllNodes(Spread.names(nodes)).build()));
        }
        all = List.copyOf(byGroup.values());
    }

    /** Gives a group to each region node that the change admits. */
    static void admit(ClusterState state, Reconfiguration.Builder change) {
        if (change.getJoinedCount() == 0) {
            return;
        }
        var sizes = new Sizes();
        state.members().values().forEach(sizes::add);
        for (NodeRecord.Builder node : change.getJoinedBuilderList()) {
            if (node.getHosts() > 0 && node.getRelayGroup() == 0) {
                sizes.add(node.setRelayGroup(sizes.groupFor(node.build())).build());
            }
        }
    }

    List<Relay> all() {
        return all;
    }

    /** The member's own group, if it has one that is in use. */
    List<Relay> of(NodeRecord member) {
        Relay group = byGroup.get(member.getRelayGroup());
        return group == null ? List.of() : List.of(group);
    }

    private static final class Sizes {
        private final Map<Integer, Integer> hostsByGroup = new HashMap<>();
        private final Map<String, Set<Integer>> groupsByMachine = new HashMap<>();
        private final Map<String, Set<Integer>> groupsByZone = new HashMap<>();
        private int hosts;
        private int lastGroup;

        void add(NodeRecord node) {
            int group = node.getRelayGroup();
            if (group != 0) {
                hostsByGroup.merge(group, node.getHosts(), Integer::sum);
                groupsByMachine
                        .computeIfAbsent(node.getMachine(), key -> new HashSet<>())
                        .add(group);
                groupsByZone
                        .computeIfAbsent(node.getZone(), key -> new HashSet<>())
                        .add(group);
                hosts += node.getHosts();
                lastGroup = Math.max(lastGroup, group);
            }
        }

        /** A machine stays together if it can, and no group spans zones, so that few relays fail together. */
        int groupFor(NodeRecord node) {
            double limit = Math.max(SMALLEST_LIMIT, Math.sqrt(hosts));
            int ofMachine = smallest(groupsByMachine.getOrDefault(node.getMachine(), Set.of()), 1.5 * limit);
            int group =
                    ofMachine != 0 ? ofMachine : smallest(groupsByZone.getOrDefault(node.getZone(), Set.of()), limit);
            return group != 0 ? group : lastGroup + 1;
        }

        /** Returns 0 if all are full. */
        private int smallest(Set<Integer> groups, double limit) {
            return groups.stream()
                    .filter(group -> hostsByGroup.getOrDefault(group, 0) < limit)
                    .min(Comparator.<Integer>comparingInt(group -> hostsByGroup.getOrDefault(group, 0))
                            .thenComparingInt(group -> group))
                    .orElse(0);
        }
    }
}
