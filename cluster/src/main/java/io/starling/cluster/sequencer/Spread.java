package io.starling.cluster.sequencer;

import io.starling.cluster.wire.NodeRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Picks nodes that are unlikely to fail together. */
final class Spread {
    private Spread() {}

    /** Picks up to {@code count}, each on the least used machine, then in the least used zone, then by preference. */
    static List<NodeRecord> pick(Collection<NodeRecord> candidates, int count, Comparator<NodeRecord> preference) {
        List<NodeRecord> left = new ArrayList<>(candidates);
        List<NodeRecord> picked = new ArrayList<>();
        Map<String, Integer> byMachine = new HashMap<>();
        Map<String, Integer> byZone = new HashMap<>();
        Comparator<NodeRecord> order = Comparator.<NodeRecord>comparingInt(
                        node -> byMachine.getOrDefault(node.getMachine(), 0))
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
