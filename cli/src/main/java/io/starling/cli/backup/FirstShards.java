package io.starling.cli.backup;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVisit;
import io.starling.cluster.rows.IdBytes;
import io.starling.model.SpacePrefix;
import java.util.BitSet;
import java.util.List;

/**
 * Members who entered a fence in one snapshot are ordered by their shards, which a backup of 0.6.0 does not give. They follow from
 * the ids and the space's number. The file lacks that too, but with about ten ids only one number fits the order of its records.
 */
final class FirstShards {
    /** Each space that a cluster has ever had took one. */
    private static final int NUMBERS = 4096;

    private record Arrival(String fence, long snapshot) {}

    private final BitSet numbers = new BitSet();
    private final Multiset<Arrival> withoutShard = HashMultiset.create();
    private String lastId = "";

    FirstShards() {
        numbers.set(0, NUMBERS);
    }

    /** Takes the objects of each record in turn. A record is of one shard, and the shards rise. */
    void narrow(List<StoredObject> objects) {
        if (objects.isEmpty()) {
            return;
        }
        String first = objects.get(0).getId();
        for (int number : numbers.stream().toArray()) {
            int shard = shard(number, first);
            numbers.set(
                    number,
                    (lastId.isEmpty() || shard(number, lastId) <= shard)
                            && objects.stream().allMatch(each -> shard(number, each.getId()) == shard));
        }
        lastId = first;
    }

    /** Comes after all records, once the file has shown that this is the space {@code default}. */
    void settleOnDefault() {
        numbers.clear();
        numbers.set(SpacePrefix.DEFAULT);
    }

    /** The object with a shard in each visit, if that can be told. Each object may come only once. */
    StoredObject fillIn(StoredObject object) {
        if (object.getVisitsList().stream().allMatch(StoredVisit::hasShard)) {
            return object;
        } else if (numbers.cardinality() != 1) {
            object.getVisitsList()
                    .forEach(visit -> withoutShard.add(new Arrival(visit.getFence(), visit.getSnapshot())));
            return object;
        }
        var filled = object.toBuilder();
        int shard = shard(numbers.nextSetBit(0), object.getId());
        filled.getVisitsBuilderList().forEach(visit -> visit.setShard(shard));
        return filled.build();
    }

    /** Those with members whose order {@link #fillIn} could not keep. */
    List<String> unorderedFences() {
        return withoutShard.elementSet().stream()
                .filter(arrival -> withoutShard.count(arrival) > 1)
                .map(Arrival::fence)
                .toList();
    }

    private static int shard(int number, String id) {
        return IdBytes.shard(SpacePrefix.id(number, id).toByteArray());
    }
}
