package io.starling.cluster.sequencer;

import io.starling.cluster.env.Shards;
import io.starling.cluster.sequencer.Spread.Will;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.ShardRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps three copies of each shard, spread over machines and zones and evenly over the ledger nodes. */
final class Replicas {
    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
    static final int COPIES = 3;

    /** Copying takes bandwidth from live writes, so only this many shards take a new copy at once. */
    private static final int REPAIRS_AT_ONCE = 12;

    private static final int MOVES_AT_ONCE = 4;

    private final ClusterState state;
    private final Roster roster;
    private final Commits commits;
    private final Newcomers newcomers;
    private final LedgerNodes ledgerNodes;
    private final Map<String, Integer> copiesByNode = new HashMap<>();

    /** The draining nodes whose copies no other node can take. */
    private final Set<String> irreplaceable = new HashSet<>();

    /** The shards that are taking a new copy. */
    private int copying;

    /** Whether some shard has lost a copy. */
    private boolean repairing;

    Replicas(ClusterState state, Roster roster, Commits commits, Newcomers newcomers, long nowNanos) {
        this.state = state;
        this.roster = roster;
        this.commits = commits;
        this.newcomers = newcomers;
        ledgerNodes = new LedgerNodes(state, roster, nowNanos);
    }

    /** Whether all copies that the draining node still has are to stay on it. */
    boolean isIrreplaceable(String node) {
        return irreplaceable.contains(node);
    }

    /** Adds or drops one copy of some shards, and returns the nodes whose copies are on their way out. */
    Map<Integer, List<String>> plan(Reconfiguration.Builder change, List<String> voters, long nowNanos) {
        countCopies();
        List<NodeRecord> drained = state.members().values().stream()
                .filter(node -> node.getMayKeepCopies() && node.getDrain() == NodeRecord.Drain.FULL)
                .toList();
        irreplaceable.clear();
        irreplaceable.addAll(Spread.names(drained));
        List<NodeRecord> able = new ArrayList<>(drained);
        able.addAll(ledgerNodes.choose(change, voters, state.hasSpareCopies(), nowNanos));
        Map<Integer, List<String>> leaving = new TreeMap<>();
        for (ShardRecord shard : state.shards()) {
            List<String> replicas = shard.getShard().getReplicasList();
            List<String> wanted = wanted(shard, able, nowNanos);
            List<String> missing = without(wanted, replicas);
            List<String> surplus = without(replicas, wanted);
            surplus.forEach(irreplaceable::remove);
            if (!missing.isEmpty() && shard.getShard().getEpoch() == 0) {
                assign(shard, wanted, change);
            } else if (!missing.isEmpty()) {
                add(shard, missing.get(0), wanted, change);
            } else if (mayDrop(shard, wanted)) {
                List<String> unwanted = surplus.subList(0, replicas.size() - COPIES);
                leaving.put(shard.getNumber(), unwanted);
                drop(shard, unwanted, change);
            }
        }
        if (state.solo()
                && state.shards().stream()
                        .allMatch(shard -> commits.holders(shard).size() >= 2)) {
            change.setSolo(false);
        }
        return leaving;
    }

    private void countCopies() {
        copiesByNode.clear();
        copying = 0;
        repairing = state.shards().stream().anyMatch(shard -> liveCopies(shard) < COPIES);
        for (ShardRecord shard : state.shards()) {
            List<String> replicas = shard.getShard().getReplicasList();
            replicas.forEach(node -> copiesByNode.merge(node, 1, Integer::sum));
            // A node that is too slow for its copies must not hold up the moves that would relieve it.
            copying += replicas.stream().anyMatch(node -> catchingUp(node, shard) && !isSlow(node)) ? 1 : 0;
        }
    }

