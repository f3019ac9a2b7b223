package io.starling.cluster.feed;

import io.starling.cluster.wire.FeedProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Sets of shards, one bit for each. */
final class Masks {
    static final long ALL = -1L;

    private Masks() {}

    static long of(int shard) {
        return 1L << shard;
    }

    static boolean has(long mask, int shard) {
        return (mask & of(shard)) != 0;
    }

    static void forEach(long mask, IntConsumer action) {
        for (long rest = mask; rest != 0; rest &= rest - 1) {
            action.accept(Long.numberOfTrailingZeros(rest));
        }
    }

    /** Groups the shards by their snapshot. Mostly they all have the same one. */
    static List<FeedProgress> group(long mask, long[] snapshotByShard) {
        List<FeedProgress> groups = new ArrayList<>(1);
        for (long rest = mask; rest != 0; ) {
            long snapshot = snapshotByShard[Long.numberOfTrailingZeros(rest)];
            long same = 0;
            for (long others = rest; others != 0; others &= others - 1) {
                if (snapshotByShard[Long.numberOfTrailingZeros(others)] == snapshot) {
                    same |= Long.lowestOneBit(others);
                }
            }
            groups.add(FeedProgress.newBuilder()
                    .setShards(same)
                    .setSnapshot(snapshot)
                    .build());
            rest &= ~same;
        }
        return groups;
    }
}
