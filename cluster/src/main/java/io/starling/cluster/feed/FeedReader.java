package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Snapshots;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.View;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves one host's regions from snapshot to snapshot together, as the rows of all shards come in. */
public final class FeedReader {
    private static final Logger LOG = LoggerFactory.getLogger(FeedReader.class);
    private static final long REVIEW_NANOS = MILLISECONDS.toNanos(125);
    private static final long MAX_QUEUED_BYTES = 128L << 20;

    /** About two milliseconds of loading, between which the ready regions go on. */
    private static final int CONTENTS_BYTES_PER_STEP = 200_000;

    /** A host with long turns loads more in each: for about as long as its changes took. */
    private static final int CONTENTS_BYTES_PER_CHANGE_BYTE = 6;

    /** Merging any sooner would often leave two hosts with no snapshot in common until the next anchor. */
    private static final int BACKLOG_TO_MERGE = 4;

    private final Env env;
    private final LongConsumer onSnapshot;
    private final Long2ObjectMap<RegionFeed> regions = new Long2ObjectLinkedOpenHashMap<>();
    private final Inflow inflow;
    private final SnapshotSet known = new SnapshotSet();
    private long position;

    /** The regions cannot be made exact for the snapshots between their position and this one. */
    private long skipTo;

    private boolean reviewing;

    /** Calls {@code onSnapshot}, with rising values, whenever every ready region holds exactly that snapshot. */
    public FeedReader(Env env, LongConsumer onSnapshot) {
        this.env = env;
        this.onSnapshot = onSnapshot;
        inflow = new Inflow(
                env, regions, shard -> loseAll("no copy of shard " + shard + " has the changes that they need"));
    }

    public void onView(View view) {
        inflow.onShards(view.getShardsList());
    }

    /** The message's bytes are not needed afterwards. */
    public void onMessage(Address from, FeedMessage message) {
        if (!message.hasData() || regions.isEmpty()) {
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

    /** The ledger nodes that this host keeps having to turn from. */
    public List<String> unreachable() {
        return regions.isEmpty() ? List.of() : inflow.unreachable();
    }

    public void open(long region, Box box, RegionSink sink) {
        regions.put(region, new RegionFeed(box, sink));
        inflow.onRegionsChanged();
        if (!reviewing) {
            reviewing = true;
            env.schedule(REVIEW_NANOS, this::review);
        }
    }

    public void close(long region) {
        if (regions.remove(region) != null) {
            inflow.onRegionsChanged();
        }
    }

    /** Applies what has arrived. Between calls, every ready region holds exactly the last announced snapshot. */
    public void advance() {
        long queuedBytes = queuedBytes();
        int due = known.countThrough(inflow.complete());
        for (int left = due - 1; left >= 0; left--) {
            long snapshot = known.removeFirst();
            if (due < BACKLOG_TO_MERGE || left == 0 || Snapshots.isAnchor(snapshot)) {
                moveTo(snapshot);
            }
        }
        inflow.review(load(CONTENTS_BYTES_PER_STEP + CONTENTS_BYTES_PER_CHANGE_BYTE * (queuedBytes - queuedBytes())));
    }

    /** Returns whether all contents that have come are applied. */
    private boolean load(long contentsBytes) {
        for (RegionFeed region : regions.values()) {
            if (!region.ready && !region.load(position, contentsBytes)) {
                env.execute(() -> {}); // The host calls again when it is next idle.
                return false;
            }
        }
        return true;
    }

    private long queuedBytes() {
        long bytes = 0;
        for (RegionFeed region : regions.values()) {
            bytes += region.bytes();
        }
        return bytes;
    }

    private void moveTo(long snapshot) {
        position = snapshot;
        for (RegionFeed region : regions.values()) {
            if (region.filledBy(snapshot)) {
                region.applyThrough(snapshot, Long.MAX_VALUE);
                if (!region.ready) {
                    region.ready = true;
                    region.sink.ready();
                }
                region.sink.reached(snapshot);
            }
        }
        onSnapshot.accept(snapshot);
    }

    private void learn(long snapshot) {
        if (snapshot > position && snapshot >= skipTo) {
            known.add(snapshot);
        }
    }

    private void loseAll(String cause) {
        List<RegionFeed> lost = List.copyOf(regions.values());
        if (!lost.isEmpty()) {
            LOG.warn("The {} regions of host {} will be rebuilt: {}", lost.size(), env.self(), cause);
            regions.clear();
            inflow.onRegionsChanged();
            lost.forEach(region -> region.sink.lost());
        }
    }

    private void review() {
        reviewing = !regions.isEmpty();
        if (reviewing) {
            env.schedule(REVIEW_NANOS, this::review);
            inflow.renewSilent();
            if (queuedBytes() > MAX_QUEUED_BYTES) {
                loseAll("over " + (MAX_QUEUED_BYTES >> 20) + " MB of changes were waiting");
            }
        }
    }
}
