package io.starling.cluster.manager.roles;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Relay;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Divides the region nodes into groups, and chooses the node that relays for each.
 *
 * <p>There are one or two groups for each gateway and ledger node. So the messages of those nodes for each cut, and the
 * bytes of a relay, follow the load and not the size of the cluster. A node's group follows from its zone and its name,
 * so no join or loss disturbs another group, and the twins of a group's regions are in others.
 */
public final class Relays {
    private static final int GROUPS_PER_CENTRAL_NODE = 2;
    /** For fewer nodes, a relay saves less than its two hops cost. */
    private static final int LEAST_GROUP = 4;

    private final List<Relay> all = new ArrayList<>();
    private final Map<String, Relay> byNode = new HashMap<>();
    private final Map<String, String> groupByNode = new HashMap<>();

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
            int hash = (int) ((Configuration.name(node).hashCode() * 0x9E3779B97F4A7C15L) >>> 40);
            groups.computeIfAbsent(node.getZone() + "/" + hash % groupsPerZone, key -> new ArrayList<>())
                    .add(node);
        }
        groups.forEach((group, members) -> {
            if (members.size() >= LEAST_GROUP) {
                add(group, members);
            }
        });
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

    /** Names the nodes that fall silent together with this one's relay. */
    public String groupOf(String node) {
        return groupByNode.getOrDefault(node, node);
    }

    private void add(String group, List<NodeRecord> members) {
        NodeRecord relay = Collections.min(
                members,
                Comparator.<NodeRecord, Boolean>comparing(node -> !Spread.isFit(node))
                        .thenComparing(Spread.LARGEST)
                        .thenComparingLong(NodeRecord::getAdmission));
        Relay made = Relay.newBuilder()
                .setRelay(Configuration.name(relay))
                .addAllNodes(Spread.names(members))
                .build();
        all.add(made);
        for (String node : made.getNodesList()) {
            byNode.put(node, made);
            groupByNode.put(node, group);
        }
    }
}
