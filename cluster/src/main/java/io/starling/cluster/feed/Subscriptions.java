package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.BoxTree;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Masks;
import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.FeedMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A ledger node's sessions with the hosts, and who wants which shard and which place. Those lists follow the sessions
 * only with {@link #relist}, so that a crowd of new ones shares the cost.
 */
final class Subscriptions {
    private static final long SESSION_NANOS = SECONDS.toNanos(5);

    private final Env env;
    private final Map<Address, Subscription> byHost = new LinkedHashMap<>();
    private final List<List<Subscription>> byShard = Stream.<List<Subscription>>generate(ArrayList::new)
            .limit(Shards.COUNT)
            .toList();

    /** The sessions that have begun or been amended since they were last listed. */
    private final Map<Address, Subscription> resuming = new LinkedHashMap<>();

    private BoxTree<Target> tree = treeOf(List.of());
    private boolean changed;

    Subscriptions(Env env) {
        this.env = env;
    }

    static BoxTree<Target> treeOf(Collection<Subscription> sessions) {
        return new BoxTree<>(targetsOf(sessions), target -> target.box);
    }

    static List<Target> targetsOf(Collection<Subscription> sessions) {
        return sessions.stream().flatMap(session -> session.targets.stream()).toList();
    }

    void onMessage(Address from, FeedMessage message) {
        Subscription present = byHost.get(from);
        if (present == null
                || present.incarnation != message.getIncarnation()
                || present.session < message.getSession()) {
            if (message.hasSubscribe()) {
                resume(new Subscription(env, from, message));
            }
            return;
        }
        present.heardNanos = env.nanos();
        if (present.session == message.getSession()) {
            if (message.hasKeep()) {
                present.outbox.onConfirmed(message.getKeep());
            } else if (present.offer(message.getAmendment())) {
                resume(present);
            }
        }
    }

    Collection<Subscription> all() {
        return byHost.values();
    }

    List<Subscription> of(int shard) {
        return byShard.get(shard);
    }

    BoxTree<Target> tree() {
        return tree;
    }

    boolean haveChanged() {
        return changed;
    }

    /** Ends the sessions that have no shard left, or whose host has long been silent. */
    void endIdle() {
        long longAgo = env.nanos() - SESSION_NANOS;
        changed |= byHost.values().removeIf(each -> each.shards == 0 || each.heardNanos - longAgo < 0);
    }

    /** Returns the sessions that are new or amended. */
    List<Subscription> relist() {
        List<Subscription> resumed = resuming.values().stream()
                .filter(session -> session.equals(byHost.get(session.host)))
                .toList();
        resuming.clear();
        changed = false;
        resumed.forEach(Subscription::amend);
        byShard.forEach(List::clear);
        for (Subscription subscription : all()) {
            Masks.forEach(subscription.shards, shard -> byShard.get(shard).add(subscription));
        }
        tree = treeOf(all());
        return resumed;
    }

    private void resume(Subscription subscription) {
        byHost.put(subscription.host, subscription);
        resuming.put(subscription.host, subscription);
        changed = true;
    }
}
