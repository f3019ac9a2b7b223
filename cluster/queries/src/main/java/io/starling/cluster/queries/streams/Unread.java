package io.starling.cluster.queries.streams;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.concurrent.TimeUnit;

/** How far a subscriber is behind by its own count of frames, if it gives one. Its buffers can hide many seconds. */
final class Unread {
    /** An object reports every few seconds, so merging a shorter backlog would save little. */
    private static final long LATE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MARK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    // Some of the frames that it has yet to read: their numbers from 1, and by when they had left.
    private final LongArrayFIFOQueue frames = new LongArrayFIFOQueue(0);
    private final LongArrayFIFOQueue sentNanos = new LongArrayFIFOQueue(0);

    private long sent;
    private long read;

    void onSent() {
        sent++;
    }

    void onRead(long count) {
        read = Math.max(read, count);
        while (!frames.isEmpty() && frames.firstLong() <= read) {
            frames.dequeueLong();
            sentNanos.dequeueLong();
        }
    }

    long read() {
        return read;
    }

    /** Comes before each turn's frames. */
    boolean isLate(long nowNanos) {
        boolean isNews =
                frames.isEmpty() || (frames.lastLong() < sent && nowNanos - sentNanos.lastLong() >= MARK_NANOS);
        if (read > 0 && sent > read && isNews) {
            frames.enqueue(sent);
            sentNanos.enqueue(nowNanos);
        }
        return !frames.isEmpty() && nowNanos - sentNanos.firstLong() >= LATE_NANOS;
    }
}
