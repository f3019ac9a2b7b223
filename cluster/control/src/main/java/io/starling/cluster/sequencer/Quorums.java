package io.starling.cluster.sequencer;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Places;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Which of a shard's copies make something durable: two that are far enough {@linkplain Places#apart apart}.
 *
 * <p>A cluster that began as one node has a first copy of each shard, which pairs with itself until a second is whole.
 * That keeps the cuts going, but commits writes only while the node {@linkplain Configuration#hasOneDisk is alone}.
 */
final class Quorums {
    private Quorums() {}

    /** Two ledger nodes, and the shards for which they are enough. */
    record Pair(String one, String other, long shards) {}

    static List<Pair> of(Configuration configuration) {
        Map<List<String>, Long> shardsByNodes = new LinkedHashMap<>();
        for (int number = 0; number < configuration.shards().size(); number++) {
            Shard shard = configuration.shards().get(number);
            List<NodeRecord> copies = configuration.committers(shard);
            Places.Apart apart = configuration.places().apart(shard);
            List<String> whole = Configuration.wholeCopies(shard);
            for (NodeRecord one : copies) {
                for (NodeRecord other : copies) {
                    List<String> names = List.of(Configuration.name(one), Configuration.name(other));
                    int order = names.get(0).compareTo(names.get(1));
                    if (order == 0
                            ? configuration.solo() && whole.equals(names.subList(0, 1))
                            : order < 0 && apart.holdsFor(one, other)) {
                        shardsByNodes.merge(names, Masks.of(number), Masks::or);
                    }
                }
            }
        }
        return shardsByNodes.entrySet().stream()
                .map(pair -> new Pair(pair.getKey().get(0), pair.getKey().get(1), pair.getValue()))
                .toList();
    }
}
