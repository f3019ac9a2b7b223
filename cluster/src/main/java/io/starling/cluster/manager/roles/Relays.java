package io.starling.cluster.manager.roles;

import static java.util.stream.Collectors.groupingBy;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Relay;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Divides the region nodes into groups, and chooses the node that relays for each.
 *
 * <p>There are one or two groups for each gateway and ledger node. So the messages of those nodes for each cut, and the
 * bytes of a relay, follow the load and not the size of the cluster. A node's group follows from its zone and its
 * machine, so no join or loss disturbs another group, and the twins of a group's regions are in others.
 */
public final class Relays {
    private static final int GROUPS_PER_CENTRAL_NODE = 2;
    /** For fewer nodes, a relay saves less than its two hops cost. */
    private static final int LEAST_GROUP = 4;

    private final List<Relay> all = new ArrayList<>();
    private final Map<String, Relay> byNode = new HashMap<>();
    private final Map<String, String> groupByNode = new HashMap<>();

    /** A node relays for as many groups as it has threads for regions. */
    private final Map<String, Integer> groupsByRelay = new HashMap<>();

    public Relays(Configuration configuration) {
        List<NodeRecord> nodes = configuration.members().stream()
                .filter(node -> node.getHosts() > 0 && !isCentral(node, configuration))
                .toList();
        long listed = configuration.gateways().stream()
                .filter(node -> node.getDuty() == NodeRecord.Duty.LISTED)
                .count();
        int central = configuration.ledgerNodes() + (int) Math.max(Gateways.LEAST, listed);
        int zones = Math.max(1, Spread.count(configuration.recentMembers(), NodeRecord::getZone));
        // A power of two, of numbers that a fault does not change, so that the groups seldom do.
        int groupsPerZone = Integer.highestOneBit(Math.max(1, GROUPS_PER_CENTRAL_NODE * central / zones));
        Map<String, List<NodeRecord>> groups = new TreeMap<>();
        for (NodeRecord node : nodes) {
            groups.computeIfAbsent(
                            node.getZone() + "/" + hash(node.getMachine()) % groupsPerZone, key -> new ArrayList<>())
                    .add(node);
        }
        groups.values().removeIf(members -> members.size() < LEAST_GROUP);
        Map<String, List<NodeRecord>> byZone = nodes.stream().collect(groupingBy(NodeRecord::getZone));
        // Twins are in different zones if there are several, so there any node of the zone may relay.
        groups.forEach((group, members) -> add(
                group, members, zones > 1 ? byZone.getOrDefault(members.get(0).getZone(), members) : members));
    }

    public static boolean isCentral(NodeRecord node, Configuration configuration) {
        return Configuration.isGateway(node) || configuration.keepers().contains(Configuration.name(node));
    }

    public List<Relay> all() {
        return all;
    }

    /** The node's own group, if it has one. */
    public List<Relay> of(String node) {
        Relay group = byNode.get(node);
        return group == null ? List.of() : List.of(group);
    }

    /** The node that relays for this one, or else this one. */
    public String relayOf(String node) {
        Relay group = byNode.get(node);
        return group == null ? node : group.getRelay();
    }

    /** Names the nodes that fall silent together with this one's relay. */
    public String groupOf(String node) {
        return groupByNode.getOrDefault(node, node);
    }

    /** A slow node is reached directly, so that its group does not wait for it. Its link to the relay may be the cause. */
    private void add(String group, List<NodeRecord> members, List<NodeRecord> candidates) {
        Set<String> own = Set.copyOf(Spread.names(members));
        NodeRecord relay = Collections.min(
                candidates,
                Comparator.<NodeRecord, Boolean>comparing(node -> !Spread.isFit(node))
                        .thenComparing(
                                node -> groupsByRelay.getOrDefault(Configuration.name(node), 0) >= node.getHosts())
                        .thenComparing(Spread.LARGEST)
                        .thenComparing(Spread.among(own))
                        .thenComparing(node -> groupsByRelay.getOrDefault(Configuration.name(node), 0))
                        .thenComparingLong(NodeRecord::getAdmission));
        groupsByRelay.merge(Configuration.name(relay), 1, Integer::sum);
        Relay.Builder made = Relay.newBuilder().setRelay(Configuration.name(relay));
        members.stream()
                .filter(node -> node.getHealth() != NodeRecord.Health.SLOW)
                .forEach(node -> made.addNodes(Configuration.name(node)));
        Relay built = made.build();
        all.add(built);
        built.getNodesList().forEach(node -> byNode.put(node, built));
        own.forEach(node -> groupByNode.put(node, group));
    }

    private static int hash(String machine) {
        return (int) ((machine.hashCode() * 0x9E3779B97F4A7C15L) >>> 40);
    }
}
