package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A ledger node's sessions with the hosts, and who wants which shard and which place. Those lists follow the sessions
 * only with {@link #relist}, so that a crowd of new ones shares the cost.
 */
final class Subscriptions {
    private static final long SESSION_NANOS = SECONDS.toNanos(6);

    private final Env env;
    private final Map<Address, Subscription> byHost = new LinkedHashMap<>();
    private final List<List<Subscription>> byShard = Stream.<List<Subscription>>generate(ArrayList::new)
            .limit(Shards.COUNT)
            .toList();

    /** The sessions that have begun or been amended since they were last listed. */
    private final Map<Address, Subscription> resuming = new LinkedHashMap<>();

    private List<Subscription> listed = List.of();
    private List<Target> targets = List.of();
    private Routes routes = routesOf(List.of());
    private boolean changed;

    Subscriptions(Env env) {
        this.env = env;
    }

    static Routes routesOf(List<Subscription> sessions) {
        return new Routes(targetsOf(sessions));
    }

    private static List<Target> targetsOf(List<Subscription> sessions) {
        return sessions.stream().flatMap(session -> session.targets.stream()).toList();
    }

    void onMessage(Address from, FeedMessage message) {
        Subscription present = byHost.get(from);
        boolean sameHost = present != null && present.incarnation == message.getIncarnation();
        if (message.hasSubscribe()) {
            if (present == null || !sameHost || present.session < message.getSession()) {
                resume(new Subscription(env, from, message));
            }
        } else if (present != null
                && sameHost
                && present.session == message.getSession()
                && present.hasBeenOffered(message.getGrant().getAmendment())) {
            present.heardNanos = env.nanos();
            if (message.hasGrant()) {
                present.onGrant(message.getGrant());
            } else if (message.hasOrder()) {
                present.onOrder(message.getOrder());
                resume(present);
            } else {
                present.offer(message.getAmendment());
                resume(present);
            }
        } else {
            env.send(
                    from,
                    Envelope.newBuilder()
                            .setFeed(message.toBuilder().setLastNumber(-1))
                            .build());
        }
    }

    Optional<Subscription> of(Address host) {
        return Optional.ofNullable(byHost.get(host));
    }

    List<Subscription> listed() {
        return listed;
    }

    /** By their numbers. */
    List<Target> targets() {
        return targets;
    }

    List<Subscription> of(int shard) {
        return byShard.get(shard);
    }

    Routes routes() {
        return routes;
    }

    boolean haveChanged() {
        return changed;
    }

    /** Ends the sessions that have no shard left, or whose host has long been silent. */
    void endIdle() {
        long longAgo = env.nanos() - SESSION_NANOS;
        for (int i = 0; i < listed.size(); i++) {
            Subscription each = listed.get(i);
            if ((each.shards == 0 && !resuming.containsKey(each.host)) || each.heardNanos - longAgo < 0) {
                each.end();
                changed |= byHost.remove(each.host, each);
            }
        }
    }

    /** The listed sessions that have missed changes, and can take them now. */
    List<Subscription> behind() {
        return listed.stream().filter(session -> session.behind() != 0).toList();
    }

    boolean anyBehind() {
        for (int i = 0; i < listed.size(); i++) {
            if (listed.get(i).behind() != 0) {
                return true;
            }
        }
        return false;
    }

    void relist() {
        List<Subscription> resumed = resuming.values().stream()
                .filter(session -> session.equals(byHost.get(session.host)))
                .toList();
        resuming.clear();
        changed = false;
        resumed.forEach(Subscription::amend);
        byShard.forEach(List::clear);
        listed = List.copyOf(byHost.values());
        int number = 0;
        for (Subscription subscription : listed) {
            subscription.firstTarget = number;
            for (Target target : subscription.targets) {
                target.number = number++;
            }
            Masks.forEach(subscription.shards, shard -> byShard.get(shard).add(subscription));
        }
        targets = targetsOf(listed);
        routes = routesOf(listed);
    }

    private void resume(Subscription subscription) {
        Subscription before = byHost.put(subscription.host, subscription);
        if (before != null && !before.equals(subscription)) {
            before.end();
        }
        resuming.put(subscription.host, subscription);
        changed = true;
    }
}
