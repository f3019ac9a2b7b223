package io.starling.cluster.feed;

import io.starling.cluster.env.BoxTree;
import io.starling.cluster.env.Masks;
import io.starling.cluster.env.Shards;
import io.starling.cluster.feed.ShardWatcher.Contents;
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
    private final BoxTree.Batch batch = new BoxTree.Batch();
    /** The one that has last applied its changes, or is doing so. */
    int thread;

    ShardFeed(int shard, Contents contents, long snapshot) {
        this.shard = shard;
        this.contents = contents;
        history = new History(snapshot);
    }

    /** Brings the subscribers up to the reached snapshot, in one pass however many of them are behind. */
    void routeChanges(List<Subscription> subscribers, BoxTree<Target> targets) {
        long from = history.end();
        for (Subscription subscription : subscribers) {
            if (subscription.wants(shard)) {
                from = Math.min(from, advance(subscription.place(shard), subscription.follows(shard)));
            }
        }
        for (; from < history.end(); from += BoxTree.Batch.PLACES) {
            route(from, (int) Math.min(BoxTree.Batch.PLACES, history.end() - from), targets);
        }
    }

    /** Returns the number of the first change that the subscriber needs. */
    private long advance(Subscription.Place place, boolean follows) {
        place.nextChange = Long.MAX_VALUE;
        if (place.through >= history.reached()) {
            return place.nextChange;
        } else if (follows && place.through < history.start()) {
            place.gone = true;
            return place.nextChange;
        } else if (follows) {
            place.nextChange = history.firstAfter(place.through);
            place.skipTo = history.isEarlier(place.nextChange) ? history.reached() : place.skipTo;
        }
        place.through = history.reached();
        place.advanced = true;
        return place.nextChange;
    }

    /** Whether the target lacks this shard's contents, and the table is at the snapshot that its changes are at. */
    boolean canLoad(Target target) {
        return target.subscription.wants(shard)
                && !Masks.has(target.loaded, shard)
                && history.reached() != 0
                && target.subscription.place(shard).through == history.reached();
    }

    /** Puts the table's present objects into the targets that hold their places, and returns the slots read. */
    int scan(BoxTree<Target> targets) {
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
                    holders.get(j).rows(snapshot, 0).add(stored, snapshot, Rows.HAS_ID | Rows.HAS_LABELS);
                }
            }
        }
        return slots;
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
                target.rows(snapshot, thread).addLeave(history.slot(change) * Shards.COUNT + shard);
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
        target.rows(snapshot, thread).add(stored, snapshot, names);
    }
}
