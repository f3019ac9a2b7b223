package io.starling.cluster.spaces;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.IdCounts;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One space's ids by shard, and the places that this gateway's rows may be about to take.
 *
 * <p>No table can count the whole space, and every copy must decide alike. So the gateway writes into each row how many ids
 * its space may have in its shard. That ceiling is absolute, so gateways that fill a space at once share what is left of it.
 */
public final class IdPlaces {
    private final int[] ids = new int[Shards.COUNT];
    private final long[] snapshots = new long[Shards.COUNT];
    private final int[] held = new int[Shards.COUNT];
    private final AtomicLong total = new AtomicLong();
    private long totalHeld;

    IdPlaces() {}

    /** Any thread may ask. */
    long total() {
        return total.get();
    }

    long held() {
        return totalHeld;
    }

    /**
     * Holds a place for a row whose id may be new, and returns the row's ceiling. That leaves the shard its share of the other
     * free places, for the rows of other gateways. Returns 0 if there is no place.
     */
    public long hold(int shard, long maxIds) {
        long free = Math.min(maxIds, Integer.MAX_VALUE) - total() - totalHeld;
        if (free <= 0) {
            return 0;
        }
        totalHeld++;
        held[shard]++;
        return (free - 1 + Shards.COUNT - 1) / Shards.COUNT + ids[shard] + held[shard];
    }

    /** Their rows have had their outcomes. */
    public void release(int shard, int places) {
        held[shard] -= places;
        totalHeld -= places;
    }

    IdCounts counts() {
        return IdCounts.newBuilder()
                .addAllSnapshots(Longs.asList(snapshots))
                .addAllIds(Ints.asList(ids))
                .build();
    }

    void onCounted(IdCounts counts) {
        for (int shard = 0; shard < counts.getIdsCount(); shard++) {
            onCounted(shard, counts.getSnapshots(shard), counts.getIds(shard));
        }
    }

    void onCounted(int shard, long snapshot, int count) {
        if (snapshot >= snapshots[shard]) {
            snapshots[shard] = snapshot;
            total.addAndGet(count - ids[shard]);
            ids[shard] = count;
        }
    }
}
