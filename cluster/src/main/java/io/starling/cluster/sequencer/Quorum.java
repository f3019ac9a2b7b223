package io.starling.cluster.sequencer;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Which of a shard's copies make something durable: two that do not fail together. Those are copies in two zones if the
 * shard has three, else on two machines if it has two, else any two. Nodes that have fallen silent do not count as had.
 */
final class Quorum {
    /** One that does not count. */
    static final long NONE = -1;

    private final List<String> nodes = new ArrayList<>();
    private final List<String> domains = new ArrayList<>();
    private final boolean solo;

    Quorum(Shard shard, Configuration configuration) {
        List<NodeRecord> copies = configuration.membersAmong(shard.getReplicasList()).stream()
                .filter(node -> !shard.getLeavingList().contains(Configuration.name(node)))
                .toList();
        Function<NodeRecord, String> domain = spread(copies, NodeRecord::getZone) >= 3
                ? NodeRecord::getZone
                : spread(copies, NodeRecord::getMachine) >= 2 ? NodeRecord::getMachine : Configuration::name;
        for (NodeRecord node : copies) {
            nodes.add(Configuration.name(node));
            domains.add(domain.apply(node));
        }
        solo = configuration.solo();
    }

    /** The highest value that enough copies have reached, or {@link #NONE}. A cluster of one has only one copy. */
    long reached(ToLongFunction<String> valueOfNode) {
        long[] values = new long[nodes.size()];
        long best = NONE;
        for (int i = 0; i < values.length; i++) {
            values[i] = valueOfNode.applyAsLong(nodes.get(i));
            best = solo ? Math.max(best, values[i]) : best;
            for (int j = 0; j < i; j++) {
                if (!domains.get(i).equals(domains.get(j))) {
                    best = Math.max(best, Math.min(values[i], values[j]));
                }
            }
        }
        return best;
    }

    private static long spread(List<NodeRecord> copies, Function<NodeRecord, String> domain) {
        return copies.stream()
                .filter(node -> node.getHealth() != NodeRecord.Health.SILENT)
                .map(domain)
                .distinct()
                .count();
    }
}
