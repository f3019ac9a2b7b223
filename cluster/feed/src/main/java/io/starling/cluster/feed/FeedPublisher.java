package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.env.Timer;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedOffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Feeds the region hosts from this node's copies: changes as they are applied, and all else in steps between them. */
public final class FeedPublisher implements ShardWatcher {
    private static final long STEP_GAP_NANOS = MILLISECONDS.toNanos(1);

    /** New sessions and contents take a quarter of the thread's time at most. Those that come meanwhile share a pass. */
    private static final int REST_PER_WORK = 3;

    /** But a host that lacks changes waits no longer. In a failover the first steps are slow, since their code is cold. */
    private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(8);

    /** A few milliseconds of catching up on one core. A round that waited for much more would put other hosts behind in turn. */
    private static final int MISSED_CHANGES_PER_STEP = 40_000;

    /** Or the changes of so many rounds, so that it gains on any load. */
    private static final int MISSED_ROUNDS_PER_STEP = 4;

    private static final int NANOS_PER_MISSED_CHANGE = 100;

    /** To catch up on so many is cheaper for a host than to load its regions anew, and to start all their queries again. */
    private static final long AMPLE_CHANGES_PER_SLOT = 4;

    private static final long AMPLE_CHANGES = 1024;

    private final Env env;
    private final NodeRoom room;
    private final @Nullable ShardFeed[] feeds = new ShardFeed[Shards.COUNT];
    private final Subscriptions subscriptions;
    private final Loader loader = new Loader(feeds);
    private final SnapshotSet newSnapshots = new SnapshotSet();

    private final Routers routers;

    /** Those of one host. */
    private final Buffer changes = new Buffer();

    /** Catching up goes round the shards, so that none waits for ever. */
    private int nextShard;

    private long restedNanos;
    private final Timer stepping;

    public FeedPublisher(Env env) {
        this.env = env;
        room = env.room();
        stepping = new Timer(env, this::step);
        subscriptions = new Subscriptions(env);
        routers = new Routers(env);
        restedNanos = env.nanos();
    }

    public void onMessage(Address from, FeedMessage message) {
        if (message.hasProbe()) {
            offer(from, message);
        } else {
            subscriptions.onMessage(from, message);
            scheduleStep();
        }
    }

    public void onRoom(Address to) {
        subscriptions.of(to).ifPresent(session -> {
            session.outbox.reviewLink();
            scheduleStep();
        });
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
        return !subscriptions.of(shard).isEmpty();
    }

    @Override
    public void placed(int key, boolean labelsChanged, boolean wasPresent, int oldLonE7, int oldLatE7) {
        int flags = (wasPresent ? History.HAD_PLACE | History.WAS_PRESENT : 0)
                | (labelsChanged ? History.LABELS_CHANGED : 0);
        feedOf(key % Shards.COUNT).history.add(key / Shards.COUNT, flags, oldLonE7, oldLatE7);
    }

    @Override
    public void moved(int shard, int[] moves, int count) {
        feedOf(shard).history.addMoves(moves, count);
    }

    @Override
    public void removed(int key, int oldLonE7, int oldLatE7) {
        feedOf(key % Shards.COUNT).history.add(key / Shards.COUNT, History.HAD_PLACE, oldLonE7, oldLatE7);
    }

    /** Routes at once: the table will not stay at this snapshot, and the changed records are still in the cache. */
    @Override
    public void reached(int shard, long snapshot) {
        ShardFeed feed = feedOf(shard);
        feed.history.reach(snapshot);
        if (isFeeding(shard)) {
            synchronized (newSnapshots) {
                newSnapshots.add(snapshot);
            }
            if (routers.areFull()) {
                subscriptions.of(shard).forEach(subscriber -> subscriber.leaveBehind(shard));
            } else {
                routers.of(feed.thread).route(feed, subscriptions.of(shard), subscriptions.routes(), false);
            }
        }
        feed.history.trim(room.isShort() ? 0 : AMPLE_CHANGES + AMPLE_CHANGES_PER_SLOT * feed.contents.slots());
    }

    @Override
    public void onThread(int shard, int thread) {
        feedOf(shard).thread = thread;
    }

    @Override
    public void flush() {
        if (!newSnapshots.isEmpty()) {
            sendAll();
            scheduleStep();
        }
    }

    private void offer(Address host, FeedMessage message) {
        long[] reached = new long[Shards.COUNT];
        Masks.forEach(message.getProbe().getShards(), shard -> {
            ShardFeed feed = feeds[shard];
            reached[shard] = feed == null ? 0 : feed.history.reached();
        });
        FeedOffer.Builder offer = FeedOffer.newBuilder()
                .setProbeNanos(message.getProbe().getSentNanos())
                .setBusy(!env.hasRoom(host, Traffic.LIVE)
                        || subscriptions.of(host).filter(Subscription::isLate).isPresent());
        Progress.tell(message.getProbe().getShards(), reached, offer::addReached);
        env.send(
                host,
                Envelope.newBuilder()
                        .setFeed(message.toBuilder().setOffer(offer))
                        .build());
    }

