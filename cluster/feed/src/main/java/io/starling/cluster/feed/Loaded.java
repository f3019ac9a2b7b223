package io.starling.cluster.feed;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FeedLack;

/** How much of each shard's contents a region has: its slots up to some point. The rest can follow at later snapshots, and from another copy. */
final class Loaded {
    private final int[] nextSlots = new int[Shards.COUNT];
    private long whole;
    private long begun;

    /** The shards that it has in full. */
    long whole() {
        return whole;
    }

    /** Those that it has in full or in part. */
    long begun() {
        return begun;
    }

    /** The first slot that it lacks. */
    int nextSlot(int shard) {
        return Masks.has(whole, shard) ? Integer.MAX_VALUE : nextSlots[shard];
    }

    /** Takes a run of slots, whose end is 0 if it is the last. Returns false if it leaves a gap, or brings nothing new. */
    boolean advance(int shard, int firstSlot, int endSlot) {
        if (Masks.has(whole, shard) || firstSlot > nextSlots[shard] || (endSlot != 0 && endSlot <= nextSlots[shard])) {
            return false;
        }
        nextSlots[shard] = endSlot;
        begun |= Masks.of(shard);
        whole |= endSlot == 0 ? Masks.of(shard) : 0;
        return true;
    }

    void forget(long shards) {
        whole &= ~shards;
        begun &= ~shards;
        Masks.forEach(shards, shard -> nextSlots[shard] = 0);
    }

    FeedLack.Builder toWire() {
        FeedLack.Builder lack = FeedLack.newBuilder().setShards(~whole);
        Masks.forEach(begun & ~whole, shard -> lack.putNextSlots(shard, nextSlots[shard]));
        return lack;
    }

    /** Takes the host's word. */
    void take(FeedLack lack) {
        forget(Masks.ALL);
        whole = ~lack.getShards();
        begun = whole;
        lack.getNextSlotsMap().forEach((shard, slot) -> advance(shard, 0, slot));
    }
}
