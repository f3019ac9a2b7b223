package io.starling.cluster.feed;

import io.starling.cluster.env.Boxes;
import io.starling.cluster.env.Masks;
import io.starling.cluster.wire.FeedRegion;
import io.starling.model.geo.Box;
import java.util.Arrays;

/** One region of a subscription, and the changes that have been gathered for it. */
final class Target {
    final Subscription subscription;
    final long region;
    final Box box;
    final Loaded loaded = new Loaded();

    private final RowQueue[] byThread;

    Target(Subscription subscription, FeedRegion wanted, int threads) {
        this.subscription = subscription;
        region = wanted.getId();
        box = Boxes.of(wanted.getBounds());
        byThread = new RowQueue[threads];
        Arrays.setAll(byThread, thread -> new RowQueue());
    }

    /** The shards whose contents it still lacks. */
    long lacking() {
        return subscription.shards & ~loaded.whole();
    }

    boolean lacks(int shard) {
        return Masks.has(lacking(), shard);
    }

    boolean needs(int shard, long change, int slot) {
        return change >= subscription.nextChange[shard] && loaded.has(shard, slot);
    }

    /** Where this thread puts the rows of this snapshot. */
    Rows rows(long snapshot, int thread) {
        return byThread[thread].at(snapshot);
    }

    void drainTo(Buffer changes) {
        for (RowQueue queue : byThread) {
            while (!queue.isEmpty()) {
                Changes.add(region, queue.first(), changes);
                queue.removeFirst();
            }
        }
    }
}
