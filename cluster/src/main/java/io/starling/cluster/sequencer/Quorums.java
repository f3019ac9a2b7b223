package io.starling.cluster.sequencer;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Shard;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Which of a shard's copies make something durable: two that do not fail together. Those are copies in two zones if the
 * shard has three whole ones that answer, else on two machines if it {@linkplain Configuration#needsTwoMachines has two},
 * else any two.
 *
 * <p>A cluster that began as one node has a first copy of each shard, which pairs with itself until a second is whole.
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
            Function<NodeRecord, String> domain = spansThreeZones(shard, copies)
                    ? NodeRecord::getZone
                    : configuration.needsTwoMachines(shard) ? NodeRecord::getMachine : Configuration::name;
            List<String> whole = Configuration.wholeCopies(shard);
            for (NodeRecord one : copies) {
                for (NodeRecord other : copies) {
                    List<String> names = List.of(Configuration.name(one), Configuration.name(other));
                    int order = names.get(0).compareTo(names.get(1));
                    if (order == 0
                            ? configuration.solo() && whole.equals(names.subList(0, 1))
                            : order < 0 && !domain.apply(one).equals(domain.apply(other))) {
                        shardsByNodes.merge(names, Masks.of(number), Masks::or);
                    }
                }
            }
        }
        return shardsByNodes.entrySet().stream()
                .map(pair -> new Pair(pair.getKey().get(0), pair.getKey().get(1), pair.getValue()))
                .toList();
    }

    private static boolean spansThreeZones(Shard shard, List<NodeRecord> copies) {
        List<NodeRecord> answering = copies.stream()
                .filter(node -> node.getHealth() != NodeRecord.Health.SILENT)
                .toList();
        List<NodeRecord> whole = answering.stream()
                .filter(node -> !shard.getJoiningList().contains(Configuration.name(node)))
                .toList();
        List<NodeRecord> had = whole.size() >= 2 ? whole : answering;
        return had.stream().map(NodeRecord::getZone).distinct().count() >= 3;
    }
}
