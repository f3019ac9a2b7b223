package io.starling.cluster.feed;

import io.starling.cluster.env.BoxTree;
import io.starling.cluster.env.Shards;
import io.starling.cluster.feed.ShardWatcher.Contents;
import io.starling.cluster.feed.Subscription.Target;
import io.starling.model.ObjectState;
import java.util.List;

/**
 * Turns one copy's table and history into rows for the regions that they concern.
 *
 * <p>A row always has the object's state at the reached snapshot. So a subscriber that is several snapshots behind gets
 * their changes as that one's, and is told to pass over the others. No earlier snapshot would do, even if no change was
 * told since: an expired object's marks change untold.
 */
final class ShardFeed {
    final History history;

    private final int shard;
    private final Contents contents;
    private final ObjectState stored = new ObjectState();

    ShardFeed(int shard, Contents contents, long snapshot) {
        this.shard = shard;
        this.contents = contents;
        history = new History(snapshot);
    }

    /** Brings the subscribers up to the reached snapshot, in one pass however many of them are behind. */
    void routeChanges(List<Subscription> subscribers, BoxTree<Target> targets, BoxTree.Batch batch) {
        long reached = history.reached();
        long from = history.end();
        for (Subscription subscription : subscribers) {
            long through = subscription.through[shard];
            subscription.nextChange = history.end();
            if (!subscription.wants(shard) || through >= reached) {
                continue;
            }
            if (subscription.follows(shard) && through < history.start()) {
                subscription.giveUp(shard);
                continue;
            }
            if (subscription.follows(shard)) {
                subscription.nextChange = history.firstAfter(through);
                from = Math.min(from, subscription.nextChange);
            }
            if (history.isEarlier(subscription.nextChange)) {
                subscription.skipTo(reached);
            }
            subscription.advance(shard, reached);
        }
        for (; from < history.end(); from += BoxTree.Batch.PLACES) {
            route(from, (int) Math.min(BoxTree.Batch.PLACES, history.end() - from), targets, batch);
        }
    }

    int slots() {
        return contents.slots();
    }

    /** Whether the target lacks this shard's contents, and the table is at the snapshot that its changes are at. */
    boolean canLoad(Target target) {
        return Masks.has(target.subscription().shards & ~target.loaded, shard)
                && history.reached() != 0
                && target.subscription().through[shard] == history.reached();
    }

    /** Puts the table's present objects into the targets that hold their places, and returns the slots read. */
    int scan(BoxTree<Target> targets, BoxTree.Batch batch) {
        long snapshot = history.reached();
        int slots = contents.slots();
        for (int first = 0; first < slots; first += BoxTree.Batch.PLACES) {
            int count = Math.min(BoxTree.Batch.PLACES, slots - first);
            for (int i = 0; i < count; i++) {
                batch.set(i, contents.lonE7(first + i, snapshot), contents.latE7(first + i));
            }
            targets.locate(batch, count);
            for (int i = 0; i < count; i++) {
                List<Target> holders = targets.at(batch, i).items();
                for (int j = 0; j < holders.size() && batch.lonE7(i) != Contents.ABSENT; j++) {
                    contents.readReport(first + i, stored);
                    contents.readIdAndLabels(first + i, stored);
                    holders.get(j).rows(snapshot).add(stored, snapshot, Rows.HAS_ID | Rows.HAS_LABELS);
                }
            }
        }
        return slots;
    }

    private void route(long from, int count, BoxTree<Target> targets, BoxTree.Batch batch) {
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
                    && history.has(change, History.WAS_PRESENT)
                    && leaf.cell().contains(history.oldLonE7(change), history.oldLatE7(change))) {
                for (int j = 0; j < leaf.items().size(); j++) {
                    put(leaf.items().get(j), change, snapshot, false);
                }
            } else {
                cross(change, snapshot, targets, present ? leaf.items() : List.of());
            }
        }
    }

    private void cross(long change, long snapshot, BoxTree<Target> targets, List<Target> after) {
        List<Target> before = history.has(change, History.HAD_PLACE)
                ? targets.at(history.oldLonE7(change), history.oldLatE7(change)).items()
                : List.of();
        for (Target target : before) {
            if (target.needs(shard, change) && !after.contains(target)) {
                target.rows(snapshot).addLeave(history.slot(change) * Shards.COUNT + shard);
            }
        }
        for (Target target : after) {
            put(target, change, snapshot, !history.has(change, History.WAS_PRESENT) || !before.contains(target));
        }
    }

    private void put(Target target, long change, long snapshot, boolean entering) {
        if (!target.needs(shard, change)) {
            return;
        }
        int slot = history.slot(change);
        int names = 0;
        contents.readReport(slot, stored);
        if (entering || history.has(change, History.LABELS_CHANGED)) {
            names = Rows.HAS_LABELS | (entering ? Rows.HAS_ID : 0);
            contents.readIdAndLabels(slot, stored);
        }
        target.rows(snapshot).add(stored, snapshot, names);
    }
}
