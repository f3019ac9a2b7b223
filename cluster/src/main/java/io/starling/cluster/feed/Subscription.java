package io.starling.cluster.feed;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Masks;
import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedAmendment;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedProgress;
import io.starling.cluster.wire.FeedRegion;
import io.starling.cluster.wire.FeedRows;
import io.starling.cluster.wire.FeedSubscribe;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One host's session at a ledger node: what it has been sent, and the message that is being gathered for it. */
final class Subscription {
    /** How far the host is in one shard. Only the thread that routes the shard's changes touches it meanwhile. */
    static final class Place {
        /** The snapshot up to which the host has the changes, counting the message being gathered. */
        long through;
        /** While changes are routed, the number of the first that the host needs. */
        long nextChange = Long.MAX_VALUE;

        boolean advanced;
        /** Unless 0, the gathered rows hold the changes of earlier snapshots as if they were this one's. */
        long skipTo;
        /** The copy no longer has the changes that the host needs. */
        boolean gone;
    }

    final Address host;
    final long incarnation;
    final long session;
    final List<Target> targets = new ArrayList<>();

    long shards;
    long heardNanos;
    /** Contents are paced, so that they do not bury the changes that the host's other regions wait for. */
    long nextContentsNanos;

    private final Place[] places = new Place[Shards.COUNT];
    private final int threads;
    private FeedAmendment offered = FeedAmendment.getDefaultInstance();
    private long amendment;
    private long everWanted;
    private long sent;

    Subscription(Address host, FeedMessage message, int threads, long nowNanos) {
        this.host = host;
        this.threads = threads;
        incarnation = message.getIncarnation();
        session = message.getSession();
        heardNanos = nowNanos;
        nextContentsNanos = nowNanos;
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

    boolean wants(int shard) {
        return Masks.has(shards, shard) && !places[shard].gone;
    }

    /** For a shard that it wants. */
    Place place(int shard) {
        return places[shard];
    }

    /** Whether any region has the shard's contents, and so needs every later change. */
    boolean follows(int shard) {
        for (int i = 0; i < targets.size(); i++) {
            if (Masks.has(targets.get(i).loaded, shard)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the gathered message, or null if there is nothing to say. */
    @Nullable
    Envelope take(Collection<Long> snapshots) {
        List<FeedRows> rows = new ArrayList<>();
        targets.forEach(target -> target.drainTo(rows));
        long advanced = 0;
        long gone = 0;
        long skipTo = 0;
        for (long rest = shards; rest != 0; rest &= rest - 1) {
            Place place = places[Long.numberOfTrailingZeros(rest)];
            advanced |= place.advanced ? Long.lowestOneBit(rest) : 0;
            gone |= place.gone ? Long.lowestOneBit(rest) : 0;
            skipTo = Math.max(skipTo, place.skipTo);
            place.advanced = false;
            place.skipTo = 0;
        }
        shards &= ~gone;
        if (rows.isEmpty() && advanced == 0 && gone == 0) {
            return null;
        }
        rows.sort(Comparator.comparingLong(FeedRows::getSnapshot));
        FeedData.Builder data = FeedData.newBuilder()
                .setNumber(++sent)
                .addAllRows(rows)
                .addAllThrough(Progress.of(advanced, shard -> places[shard].through))
                .addAllSnapshots(snapshots)
                .setSkipTo(skipTo)
                .setGone(gone)
                .setAmendment(amendment);
        return Envelope.newBuilder()
                .setFeed(FeedMessage.newBuilder()
                        .setIncarnation(incarnation)
                        .setSession(session)
                        .setData(data))
                .build();
    }

    private void want(FeedSubscribe wanted) {
        long added = 0;
        for (FeedProgress since : wanted.getSinceList()) {
            long fresh = since.getShards() & ~everWanted;
            added |= fresh;
            Masks.forEach(fresh, shard -> {
                places[shard] = new Place();
                places[shard].through = since.getSnapshot();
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
            target.loaded |= region.getLoaded() & added;
            targets.add(target);
        }
    }
}
