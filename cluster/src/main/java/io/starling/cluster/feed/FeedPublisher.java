package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.BoxTree;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Masks;
import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the subscriptions of region hosts from this node's copies. */
public final class FeedPublisher implements ShardWatcher {
    private static final long SESSION_NANOS = SECONDS.toNanos(5);
    /** One step reads this many slots, or one whole shard: a millisecond or two of work. */
    private static final int SLOTS_PER_STEP = 50_000;

    private static final long STEP_GAP_NANOS = MILLISECONDS.toNanos(1);
    /** New sessions and contents take a quarter of the thread's time at most. Those that come meanwhile share a pass. */
    private static final int REST_PER_WORK = 3;
    /** 40 MB a second to each host from each ledger node. */
    private static final long NANOS_PER_CONTENTS_BYTE = 25;
    /** A host may be this far ahead of that pace, so that hosts which ask together share each pass over a table. */
    private static final long CONTENTS_CREDIT_NANOS = MILLISECONDS.toNanos(50);

    private final Env env;
    private final @Nullable ShardFeed[] feeds = new ShardFeed[Shards.COUNT];
    private final Map<Address, Subscription> subscriptions = new LinkedHashMap<>();
    private final List<List<Subscription>> subscribersByShard = Stream.<List<Subscription>>generate(ArrayList::new)
            .limit(Shards.COUNT)
            .toList();
    private final Set<Long> newSnapshots = new ConcurrentSkipListSet<>();
    private final List<Target> loading = new ArrayList<>();
    /** The sessions that have begun or been amended since the last step. */
    private final Map<Address, Subscription> resuming = new LinkedHashMap<>();

    private BoxTree<Target> tree = treeOf(List.of());
    /** The tree and the lists of subscribers follow at the next step, so that a crowd of new sessions shares the cost. */
    private boolean sessionsChanged;

    private long restedNanos;
    private boolean stepScheduled;

    public FeedPublisher(Env env) {
        this.env = env;
        restedNanos = env.nanos();
    }

    public void onMessage(Address from, FeedMessage message) {
        Subscription present = subscriptions.get(from);
        if (present != null
                && present.incarnation == message.getIncarnation()
                && present.session >= message.getSession()) {
            present.heardNanos = env.nanos();
            if (present.session == message.getSession() && present.offer(message.getAmendment())) {
                resume(present);
            }
        } else if (message.hasSubscribe()) {
            var subscription = new Subscription(from, message, env.cores(), env.nanos());
            subscriptions.put(from, subscription);
            resume(subscription);
        }
    }

    @Override
    public void opened(int shard, Contents contents, long snapshot) {
        feeds[shard] = new ShardFeed(shard, contents, snapshot);
    }

    @Override
    public void closed(int shard) {
        feeds[shard] = null;
    }

    @Override
    public boolean isFeeding(int shard) {
        return !subscribersByShard.get(shard).isEmpty();
    }

    @Override
    public void placed(int key, boolean labelsChanged, boolean wasPresent, int oldLonE7, int oldLatE7) {
        int flags = (wasPresent ? History.HAD_PLACE | History.WAS_PRESENT : 0)
                | (labelsChanged ? History.LABELS_CHANGED : 0);
        feedOf(key % Shards.COUNT).history.add(key / Shards.COUNT, flags, oldLonE7, oldLatE7);
    }

    @Override
    public void removed(int key, int oldLonE7, int oldLatE7) {
        feedOf(key % Shards.COUNT).history.add(key / Shards.COUNT, History.HAD_PLACE, oldLonE7, oldLatE7);
    }

    /** Routes at once: the table will not stay at this snapshot, and the changed records are still in the cache. */
    @Override
    public void reached(int shard, long snapshot) {
        if (isFeeding(shard)) {
            newSnapshots.add(snapshot);
        }
        feedOf(shard).history.reach(snapshot);
        feedOf(shard).routeChanges(subscribersByShard.get(shard), tree);
        feedOf(shard).history.trim();
    }

    @Override
    public void onThread(int shard, int thread) {
        feedOf(shard).thread = thread;
    }

    @Override
    public void flush() {
        if (!newSnapshots.isEmpty()) {
            dropLoaded();
            if (!loading.isEmpty()) {
                scheduleStep();
            }
            sendAll();
        }
    }

