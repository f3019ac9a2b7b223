package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.BoxTree;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Shards;
import io.starling.cluster.env.Snapshots;
import io.starling.cluster.feed.Subscription.Target;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the subscriptions of region hosts from this node's copies. */
public final class FeedPublisher implements ShardWatcher {
    private static final long SESSION_NANOS = SECONDS.toNanos(4);

    /** One step reads this many slots, or one whole shard: a few milliseconds of work. */
    private static final int SLOTS_PER_STEP = 50_000;

    private static final long STEP_GAP_NANOS = MILLISECONDS.toNanos(1);

    /** Each step looks at every session, and hosts that are fed seldom are many and in no hurry. */
    private static final int STEPS_PER_FEED = 10;

    /** Those hosts can also wait long for a core, so their sessions and the changes that they need last longer. */
    private static final int MORE_FEEDS_KEPT = 30;

    /** Among many hosts a lost relay is replaced later, and its group must still find the changes that it missed. */
    private static final long MICROS_KEPT_PER_HOST = 4_000;

    /** 40 MB a second to each host from each ledger node. */
    private static final long NANOS_PER_CONTENTS_BYTE = 25;

    /** A host may be this far ahead of that pace, so that hosts which ask together share each pass over a table. */
    private static final long CONTENTS_CREDIT_NANOS = MILLISECONDS.toNanos(50);

    /** A relay that several such hosts load through drops messages, and the loading starts again. */
    private static final long LARGE_SHARE_OBJECTS = 50_000;

    private final Env env;
    private final @Nullable ShardFeed[] feeds = new ShardFeed[Shards.COUNT];
    private final Map<Address, Subscription> subscriptions = new LinkedHashMap<>();
    private final List<List<Subscription>> subscribersByShard = Stream.<List<Subscription>>generate(ArrayList::new)
            .limit(Shards.COUNT)
            .toList();
    private final BoxTree.Batch batch = new BoxTree.Batch();
    private final TreeSet<Long> newSnapshots = new TreeSet<>();
    private final List<Target> loading = new ArrayList<>();

    /** The sessions that have begun or been amended since the last step. */
    private final Map<Address, Subscription> resuming = new LinkedHashMap<>();

    private BoxTree<Target> tree = treeOf(List.of());

    /** The tree and the lists of subscribers follow at the next step, so that a crowd of new sessions shares the cost. */
    private boolean sessionsChanged;

    /** New sessions take half of the thread's time at most. Those that come meanwhile share the next pass. */
    private long restedNanos;

    private boolean stepScheduled;
    private long feedMicros;

    public FeedPublisher(Env env) {
        this.env = env;
        restedNanos = env.nanos();
    }

    /** Gathers changes for this long before it sends them, or sends them at every cut if it is 0. */
    public void feedEvery(long micros) {
        feedMicros = micros;
    }

    public void onMessage(Address from, FeedMessage message) {
        Subscription present = subscriptions.get(from);
        if (present != null
                && present.incarnation == message.getIncarnation()
                && present.session >= message.getSession()) {
            present.heardNanos = env.nanos();
            if (present.session == message.getSession() && present.offer(message.getAmendment())) {
                resuming.put(from, present);
                sessionsChanged = true;
                scheduleStep();
            }
        } else if (message.hasSubscribe()) {
            Subscription subscription = new Subscription(from, message, areSharesLarge(), env.nanos());
            subscriptions.put(from, subscription);
            resuming.put(from, subscription);
            sessionsChanged = true;
            scheduleStep();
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
        History history = feedOf(shard).history;
        if (Snapshots.isFed(history.reached(), snapshot, feedMicros)) {
            newSnapshots.add(snapshot);
        }
        passed(shard, snapshot);
        history.trim(MORE_FEEDS_KEPT * feedMicros + MICROS_KEPT_PER_HOST * subscriptions.size());
    }

    @Override
    public void passed(int shard, long micros) {
        feedOf(shard).history.reach(micros);
        feedOf(shard).routeChanges(subscribersByShard.get(shard), tree, batch);
    }

    @Override
    public void flush() {
        if (feedMicros == 0 || !newSnapshots.isEmpty()) {
            dropLoaded();
            if (!loading.isEmpty()) {
                scheduleStep();
            }
            sendAll();
        }
    }

    private boolean areSharesLarge() {
        for (ShardFeed feed : feeds) {
            if (feed != null) {
                return (long) feed.slots() * Shards.COUNT > LARGE_SHARE_OBJECTS * (subscriptions.size() + 1);
            }
        }
        return false;
    }

    /** Their own tree is small, so the pass over the history is cheap for the many changes that concern none of them. */
    private void resume() {
        List<Subscription> sessions = List.copyOf(resuming.values());
        resuming.clear();
        List<Target> targets =
                sessions.stream().flatMap(session -> session.targets.stream()).toList();
        BoxTree<Target> own = sessions.size() == subscriptions.size() ? tree : treeOf(targets);
        for (ShardFeed feed : feeds) {
            if (feed != null) {
                feed.routeChanges(sessions, own, batch);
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
        subscriptions.values().forEach(this::send);
        newSnapshots.clear();
        long longAgo = env.nanos() - SESSION_NANOS - MICROSECONDS.toNanos(MORE_FEEDS_KEPT * feedMicros);
        if (subscriptions.values().removeIf(s -> s.shards == 0 || s.heardNanos - longAgo < 0)) {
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
            long gapNanos = STEP_GAP_NANOS + MICROSECONDS.toNanos(feedMicros) / STEPS_PER_FEED;
            env.schedule(Math.max(gapNanos, restedNanos - env.nanos()), this::step);
        }
    }

    /** Resumes new sessions, and sends a bounded amount of contents. */
    private void step() {
        stepScheduled = false;
        if (sessionsChanged) {
            long beganNanos = env.nanos();
            resuming.values().removeIf(session -> !session.equals(subscriptions.get(session.host)));
            resuming.values().forEach(session -> session.amend(areSharesLarge()));
            indexTargets();
            resume();
            restedNanos = 2 * env.nanos() - beganNanos;
        }
        dropLoaded();
        if (feedMicros == 0) {
            sendAll();
        }
        long now = env.nanos();
        List<Target> due = loading.stream()
                .filter(target -> target.subscription().nextContentsNanos - now <= CONTENTS_CREDIT_NANOS)
                .toList();
        int slots = 0;
        for (int shard = 0; shard < Shards.COUNT && slots < SLOTS_PER_STEP; shard++) {
            slots += load(shard, due, now);
        }
        due.forEach(target -> send(target.subscription()));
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
        int slots = feed.scan(treeOf(takers), batch);
        for (Target target : takers) {
            Subscription subscription = target.subscription();
            long pauseNanos = NANOS_PER_CONTENTS_BYTE * target.sealContents(shard, feed.history.reached());
            subscription.nextContentsNanos =
                    nowNanos + Math.max(subscription.nextContentsNanos - nowNanos, 0) + pauseNanos;
        }
        return slots + 100 * takers.size();
    }

    private void send(Subscription subscription) {
        Envelope message = subscription.take(newSnapshots, env.nanos());
        if (message != null) {
            env.send(subscription.host, message);
        }
    }

    private ShardFeed feedOf(int shard) {
        return Objects.requireNonNull(feeds[shard], "The ledger changed a copy that it has not opened");
    }
}
