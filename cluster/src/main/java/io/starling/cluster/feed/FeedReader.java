package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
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
    private static final long REVIEW_NANOS = MILLISECONDS.toNanos(125);

    /** Merging any sooner would often leave two hosts with no snapshot in common until the next anchor. */
    private static final int BACKLOG_TO_MERGE = 4;

    /** Each ledger node may fill a window with contents, and together they must leave a small heap its room. */
    private static final int WINDOWS_QUEUED = 16;

    private final Env env;
    private final Runnable onLost;
    private final long mostQueuedBytes;
    private final Long2ObjectMap<RegionFeed> regions = new Long2ObjectLinkedOpenHashMap<>();
    private final Inflow inflow;
    private final SnapshotSet known = new SnapshotSet();
    private long position;

    /** The regions cannot be made exact for the snapshots between their position and this one. */
    private long skipTo;

    /** The snapshots up to this one are being merged, but for the anchors that are so far apart. */
    private long mergeTo;

    private long anchorGapMicros;
    private long discardedAt;
    private boolean reviewing;

    /**
     * @param mostQueuedBytes how much may wait for a shard that lags
     * @param onLost runs when the feeds of all regions have broken for good
     */
    public FeedReader(Env env, long mostQueuedBytes, Runnable onLost) {
        this.env = env;
        this.mostQueuedBytes = mostQueuedBytes;
        this.onLost = onLost;
        int windowBytes = (int) Math.min(Outbox.MOST_CONTENTS_WINDOW_BYTES, mostQueuedBytes / WINDOWS_QUEUED);
        inflow = new Inflow(
                env,
                regions,
                windowBytes,
                shard -> loseAll("no copy of shard " + shard + " has the changes that they need"));
    }

    public void onView(View view) {
        inflow.onShards(view.getShardsList());
        if (view.getDiscardedAt() > discardedAt && !regions.isEmpty()) {
            loseAll("a wrong copy of a shard may have fed them");
        }
        discardedAt = view.getDiscardedAt();
    }

    /** The message's bytes are not needed afterwards. */
    public void onMessage(Address from, FeedMessage message) {
        if (regions.isEmpty()) {
            return;
        }
        FeedData data = message.getData();
        // Even a message of an old session names true snapshots, and no other may name them again.
        for (int i = 0; i < data.getSnapshotsCount(); i++) {
            learn(data.getSnapshots(i));
        }
        if (inflow.onData(from.node(), message)) {
            if (data.getSkipTo() > skipTo) {
                skipTo = data.getSkipTo();
                known.removeBefore(skipTo);
            }
            for (int i = 0; i < data.getThroughCount(); i++) {
                learn(data.getThrough(i).getSnapshot());
            }
        }
    }

    public RegionFeed open(long region, Box box) {
        var feed = new RegionFeed(box);
        regions.put(region, feed);
        inflow.onRegionsChanged();
        if (!reviewing) {
            reviewing = true;
            env.schedule(REVIEW_NANOS, this::review);
        }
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
        int due = known.countThrough(inflow.complete());
        if (due >= BACKLOG_TO_MERGE && position >= mergeTo) {
            mergeTo = known.list().getLong(due - 1);
            anchorGapMicros = (mergeTo - known.list().getLong(0)) / 2;
        }
        for (; due > 0; due--) {
            long snapshot = known.removeFirst();
            if (snapshot >= mergeTo || Snapshots.isAnchor(snapshot, anchorGapMicros)) {
                position = snapshot;
                return snapshot;
            }
        }
        return 0;
    }

    /** Call it once the regions have taken what they can for now. */
    public void endTurn() {
        boolean contentsApplied = true;
        for (RegionFeed region : regions.values()) {
            contentsApplied &= !region.hasContents();
        }
        inflow.review(contentsApplied);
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

    private void loseAll(String cause) {
        LOG.warn("The {} regions of this node will be rebuilt: {}", regions.size(), cause);
        regions.values().forEach(RegionFeed::lose);
        regions.clear();
        inflow.startOver(skipTo);
        onLost.run();
    }

    /** It also gives the host a turn when all its sources are silent. */
    private void review() {
        reviewing = !regions.isEmpty();
        if (reviewing) {
            env.schedule(REVIEW_NANOS, this::review);
            if (queuedBytes() > mostQueuedBytes) {
                loseAll("over " + (mostQueuedBytes >> 20) + " MB of changes were waiting");
            }
        }
    }
}
