package io.starling.cluster.simulation;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What a node does, as far as the status and the traffic show it. */
enum Role {
    HOST,
    RELAY,
    LEDGER,
    GATEWAY,
    LEADER,
    /** Not a node, but the machine of the clients. */
    CLIENT;

    /** Those that have the role. The leader comes last, so that its loss is not mistaken for another's. */
    List<String> nodes(ClusterStatus status, Set<String> relays) {
        Stream<String> nodes = switch (this) {
            case HOST ->
                status.getRegionsList().stream()
                        .sorted(Comparator.comparingInt(RegionStatus::getQueries)
                                .reversed())
                        .map(RegionStatus::getOwner);
            case RELAY -> relays.stream().sorted();
            case LEDGER -> status.getShardsList().stream().flatMap(shard -> shard.getReplicasList().stream());
            case GATEWAY ->
                status.getNodesList().stream()
                        .filter(node -> !node.getApi().isEmpty() && !node.getStandby())
                        .map(NodeStatus::getName);
            case LEADER -> Stream.of(status.getLeader());
            case CLIENT -> Stream.of(Cluster.CLIENTS);
        };
        return nodes.distinct()
                .sorted(Comparator.comparing(status.getLeader()::equals))
                .toList();
    }
}
