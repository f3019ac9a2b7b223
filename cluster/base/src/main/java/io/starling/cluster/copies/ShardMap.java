package io.starling.cluster.copies;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.Shard;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Which nodes keep which shards, by the newest view. */
public final class ShardMap {
    private List<Shard> shards = List.of();
    private Map<String, Long> shardsByNode = Map.of();

    /** Returns whether any node has other shards than before. */
    public boolean onShards(List<Shard> next) {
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

    public Map<String, Long> shardsByNode() {
        return shardsByNode;
    }

    public List<String> copies(int shard) {
        return shard < shards.size() ? shards.get(shard).getReplicasList() : List.of();
    }

    /** Where to read the shard: at its first copy, and with each further attempt at the next. */
    public Optional<String> reader(int shard, int attempt) {
        return reader(shard, attempt, Set.of());
    }

    /** The same among the copies that are not shunned, if there are any. */
    public Optional<String> reader(int shard, int attempt, Set<String> shunned) {
        List<String> all = copies(shard);
        List<String> replicas = shunned.containsAll(all)
                ? all
                : all.stream().filter(node -> !shunned.contains(node)).toList();
        return replicas.isEmpty() ? Optional.empty() : Optional.of(replicas.get(attempt % replicas.size()));
    }
}
