package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Boxes;
import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedAmendment;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.FeedRegion;
import io.starling.cluster.wire.FeedRows;
import io.starling.cluster.wire.FeedSubscribe;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One host's session at a ledger node: what it has been sent, and the message that is being gathered for it. */
final class Subscription {
    /** Time for the last contents to arrive, so that the next message through the relay does not overtake them. */
    private static final long DRAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    final Address host;
    final long incarnation;
    final long session;
    final List<Target> targets = new ArrayList<>();

    /** By shard, the snapshot up to which the host has the changes, counting the message being gathered. */
    final long[] through = new long[Shards.COUNT];

    long shards;
    long heardNanos;

    /** Contents are paced, so that they do not bury the changes that the host's other regions wait for. */
    long nextContentsNanos;

    /** While a shard's changes are routed, the number of the first that the host needs. */
    long nextChange;

    private final List<FeedRows> rows = new ArrayList<>();
    private boolean bulky;
    private FeedAmendment offered = FeedAmendment.getDefaultInstance();
    private long amendment;
    private long everWanted;
    private long followed;
    private long skipTo;
    private long advanced;
    private long gone;
    private long sent;

    /** Takes whether a host's share of the objects is large. */
    Subscription(Address host, FeedMessage message, boolean large, long nowNanos) {
        this.host = host;
        incarnation = message.getIncarnation();
        session = message.getSession();
        heardNanos = nowNanos;
        nextContentsNanos = nowNanos;
        want(message.getSubscribe(), large);
    }

    /** Keeps the newest amendment for {@link #amend}, and returns false if this one is older. */
    boolean offer(FeedAmendment next) {
        boolean newer = next.getNumber() > offered.getNumber();
        offered = newer ? next : offered;
        return newer;
    }

    /** Changes the shards and the targets, so no change may be routed until the subscribers are listed anew. */
    void amend(boolean large) {
        if (amendment < offered.getNumber()) {
            amendment = offered.getNumber();
            want(offered.getWanted(), large);
        }
    }

    private void want(FeedSubscribe wanted, boolean large) {
        long added = 0;
        for (FeedProgress since : wanted.getSinceList()) {
            long fresh = since.getShards() & ~everWanted;
            added |= fresh;
            Masks.forEach(fresh, shard -> through[shard] = since.getSnapshot());
        }
        everWanted |= added;
        shards |= added;
        Map<Long, Target> kept = new HashMap<>();
        targets.forEach(target -> kept.put(target.region, target));
        targets.clear();
        followed = 0;
        for (FeedRegion region : wanted.getRegionsList()) {
            Target target = Objects.requireNonNullElseGet(kept.get(region.getId()), () -> new Target(region));
            target.loaded |= region.getLoaded() & added;
            targets.add(target);
            followed |= target.loaded;
        }
        bulky |= large && isLoading();
    }

    boolean wants(int shard) {
        return Masks.has(shards, shard);
    }

    /** Whether any region has the shard's contents, and so needs every later change. */
    boolean follows(int shard) {
        return Masks.has(followed, shard);
    }

    void advance(int shard, long snapshot) {
        through[shard] = snapshot;
        advanced |= Masks.of(shard);
    }

    /** The rows that follow hold the changes of earlier snapshots as if they were this one's. */
    void skipTo(long snapshot) {
        skipTo = Math.max(skipTo, snapshot);
    }

    void giveUp(int shard) {
        shards &= ~Masks.of(shard);
        gone |= Masks.of(shard);
    }

    /** Returns the gathered message, or null if there is nothing to say. */
    @Nullable
    Envelope take(Collection<Long> snapshots, long nowNanos) {
        targets.forEach(Target::sealChanges);
        if (rows.isEmpty() && advanced == 0 && gone == 0) {
            return null;
        }
        // The sort is stable, and contents are gathered after the changes of their snapshot.
        rows.sort(Comparator.comparingLong(FeedRows::getSnapshot));
        FeedData.Builder data = FeedData.newBuilder()
                .setNumber(++sent)
                .addAllRows(rows)
                .addAllThrough(Masks.group(advanced, through))
                .addAllSnapshots(snapshots)
                .setSkipTo(skipTo)
                .setGone(gone)
                .setAmendment(amendment)
                .setAmendable(true)
                .setDirect(bulky && (nowNanos - nextContentsNanos < DRAIN_NANOS || isLoading()));
        rows.clear();
        advanced = 0;
        gone = 0;
        skipTo = 0;
        return Envelope.newBuilder()
                .setFeed(FeedMessage.newBuilder()
                        .setIncarnation(incarnation)
                        .setSession(session)
                        .setData(data))
                .build();
    }

    private boolean isLoading() {
        return targets.stream().anyMatch(Target::isLoading);
    }

    /** One of the host's regions. */
    final class Target {
        final Box box;

        /** The shards whose contents it has been sent. */
        long loaded;

        private final long region;
        private final Rows gathered = new Rows();
        private long snapshot;

        private Target(FeedRegion wanted) {
            region = wanted.getId();
            box = Boxes.of(wanted.getBounds());
        }

        Subscription subscription() {
            return Subscription.this;
        }

        boolean isLoading() {
            return (shards & ~loaded) != 0;
        }

        boolean needs(int shard, long change) {
            return Masks.has(loaded & shards, shard) && change >= nextChange;
        }

        /** Where the rows of this snapshot go. */
        Rows rows(long rowsSnapshot) {
            if (rowsSnapshot != snapshot) {
                sealChanges();
                snapshot = rowsSnapshot;
            }
            return gathered;
        }

        /** Must come before any contents are put, since gathered changes may be waiting for the next feed. */
        void sealChanges() {
            if (!gathered.isEmpty()) {
                seal(0);
            }
        }

        /** Marks the rows that are not sealed yet as the shard's contents, and returns their size. */
        int sealContents(int shard, long contentsSnapshot) {
            snapshot = contentsSnapshot;
            loaded |= Masks.of(shard);
            followed |= Masks.of(shard);
            return seal(Masks.of(shard));
        }

        private int seal(long contentsOf) {
            ByteString taken = gathered.take();
            rows.add(FeedRows.newBuilder()
                    .setRegion(region)
                    .setSnapshot(snapshot)
                    .setRows(taken)
                    .setContentsOf(contentsOf)
                    .build());
            return taken.size();
        }
    }
}
