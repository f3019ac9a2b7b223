package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.BoxTree;
import io.starling.cluster.env.Shards;
import io.starling.cluster.feed.ShardWatcher.Contents;
import io.starling.cluster.wire.FeedRows;
import io.starling.model.ObjectState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the tables' contents for the regions that lack them, in steps of bounded work. It goes round the shards, so
 * that all regions which load at the same time share each pass, whenever they came.
 */
final class Loader {
    /** A step reads about so many slots, or so many bytes of objects: a millisecond or two of work. */
    private static final int SLOTS_PER_STEP = 50_000;

    private static final int BYTES_PER_STEP = 2 << 20;

    /** What a region costs in a run, even if it gets nothing. */
    private static final int SLOTS_PER_TAKER = 10;

    private final @Nullable ShardFeed[] feeds;
    private final List<Target> loading = new ArrayList<>();
    private final ObjectState stored = new ObjectState();
    private final BoxTree.Batch batch = new BoxTree.Batch();
    private int shard;
    private int slotsLeft;
    private int bytesLeft;

    private record Taker(Target target, int fromSlot, Rows rows) {}

    Loader(@Nullable ShardFeed[] feeds) {
        this.feeds = feeds;
    }

    void onTargets(List<Target> all) {
        loading.clear();
        loading.addAll(all);
    }

    boolean hasTargets() {
        if (!loading.isEmpty()) {
            loading.removeIf(target -> target.lacking() == 0);
        }
        return !loading.isEmpty();
    }

    /** Returns the subscriptions that have got something. The others wait for a shard, or for their host. */
    Set<Subscription> step() {
        Set<Subscription> served = new LinkedHashSet<>();
        slotsLeft = SLOTS_PER_STEP;
        bytesLeft = BYTES_PER_STEP;
        for (int tried = 0; tried < Shards.COUNT && slotsLeft > 0 && bytesLeft > 0; tried++) {
            ShardFeed feed = feeds[shard];
            if (feed == null || load(feed, served)) {
                shard = (shard + 1) % Shards.COUNT;
            }
        }
        return served;
    }

    /** Returns whether there is no more to do in this shard for now. */
    private boolean load(ShardFeed feed, Set<Subscription> served) {
        long snapshot = feed.history.reached();
        List<Taker> takers = new ArrayList<>();
        int from = Integer.MAX_VALUE;
        for (Target target : loading) {
            Subscription subscription = target.subscription;
            if (target.lacks(shard)
                    && snapshot != 0
                    && subscription.isAt(shard, snapshot)
                    && subscription.outbox.hasRoomForContents()) {
                var rows = new Rows();
                rows.snapshot = snapshot;
                takers.add(new Taker(target, target.loaded.nextSlot(shard), rows));
                from = Math.min(from, target.loaded.nextSlot(shard));
            }
        }
        if (takers.isEmpty()) {
            return true;
        }
        int slots = feed.contents.slots();
        int end = scan(feed.contents, from, snapshot, new BoxTree<>(takers, taker -> taker.target.box));
        for (Taker taker : takers) {
            if (taker.fromSlot < end || end >= slots) {
                hand(taker, end, slots);
                served.add(taker.target.subscription);
            }
        }
        slotsLeft -= SLOTS_PER_TAKER * takers.size();
        return end >= slots;
    }

    /** Puts present objects into the takers that hold their places, and returns the first slot that it has not read. */
    private int scan(Contents contents, int from, long snapshot, BoxTree<Taker> takers) {
        int first = from;
        while (first < contents.slots() && slotsLeft > 0 && bytesLeft > 0) {
            int count = Math.min(BoxTree.Batch.PLACES, contents.slots() - first);
            for (int i = 0; i < count; i++) {
                batch.set(i, contents.lonE7(first + i, snapshot), contents.latE7(first + i));
            }
            takers.locate(batch, count);
            int done = 0;
            for (; done < count && bytesLeft > 0; done++) {
                List<Taker> holders = takers.at(batch, done).items();
                if (batch.lonE7(done) != Contents.ABSENT && !holders.isEmpty()) {
                    put(contents, first + done, holders);
                }
            }
            first += done;
            slotsLeft -= done;
        }
        return first;
    }

    private void put(Contents contents, int slot, List<Taker> holders) {
        contents.readReport(slot, stored);
        contents.readIdAndLabels(slot, stored);
        for (int i = 0; i < holders.size(); i++) {
            Rows rows = holders.get(i).rows;
            if (slot >= holders.get(i).fromSlot) {
                int before = rows.buffer.size;
                rows.add(stored, Rows.HAS_ID | Rows.HAS_LABELS);
                // Labels that have come before take no room, but they take time.
                bytesLeft -= Math.max(
                        rows.buffer.size - before,
                        Objects.requireNonNull(stored.labels).size() / 4);
            }
        }
    }

    private void hand(Taker taker, int end, int slots) {
        int nextSlot = end < slots ? end : 0;
        ByteString rows = taker.rows.buffer.view();
        taker.target.loaded.advance(shard, nextSlot);
        taker.target.subscription.add(FeedRows.newBuilder()
                .setRegion(taker.target.region)
                .setSnapshot(taker.rows.snapshot)
                .setRows(rows)
                .setShard(shard)
                .setNextSlot(nextSlot)
                .setShare(slots == 0 ? 1 : (float) (end - taker.fromSlot) / slots)
                .build());
    }
}
