package io.starling.cluster.sequencer;

import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.ShardRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
    private final LedgerNodes ledgerNodes;
    private final Map<String, Integer> copiesByNode = new HashMap<>();
    private List<NodeRecord> nodes = List.of();

    Replicas(ClusterState state, Roster roster, Commits commits, long nowNanos) {
        this.state = state;
        this.roster = roster;
        this.commits = commits;
        ledgerNodes = new LedgerNodes(state, roster, nowNanos);
    }

    /** Whether there are enough other nodes to take every copy of one that drains. */
    boolean canReplace() {
        return Spread.machines(nodes) >= COPIES || (Spread.machines(nodes) == 1 && nodes.size() >= COPIES);
    }

    /** Adds or drops one copy of some shards, and returns the nodes whose copies are on their way out. */
    Map<Integer, List<String>> plan(Reconfiguration.Builder change, long nowNanos) {
        copiesByNode.clear();
        int copying = 0;
        for (ShardRecord shard : state.shards()) {
            List<String> replicas = shard.getShard().getReplicasList();
            replicas.forEach(node -> copiesByNode.merge(node, 1, Integer::sum));
            copying += replicas.stream().anyMatch(node -> catchingUp(node, shard)) ? 1 : 0;
        }
        nodes = ledgerNodes.choose(
                state.shards().stream().anyMatch(shard -> shard.getShard().getReplicasCount() > COPIES), nowNanos);
        Map<Integer, List<String>> leaving = new TreeMap<>();
        for (ShardRecord shard : state.shards()) {
            List<String> replicas = new ArrayList<>(shard.getShard().getReplicasList());
            long live = replicas.stream().filter(state.members()::containsKey).count();
            List<String> wanted = wanted(replicas, live >= 2, nowNanos);
            List<String> missing =
                    wanted.stream().filter(node -> !replicas.contains(node)).toList();
            List<String> surplus =
                    replicas.stream().filter(node -> !wanted.contains(node)).toList();
            if (shard.getShard().getEpoch() == 0 && !missing.isEmpty()) {
                replicas.forEach(node -> copiesByNode.merge(node, -1, Integer::sum));
                wanted.forEach(node -> copiesByNode.merge(node, 1, Integer::sum));
                change.addShards(with(shard, wanted));
            } else if (!missing.isEmpty()) {
                int limit = live < 2 ? Shards.COUNT : live < COPIES ? REPAIRS_AT_ONCE : MOVES_AT_ONCE;
                boolean room = copying < limit || shard.getCut().getLength() == 0;
                if (room && mayAdd(missing.get(0), shard, wanted)) {
                    copying++;
                    copiesByNode.merge(missing.get(0), 1, Integer::sum);
                    replicas.add(missing.get(0));
                    change.addShards(with(shard, replicas));
                    LOG.debug("Adding a copy of shard {} on {}", shard.getNumber(), missing.get(0));
                }
            } else if (mayDrop(shard, wanted)) {
                List<String> unwanted = toDrop(surplus, wanted, replicas.size() - COPIES);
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

    /** With only two machines to choose from, a third copy stays. It had better not be beside one of the other two. */
    private List<String> toDrop(List<String> surplus, List<String> wanted, int count) {
        List<String> machines = wanted.stream().map(this::machineOf).toList();
        return surplus.stream()
                .sorted(Comparator.comparing(node -> !machines.contains(machineOf(node))))
                .limit(count)
                .toList();
    }

    private String machineOf(String node) {
        NodeRecord member = state.members().get(node);
        return member == null ? node : member.getMachine();
    }

    private void drop(ShardRecord shard, List<String> surplus, Reconfiguration.Builder change) {
        List<String> replicas = new ArrayList<>(shard.getShard().getReplicasList());
        for (String node : surplus) {
            if (!node.equals(shard.getShard().getPrimary().getNode())) {
                replicas.remove(node);
                copiesByNode.merge(node, -1, Integer::sum);
            }
        }
        if (replicas.size() < shard.getShard().getReplicasCount()) {
            change.addShards(with(shard, replicas));
        }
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

    private List<String> wanted(List<String> replicas, boolean mayWait, long nowNanos) {
        List<NodeRecord> candidates = new ArrayList<>();
        for (NodeRecord node : nodes) {
            if (replicas.contains(Spread.name(node)) || node.getDrain() == NodeRecord.Drain.NONE) {
                candidates.add(node);
            }
        }
        Set<String> absent = new TreeSet<>();
        for (String node : replicas) {
            if (mayWait && !state.members().containsKey(node)) {
                absent.add(node);
                roster.expectedBack(node, nowNanos).ifPresent(candidates::add);
            }
        }
        // Copies share a machine only when the whole cluster does.
        int machines = Spread.machines(candidates);
        int count = machines == 1 ? COPIES : Math.min(COPIES, machines);
        // A copy moves only to a node that would still have fewer than the one that it leaves.
        Comparator<NodeRecord> lightest = Comparator.comparingDouble(node -> {
            String name = Spread.name(node);
            return absent.contains(name)
                    ? -2
                    : copiesByNode.getOrDefault(name, 0) - (replicas.contains(name) ? 1.5 : 0);
        });
        return Spread.names(Spread.pick(candidates, count, lightest));
    }

    private static ShardRecord with(ShardRecord shard, List<String> replicas) {
        return shard.toBuilder()
                .setShard(shard.getShard().toBuilder().clearReplicas().addAllReplicas(replicas))
                .build();
    }
}
