package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.BoxTree;
import io.starling.cluster.env.Shards;
import io.starling.cluster.feed.ShardWatcher.Contents;
import io.starling.cluster.feed.Subscription.Target;
import io.starling.model.ObjectState;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** Turns one copy's table and history into rows for the regions that they concern. */
final class ShardFeed {
    final History history;

    private final int shard;
    private final Contents contents;
    private final History.Change change = new History.Change();
    private final ObjectState stored = new ObjectState();

    ShardFeed(int shard, Contents contents, long snapshot) {
        this.shard = shard;
        this.contents = contents;
        history = new History(snapshot);
    }

    /** Brings every subscriber up to the reached snapshot, in one pass however many of them are behind. */
    void routeChanges(Collection<Subscription> subscriptions, BoxTree<Target> targets) {
        long reached = history.reached();
        long since = reached;
        for (Subscription subscription : subscriptions) {
            long through = subscription.through[shard];
            if (!subscription.wants(shard) || through >= reached) {
                continue;
            }
            if (through >= history.start()) {
                since = Math.min(since, through);
            } else if (subscription.follows(shard)) {
                subscription.giveUp(shard);
            }
        }
        if (since < reached) {
            history.replay(since, change, () -> route(targets));
        }
        for (Subscription subscription : subscriptions) {
            if (subscription.wants(shard) && subscription.through[shard] < reached) {
                subscription.advance(shard, reached);
            }
        }
    }

    /** Whether the target lacks this shard's contents, and the table is at the snapshot that its changes are at. */
    boolean canLoad(Target target) {
        return Masks.has(target.subscription().shards & ~target.loaded, shard)
                && history.reached() != 0
                && history.atRest()
                && target.subscription().through[shard] == history.reached();
    }

    /** Puts the table's present objects into the targets that hold their places, and returns the slots read. */
    int scan(BoxTree<Target> targets) {
        long snapshot = history.reached();
        int slots = contents.slots();
        for (int slot = 0; slot < slots; slot++) {
            if (!contents.readPlace(slot, stored) || stored.expires <= snapshot) {
                continue;
            }
            List<Target> holders = targets.at(stored.lonE7, stored.latE7).items();
            for (int i = 0; i < holders.size(); i++) {
                contents.read(slot, stored);
                ByteString labels = Objects.requireNonNull(stored.labels);
                ByteBuffer out = holders.get(i).row(snapshot, Rows.HAS_ID | Rows.HAS_LABELS, stored.key, labels.size());
                Rows.putBody(out, stored, snapshot);
                Rows.putId(out, stored);
                Rows.putLabels(out, labels);
            }
        }
        return slots;
    }

    private void route(BoxTree<Target> targets) {
        if (change.removed()) {
            cross(targets.at(change.oldLonE7, change.oldLatE7).items(), List.of());
            return;
        }
        BoxTree.Leaf<Target> after = targets.at(change.lonE7, change.latE7);
        if (!change.wasPresent()) {
            cross(List.of(), after.items());
        } else if (!after.cell().contains(change.oldLonE7, change.oldLatE7)) {
            cross(targets.at(change.oldLonE7, change.oldLatE7).items(), after.items());
        } else {
            for (int i = 0; i < after.items().size(); i++) {
                put(after.items().get(i), false);
            }
        }
    }

    private void cross(List<Target> before, List<Target> after) {
        for (Target target : before) {
            if (target.needs(shard, change.snapshot) && !after.contains(target)) {
                target.row(change.snapshot, Rows.LEFT, change.key, 0);
            }
        }
        after.forEach(target -> put(target, !before.contains(target)));
    }

    private void put(Target target, boolean entering) {
        if (!target.needs(shard, change.snapshot)) {
            return;
        }
        if (!entering && !change.labelsChanged()) {
            change.copyBody(target.row(change.snapshot, 0, change.key, 0));
            return;
        }
        ByteString labels = change.labels();
        int flags = Rows.HAS_LABELS | (entering ? Rows.HAS_ID : 0);
        ByteBuffer out = target.row(change.snapshot, flags, change.key, labels.size());
        change.copyBody(out);
        if (entering) {
            // A slot keeps its id for far longer than the history keeps a change.
            contents.read(change.key / Shards.COUNT, stored);
            Rows.putId(out, stored);
        }
        Rows.putLabels(out, labels);
    }
}
