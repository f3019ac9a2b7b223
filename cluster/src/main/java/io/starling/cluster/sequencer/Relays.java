package io.starling.cluster.sequencer;

import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Relay;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds the machines with so many region nodes that their traffic should be bundled. */
final class Relays {
    private static final int LEAST_NODES = 3;

    /** With fewer machines the messages are few anyway, and a relay would only be a bottleneck. */
    private static final int LEAST_MACHINES = 8;

    private final Map<String, Relay> byMachine = new TreeMap<>();
    private final List<Relay> all;

    Relays(ClusterState state) {
        Map<String, List<NodeRecord>> owners = state.members().values().stream()
                .filter(node -> node.getHosts() > 0)
                .collect(Collectors.groupingBy(NodeRecord::getMachine));
        owners.forEach((machine, nodes) -> {
            if (nodes.size() >= LEAST_NODES && owners.size() >= LEAST_MACHINES) {
                // The longest-standing member relays, so that a node that joins disturbs no session.
                nodes.sort(Comparator.comparingLong(NodeRecord::getAdmission));
                byMachine.put(
                        machine,
                        Relay.newBuilder().addAllNodes(Spread.names(nodes)).build());
            }
        });
        all = List.copyOf(byMachine.values());
    }

    List<Relay> all() {
        return all;
    }

    List<Relay> of(NodeRecord member) {
        Relay relay = byMachine.get(member.getMachine());
        return relay == null ? List.of() : List.of(relay);
    }
}
