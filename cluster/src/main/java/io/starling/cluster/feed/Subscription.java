package io.starling.cluster.feed;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FeedAmendment;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.FeedRegion;
import io.starling.cluster.wire.FeedRows;
import io.starling.cluster.wire.FeedSubscribe;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One host's session at a ledger node: what it wants, and how far it has come. Several threads may advance it at once,
 * each in a shard of its own.
 */
final class Subscription {
    private static final long NO_CHANGE = Long.MAX_VALUE;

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

    /** By shard, the snapshot up to which the host has the changes, counting those being gathered. */
    private final long[] through = new long[Shards.COUNT];

    private final List<FeedRows> contents = new ArrayList<>();
    private FeedAmendment offered = FeedAmendment.getDefaultInstance();
    private long amendment;
    private long everWanted;

    /** The shards that all targets have in full. */
    private long whole;

    /** The shards of which the host may have missed changes. It gets those between the rounds, a few shards at a time. */
    private long behind;

    private boolean hasNews;

    /** Unless 0, the gathered rows hold the changes of earlier snapshots as if they were this one's. */
    private long skipTo;

    /** The shards of which the copy no longer has the changes that the host needs. */
    private long gone;

    /** Some changes did not fit, so nothing that has been gathered may be sent. */
    private boolean overflowed;

    Subscription(Env env, Address host, FeedMessage message) {
        this.host = host;
        incarnation = message.getIncarnation();
        session = message.getSession();
        outbox = new Outbox(
                env, host, incarnation, session, message.getSubscribe().getContentsWindowBytes());
        heardNanos = env.nanos();
        want(message.getSubscribe());
    }

    /** Keeps the newest amendment for {@link #amend}, and returns false if this one is older. */
    boolean offer(FeedAmendment next) {
        boolean newer = next.getNumber() > offered.getNumber();
        offered = newer ? next : offered;
        return newer;
    }

    boolean hasBeenOffered(long number) {
        return offered.getNumber() >= number;
    }

    /** Changes the shards and the targets, so no change may be routed until the subscribers are listed anew. */
    void amend() {
        if (amendment < offered.getNumber()) {
            amendment = offered.getNumber();
            want(offered.getWanted());
        }
    }

    /** Whether the host has the shard's changes up to exactly this snapshot. */
    boolean isAt(int shard, long snapshot) {
        return through[shard] == snapshot;
    }

    /** The shards that it can catch up in now. */
    long behind() {
        return outbox.isFull() ? 0 : behind & shards;
    }

    /** It must catch up in this shard later. It still hears of the snapshot. */
    void leaveBehind(int shard) {
        hasNews |= !outbox.isFull();
        onBehind(shard);
    }

    void onCaughtUp(int shard) {
        behind &= ~Masks.of(shard);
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
        long first = NO_CHANGE;
        if (follows(shard)) {
            if (from < history.start()) {
                onGone(shard);
                onSkip(history.reached()); // Any other copy must merge as much.
                return NO_CHANGE;
            }
            first = history.firstAfter(from);
            if (history.isEarlier(first) && !catchingUp) {
                onBehind(shard);
                return NO_CHANGE;
            } else if (history.isEarlier(first)) {
                onSkip(history.reached());
            }
        }
        through[shard] = history.reached();
        return first;
    }

    /** Fills in its targets' elements. */
    void tellNeeds(int shard, long firstChange, long[] firstChanges, int[] nextSlots) {
        for (int i = 0; i < regions.length; i++) {
            firstChanges[firstTarget + i] = firstChange;
            nextSlots[firstTarget + i] = Masks.has(whole, shard)
                    ? Integer.MAX_VALUE
                    : targets.get(i).loaded.nextSlot(shard);
        }
    }

    void overflow() {
        overflowed = true;
    }

    void add(Target target, FeedRows run) {
        target.loaded.advance(run.getShard(), run.getNextSlot());
        contents.add(run);
        outbox.onGathered(run);
        hasNews = true;
        if (run.getNextSlot() == 0) {
            findWhole();
        }
    }

    /** Ends it without a word, since the host has opened another. */
    void end() {
        shards = 0;
    }

    /** Sends these changes and all else that has been gathered, if there is anything to say. */
    void send(int hosts, LongList snapshots, byte[] changes, int from, int to) {
        if (!hasNews || shards == 0) {
            return;
        }
        gone |= overflowed ? shards : 0;
        FeedData.Builder data = FeedData.newBuilder()
                .setHosts(hosts)
                .setGone(gone)
                .setBehind(behind & shards)
                .setAmendment(amendment);
        for (int i = 0; i < snapshots.size(); i++) {
            data.addSnapshots(snapshots.getLong(i));
        }
        if (!overflowed) {
            Progress.tell(shards, through, data::addThrough);
            data.setSkipTo(skipTo).addAllContents(contents);
        }
        outbox.send(changes, from, overflowed ? from : to, data);
        shards &= ~gone;
        contents.clear();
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

    /** Whether any region has some of the shard's contents, and so needs every later change. */
    private boolean follows(int shard) {
        return Masks.has(whole, shard) || targets.stream().anyMatch(target -> target.loaded.nextSlot(shard) > 0);
    }

    private void findWhole() {
        whole = targets.stream()
                .mapToLong(target -> target.loaded.whole())
                .reduce((some, others) -> some & others)
                .orElse(0);
    }

    private void want(FeedSubscribe wanted) {
        long added = 0;
        for (FeedProgress since : wanted.getSinceList()) {
            long fresh = since.getShards() & ~everWanted;
            added |= fresh;
            Masks.forEach(fresh, shard -> through[shard] = since.getSnapshot());
        }
        everWanted |= added;
        shards |= added;
        behind = shards;
        Map<Long, Target> kept = new HashMap<>();
        targets.forEach(target -> kept.put(target.region, target));
        targets.clear();
        for (FeedRegion region : wanted.getRegionsList()) {
            Target target = Objects.requireNonNullElseGet(kept.get(region.getId()), () -> new Target(this, region));
            target.loaded.take(region, added);
            targets.add(target);
        }
        regions = targets.stream().mapToLong(target -> target.region).toArray();
        findWhole();
    }
}
