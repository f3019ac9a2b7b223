package io.starling.cluster.manager.roles;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Puts first in each shard's list the copy that should feed the regions, so that every ledger node feeds its share. */
final class Feeders {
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
                shards.set(number, withFirst(shard, lightest.get()));
            }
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

    private static Shard withFirst(Shard shard, String node) {
        List<String> replicas = new ArrayList<>(shard.getReplicasList());
        String old = replicas.remove(0);
        replicas.remove(node);
        replicas.add(0, node);
        replicas.add(old);
        return shard.toBuilder().clearReplicas().addAllReplicas(replicas).build();
    }
}
