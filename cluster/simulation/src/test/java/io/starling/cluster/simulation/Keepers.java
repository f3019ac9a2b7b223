package io.starling.cluster.simulation;

import io.starling.cluster.simulation.Violation.Promise;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Which nodes kept each shard at any time, going by the leaders' views. A draining node's copies count until they are replaced. */
final class Keepers {
    private final NavigableMap<Long, List<Shard>> shardsByNanos = new TreeMap<>();
    private long version;

    void observe(View view, long nowNanos) {
        if (view.getShardsCount() > 0 && view.getVersion() > version) {
            version = view.getVersion();
            shardsByNanos.put(nowNanos, view.getShardsList());
        }
    }

    /** A write that was made at this time, after the node's loss, has just been acknowledged. */
    void requireTwoMachines(long bornNanos, String lost, UnaryOperator<String> machineOf) {
        Predicate<Shard> isSpread = shard -> shard.getReplicasList().stream()
                        .filter(node -> !node.equals(lost))
                        .map(machineOf)
                        .distinct()
                        .count()
                >= 2;
        long fromNanos = Objects.requireNonNull(shardsByNanos.floorKey(bornNanos));
        if (shardsByNanos.tailMap(fromNanos).values().stream()
                .noneMatch(shards -> shards.stream().allMatch(isSpread))) {
            throw new Violation(Promise.DURABLE, "one machine acknowledged a write before the retirement of " + lost);
        }
    }
}
