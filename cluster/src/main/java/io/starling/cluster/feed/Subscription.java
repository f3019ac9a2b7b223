package io.starling.cluster.feed;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Masks;
import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.FeedAmendment;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.FeedRegion;
import io.starling.cluster.wire.FeedRows;
import io.starling.cluster.wire.FeedSubscribe;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One host's session at a ledger node: what it has been sent, and what is being gathered for it. The arrays are by shard.
 * While changes are routed, only a shard's own thread touches its elements.
 */
final class Subscription {
    static final long NO_CHANGE = Long.MAX_VALUE;

    final Address host;
    final long incarnation;
    final long session;
    final Outbox outbox;
    final List<Target> targets = new ArrayList<>();

    /** While changes are routed, the number of the first that the host needs. */
    final long[] nextChange = new long[Shards.COUNT];

    long shards;
    long heardNanos;

    /** The snapshot up to which the host has the changes, counting those being gathered. */
    private final long[] through = new long[Shards.COUNT];

    private final long[] toldThrough = new long[Shards.COUNT];

    /** Unless 0, the gathered rows hold the changes of earlier snapshots as if they were this one's. */
    private final long[] skipTo = new long[Shards.COUNT];

    /** The copy no longer has the changes that the host needs. */
    private final boolean[] gone = new boolean[Shards.COUNT];

    /** Some changes did not fit, so nothing that has been gathered may be sent. */
    private volatile boolean overflowed;

    private final List<FeedRows> contents = new ArrayList<>();
    private final int threads;
    private FeedAmendment offered = FeedAmendment.getDefaultInstance();
    private long amendment;
    private long everWanted;

    Subscription(Env env, Address host, FeedMessage message) {
        this.host = host;
        threads = env.cores();
        incarnation = message.getIncarnation();
        session = message.getSession();
        outbox = new Outbox(env, host, incarnation, session);
        heardNanos = env.nanos();
        Arrays.fill(nextChange, NO_CHANGE);
        want(message.getSubscribe());
    }

    /** Keeps the newest amendment for {@link #amend}, and returns false if this one is older. */
    boolean offer(FeedAmendment next) {
        boolean newer = next.getNumber() > offered.getNumber();
        offered = newer ? next : offered;
        return newer;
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

    /** Moves on to the snapshot that the history has reached, and returns the first change that must be routed for that. */
    long advance(int shard, History history) {
        long from = through[shard];
        nextChange[shard] = NO_CHANGE;
        if (!Masks.has(shards, shard) || from >= history.reached() || outbox.isFull()) {
            return NO_CHANGE;
        }
        if (follows(shard)) {
            if (from < history.start()) {
                gone[shard] = true;
                return NO_CHANGE;
            }
            nextChange[shard] = history.firstAfter(from);
            skipTo[shard] = history.isEarlier(nextChange[shard]) ? history.reached() : skipTo[shard];
        }
        through[shard] = history.reached();
        return nextChange[shard];
    }

    void overflow(int shard) {
        overflowed = true;
        nextChange[shard] = NO_CHANGE;
    }

    void add(FeedRows run) {
        contents.add(run);
        outbox.onGathered(run);
    }

    /** Sends what has been gathered, if there is anything to say. */
    void send(LongList snapshots, Buffer changes) {
        changes.clear();
        for (int i = 0; i < targets.size(); i++) {
            targets.get(i).drainTo(changes);
        }
        long advanced = 0;
        long lost = overflowed ? shards : 0;
        long skipped = 0;
        for (long rest = shards; rest != 0; rest &= rest - 1) {
            int shard = Long.numberOfTrailingZeros(rest);
            lost |= gone[shard] ? Masks.of(shard) : 0;
            advanced |= through[shard] != toldThrough[shard] ? Masks.of(shard) : 0;
            skipped = Math.max(skipped, skipTo[shard]);
            toldThrough[shard] = through[shard];
            skipTo[shard] = 0;
        }
        shards &= ~lost;
        if (advanced == 0 && lost == 0 && contents.isEmpty()) {
            return;
        }
        FeedData.Builder data = FeedData.newBuilder().setGone(lost).setAmendment(amendment);
        for (int i = 0; i < snapshots.size(); i++) {
            data.addSnapshots(snapshots.getLong(i));
        }
        if (overflowed) {
            changes.clear();
        } else {
            data.addAllThrough(Progress.of(advanced, through)).setSkipTo(skipped);
            data.addAllContents(contents);
        }
        contents.clear();
        outbox.send(changes, data);
    }

    /** Whether any region has some of the shard's contents, and so needs every later change. */
    private boolean follows(int shard) {
        for (int i = 0; i < targets.size(); i++) {
            if (targets.get(i).loaded.has(shard, 0)) {
                return true;
            }
        }
        return false;
    }

    private void want(FeedSubscribe wanted) {
        long added = 0;
        for (FeedProgress since : wanted.getSinceList()) {
            long fresh = since.getShards() & ~everWanted;
            added |= fresh;
            Masks.forEach(fresh, shard -> {
                through[shard] = since.getSnapshot();
                toldThrough[shard] = since.getSnapshot();
            });
        }
        everWanted |= added;
        shards |= added;
        Map<Long, Target> kept = new HashMap<>();
        targets.forEach(target -> kept.put(target.region, target));
        targets.clear();
        for (FeedRegion region : wanted.getRegionsList()) {
            Target target =
                    Objects.requireNonNullElseGet(kept.get(region.getId()), () -> new Target(this, region, threads));
            target.loaded.take(region, added);
            targets.add(target);
        }
    }
}
