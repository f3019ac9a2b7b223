package io.starling.cluster.feed;

import io.starling.model.ObjectState;
import java.util.Arrays;

/** One region's rows in the order of their snapshots, which is the order in which they apply. It reuses its buffers. */
final class RowQueue {
    /** A steady feed needs no more. Those of a backlog are left to the collector. */
    private static final int KEPT_BUFFERS = 4;

    /** Further rows of the same snapshot go into another buffer, so that no large one is copied to grow, or kept. */
    private static final int FULL_BYTES = 256 << 10;

    private static final byte[] NO_ID = {};

    private final ObjectState scratch = new ObjectState();

    /** Those in use, and after them the spare ones. */
    private Bucket[] all = {new Bucket()};

    private int size;

    private static final class Bucket {
        final Buffer rows = new Buffer();
        long snapshot;
        int read;

        int unreadBytes() {
            return rows.size - read;
        }
    }

    boolean hasThrough(long snapshot) {
        return size > 0 && all[0].snapshot <= snapshot;
    }

    /** Gives the rows up to the snapshot to the sink, but stops once it has had enough bytes. */
    void apply(long snapshot, long enoughBytes, RegionSink sink) {
        for (long left = enoughBytes; left > 0 && hasThrough(snapshot); ) {
            Bucket first = all[0];
            int stop = first.read + (int) Math.min(first.unreadBytes(), left);
            int at = first.read;
            while (at < stop) {
                at = Rows.apply(first.rows.bytes, at, first.snapshot, scratch, sink);
            }
            left -= at - first.read;
            first.read = at;
            if (first.unreadBytes() == 0) {
                removeFirst();
            }
        }
        scratch.idBytes = NO_ID; // It would keep a buffer from the collector.
    }

    void clear() {
        while (size > 0) {
            removeFirst();
        }
    }

    /** Where to add a piece of this snapshot's rows. */
    Buffer at(long snapshot) {
        int after = size;
        while (after > 0 && all[after - 1].snapshot > snapshot) {
            after--;
        }
        return after > 0 && all[after - 1].snapshot == snapshot && all[after - 1].rows.size < FULL_BYTES
                ? all[after - 1].rows
                : insert(after, snapshot).rows;
    }

    private void removeFirst() {
        Bucket spent = all[0].rows.bytes.length > 2 * FULL_BYTES ? new Bucket() : all[0];
        spent.rows.clear();
        spent.read = 0;
        size--;
        System.arraycopy(all, 1, all, 0, size);
        all[size] = spent;
        if (size == 0 && all.length > KEPT_BUFFERS) {
            all = new Bucket[] {new Bucket()};
        }
        for (int i = 1; size == 0 && i < all.length; i++) {
            all[i] = all[i].rows.bytes.length > FULL_BYTES / 2 ? new Bucket() : all[i];
        }
    }

    long bytesThrough(long snapshot) {
        long bytes = 0;
        for (int i = 0; i < size && all[i].snapshot <= snapshot; i++) {
            bytes += all[i].unreadBytes();
        }
        return bytes;
    }

    private Bucket insert(int index, long snapshot) {
        if (size == all.length) {
            all = Arrays.copyOf(all, size + 1);
            all[size] = new Bucket();
        }
        Bucket bucket = all[size];
        if (index < size) {
            System.arraycopy(all, index, all, index + 1, size - index);
            all[index] = bucket;
        }
        size++;
        bucket.snapshot = snapshot;
        return bucket;
    }
}
