package io.starling.cluster.feed;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.FeedProgress;
import java.util.function.Consumer;

/** Says in few words how far some shards are. */
final class Progress {
    private Progress() {}

    static long least(long shards, long[] snapshotByShard) {
        long least = Long.MAX_VALUE;
        for (long rest = shards; rest != 0; rest &= rest - 1) {
            least = Math.min(least, snapshotByShard[Long.numberOfTrailingZeros(rest)]);
        }
        return least;
    }

    /** The shards that have not reached the snapshot. */
    static long before(long snapshot, long[] snapshotByShard) {
        long shards = 0;
        for (int shard = 0; shard < snapshotByShard.length; shard++) {
            shards |= snapshotByShard[shard] < snapshot ? Masks.of(shard) : 0;
        }
        return shards;
    }

    /** Groups the shards by their snapshot. Mostly they all have the same one. */
    static void tell(long shards, long[] snapshotByShard, Consumer<FeedProgress> groups) {
        for (long rest = shards; rest != 0; ) {
            long snapshot = snapshotByShard[Long.numberOfTrailingZeros(rest)];
            long same = 0;
            for (long others = rest; others != 0; others &= others - 1) {
                if (snapshotByShard[Long.numberOfTrailingZeros(others)] == snapshot) {
                    same |= Long.lowestOneBit(others);
                }
            }
            groups.accept(FeedProgress.newBuilder()
                    .setShards(same)
                    .setSnapshot(snapshot)
                    .build());
            rest &= ~same;
        }
    }
}
