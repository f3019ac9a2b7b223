package io.starling.cluster.rescue;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.EventRemains;
import java.util.List;

/**
 * The fence events that surviving copies have made, that have not expired, and that no survivor has.
 *
 * @param shards those that lack any
 * @param newest the snapshot of the newest. One for all shards keeps a plan's text short.
 */
record LostEvents(long shards, long newest) {
    static LostEvents among(List<Survivor> survivors) {
        long shards = 0;
        long newest = 0;
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            long lost = newestLost(survivors, shard);
            shards |= lost == 0 ? 0 : Masks.of(shard);
            newest = Math.max(newest, lost);
        }
        return new LostEvents(shards, newest);
    }

    /** The shard lacks no later event. */
    long through(int shard) {
        return Masks.has(shards, shard) ? newest : 0;
    }

    private static long newestLost(List<Survivor> survivors, int shard) {
        List<EventRemains> copies =
                survivors.stream().flatMap(node -> node.events(shard).stream()).toList();
        RangeSet<Long> lost = TreeRangeSet.create();
        copies.forEach(copy -> lost.add(Range.openClosed(0L, copy.getLast())));
        for (EventRemains copy : copies) {
            lost.remove(Range.atMost(copy.getExpiredThrough()));
            copy.getHeldMap().forEach((after, through) -> lost.remove(Range.openClosed(after, through)));
        }
        return lost.isEmpty() ? 0 : lost.span().upperEndpoint();
    }
}
