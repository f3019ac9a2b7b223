package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Boxes;
import io.starling.cluster.env.Masks;
import io.starling.cluster.wire.FeedRegion;
import io.starling.cluster.wire.FeedRows;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One region of a subscription, and the rows that have been gathered for it. */
final class Target {
    final Subscription subscription;
    final long region;
    final Box box;

    /** The shards whose contents it has been sent. */
    long loaded;

    private final Gathered[] byThread;

    private final class Gathered {
        final Rows rows = new Rows();
        final List<FeedRows> sealed = new ArrayList<>(1);
        long snapshot;

        int seal(long contentsOf) {
            if (rows.isEmpty() && contentsOf == 0) {
                return 0;
            }
            ByteString taken = rows.take();
            sealed.add(FeedRows.newBuilder()
                    .setRegion(region)
                    .setSnapshot(snapshot)
                    .setRows(taken)
                    .setContentsOf(contentsOf)
                    .build());
            return taken.size();
        }
    }

    Target(Subscription subscription, FeedRegion wanted, int threads) {
        this.subscription = subscription;
        region = wanted.getId();
        box = Boxes.of(wanted.getBounds());
        byThread = new Gathered[threads];
        Arrays.setAll(byThread, thread -> new Gathered());
    }

    boolean isLoading() {
        return (subscription.shards & ~loaded) != 0;
    }

    boolean needs(int shard, long change) {
        return Masks.has(loaded & subscription.shards, shard) && change >= subscription.place(shard).nextChange;
    }

    /** Where this thread puts the rows of this snapshot. */
    Rows rows(long snapshot, int thread) {
        Gathered gathered = byThread[thread];
        if (snapshot != gathered.snapshot) {
            gathered.seal(0);
            gathered.snapshot = snapshot;
        }
        return gathered.rows;
    }

    /** Must come before any contents are put, which thread 0 does. */
    void sealChanges() {
        byThread[0].seal(0);
    }

    /** Marks the rows that have been put since as the shard's contents, and returns their size. */
    int sealContents(int shard, long snapshot) {
        byThread[0].snapshot = snapshot;
        loaded |= Masks.of(shard);
        return byThread[0].seal(Masks.of(shard));
    }

    void drainTo(List<FeedRows> all) {
        for (Gathered gathered : byThread) {
            gathered.seal(0);
            all.addAll(gathered.sealed);
            gathered.sealed.clear();
        }
    }
}
