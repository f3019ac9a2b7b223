package io.starling.cluster.feed;

import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.View;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes in the rows of all shards for one host's regions, and says which snapshot these should reach next. */
public final class FeedReader {
    private static final Logger LOG = LoggerFactory.getLogger(FeedReader.class);

    /** Merging any sooner would often leave two hosts with no snapshot in common until the next anchor. */
    private static final int BACKLOG_TO_MERGE = 4;

    /** Each ledger node may fill a window, and together they must leave a small heap its room. */
    private static final int WINDOWS_QUEUED = 16;

    /** A burst of reports fits, and a host applies it in a small part of the time that results stay fresh. */
    private static final int MOST_WINDOW_BYTES = 4 << 20;

    private final Env env;
    private final Runnable onLost;
    private final long mostQueuedBytes;
    private final Long2ObjectMap<RegionFeed> regions = new Long2ObjectLinkedOpenHashMap<>();
    private final int windowBytes;

    /** By shard, the snapshot up to which the queues have had the changes. */
    private final long[] through = new long[Shards.COUNT];

    private final Inflow inflow;
    private final SnapshotSet known = new SnapshotSet();
    private long position;

    /** The regions cannot be made exact for the snapshots between their position and this one. */
    private long skipTo;

    /** Rows up to this snapshot wait for nothing, since they take too much memory. */
    private long shedTo;

    /** The snapshots up to this one are being merged, but for the anchors that are so far apart. */
    private long mergeTo;

    private long anchorGapMicros;
    private long discardedAt;

    /**
     * @param mostQueuedBytes how much may wait for a shard that lags
     * @param onLost runs when the feeds of all regions have broken for good
     */
    public FeedReader(Env env, long mostQueuedBytes, Runnable onLost) {
        this.env = env;
        this.mostQueuedBytes = mostQueuedBytes;
        this.onLost = onLost;
        windowBytes = (int) Math.min(MOST_WINDOW_BYTES, mostQueuedBytes / WINDOWS_QUEUED);
        inflow = new Inflow(env, regions, through, windowBytes);
    }

    public void onView(View view) {
        inflow.onShards(view.getShardsList());
        if (view.getDiscardedAt() > discardedAt && !regions.isEmpty()) {
            LOG.warn(
                    "The {} regions of this node will be rebuilt: a wrong copy of a shard may have fed them",
                    regions.size());
            for (long region : regions.keySet().toLongArray()) {
                lose(region);
            }
            onLost.run();
        }
        discardedAt = view.getDiscardedAt();
    }

    /** The message's bytes are not needed afterwards. */
    public void onMessage(Address from, FeedMessage message) {
        if (regions.isEmpty() || message.getIncarnation() != env.incarnation()) {
            return;
        }
        FeedData data = message.getData();
        // Even a message of an old session names true snapshots, and no other may name them again.
        for (int i = 0; i < data.getSnapshotsCount(); i++) {
            learn(data.getSnapshots(i));
        }
        if (inflow.onMessage(from.node(), message)) {
            passOver(data.getSkipTo());
            for (int i = 0; i < data.getThroughCount(); i++) {
                learn(data.getThrough(i).getSnapshot());
            }
        }
    }

    public RegionFeed open(long region, Box box) {
        var feed = new RegionFeed(box, inflow.onRegionsChanged(), through);
        regions.put(region, feed);
        env.execute(() -> {}); // The sessions follow the regions when a turn ends.
        return feed;
    }

    public void close(long region) {
        if (regions.remove(region) != null) {
            inflow.onRegionsChanged();
        }
    }

    /** Breaks one region's feed for good. */
    public void lose(long region) {
        if (regions.containsKey(region)) {
            regions.get(region).lose();
            close(region);
        }
    }

    /**
     * Returns a later snapshot whose rows have all come, or 0. Every filled region must reach it before the next call.
     * Of a backlog it gives only the end and two or three anchors, so a host that is later does less for each update.
     */
    public long next() {
        if (queuedBytes() > mostQueuedBytes || known.isFull()) {
            shedRows();
        }
        boolean whole = true;
        for (RegionFeed region : regions.values()) {
            if (region.wasFilled()) {
                passOver(region.ahead());
                whole &= !region.lacksAnyOf(Masks.ALL);
            }
        }
        if (!whole) {
            passOver(complete());
        }
        long next = whole ? takeDue() : 0;
        position = Math.max(position, next);
        for (RegionFeed region : regions.values()) {
            if (next != 0) {
                region.onNext(next);
            }
            region.loadUpTo(loadLimit(region));
        }
        return next;
    }

    /**
     * Whether the regions will next be exact at a later snapshot than those that follow their position. They may then {@link RegionFeed#load}
     * the rows before it as they come, and nothing may be answered from them meanwhile.
     */
    public boolean isPassingOver() {
        return skipTo > position;
    }

    /** Whether more rows wait than one node may send at once. */
    public boolean isBacklogged() {
        return queuedBytes() > windowBytes;
    }

    /** Frees the memory of the rows that wait for a shard, by passing over their snapshots. */
    public void shedRows() {
        shedTo = known.isEmpty() ? shedTo : known.list().getLong(known.list().size() - 1);
        passOver(shedTo);
    }

    private long takeDue() {
        int due = known.countThrough(complete());
        if (due >= BACKLOG_TO_MERGE && position >= mergeTo) {
            mergeTo = known.list().getLong(due - 1);
            anchorGapMicros = (mergeTo - known.list().getLong(0)) / 2;
        }
        for (; due > 0; due--) {
            long snapshot = known.removeFirst();
            if (snapshot >= mergeTo || Snapshots.isAnchor(snapshot, anchorGapMicros)) {
                return snapshot;
            }
        }
        return 0;
    }

    /** Call it once the regions have taken what they can for now. */
    public void endTurn() {
        long due = Math.max(skipTo, complete());
        boolean hasRoom = true;
        for (RegionFeed region : regions.values()) {
            hasRoom &= !region.wasFilled() || region.lacksAnyOf(Masks.ALL) || !region.hasMoreThan(windowBytes, due);
        }
        inflow.review(hasRoom);
    }

    /** The rows that wait for their snapshot. */
    public long queuedBytes() {
        long bytes = 0;
        for (RegionFeed region : regions.values()) {
            bytes += region.bytes();
        }
        return bytes;
    }

    private void learn(long snapshot) {
        if (snapshot > position && snapshot >= skipTo) {
            known.add(snapshot);
        }
    }

    /** The snapshot up to which the changes of all shards have come. */
    private long complete() {
        return Progress.least(Masks.ALL, through);
    }

    private void passOver(long toSnapshot) {
        if (toSnapshot > Math.max(skipTo, position)) {
            skipTo = toSnapshot;
            known.removeBefore(skipTo);
        }
    }

    /**
     * A new region may run ahead of the position, so that a host which waits for a failover uses that time. But changes wait for the contents that are
     * on their way, which would be of no use once a later change of theirs had been passed over.
     */
    private long loadLimit(RegionFeed region) {
        if (region.wasFilled() && !isPassingOver()) {
            return 0;
        }
        long limit = Math.max(Math.max(position, skipTo), region.ahead());
        return region.lacksAnyOf(Masks.ALL) ? Math.min(limit, Math.max(shedTo, inflow.contentsFrom())) : limit;
    }
}
