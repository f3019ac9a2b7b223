package io.starling.cluster.feed;

import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.bounds.BoxTree;
import io.starling.cluster.feed.ShardWatcher.Contents;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FeedRows;
import io.starling.model.ObjectState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the tables' contents for the regions that lack them, in steps of bounded work. It goes round the shards, so
 * that all regions which load at the same time share each pass, whenever they came.
 */
final class Loader {
    /** A step reads or writes about so much: a millisecond or two of work. */
    private static final int BYTES_PER_STEP = 1 << 20;

    /** For each region that loads. Changes may have to wait behind so much on a link. */
    private static final int BYTES_PER_REGION = 128 << 10;

    /** What it costs to look at a slot, and to send a region a run, in bytes of rows. */
    private static final int SLOT_BYTES = 16;

    private static final int RUN_BYTES = 512;

    private static final int NO_TAKER = Integer.MAX_VALUE;

    private final @Nullable ShardFeed[] feeds;
    private final List<Target> loading = new ArrayList<>();
    private final ObjectState stored = new ObjectState();
    private final BoxTree.Batch batch = new BoxTree.Batch();
    private RowSorter sorter = new RowSorter();

    /** Of the regions that were loading when the targets last changed. */
    private Routes routes = new Routes(List.of());

    /** By target, the first slot that it takes in this run. */
    private int[] fromSlots = {};

    private boolean served;
    private int shard;
    private int bytesLeft;

    Loader(@Nullable ShardFeed[] feeds) {
        this.feeds = feeds;
    }

    void onTargets(List<Target> numbered) {
        loading.clear();
        numbered.stream().filter(target -> target.lacking() != 0).forEach(loading::add);
        routes = new Routes(loading);
        fromSlots = new int[numbered.size()];
    }

    boolean hasTargets() {
        if (!loading.isEmpty()) {
            loading.removeIf(target -> target.lacking() == 0);
            sorter = loading.isEmpty() ? new RowSorter() : sorter; // It would keep its memory.
        }
        return !loading.isEmpty();
    }

    /** Returns whether any region has got something. The others wait for a shard, or for their host. */
    boolean step() {
        served = false;
        // Many regions make a longer step, or their messages would be most of the work.
        bytesLeft =
                (int) Math.min(BYTES_PER_STEP, (long) BYTES_PER_REGION * loading.size()) + RUN_BYTES * loading.size();
        for (int tried = 0; tried < Shards.COUNT && bytesLeft > 0; tried++) {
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
        List<Target> takers = loading.stream()
                .filter(target -> Masks.has(target.lacking(), shard)
                        && target.subscription.isAt(shard, snapshot)
                        && !target.subscription.isLate()
                        && target.subscription.order.hasRoom())
                .toList();
        if (takers.isEmpty() || snapshot == 0) {
            return true;
        }
        Arrays.fill(fromSlots, NO_TAKER);
        takers.forEach(taker -> fromSlots[taker.number] = taker.loaded.nextSlot(shard));
        sorter.addPieces(fromSlots.length);
        int end = scan(feed.contents, snapshot);
        handOut(takers, snapshot, end, feed.contents.slots());
        bytesLeft -= RUN_BYTES * takers.size();
        served = true;
        return end >= feed.contents.slots();
    }

    /** Puts present objects into the takers that hold their places, and returns the first slot that it has not read. */
    private int scan(Contents contents, long snapshot) {
        int first = Arrays.stream(fromSlots).min().orElseThrow();
        while (first < contents.slots() && bytesLeft > 0) {
            int count = Math.min(BoxTree.Batch.PLACES, contents.slots() - first);
            for (int i = 0; i < count; i++) {
                batch.set(i, contents.lonE7(first + i, snapshot), contents.latE7(first + i));
            }
            routes.locate(batch, count);
            int done = 0;
            for (; done < count && bytesLeft > 0; done++) {
                put(contents, first + done, snapshot, routes.cellOf(batch, done));
            }
            first += done;
            bytesLeft -= SLOT_BYTES * done;
        }
        return first;
    }

    private void put(Contents contents, int slot, long snapshot, int cell) {
        int row = -1;
        for (int i = 0; i < routes.holders(cell); i++) {
            int taker = routes.holder(cell, i);
            if (slot >= fromSlots[taker]) {
                if (row < 0) {
                    contents.readReport(slot, stored);
                    contents.readIdAndLabels(slot, stored);
                    row = sorter.addNamed(stored, snapshot, true);
                }
                bytesLeft -=
                        Rows.ROW_WEIGHT + stored.idLength + stored.fields.encodedBytes() + sorter.putNamed(taker, row);
            }
        }
    }

    private void handOut(List<Target> takers, long snapshot, int end, int slots) {
        sorter.sort();
        for (Target taker : takers) {
            int from = fromSlots[taker.number];

            if (from < end || end >= slots) {
                var rows = new Buffer();
                sorter.write(taker.number, rows);
                FeedRows.Builder run = FeedRows.newBuilder()
                        .setRegion(taker.region)
                        .setSnapshot(snapshot)
                        .setRows(UnsafeByteOperations.unsafeWrap(rows.bytes, 0, rows.size))
                        .setShard(shard)
                        .setFirstSlot(from)
                        .setNextSlot(end < slots ? end : 0)
                        .setShare(slots == 0 ? 1 : (float) end / slots);
                taker.subscription.add(taker, run.build());
            }
        }
        sorter.clear();
    }
}
