package io.starling.cluster.manager.roles;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** Picks nodes that are unlikely to fail together. */
public final class Spread {
    /** How fit a node is to take or keep a vote or a copy, from most to least. */
    enum Fitness {
        FIT,
        RESTING,
        DRAINING_HOLDER,
        DRAINED,
        ABSENT;

        Fitness restingIf(boolean unfit) {
            return this == FIT && unfit ? RESTING : this;
        }

        /** A holder that is silent, or drains briefly, is most likely restarting. */
        static Fitness of(NodeRecord node, Collection<String> holders) {
            boolean holds = holders.contains(Configuration.name(node));
            if (node.getDrain() == NodeRecord.Drain.FULL) {
                return holds ? DRAINING_HOLDER : DRAINED;
            }
            return isFit(node) || (holds && node.getHealth() != NodeRecord.Health.SLOW) ? FIT : RESTING;
        }

        /** A slow holder's copies stay while they keep up, since it may soon be well and moving them is dear. */
        static Fitness of(NodeRecord node, Collection<String> holders, Predicate<NodeRecord> keepsUp) {
            Fitness fitness = of(node, holders);
            return fitness == RESTING && holders.contains(Configuration.name(node)) && keepsUp.test(node)
                    ? FIT
                    : fitness;
        }
    }

    /** How many of the picked nodes may be on one machine, and in one zone. */
    record Limits(int onMachine, int inZone) {}

    /** Larger nodes first. One that owns no regions has been set aside for other work. */
    static final Comparator<NodeRecord> LARGEST =
            Comparator.comparingInt(node -> node.getHosts() == 0 ? Integer.MIN_VALUE : -node.getHosts());

    /** Votes and copies never go down to one, since a single disk cannot tell that it was rolled back. */
    public static final int LEAST_HOLDERS = 2;

    private Spread() {}

    /** The nodes that should have a duty, or all that could have it while too few of those answer. */
    static List<NodeRecord> willingOrElse(List<NodeRecord> willing, List<NodeRecord> all) {
        long answering = willing.stream()
                .filter(node -> node.getHealth() != NodeRecord.Health.SILENT)
                .count();
        return answering >= LEAST_HOLDERS ? willing : all;
    }

    /** Whether the node may be given duties. */
    public static boolean isFit(NodeRecord node) {
        return node.getHealth() == NodeRecord.Health.FIT && node.getDrain() == NodeRecord.Drain.NONE;
    }

    /** Whether some of these nodes share a machine or a zone, and are half of them or more. */
    public static boolean isLopsided(Collection<NodeRecord> nodes, Function<NodeRecord, String> domain) {
        return nodes.stream().collect(groupingBy(domain, counting())).values().stream()
                .anyMatch(count -> count > 1 && 2 * count >= nodes.size());
    }

    /** How many machines or zones these nodes are in. */
    public static int count(Collection<NodeRecord> nodes, Function<NodeRecord, String> domain) {
        return (int) nodes.stream().map(domain).distinct().count();
    }

    /**
     * Picks up to {@code count}, each on the least used machine, then by its fitness, then in the least used zone, then
     * by preference. So a node that rests is picked only for its machine, or when no other is left.
     *
     * @param kept the nodes that give way to no other for its zone or by preference
     */
    static List<NodeRecord> pick(
            Collection<NodeRecord> candidates,
            int count,
            Function<NodeRecord, Fitness> fitness,
            Collection<String> kept,
            Comparator<NodeRecord> preference) {
        return pick(candidates, count, fitness, kept, preference, new Limits(count, count));
    }

    /** The same, but it passes over the nodes of a machine or zone that is at its limit, however fit they are. */
    static List<NodeRecord> pick(
            Collection<NodeRecord> candidates,
            int count,
            Function<NodeRecord, Fitness> fitness,
            Collection<String> kept,
            Comparator<NodeRecord> preference,
            Limits limits) {
        List<NodeRecord> left = new ArrayList<>(candidates);
        List<NodeRecord> picked = new ArrayList<>();
        Map<String, Integer> byMachine = new HashMap<>();
        Map<String, Integer> byZone = new HashMap<>();
        Comparator<NodeRecord> order = Comparator.<NodeRecord>comparingInt(
                        node -> byMachine.getOrDefault(node.getMachine(), 0))
                .thenComparing(fitness)
                .thenComparing(among(kept))
                .thenComparingInt(node -> byZone.getOrDefault(node.getZone(), 0))
                .thenComparing(preference)
                .thenComparing(Configuration::name);
        while (picked.size() < count && !left.isEmpty()) {
            NodeRecord best = Collections.min(left, order);
            left.remove(best);
            picked.add(best);
            if (byMachine.merge(best.getMachine(), 1, Integer::sum) == limits.onMachine()) {
                left.removeIf(node -> node.getMachine().equals(best.getMachine()));
            }
            if (byZone.merge(best.getZone(), 1, Integer::sum) == limits.inZone()) {
                left.removeIf(node -> node.getZone().equals(best.getZone()));
            }
        }
        return picked;
    }

    /** Prefers the nodes with these names. */
    public static Comparator<NodeRecord> among(Collection<String> names) {
        return Comparator.comparing(node -> !names.contains(Configuration.name(node)));
    }

    static List<String> names(Collection<NodeRecord> nodes) {
        return nodes.stream().map(Configuration::name).toList();
    }
}
