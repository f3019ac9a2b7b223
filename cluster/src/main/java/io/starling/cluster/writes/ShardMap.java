package io.starling.cluster.writes;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.Shard;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Which nodes keep which shards, by the newest view. */
final class ShardMap {
    private List<Shard> shards = List.of();
    private Map<String, Long> shardsByNode = Map.of();

    /** Returns whether any node has other shards than before. */
    boolean onShards(List<Shard> next) {
        Map<String, Long> before = shardsByNode;
        shards = next;
        shardsByNode = new TreeMap<>();
        for (int shard = 0; shard < next.size(); shard++) {
            for (String node : next.get(shard).getReplicasList()) {
                shardsByNode.merge(node, Masks.of(shard), Masks::or);
            }
        }
        return !shardsByNode.equals(before);
    }

    Map<String, Long> shardsByNode() {
        return shardsByNode;
    }

    /** Where to read the shard: at its first copy, and with each further attempt at the next. */
    Optional<String> reader(int shard, int attempt) {
        List<String> replicas = shard < shards.size() ? shards.get(shard).getReplicasList() : List.of();
        return replicas.isEmpty() ? Optional.empty() : Optional.of(replicas.get(attempt % replicas.size()));
    }
}
