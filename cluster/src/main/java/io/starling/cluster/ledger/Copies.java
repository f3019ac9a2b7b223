package io.starling.cluster.ledger;

import io.starling.cluster.env.Shards;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The copies that a node has, in the order of their shards. They may be added and removed during an iteration. */
final class Copies implements Iterable<Copy> {
    private final @Nullable Copy[] byShard = new Copy[Shards.COUNT];
    private List<Copy> all = List.of();

    /** The number may come from a message, and be no shard's. */
    @Nullable
    Copy get(int shard) {
        return shard >= 0 && shard < Shards.COUNT ? byShard[shard] : null;
    }

    void set(int shard, @Nullable Copy copy) {
        byShard[shard] = copy;
        all = Arrays.stream(byShard).filter(Objects::nonNull).toList();
    }

    int count() {
        return all.size();
    }

    long tableBytes() {
        return all.stream().mapToLong(copy -> copy.table.bytes()).sum();
    }

    @Override
    public Iterator<Copy> iterator() {
        return all.iterator();
    }
}
