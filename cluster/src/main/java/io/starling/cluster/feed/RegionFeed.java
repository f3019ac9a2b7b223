package io.starling.cluster.feed;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FeedRows;
import io.starling.model.Invariant;
import io.starling.model.geo.Box;

/** The rows that have arrived for one region and wait for their snapshot. Regions may apply theirs on different threads. */
public final class RegionFeed {
    /** Some 25,000 rows: milliseconds as a rule, and under a second if each brings the longest labels. */
    private static final int SLICE_BYTES = 1 << 20;

    final Box box;
    final Loaded loaded = new Loaded();

    private final RowQueue queue = new RowQueue();
    private long contentsSnapshot;
    private double contentsShare;
    private boolean contentsWaiting;
    private boolean lost;

    RegionFeed(Box box) {
        this.box = box;
    }

    /** Whether it has broken for good. */
    public boolean isLost() {
        return lost;
    }

    /** Whether every shard's contents have been applied, and nothing later than the snapshot has. */
    public boolean isFilledBy(long snapshot) {
        return !lost && loaded.whole() == Masks.ALL && contentsSnapshot <= snapshot && !hasContents();
    }

    /** Whether {@link #load} has anything to do. */
    public boolean canLoad(long position) {
        return !lost && queue.hasThrough(Math.max(position, contentsSnapshot));
    }

    /**
     * Applies about so many bytes to a region that is not filled yet. Contents may run ahead of the host's position, so
     * that a host which waits for a failover uses that time.
     */
    public void load(long position, long enoughBytes, RegionSink sink) {
        queue.apply(Math.max(position, contentsSnapshot), enoughBytes, sink);
        contentsWaiting &= queue.hasThrough(contentsSnapshot);
    }

    /** The share of the ledger's slots that has been applied, or 0 while that is not known. */
    public double loadedShare() {
        return hasContents() ? 0 : contentsShare;
    }

    /** Whether {@link #reach} would have more than a slice of rows to apply. */
    public boolean isFarFrom(long snapshot) {
        return isFilledBy(snapshot) && queue.bytesThrough(snapshot) > SLICE_BYTES;
    }

    /** Applies a slice of them. The region is then exact at no snapshot, until it has reached this one. */
    public void approach(long snapshot, RegionSink sink) {
        queue.apply(snapshot, SLICE_BYTES, sink);
    }

    /** Makes the region exact at a snapshot that {@link FeedReader#next} has given. */
    public void reach(long snapshot, RegionSink sink) {
        Invariant.check(isFilledBy(snapshot), "A region that lacks objects cannot be exact");
        queue.apply(snapshot, Long.MAX_VALUE, sink);
    }

    void addChanges(long snapshot, byte[] rows, int from, int length) {
        queue.at(snapshot).add(rows, from, length);
    }

    void addContents(FeedRows contents) {
        queue.at(contents.getSnapshot()).add(contents.getRows());
        loaded.advance(contents.getShard(), contents.getNextSlot());
        contentsSnapshot = Math.max(contentsSnapshot, contents.getSnapshot());
        contentsWaiting = true;
        contentsShare += contents.getShare() / Shards.COUNT;
    }

    boolean hasContents() {
        return contentsWaiting;
    }

    /** The rows that wait. */
    public long bytes() {
        return queue.bytesThrough(Long.MAX_VALUE);
    }

    void lose() {
        lost = true;
        queue.clear();
    }
}
