package io.starling.cluster.manager.roles;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * How many nodes should be gateways, or keep copies. Each of them costs every cut more messages. So a role has its share of
 * the large machines ahead of any load, and beyond that follows the load. Under enough, equal nodes all have every role.
 */
final class Headcount {
    /** The load that those which stay may be left with. */
    private static final double SHRINK_TO = 0.5;

    private static final int SMOOTHING_ROUNDS = 12;
    /** Nodes take this long to get their share and compile their code, so a shorter excess says nothing. */
    private static final long GROW_NANOS = SECONDS.toNanos(12);

    private static final long SHRINK_NANOS = SECONDS.toNanos(30);
    /**
     * Among many smaller nodes a role keeps to this part of the large ones. The others relay for the small ones, each of
     * which pays for every further gateway in every round.
     */
    private static final int ROLES = 3;

    /** As in the default of {@code --hosts}. */
    private static final int CORES_PER_HOST = 2;

    /**
     * Each holder of a role has messages for most other nodes in every round. So many pairs cost less than it would to load a few
     * machines unevenly.
     */
    private static final int CHEAP_PAIRS = 100;

    private final Configuration configuration;
    private final int least;
    private final double share;
    private double load;
    private long resizedNanos;
    /** For how long the load has been above 1. Time at twice that counts four times. */
    private double excessNanos;

    private long reviewedNanos;

    /** @param share the role's part of a cluster's usual work */
    Headcount(Configuration configuration, int least, double share, long nowNanos) {
        this.configuration = configuration;
        this.least = least;
        this.share = share;
        resizedNanos = nowNanos;
        reviewedNanos = nowNanos;
    }

    /**
     * Returns the number that the load asks for.
     *
     * @param step it changes to a multiple of this
     * @param loadOfNode is 1 for a node that has as much as it should take, with room for a burst and for a lost peer
     * @param lackMemory whether the load is that of most holders' memory, which no fault's work fills
     */
    int review(
            int count,
            int step,
            List<NodeRecord> holders,
            Collection<NodeRecord> able,
            ToDoubleFunction<NodeRecord> loadOfNode,
            boolean lackMemory,
            Situation situation) {
        long nowNanos = situation.nowNanos();
        double[] loads = holders.stream().mapToDouble(loadOfNode).sorted().toArray();
        load += ((loads.length == 0 ? 0 : loads[(loads.length - 1) / 2]) - load) / SMOOTHING_ROUNDS;
        int next = Math.max(least, count);
        int most = Math.max(least, most(holders, able));
        // Work that a fault makes is no reason to begin copying. But nor does a fault undo the load from before it.
        boolean counts = situation.calm() || lackMemory;
        excessNanos = load <= 1 ? 0 : excessNanos + (counts ? load * load * (double) (nowNanos - reviewedNanos) : 0);
        reviewedNanos = nowNanos;
        if (counts && excessNanos > GROW_NANOS && nowNanos - resizedNanos > GROW_NANOS) {
            int wanted = (int) Math.ceil(widen(next, step, holders, able, situation) * Math.max(1.5, load) / step);
            next = Math.max(next, Math.min(wanted, most / step) * step);
        } else if (situation.calm() && next > most && load * next < most) {
            next = most; // Small nodes have joined after the large ones.
        } else if (load * next < SHRINK_TO * (next - step) && nowNanos - resizedNanos > SHRINK_NANOS) {
            next = Math.max(least, (next - 1) / step * step);
        }
        resizedNanos = next == Math.max(least, count) ? resizedNanos : nowNanos;
        return next;
    }

    /**
     * Returns the number that there should be. Where all nodes have threads and cores for more messages, a role spreads
     * further before any load asks for it. To spread it later takes capacity just when there is none.
     */
    int widen(int count, int step, List<NodeRecord> holders, Collection<NodeRecord> able, Situation situation) {
        int threads = configuration.members().stream()
                .mapToInt(NodeRecord::getHosts)
                .filter(hosts -> hosts > 0)
                .min()
                .orElse(1);
        List<NodeRecord> nodes = configuration.recentMembers();
        long coresEach = Cores.of(nodes) / Math.max(1, Cores.hostsAmong(nodes));
        int wide = (int) Math.min(least * Math.min(threads, coresEach / CORES_PER_HOST), able.size());
        // A lost node is not replaced, nor is a holder let go, while that would be undone at its return.
        int held = Math.max(shareOf(configuration.members(), step), Math.min(holders.size(), shareOf(nodes, step)));
        wide = Math.min(wide, held);
        return Math.max(count, situation.calm() ? wide : Math.min(wide, holders.size()));
    }

    private int shareOf(Collection<NodeRecord> nodes, int step) {
        long size = Cores.hostsAmong(nodes.stream()
                .filter(node -> node.getDrain() != NodeRecord.Drain.FULL)
                .toList());
        return (int) Math.max(Math.round(share * (double) size / step) * step, CHEAP_PAIRS / Math.max(1, size));
    }

    /** The load of a node whose link or disk is full. Nothing tells by how much, nor how near it is before that. */
    static double ofFull(boolean isFull) {
        return isFull ? 2 : 0;
    }

    /** The load of a node that has used so much of its time, as far as more nodes could relieve it. */
    static double ofTime(double load, boolean othersHaveTime) {
        return othersHaveTime ? load : Math.min(1, load);
    }

    /** A role never grows onto a smaller node. Each of those pays for it, whether or not it could take the role. */
    private int most(List<NodeRecord> holders, Collection<NodeRecord> able) {
        NodeRecord smallest = holders.stream().max(Spread.LARGEST).orElse(NodeRecord.getDefaultInstance());
        int asLarge = (int) able.stream()
                .filter(node -> Spread.LARGEST.compare(node, smallest) <= 0)
                .count();
        int smaller = (int) configuration.members().stream()
                .filter(node -> Spread.LARGEST.compare(node, smallest) > 0)
                .count();
        return Math.max(asLarge / ROLES, asLarge - smaller);
    }
}
