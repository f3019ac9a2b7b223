package io.starling.cluster.feed;

import io.starling.cluster.env.Masks;
import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.FeedRows;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;

/** The rows that have arrived for one region and wait for their snapshot. */
final class RegionFeed {
    final Box box;
    final RegionSink sink;
    final Loaded loaded = new Loaded();

    boolean ready;

    private final RowQueue queue = new RowQueue();
    private final ObjectState scratch = new ObjectState();
    private long contentsSnapshot;
    private double contentsShare;

    RegionFeed(Box box, RegionSink sink) {
        this.box = box;
        this.sink = sink;
    }

    void addChanges(long snapshot, byte[] rows, int from, int length) {
        queue.at(snapshot).buffer.add(rows, from, length);
    }

    void addContents(FeedRows contents) {
        queue.at(contents.getSnapshot()).buffer.add(contents.getRows());
        loaded.advance(contents.getShard(), contents.getNextSlot());
        contentsSnapshot = Math.max(contentsSnapshot, contents.getSnapshot());
        contentsShare += contents.getShare() / Shards.COUNT;
    }

    long bytes() {
        return queue.bytes();
    }

    /** Whether every shard's contents have gone to the sink, and nothing later than the snapshot has. */
    boolean filledBy(long snapshot) {
        return ready
                || (loaded.whole() == Masks.ALL && contentsSnapshot <= snapshot && !queue.hasThrough(contentsSnapshot));
    }

    /**
     * Contents may run ahead of the host's position, so that a host which waits for a failover uses that time. Returns
     * false if it stopped early, having applied about so many bytes.
     */
    boolean load(long position, long enoughBytes) {
        boolean finished = applyThrough(Math.max(position, contentsSnapshot), enoughBytes);
        if (finished && contentsShare > 0) {
            sink.filled(contentsShare);
        }
        return finished;
    }

    boolean applyThrough(long snapshot, long enoughBytes) {
        if (queue.hasThrough(snapshot)) {
            sink.begin();
            for (long left = enoughBytes; left > 0 && queue.hasThrough(snapshot); ) {
                left -= queue.first().apply(left, scratch, sink);
                if (queue.first().unreadBytes() == 0) {
                    queue.removeFirst();
                }
            }
            sink.end();
        }
        return !queue.hasThrough(snapshot);
    }
}
