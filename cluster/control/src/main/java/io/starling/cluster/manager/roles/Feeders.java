package io.starling.cluster.manager.roles;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides which copy of each shard feeds a host: the one in its own zone, so that it hears from few ledger nodes and
 * another zone's trouble does not reach it. Else it is the first in the shard's list, where all get their turn.
 */
public final class Feeders {
    /** Each change makes every host subscribe again, so those for mere balance are gathered. */
    private static final long BALANCE_NANOS = SECONDS.toNanos(5);

    private final Configuration configuration;
    private final Roll roll;
    private long balancedNanos;

    Feeders(Configuration configuration, Roll roll, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        balancedNanos = nowNanos - BALANCE_NANOS;
    }

    /** The shards as the nodes of this zone see them. */
    public static List<Shard> seenFrom(String zone, Configuration configuration) {
        List<Shard> seen = new ArrayList<>();
        for (Shard shard : configuration.shards()) {
            List<String> near = configuration.membersAmong(of(shard)).stream()
                    .filter(node -> node.getZone().equals(zone))
                    .map(Configuration::name)
                    .toList();
            seen.add(withFirst(shard, near).clearFeeders().build());
        }
        return seen;
    }

    /** The nodes that some host may be told to read the shard from. */
    public static List<String> of(Shard shard) {
        return shard.getReplicasList().subList(0, Math.min(shard.getReplicasCount(), Math.max(1, shard.getFeeders())));
    }

    /** Takes whether no copy is on the move. */
    void order(List<Shard> shards, boolean still, long nowNanos) {
        boolean balancing = still && nowNanos - balancedNanos >= BALANCE_NANOS;
        Map<String, Integer> fedByNode = new HashMap<>();
        shards.stream()
                .filter(shard -> shard.getReplicasCount() > 0)
                .forEach(shard -> fedByNode.merge(shard.getReplicas(0), 1, Integer::sum));
        for (int number = 0; number < shards.size(); number++) {
            Shard shard = shards.get(number);
            List<String> able = able(number, shard);
            Optional<String> lightest =
                    able.stream().min(Comparator.comparing(node -> fedByNode.getOrDefault(node, 0)));
            if (lightest.isEmpty()) {
                continue;
            }
            String first = shard.getReplicas(0);
            boolean uneven = fedByNode.getOrDefault(first, 0) - fedByNode.getOrDefault(lightest.get(), 0) >= 2;
            if (isUnable(first, able) || (balancing && uneven)) {
                balancedNanos = nowNanos;
                fedByNode.merge(first, -1, Integer::sum);
                fedByNode.merge(lightest.get(), 1, Integer::sum);
                first = lightest.get();
            }
            Set<String> feeders = new LinkedHashSet<>(List.of(first));
            feeders.addAll(able);
            shards.set(
                    number, withFirst(shard, feeders).setFeeders(feeders.size()).build());
        }
    }

    /** A member that a new leader has yet to hear from gets the benefit of the doubt. */
    private boolean isUnable(String node, List<String> able) {
        NodeRecord member = configuration.member(node);
        return !able.contains(node)
                && (member == null || !Spread.isFit(member) || roll.of(node).isPresent());
    }

    private List<String> able(int number, Shard shard) {
        return configuration.membersAmong(shard.getReplicasList()).stream()
                .filter(Spread::isFit)
                .map(Configuration::name)
                .filter(node -> !shard.getLeavingList().contains(node)
                        && roll.of(node)
                                .filter(contact -> contact.isUpToDate(number))
                                .isPresent())
                .toList();
    }

    private static Shard.Builder withFirst(Shard shard, Collection<String> nodes) {
        Set<String> replicas = new LinkedHashSet<>(nodes);
        replicas.addAll(shard.getReplicasList());
        return shard.toBuilder().clearReplicas().addAllReplicas(replicas);
    }
}
