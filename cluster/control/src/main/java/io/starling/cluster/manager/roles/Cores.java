package io.starling.cluster.manager.roles;

import static java.util.stream.Collectors.toMap;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import java.util.Collection;
import java.util.function.Function;

/** Counts the cores that some nodes have together, and the nodes with regions that share them. */
public final class Cores {
    private Cores() {}

    public static long hostsAmong(Collection<NodeRecord> nodes) {
        return nodes.stream()
                .filter(node -> node.getHosts() > 0)
                .map(Configuration::name)
                .distinct()
                .count();
    }

    public static int of(Collection<NodeRecord> nodes) {
        return by(ownerAmong(nodes), nodes);
    }

    /** Names whose cores each node uses. The nodes of a local cluster each pose as a machine, but their address gives them away. */
    public static Function<NodeRecord, String> ownerAmong(Collection<NodeRecord> nodes) {
        return by(Cores::addressOf, nodes) < by(NodeRecord::getMachine, nodes)
                ? Cores::addressOf
                : NodeRecord::getMachine;
    }

    private static int by(Function<NodeRecord, String> place, Collection<NodeRecord> nodes) {
        return nodes.stream().collect(toMap(place, NodeRecord::getMachineCores, Math::max)).values().stream()
                .reduce(0, Integer::sum);
    }

    private static String addressOf(NodeRecord node) {
        String name = Configuration.name(node);
        return name.contains(":") ? name.substring(0, name.lastIndexOf(':')) : name;
    }
}
