package io.starling.cluster.feed;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FeedRegion;

/**
 * How much of each shard's contents a region has: its slots up to some point. It gets the changes of those slots, so
 * the rest can follow at later snapshots, and from another copy.
 */
final class Loaded {
    private final int[] nextSlots = new int[Shards.COUNT];
    private long whole;

    /** The shards that it has in full. */
    long whole() {
        return whole;
    }

    /** The first slot that it lacks. */
    int nextSlot(int shard) {
        return Masks.has(whole, shard) ? Integer.MAX_VALUE : nextSlots[shard];
    }

    /** @param nextSlot 0 if there is none */
    void advance(int shard, int nextSlot) {
        nextSlots[shard] = nextSlot;
        whole |= nextSlot == 0 ? Masks.of(shard) : 0;
    }

    FeedRegion.Builder toWire() {
        FeedRegion.Builder region = FeedRegion.newBuilder().setLoaded(whole);
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            if (nextSlots[shard] != 0) {
                region.putPartlyLoaded(shard, nextSlots[shard]);
            }
        }
        return region;
    }

    /** Takes the host's word for these shards. */
    void take(FeedRegion region, long shards) {
        whole |= region.getLoaded() & shards;
        Masks.forEach(shards & ~whole, shard -> nextSlots[shard] = region.getPartlyLoadedOrDefault(shard, 0));
    }
}
