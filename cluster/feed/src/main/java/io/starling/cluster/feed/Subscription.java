package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedGrant;
import io.starling.cluster.wire.FeedLack;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedOrder;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.FeedRows;
import io.starling.cluster.wire.FeedSubscribe;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One host's session at a ledger node: what it wants, and how far it has come. Several threads may advance it at once,
 * each in a shard of its own.
 */
final class Subscription {
    static final long NO_CHANGE = Long.MAX_VALUE;

    /** A session that catches up alone takes this much more than its usual feed. */
    private static final double CATCHING_UP_SHARE = 0.25;

    final Address host;
    final long incarnation;
    final long session;
    final Outbox outbox;
    final List<Target> targets = new ArrayList<>();

    /** The targets' ids, and the number of the first. The others' follow it. */
    long[] regions = {};

    int firstTarget;
    long shards;
    long heardNanos;
    Order order;

    private final Env env;

    /** By shard, the snapshot up to which the host has the changes, counting those being gathered. */
    private final long[] through = new long[Shards.COUNT];

    /** By shard, whether the host has none of its contents, and so no use for past changes. */
    private final boolean[] empty = new boolean[Shards.COUNT];

    private FeedSubscribe offered;
    private long amendment;

    /** The shards of which the host may have missed changes. It gets those between the rounds, a few shards at a time. */
    private long behind;

    private long restedNanos;
    private boolean hasNews;

    /** Unless 0, the gathered rows hold the changes of earlier snapshots as if they were this one's. */
    private long skipTo;

    /** The shards of which some changes are left out, so that the host must load them anew. */
    private long gone;

    /** Some changes did not fit, so nothing that has been gathered may be sent. */
    private boolean overflowed;

    Subscription(Env env, Address host, FeedMessage message) {
        this.env = env;
        this.host = host;
        restedNanos = env.nanos();
        incarnation = message.getIncarnation();
        session = message.getSession();
        outbox = new Outbox(env, host, incarnation, session);
        order = new Order(outbox, FeedOrder.getDefaultInstance());
        heardNanos = env.nanos();
        offered = message.getSubscribe();
        outbox.grant(offered.getGrantedBytes());
    }

    /** Keeps an amendment for {@link #amend}. */
    void offer(FeedSubscribe next) {
        offered = next;
        onOrder(FeedOrder.getDefaultInstance());
    }

    /** No contents may be gathered until the next {@link #amend}. */
    void onOrder(FeedOrder next) {
        order = new Order(outbox, next);
    }

    void onGrant(FeedGrant grant) {
        outbox.grant(grant.getBytes());
        outbox.answerGrant();
        if (grant.getOrder() != 0) {
            order.onAwaited(grant.getOrder());
        }
    }

    boolean hasBeenOffered(long number) {
        return offered.getNumber() >= number;
    }

    /** Changes the shards and the targets, so no change may be routed until the subscribers are listed anew. */
    void amend() {
        if (amendment < offered.getNumber()) {
            amendment = offered.getNumber();
            want(offered);
        }
        Map<Long, FeedLack> lacks = new HashMap<>();
        order.wanted.getRegionsList().forEach(lack -> lacks.put(lack.getRegion(), lack));
        targets.forEach(target -> target.loaded.take(lacks.getOrDefault(target.region, FeedLack.getDefaultInstance())));
    }

    /** Whether the host is owed changes that have had to wait. */
    boolean isLate() {
        return outbox.isFull() || (behind & shards) != 0;
    }

    /** Whether the host has the shard's changes up to exactly this snapshot. */
    boolean isAt(int shard, long snapshot) {
        return through[shard] == snapshot;
    }

    /** The shards that it can catch up in now. */
    long behind() {
        return (behind & shards) != 0 && env.nanos() - restedNanos >= 0 && outbox.hasRoom(Traffic.LIVE)
                ? behind & shards
                : 0;
    }

    /** It must catch up in this shard later. It still hears of the snapshot. */
    void leaveBehind(int shard) {
        hasNews |= !outbox.isFull();
        onBehind(shard);
    }