    private void sendAll() {
        List<Subscription> listed = subscriptions.listed();
        routers.encode();
        for (int i = 0; i < listed.size(); i++) {
            Subscription session = listed.get(i);
            changes.size = 0;
            routers.write(session, changes);
            session.outbox.reviewLink();
            session.send(listed.size(), newSnapshots.list(), changes);
            session.sendContents();
        }
        routers.clear();
        changes.clear();
        newSnapshots.clear();
        subscriptions.endIdle();
    }

    private void scheduleStep() {
        boolean hostsWait = subscriptions.haveChanged() || subscriptions.anyBehind();
        if (hostsWait || loader.hasTargets()) {
            long restNanos = Math.max(STEP_GAP_NANOS, restedNanos - env.nanos());
            stepping.setBy(env.nanos() + (hostsWait ? Math.min(LONGEST_WAIT_NANOS, restNanos) : restNanos));
        }
    }

    /** Takes in new sessions, and sends a bounded amount of missed changes and of contents. */
    private void step() {

        long beganNanos = env.nanos();
        if (subscriptions.haveChanged()) {
            sendAll(); // What has been gathered goes by the targets' old numbers.
            subscriptions.relist();
            loader.onTargets(subscriptions.targets());
            routers.onTargets(subscriptions.targets());
        }
        catchUp(subscriptions.behind());
        boolean rested = beganNanos - restedNanos >= 0;
        boolean loadsOn = loader.hasTargets() && (!rested || loader.step());
        sendAll();
        if (rested) {
            restedNanos = env.nanos() + REST_PER_WORK * (env.nanos() - beganNanos);
        }
        // Regions that wait for a shard or for their host are looked at again after the next cut or message.
        if (loadsOn || subscriptions.haveChanged() || subscriptions.anyBehind()) {
            scheduleStep();
        }
    }

    /** Their own tree is small, so the pass over the history is cheap for the many changes that concern none of them. */
    private void catchUp(List<Subscription> sessions) {
        if (sessions.isEmpty()) {
            return;
        }
        Routes own = sessions.size() == subscriptions.listed().size()
                ? subscriptions.routes()
                : Subscriptions.routesOf(sessions);

        // The twins of a single late host answer for it, so it must not crowd out other feeds, or fill a link.
        boolean paced =
                subscriptions.listed().stream().filter(Subscription::isLate).count() == 1
                        && (subscriptions.listed().size() > 1
                                || env.silenceOnFullLink(sessions.get(0).host.node()) != Long.MAX_VALUE);
        long mostChanges = Math.max(MISSED_CHANGES_PER_STEP, MISSED_ROUNDS_PER_STEP * changesOfARound());
        List<ShardFeed> chosen = new ArrayList<>();
        boolean rests = false;
        long missed = 0;
        for (int turn = 0; turn < Shards.COUNT && !rests && missed < mostChanges; turn++) {
            int shard = nextShard;
            nextShard = (shard + 1) % Shards.COUNT;
            ShardFeed feed = feeds[shard];
            if (feed == null) {
                sessions.forEach(session -> session.onCaughtUp(shard));
            } else {
                chosen.add(feed);
                rests = paced && sessions.get(0).restAfter(feed);
                missed += sessions.stream()
                        .mapToLong(session -> session.missed(feed))
                        .max()
                        .orElseThrow();
            }
        }
        routeMissed(chosen, env.threadsFor(NANOS_PER_MISSED_CHANGE * missed), sessions, own);
    }

    private long changesOfARound() {
        return Arrays.stream(feeds)
                .filter(feed -> feed != null && isFeeding(feed.shard))
                .mapToLong(feed -> Objects.requireNonNull(feed).history.newest())
                .sum();
    }

    /** The next step begins with the first shard for which there was no room. */
    private void routeMissed(List<ShardFeed> chosen, int threads, List<Subscription> sessions, Routes routes) {
        boolean[] routed = new boolean[chosen.size()];
        env.inParallel(chosen.size(), Math.min(threads, chosen.size()), (job, thread) -> {
            routed[job] = !routers.areFull();
            if (routed[job]) {
                routers.of(thread).route(chosen.get(job), sessions, routes, true);
            }
        });
        for (int job = chosen.size() - 1; job >= 0; job--) {
            int shard = chosen.get(job).shard;
            if (routed[job]) {
                sessions.forEach(session -> session.onCaughtUp(shard));
            } else {
                nextShard = shard;
            }
        }
    }

    private ShardFeed feedOf(int shard) {
        return Objects.requireNonNull(feeds[shard], "The ledger changed a copy that it has not opened");
    }
}