    private void resume(Subscription subscription) {
        resuming.put(subscription.host, subscription);
        sessionsChanged = true;
        scheduleStep();
    }

    /** Their own tree is small, so the pass over the history is cheap for the many changes that concern none of them. */
    private void resumeAll() {
        List<Subscription> sessions = List.copyOf(resuming.values());
        resuming.clear();
        List<Target> targets =
                sessions.stream().flatMap(session -> session.targets.stream()).toList();
        BoxTree<Target> own = sessions.size() == subscriptions.size() ? tree : treeOf(targets);
        for (ShardFeed feed : feeds) {
            if (feed != null) {
                feed.routeChanges(sessions, own);
            }
        }
    }

    private static BoxTree<Target> treeOf(List<Target> targets) {
        return new BoxTree<>(targets, target -> target.box);
    }

    private void dropLoaded() {
        loading.removeIf(target -> !target.isLoading());
    }

    /** A session that has lost its last shard ends only here, once its host has been told. */
    private void sendAll() {
        List<Long> snapshots = List.copyOf(newSnapshots);
        newSnapshots.clear();
        subscriptions.values().forEach(subscription -> send(subscription, snapshots));
        long longAgo = env.nanos() - SESSION_NANOS;
        if (subscriptions.values().removeIf(each -> each.shards == 0 || each.heardNanos - longAgo < 0)) {
            sessionsChanged = true;
            scheduleStep();
        }
    }

    private void indexTargets() {
        sessionsChanged = false;
        loading.clear();
        subscribersByShard.forEach(List::clear);
        for (Subscription subscription : subscriptions.values()) {
            loading.addAll(subscription.targets);
            Masks.forEach(
                    subscription.shards, shard -> subscribersByShard.get(shard).add(subscription));
        }
        tree = treeOf(loading);
    }

    private void scheduleStep() {
        if (!stepScheduled) {
            stepScheduled = true;
            env.schedule(Math.max(STEP_GAP_NANOS, restedNanos - env.nanos()), this::step);
        }
    }

    /** Resumes new sessions, and sends a bounded amount of contents. */
    private void step() {
        stepScheduled = false;
        long now = env.nanos();
        if (sessionsChanged) {
            resuming.values().removeIf(session -> !session.equals(subscriptions.get(session.host)));
            resuming.values().forEach(Subscription::amend);
            indexTargets();
            resumeAll();
            sendAll();
        }
        dropLoaded();
        List<Target> due = loading.stream()
                .filter(target -> target.subscription.nextContentsNanos - now <= CONTENTS_CREDIT_NANOS)
                .toList();
        int slots = 0;
        for (int shard = 0; shard < Shards.COUNT && slots < SLOTS_PER_STEP; shard++) {
            slots += load(shard, due, now);
        }
        List<Long> snapshots = List.copyOf(newSnapshots);
        due.forEach(target -> send(target.subscription, snapshots));
        restedNanos = env.nanos() + REST_PER_WORK * (env.nanos() - now);
        // Targets that wait for a shard rather than for their turn are looked at again after the next cut.
        if (slots > 0 || due.size() < loading.size()) {
            scheduleStep();
        }
    }

    private int load(int shard, List<Target> due, long nowNanos) {
        ShardFeed feed = feeds[shard];
        if (feed == null) {
            return 0;
        }
        List<Target> takers = due.stream().filter(feed::canLoad).toList();
        if (takers.isEmpty()) {
            return 0;
        }
        takers.forEach(Target::sealChanges);
        int slots = feed.scan(treeOf(takers));
        for (Target target : takers) {
            Subscription subscription = target.subscription;
            long pauseNanos = NANOS_PER_CONTENTS_BYTE * target.sealContents(shard, feed.history.reached());
            subscription.nextContentsNanos =
                    nowNanos + Math.max(subscription.nextContentsNanos - nowNanos, 0) + pauseNanos;
        }
        return slots + 100 * takers.size();
    }

    private void send(Subscription subscription, List<Long> snapshots) {
        Envelope message = subscription.take(snapshots);
        if (message != null) {
            env.send(subscription.host, message);
        }
    }

    private ShardFeed feedOf(int shard) {
        return Objects.requireNonNull(feeds[shard], "The ledger changed a copy that it has not opened");
    }
}