    /**
     * It is about to catch up in this shard, and then waits until that is paid for: by its share, and by the changes of the shards that it
     * is not sent meanwhile. Returns false if there is nothing to pay, or if the host may still be fresh.
     */
    boolean restAfter(ShardFeed feed) {
        History history = feed.history;
        long missedMicros = history.microsOfChangesAfter(through[feed.shard]);
        boolean stale = MICROSECONDS.toNanos(missedMicros) > Outbox.LONGEST_QUEUE_NANOS;
        long missed = stale ? missed(feed) : 0;
        if (missed > 0) {
            double worthMicros = (double) missedMicros * Math.min(1, (double) feed.contents.slots() / (double) missed);
            restedNanos = env.nanos()
                    + (long) (1e3
                            * worthMicros
                            / (Long.bitCount(behind & shards) + CATCHING_UP_SHARE * Long.bitCount(shards)));
        }
        return missed > 0;
    }

    /** How many changes it takes to catch up in this shard. */
    long missed(ShardFeed feed) {
        long from = through[feed.shard];
        return Masks.has(shards, feed.shard) && !empty[feed.shard] && from >= feed.history.start()
                ? feed.history.end() - feed.history.firstAfter(from)
                : 0;
    }

    void onCaughtUp(int shard) {
        behind &= ~Masks.of(shard);
        if ((behind & shards) == 0) {
            restedNanos = env.nanos(); // Queries may come back to the host, so its next failover must not wait.
        }
    }

    /**
     * Moves on to the snapshot that the history has reached, and returns the first change that must be routed for that.
     *
     * @param catchingUp whether that may be a change of an earlier snapshot
     */
    long advance(int shard, History history, boolean catchingUp) {
        long from = through[shard];
        if (!Masks.has(shards, shard) || from >= history.reached() || outbox.isFull()) {
            return NO_CHANGE;
        }
        hasNews = true;
        long first = history.firstAfter(from);
        if (from < history.start() || (empty[shard] && history.isEarlier(first))) {
            onGone(shard);
            first = NO_CHANGE;
        } else if (history.isEarlier(first) && !catchingUp) {
            onBehind(shard);
            return NO_CHANGE;
        } else if (history.isEarlier(first)) {
            onSkip(history.reached());
        }
        empty[shard] = false;
        through[shard] = history.reached();
        return first;
    }

    void overflow() {
        overflowed = true;
    }

    void add(Target target, FeedRows run) {
        target.loaded.advance(run.getShard(), run.getFirstSlot(), run.getNextSlot());
        order.add(run);
    }

    void sendContents() {
        if (order.hasGathered()) {
            long lacking = targets.stream().mapToLong(Target::lacking).reduce(0, Masks::or);
            order.send(lacking == 0 ? 0 : Math.max(1, Progress.least(lacking, through)));
        }
    }

    /** Ends it without a word, since the host has opened another. */
    void end() {
        shards = 0;
    }

    /** Sends these changes and all else that has been gathered, if there is anything to say. */
    void send(int hosts, LongList snapshots, Buffer changes) {
        if (!hasNews || shards == 0) {
            return;
        }
        gone |= overflowed ? shards : 0;
        FeedData.Builder data =
                FeedData.newBuilder().setHosts(hosts).setGone(gone).setAmendment(amendment);

        for (int i = 0; i < snapshots.size(); i++) {
            data.addSnapshots(snapshots.getLong(i));
        }
        Progress.tell(shards, through, data::addThrough);
        outbox.send(changes.bytes, overflowed ? 0 : changes.size, data.setSkipTo(skipTo));
        overflowed = false;
        hasNews = false;
        skipTo = 0;
        gone = 0;
    }

    private synchronized void onGone(int shard) {
        gone |= Masks.of(shard);
    }

    private synchronized void onBehind(int shard) {
        behind |= Masks.of(shard);
    }

    private synchronized void onSkip(long snapshot) {
        skipTo = Math.max(skipTo, snapshot);
    }

    private void want(FeedSubscribe wanted) {
        shards = 0;
        for (FeedProgress since : wanted.getSinceList()) {
            shards |= since.getShards();
            Masks.forEach(since.getShards(), shard -> {
                // What the host lacks up to here is on its way.
                through[shard] = Math.max(through[shard], since.getSnapshot());
                empty[shard] = Masks.has(wanted.getEmpty(), shard);
            });
        }
        behind = shards;
        targets.clear();
        wanted.getRegionsList().forEach(region -> targets.add(new Target(this, region)));
        regions = targets.stream().mapToLong(target -> target.region).toArray();
    }
}
