package io.starling.cluster.feed;

import io.starling.cluster.env.BoxTree;
import io.starling.cluster.env.Shards;
import io.starling.cluster.feed.ShardWatcher.Contents;
import io.starling.model.ObjectState;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Turns one copy's history into rows for the regions that they concern.
 *
 * <p>A row always has the object's state at the reached snapshot. So a subscriber that is several snapshots behind gets
 * their changes as that one's, and is told to pass over the others. No earlier snapshot would do, even if no change was
 * told since: an expired object's marks change untold.
 */
final class ShardFeed {
    /** A short write can move an object with long labels, so those are the one thing that the writes do not bound. */
    private static final long MOST_LONG_LABELS_BYTES = 64 << 20;

    final int shard;
    final Contents contents;
    final History history;

    /** The one that has last applied its changes, or is doing so. */
    int thread;

    private final AtomicLong longLabelsBytes;
    private final ObjectState stored = new ObjectState();
    private final BoxTree.Batch batch = new BoxTree.Batch();

    /** @param longLabelsBytes counts those that all of the node's shards have gathered since they last sent */
    ShardFeed(int shard, Contents contents, long snapshot, AtomicLong longLabelsBytes) {
        this.shard = shard;
        this.contents = contents;
        this.longLabelsBytes = longLabelsBytes;
        history = new History(snapshot);
    }

    /** Brings the subscribers up to the reached snapshot, in one pass however many of them are behind. */
    void routeChanges(List<Subscription> subscribers, BoxTree<Target> targets) {
        long from = history.end();
        for (int i = 0; i < subscribers.size(); i++) {
            from = Math.min(from, subscribers.get(i).advance(shard, history));
        }
        for (; from < history.end(); from += BoxTree.Batch.PLACES) {
            route(from, (int) Math.min(BoxTree.Batch.PLACES, history.end() - from), targets);
        }
    }

    private void route(long from, int count, BoxTree<Target> targets) {
        long snapshot = history.reached();
        for (int i = 0; i < count; i++) {
            int slot = history.slot(from + i);
            batch.set(i, contents.lonE7(slot, snapshot), contents.latE7(slot));
        }
        targets.locate(batch, count);
        for (int i = 0; i < count; i++) {
            long change = from + i;
            BoxTree.Leaf<Target> leaf = targets.at(batch, i);
            boolean present = batch.lonE7(i) != Contents.ABSENT;
            if (present
                    && history.isOnlyMove(change)
                    && leaf.cell().contains(history.oldLonE7(change), history.oldLatE7(change))) {
                stay(change, snapshot, leaf.items());
            } else {
                cross(change, snapshot, targets, present ? leaf.items() : List.of());
            }
        }
    }

    private void stay(long change, long snapshot, List<Target> holders) {
        int slot = history.slot(change);
        contents.readReport(slot, stored);
        for (int i = 0; i < holders.size(); i++) {
            Target target = holders.get(i);
            if (target.needs(shard, change, slot)) {
                target.rows(snapshot, thread).add(stored, 0);
            }
        }
    }

    private void cross(long change, long snapshot, BoxTree<Target> targets, List<Target> after) {
        int slot = history.slot(change);
        List<Target> before = history.has(change, History.HAD_PLACE)
                ? targets.at(history.oldLonE7(change), history.oldLatE7(change)).items()
                : List.of();
        for (int i = 0; i < before.size(); i++) {
            Target target = before.get(i);
            if (target.needs(shard, change, slot) && !after.contains(target)) {
                target.rows(snapshot, thread).addLeave(slot * Shards.COUNT + shard);
            }
        }
        if (!after.isEmpty()) {
            contents.readReport(slot, stored);
            contents.readIdAndLabels(slot, stored);
        }
        int labels = history.has(change, History.LABELS_CHANGED) ? Rows.HAS_LABELS : 0;
        for (int i = 0; i < after.size(); i++) {
            Target target = after.get(i);
            if (target.needs(shard, change, slot)) {
                boolean held = history.has(change, History.WAS_PRESENT) && before.contains(target);
                put(target, snapshot, held ? labels : Rows.HAS_ID | Rows.HAS_LABELS);
            }
        }
    }

    private void put(Target target, long snapshot, int names) {
        Rows rows = target.rows(snapshot, thread);
        int before = rows.buffer.size;
        rows.add(stored, names);
        int bytes = rows.buffer.size - before;
        if (bytes > Rows.LONG_LABELS_BYTES && longLabelsBytes.addAndGet(bytes) > MOST_LONG_LABELS_BYTES) {
            target.subscription.overflow(shard);
        }
    }
}
