package io.starling.cluster.feed;

import io.starling.cluster.wire.FeedProgress;
import java.util.function.Consumer;

/** Says in few words how far some shards are. */
final class Progress {
    private Progress() {}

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
