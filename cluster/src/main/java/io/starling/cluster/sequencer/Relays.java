package io.starling.cluster.sequencer;

import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Relay;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Divides the region nodes into groups, and chooses the nodes that relay for each: one for each direction.
 *
 * <p>A group has about as many hosts as there are groups, so that no node's messages for a cut grow faster than the
 * square root of the hosts. A node keeps its group for as long as it runs, so no join or loss disturbs another group.
 */
final class Relays {
    /** Up to here the messages are few enough, and are not worth two more hops. */
    private static final int MOST_DIRECT_HOSTS = 32;

    /** A ledger of this many nodes has a load whose bytes would cost a relay more than their messages cost the senders. */
    private static final int HEAVY_LEDGER_NODES = 12;

    private static final int MOST_DIRECT_HOSTS_IF_HEAVY = 128;
    private static final int SMALLEST_LIMIT = 12;

    private final Map<Integer, Relay> byGroup = new TreeMap<>();
    private final List<Relay> all;

    Relays(ClusterState state, List<String> voters, Patience patience) {
        Set<String> central = state.centralNodes(voters);
        // In a crowd, each hop through a relay would queue for a core again.
        if (!patience.crowded() && hosts(state, Set.of()) > MOST_DIRECT_HOSTS && !isHeavy(state, central)) {
            Map<String, Long> slowUntil = new HashMap<>();
            state.members()
                    .values()
                    .forEach(node -> slowUntil.merge(node.getMachine(), node.getSlowUntil(), Math::max));
            // A node that was ever slow goes last, and so do the others that share its cores.
            Comparator<NodeRecord> fitness = Comparator.comparing(NodeRecord::getDrain)
                    .thenComparingLong(node -> slowUntil.getOrDefault(node.getMachine(), 0L))
                    .thenComparingLong(NodeRecord::getSlowUntil)
                    .thenComparing(NodeRecord::getWaiting)
                    .thenComparing(node -> central.contains(Spread.name(node)))
                    .thenComparingInt(node -> -node.getHosts());
            state.members().values().stream()
                    .filter(node -> node.getHosts() > 0)
                    .collect(Collectors.groupingBy(NodeRecord::getRelayGroup))
                    .forEach((group, nodes) -> byGroup.put(group, choose(nodes, fitness)));
        }
        all = List.copyOf(byGroup.values());
    }

    private static boolean isHeavy(ClusterState state, Set<String> central) {
        return state.keepers().size() >= HEAVY_LEDGER_NODES && hosts(state, central) <= MOST_DIRECT_HOSTS_IF_HEAVY;
    }

    private static int hosts(ClusterState state, Set<String> except) {
        return state.members().values().stream()
                .filter(node -> !except.contains(Spread.name(node)))
                .mapToInt(NodeRecord::getHosts)
                .sum();
    }

    /** The nodes that relay for the group, towards its hosts and from them. */
    static List<String> relaysOf(Relay group) {
        return List.of(group.getNodes(0), group.getOutward());
    }

    private static Relay choose(List<NodeRecord> nodes, Comparator<NodeRecord> fitness) {
        NodeRecord inward = fittest(nodes, fitness, 0);
        Relay.Builder relay = Relay.newBuilder().addNodes(Spread.name(inward));
        nodes.stream().filter(node -> !node.equals(inward)).map(Spread::name).forEach(relay::addNodes);
        return relay.setOutward(Spread.name(fittest(nodes, fitness, 1))).build();
    }

    /**
     * Each direction prefers its own half of the machines, so the two seldom share one, and the loss of one moves only
     * that one. A node that has just joined displaces none that is as fit.
     */
    private static NodeRecord fittest(List<NodeRecord> nodes, Comparator<NodeRecord> fitness, int half) {
        return Collections.min(
                nodes,
                fitness.thenComparingInt(node -> (node.getMachine().hashCode() ^ half) & 1)
                        .thenComparingLong(NodeRecord::getAdmission));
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

    /** Whether the member passes on its group's traffic. */
    boolean isRelay(NodeRecord member) {
        return of(member).stream().anyMatch(group -> relaysOf(group).contains(Spread.name(member)));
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