    private List<String> wanted(ShardRecord shard, List<NodeRecord> able, long nowNanos) {
        List<String> replicas = shard.getShard().getReplicasList();
        List<NodeRecord> candidates = new ArrayList<>(able);
        // The copy of a node that has just gone can wait for it, unless the shard could not commit meanwhile.
        List<String> awaited = liveCopies(shard) < 2
                ? List.of()
                : without(replicas, state.members().keySet());
        awaited.forEach(node -> roster.expectedBack(node, nowNanos).ifPresent(candidates::add));
        // A copy moves only to a node that would still have fewer than the one that it leaves.
        Comparator<NodeRecord> lightest = Comparator.comparingDouble(node -> {
            String name = Spread.name(node);
            return awaited.contains(name)
                    ? -2
                    : copiesByNode.getOrDefault(name, 0) - (replicas.contains(name) ? 1.5 : 0);
        });
        return Spread.names(Spread.pick(candidates, COPIES, node -> Will.of(node, replicas, state), lightest));
    }

    private void add(ShardRecord shard, String node, List<String> wanted, Reconfiguration.Builder change) {
        int live = liveCopies(shard);
        if (live >= COPIES && (newcomers.areArriving() || repairing) && !isBadlyPlaced(shard)) {
            return; // Where the copies belong changes with each newcomer and each repair.
        }
        int limit = live < 2 ? Shards.COUNT : live < COPIES ? REPAIRS_AT_ONCE : MOVES_AT_ONCE;
        if ((copying < limit || shard.getCut().getLength() == 0) && mayAdd(node, shard, wanted)) {
            LOG.debug("Adding a copy of shard {} on {}", shard.getNumber(), node);
            copying++;
            List<String> replicas = new ArrayList<>(shard.getShard().getReplicasList());
            replicas.add(node);
            assign(shard, replicas, change);
        }
    }

    /** A primary keeps its copy until it has handed over. */
    private void drop(ShardRecord shard, List<String> unwanted, Reconfiguration.Builder change) {
        List<String> going =
                without(unwanted, List.of(shard.getShard().getPrimary().getNode()));
        if (!going.isEmpty()) {
            assign(shard, without(shard.getShard().getReplicasList(), going), change);
        }
    }

    private void assign(ShardRecord shard, List<String> replicas, Reconfiguration.Builder change) {
        shard.getShard().getReplicasList().forEach(node -> copiesByNode.merge(node, -1, Integer::sum));
        replicas.forEach(node -> copiesByNode.merge(node, 1, Integer::sum));
        change.addShards(shard.toBuilder()
                .setShard(shard.getShard().toBuilder().clearReplicas().addAllReplicas(replicas)));
    }

    private boolean mayAdd(String node, ShardRecord shard, List<String> wanted) {
        Presence presence = roster.of(node);
        // A leftover copy must be gone first, or its report might vouch for data that the node is about to delete.
        return presence != null
                && presence.ledger != null
                && presence.copy(shard.getNumber()).getEpoch() == 0
                && state.isMember(shard.getShard().getPrimary())
                && shard.getShard().getReplicasList().stream()
                        .noneMatch(other -> wanted.contains(other) && catchingUp(other, shard));
    }

    private boolean mayDrop(ShardRecord shard, List<String> wanted) {
        return shard.getShard().getReplicasCount() > COPIES
                && wanted.size() >= 2
                && wanted.stream().allMatch(node -> commits.holdsCut(node, shard) && !catchingUp(node, shard));
    }

    /** Whether the node is a member whose copy does not follow the present primary yet. */
    private boolean catchingUp(String node, ShardRecord shard) {
        Presence presence = roster.of(node);
        return presence != null && !presence.follows(shard);
    }

    private boolean isSlow(String node) {
        NodeRecord member = state.members().get(node);
        return member != null && member.getSlowUntil() > state.snapshot();
    }

    /** Whether a copy is on a node that drains, or shares its machine with another. */
    private boolean isBadlyPlaced(ShardRecord shard) {
        return state.isCrowded(shard)
                || state.membersAmong(shard.getShard().getReplicasList()).stream()
                        .anyMatch(node -> node.getDrain() == NodeRecord.Drain.FULL);
    }

    private int liveCopies(ShardRecord shard) {
        return (int) shard.getShard().getReplicasList().stream()
                .filter(state::hasMember)
                .count();
    }

    private static List<String> without(List<String> nodes, Collection<String> others) {
        return nodes.stream().filter(node -> !others.contains(node)).toList();
    }
}
