package io.starling.cluster.manager.roles;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Relay;
import io.starling.cluster.wire.RelayChoices;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Divides the region nodes into groups, and chooses the node that relays for each.
 *
 * <p>There are one or two groups for each gateway and ledger node. So the messages of those nodes for each cut, and the
 * bytes of a relay, follow the load and not the size of the cluster. A node's group follows from its zone and its
 * machine, so no join or loss disturbs another group, and the twins of a group's regions are in others.
 *
 * <p>A relay handles the messages of a whole group, which a small node may have no time for. So a large node is chosen
 * first, even if it has another role.
 */
public final class Relays {
    public static final int GROUPS_PER_CENTRAL_NODE = 2;
    /** For fewer nodes, a relay saves less than its two hops cost. */
    private static final int LEAST_GROUP = 4;

    /** The others could not hold the twins of a larger group, so one link to its relay would cut a gateway off from both. */
    private static final double MOST_HOSTS_IN_A_GROUP = 0.75;

    private final Configuration configuration;
    private final Comparator<NodeRecord> ablestFirst;
    private final List<Group> groups;
    private final Map<String, String> relayByGroup;
    private final List<Relay> all = new ArrayList<>();
    private final Map<String, Relay> byNode = new HashMap<>();
    private final Map<String, String> groupByNode = new HashMap<>();

    /** Its candidates are the nodes that may relay for it. */
    private record Group(String name, List<NodeRecord> members, List<NodeRecord> candidates, boolean sharesRelay) {}

    /** A group keeps its relay while that is fit, since a change loses the messages that are on their way. */
    public Relays(Configuration configuration) {
        this.configuration = configuration;
        ablestFirst = Spread.LARGEST.thenComparing(node -> isCentral(node, configuration));
        groups = divide(configuration);
        relayByGroup = choose(Spread::isFit);
        groups.forEach(this::add);
    }

    /** Records the choices. In calm times groups also move off the leader, and to larger nodes. */
    public void plan(Reconfiguration.Builder change, Situation situation) {
        Map<String, String> next = situation.calm() ? improve(situation.leader()) : relayByGroup;
        if (!next.equals(configuration.relayByGroup())) {
            change.setRelays(RelayChoices.newBuilder().putAllRelayByGroup(next));
        }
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

    private static List<Group> divide(Configuration configuration) {
        List<NodeRecord> nodes = configuration.members().stream()
                .filter(node -> node.getHosts() > 0 && !isCentral(node, configuration))
                .toList();
        long listed = configuration.gateways().stream()
                .filter(node -> node.getDuty() == NodeRecord.Duty.LISTED)
                .count();
        int central = configuration.ledgerNodes() + (int) Math.max(Gateways.LEAST, listed);
        int zones = Math.max(1, Spread.count(configuration.recentMembers(), NodeRecord::getZone));
        // A power of two, of numbers that a fault does not change, so that the groups seldom do.
        int perZone = Integer.highestOneBit(Math.max(1, GROUPS_PER_CENTRAL_NODE * central / zones));
        List<NodeRecord> others = configuration.members().stream()
                .filter(node -> node.getHosts() > 0 && isCentral(node, configuration))
                .toList();
        Map<String, List<NodeRecord>> byZone =
                Stream.concat(nodes.stream(), others.stream()).collect(groupingBy(NodeRecord::getZone));
        double mostHosts = MOST_HOSTS_IN_A_GROUP * hostsOf(configuration.members());
        List<Group> groups = new ArrayList<>();
        nodes.stream()
                .collect(groupingBy(
                        node -> node.getZone() + "/" + hash(node.getMachine()) % perZone, TreeMap::new, toList()))
                .forEach((name, members) -> {
                    // Twins are in different zones if there are several, so there any node of the zone may relay.
                    List<NodeRecord> candidates = zones > 1
                            ? byZone.getOrDefault(members.get(0).getZone(), members)
                            : Stream.concat(members.stream(), others.stream()).toList();
                    if (members.size() >= LEAST_GROUP && hostsOf(members) <= mostHosts) {
                        groups.add(new Group(name, members, candidates, zones > 1));
                    }
                });
        return groups;
    }

    private static int hostsOf(Collection<NodeRecord> nodes) {
        return nodes.stream().mapToInt(NodeRecord::getHosts).sum();
    }

    /** Keeps the recorded relays that are suitable, and gives the other groups the best that are left. */
    private Map<String, String> choose(Predicate<NodeRecord> suitable) {
        Map<String, String> chosen = new TreeMap<>();
        for (Group group : groups) {
            NodeRecord relay = configuration.member(configuration.relayByGroup().getOrDefault(group.name, ""));
            if (relay != null
                    && suitable.test(relay)
                    && Spread.names(group.candidates).contains(Configuration.name(relay))) {
                chosen.put(group.name, Configuration.name(relay));
            }
        }
        for (Group group : groups) {
            if (!chosen.containsKey(group.name)) {
                chosen.put(group.name, Configuration.name(best(group, suitable, chosen.values())));
            }
        }
        return chosen;
    }

    private Map<String, String> improve(String leader) {
        Predicate<NodeRecord> suitable =
                node -> Spread.isFit(node) && !Configuration.name(node).equals(leader);
        Map<String, String> chosen = choose(suitable);
        for (Group group : groups) {
            NodeRecord present = configuration.member(chosen.getOrDefault(group.name, ""));
            if (present != null && group.candidates.stream().anyMatch(node -> ablestFirst.compare(node, present) < 0)) {
                NodeRecord best = best(group, suitable, chosen.values());
                if (ablestFirst.compare(best, present) < 0
                        && suitable.test(best)
                        && hasRoom(best, group, chosen.values())) {
                    chosen.put(group.name, Configuration.name(best));
                }
            }
        }
        return chosen;
    }

    private NodeRecord best(Group group, Predicate<NodeRecord> suitable, Collection<String> relays) {
        List<String> taken = List.copyOf(relays);
        return Collections.min(
                group.candidates,
                Comparator.<NodeRecord, Boolean>comparing(node -> !suitable.test(node))
                        .thenComparing(node -> !hasRoom(node, group, taken))
                        .thenComparing(ablestFirst)
                        .thenComparing(node -> Collections.frequency(taken, Configuration.name(node)))
                        .thenComparing(Spread.among(Set.copyOf(Spread.names(group.members))))
                        .thenComparingLong(NodeRecord::getAdmission));
    }

    /** A node relays for as many groups as it has threads for regions, unless those may hold each other's twins. */
    private static boolean hasRoom(NodeRecord node, Group group, Collection<String> relays) {
        return Collections.frequency(relays, Configuration.name(node)) < (group.sharesRelay ? node.getHosts() : 1);
    }

    /** A slow node is reached directly, so that its group does not wait for it. Its link to the relay may be the cause. */
    private void add(Group group) {
        Relay.Builder made = Relay.newBuilder().setRelay(relayByGroup.getOrDefault(group.name, ""));
        group.members.stream()
                .filter(node -> node.getHealth() != NodeRecord.Health.SLOW)
                .forEach(node -> made.addNodes(Configuration.name(node)));
        Relay built = made.build();
        all.add(built);
        groupByNode.putIfAbsent(built.getRelay(), group.name);
        built.getNodesList().forEach(node -> byNode.put(node, built));
        group.members.forEach(node -> groupByNode.put(Configuration.name(node), group.name));
    }

    private static int hash(String machine) {
        return (int) ((machine.hashCode() * 0x9E3779B97F4A7C15L) >>> 40);
    }
}
