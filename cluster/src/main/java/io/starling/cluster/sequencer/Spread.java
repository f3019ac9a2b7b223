package io.starling.cluster.sequencer;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.starling.cluster.wire.NodeRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Picks nodes that are unlikely to fail together. */
final class Spread {
    /** How gladly a node takes a vote or a copy, from most to least. */
    enum Will {
        WILLING,
        RESTING,
        DRAINING_HOLDER,
        DRAINED;

        static Will of(NodeRecord node, List<String> holders, ClusterState state) {
            boolean holds = holders.contains(Spread.name(node));
            if (node.getDrain() == NodeRecord.Drain.FULL) {
                return holds ? DRAINING_HOLDER : DRAINED;
            }
            return holds || !state.isResting(node) ? WILLING : RESTING;
        }
    }

    /** Moving a role is dear, so only a cluster with this many nodes leaves one that works for a better one. */
    static final int MEMBERS_TO_BE_CHOOSY = 24;

    private Spread() {}

    static List<NodeRecord> pick(Collection<NodeRecord> candidates, int count, Comparator<NodeRecord> preference) {
        return pick(candidates, count, node -> Will.WILLING, preference);
    }

    /**
     * Picks up to {@code count}, each on the least used machine, then by its will, then in the least used zone, then by
     * preference. So a node that rests or drains is picked only for its machine, or when no other is left.
     */
    static List<NodeRecord> pick(
            Collection<NodeRecord> candidates,
            int count,
            Function<NodeRecord, Will> will,
            Comparator<NodeRecord> preference) {
        List<NodeRecord> left = new ArrayList<>(candidates);
        List<NodeRecord> picked = new ArrayList<>();
        Map<String, Integer> byMachine = new HashMap<>();
        Map<String, Integer> byZone = new HashMap<>();
        Comparator<NodeRecord> order = Comparator.<NodeRecord>comparingInt(
                        node -> byMachine.getOrDefault(node.getMachine(), 0))
                .thenComparing(will)
                .thenComparingInt(node -> byZone.getOrDefault(node.getZone(), 0))
                .thenComparing(preference)
                .thenComparing(Spread::name);
        while (picked.size() < count && !left.isEmpty()) {
            NodeRecord best = Collections.min(left, order);
            left.remove(best);
            picked.add(best);
            byMachine.merge(best.getMachine(), 1, Integer::sum);
            byZone.merge(best.getZone(), 1, Integer::sum);
        }
        return picked;
    }

    /** Whether some of these nodes share a machine, and are half of them or more. */
    static boolean isShort(Collection<NodeRecord> nodes) {
        return nodes.stream().collect(groupingBy(NodeRecord::getMachine, counting())).values().stream()
                .anyMatch(count -> count > 1 && 2 * count >= nodes.size());
    }

    static int machines(Collection<NodeRecord> nodes) {
        return (int) nodes.stream().map(NodeRecord::getMachine).distinct().count();
    }

    static String name(NodeRecord node) {
        return node.getPeer().getNode();
    }

    static List<String> names(Collection<NodeRecord> nodes) {
        return nodes.stream().map(Spread::name).toList();
    }
}
