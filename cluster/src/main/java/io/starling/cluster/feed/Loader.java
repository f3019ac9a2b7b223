package io.starling.cluster.feed;

import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.env.BoxTree;
import io.starling.cluster.env.Masks;
import io.starling.cluster.env.Shards;
import io.starling.cluster.feed.ShardWatcher.Contents;
import io.starling.cluster.wire.FeedRows;
import io.starling.model.ObjectState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
    private final RowSorter sorter = new RowSorter();
    private boolean served;
    private int shard;
    private int slotsLeft;
    private int bytesLeft;

    /** The number is that of its piece. */
    private record Taker(Target target, int number, int fromSlot) {}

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

    /** Returns whether any region has got something. The others wait for a shard, or for their host. */
    boolean step() {
        served = false;
        slotsLeft = SLOTS_PER_STEP;
        bytesLeft = BYTES_PER_STEP;
        for (int tried = 0; tried < Shards.COUNT && slotsLeft > 0 && bytesLeft > 0; tried++) {
            ShardFeed feed = feeds[shard];
            if (feed == null || load(feed)) {
                shard = (shard + 1) % Shards.COUNT;
            }
        }
        return served;
    }

    /** Returns whether there is no more to do in this shard for now. */
    private boolean load(ShardFeed feed) {
        long snapshot = feed.history.reached();
        List<Taker> takers = new ArrayList<>();
        for (Target target : loading) {
            if (Masks.has(target.lacking(), shard)
                    && snapshot != 0
                    && target.subscription.isAt(shard, snapshot)
                    && target.subscription.outbox.hasRoomForContents()) {
                takers.add(new Taker(target, sorter.addPieces(1), target.loaded.nextSlot(shard)));
            }
        }
        if (takers.isEmpty()) {
            return true;
        }
        int end = scan(feed.contents, snapshot, takers);
        handOut(takers, snapshot, end, feed.contents.slots());
        slotsLeft -= SLOTS_PER_TAKER * takers.size();
        served = true;
        return end >= feed.contents.slots();
    }

    /** Puts present objects into the takers that hold their places, and returns the first slot that it has not read. */
    private int scan(Contents contents, long snapshot, List<Taker> takers) {
        var routes = new Routes(takers, taker -> taker.target.box, Taker::number);
        int[] fromSlots = takers.stream().mapToInt(Taker::fromSlot).toArray();
        int first = Arrays.stream(fromSlots).min().orElseThrow();
        while (first < contents.slots() && slotsLeft > 0 && bytesLeft > 0) {
            int count = Math.min(BoxTree.Batch.PLACES, contents.slots() - first);
            for (int i = 0; i < count; i++) {
                batch.set(i, contents.lonE7(first + i, snapshot), contents.latE7(first + i));
            }
            routes.locate(batch, count);
            int done = 0;
            for (; done < count && bytesLeft > 0; done++) {
                int cell = routes.cellOf(batch, done);
                for (int j = 0; j < routes.holders(cell); j++) {
                    if (first + done >= fromSlots[routes.holder(cell, j)]) {
                        put(contents, first + done, snapshot, routes.holder(cell, j));
                    }
                }
            }
            first += done;
            slotsLeft -= done;
        }
        return first;
    }

    private void put(Contents contents, int slot, long snapshot, int taker) {
        contents.readReport(slot, stored);
        contents.readIdAndLabels(slot, stored);
        int bytes = sorter.put(taker, stored, snapshot, Rows.HAS_ID | Rows.HAS_LABELS);
        // Labels that have come before take no room, but they take time.
        bytesLeft -= Math.max(bytes, Objects.requireNonNull(stored.labels).size() / 4);
    }

    private void handOut(List<Taker> takers, long snapshot, int end, int slots) {
        var rows = new byte
                [takers.stream().mapToInt(taker -> sorter.sizeOf(taker.number)).sum()];
        int at = 0;
        for (Taker taker : takers) {
            int size = sorter.sizeOf(taker.number);
            sorter.place(taker.number, at);
            if (taker.fromSlot < end || end >= slots) {
                FeedRows.Builder run = FeedRows.newBuilder()
                        .setRegion(taker.target.region)
                        .setSnapshot(snapshot)
                        .setRows(UnsafeByteOperations.unsafeWrap(rows, at, size))
                        .setShard(shard)
                        .setNextSlot(end < slots ? end : 0)
                        .setShare(slots == 0 ? 1 : (float) (end - taker.fromSlot) / slots);
                taker.target.subscription.add(taker.target, run.build());
            }
            at += size;
        }
        sorter.moveTo(rows);
    }
}
