package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Chooses the nodes that keep copies. Every region host hears from each of them at each cut, so their number follows
 * the load and not the size of the cluster.
 */
final class LedgerNodes {
    private static final int ALL_UP_TO = 8;
    private static final int LEAST = 6;
    private static final double GROW_ABOVE_BUSY = 0.35;

    /** What each ledger node spends on feeding a thousand hosts. */
    private static final double FEEDING_BUSY = 0.25;

    private static final double SHRINK_BELOW_BUSY = 0.08;

    // Shares of a node's memory for data, which its regions need too.
    private static final double GROW_ABOVE_FULL = 0.5;
    private static final double SHRINK_BELOW_FULL = 0.35;

    private static final long RESIZE_NANOS = SECONDS.toNanos(10);

    /** An overloaded ledger may never finish its moves, so it grows without waiting for them. */
    private static final double OVERLOADED_BUSY = 0.65;

    private static final long OVERLOADED_RESIZE_NANOS = SECONDS.toNanos(25);

    private final ClusterState state;
    private final Roster roster;
    private Set<String> chosen = new TreeSet<>();
    private double busy;
    private long resizedNanos;

    LedgerNodes(ClusterState state, Roster roster, long nowNanos) {
        this.state = state;
        this.roster = roster;
        chosen.addAll(state.keepers());
        resizedNanos = nowNanos;
    }

    /**
     * Returns the nodes that should keep copies now.
     *
     * @param moving whether copies are on the move, which makes the ledger look busier than its load does */
    List<NodeRecord> choose(Reconfiguration.Builder change, List<String> voters, boolean moving, long nowNanos) {
        List<NodeRecord> able = state.members().values().stream()
                .filter(node -> node.getMayKeepCopies() && node.getDrain() != NodeRecord.Drain.FULL)
                .toList();
        List<NodeRecord> dedicated = able.stream()
                .filter(node -> node.getHosts() == 0 && node.getApi().isEmpty())
                .toList();
        List<NodeRecord> nodes = able;
        if (Spread.machines(dedicated) >= 3) {
            nodes = dedicated;
        } else if (able.size() > ALL_UP_TO) {
            int count = Math.max(LEAST, state.ledgerNodes());
            resize(change, count, voters, moving, nowNanos);
            boolean choosy = able.size() >= Spread.MEMBERS_TO_BE_CHOOSY;
            nodes = Spread.pick(
                    able,
                    count,
                    Comparator.<NodeRecord, Boolean>comparing(node -> !choosy && !chosen.contains(Spread.name(node)))
                            .thenComparing(Gateways::serves)
                            .thenComparing(
                                    node -> choosy && roster.isLeader(node) && !chosen.contains(Spread.name(node)))
                            .thenComparingInt(node -> -node.getHosts())
                            .thenComparing(node -> !chosen.contains(Spread.name(node)))
                            .thenComparing(state::isResting)
                            .thenComparing(node -> voters.contains(Spread.name(node))));
        }
        chosen = new TreeSet<>(Spread.names(nodes));
        return nodes;
    }

    private void resize(Reconfiguration.Builder change, int count, List<String> voters, boolean moving, long nowNanos) {
        double now = chosen.stream()
                .map(roster::of)
                .mapToDouble(presence -> presence == null || presence.ledger == null ? 0 : presence.ledger.getBusy())
                .average()
                .orElse(0);
        busy += (now - busy) / 8;
        if (moving && busy < OVERLOADED_BUSY) {
            resizedNanos = nowNanos;
        } else if (nowNanos - resizedNanos > (moving ? OVERLOADED_RESIZE_NANOS : RESIZE_NANOS)) {
            resizedNanos = nowNanos;
            double feeding = FEEDING_BUSY * Growth.crowding(state);
            double full = chosen.stream()
                    .map(roster::of)
                    .mapToDouble(
                            presence -> presence == null ? 0 : presence.memory().ledgerShare())
                    .max()
                    .orElse(0);
            if ((busy > GROW_ABOVE_BUSY + feeding || full > GROW_ABOVE_FULL) && count <= chosen.size()) {
                int next = Growth.next(count, state.membersAmong(List.copyOf(chosen)), voters, state);
                change.setLedgerNodes(Math.min(Shards.COUNT / 2, next));
            } else if (busy < SHRINK_BELOW_BUSY && full < SHRINK_BELOW_FULL && count > LEAST) {
                change.setLedgerNodes(count - 1);
            }
        }
    }
}
