package io.starling.server.api.watch;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.api.Fields;
import io.starling.api.v1.WatchFrame;
import io.starling.cluster.port.QueryPort.Subscriber;
import io.starling.server.api.json.ByteBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Some encoded {@link WatchFrame}s in one array, which is used again and again. */
final class Frames {
    private static final int LEAST_KEPT_BYTES = 256;

    private final ByteBuilder bytes = new ByteBuilder();
    private final IntArrayList starts = new IntArrayList(2);
    private final Fields field = new Fields();
    private boolean endsInProgress;
    private int usualBytes;
    private long deadlineNanos = Subscriber.NO_DEADLINE;

    /** A frame without receipts or results takes the place of another such at the end. */
    void add(ByteString frame, long ownDeadlineNanos) {
        Bytes source = Bytes.of(frame);
        boolean onlyProgress = true;
        boolean hasProgress = false;
        for (field.open(source.array(), source.from(), source.to()); field.next(); ) {
            onlyProgress &= field.number() != WatchFrame.RECEIPTS_FIELD_NUMBER
                    && field.number() != WatchFrame.PACKED_FIELD_NUMBER;
            hasProgress |= field.number() == WatchFrame.PROGRESS_FIELD_NUMBER;
        }
        boolean renews = hasProgress && ownDeadlineNanos != Subscriber.NO_DEADLINE;
        deadlineNanos = renews ? ownDeadlineNanos : Math.min(deadlineNanos, ownDeadlineNanos);
        if (onlyProgress && endsInProgress) {
            bytes.cut(starts.popInt());
        }
        starts.add(bytes.size());
        bytes.add(source.array(), source.from(), source.to());
        field.open(bytes.array(), 0, 0); // The gateway's array must not be kept alive.
        endsInProgress = onlyProgress;
    }

    /** When their lines turn stale. A fresh progress shows that the results before it still hold, so it renews those. */
    long deadlineNanos() {
        return deadlineNanos;
    }

    int size() {
        return starts.size();
    }

    int bytes() {
        return bytes.size();
    }

    /** What it takes on the heap. */
    int capacity() {
        return bytes.array().length;
    }

    boolean hasNews() {
        return size() > (endsInProgress ? 1 : 0);
    }

    /** The cursor is the same for all frames. */
    Fields open(int index) {
        return field.open(
                bytes.array(), starts.getInt(index), index + 1 == size() ? bytes.size() : starts.getInt(index + 1));
    }

    /** Keeps its array only if rounds usually need much of it. */
    void clear() {
        usualBytes = usualBytes + (bytes.size() - usualBytes) / 16;
        field.open(bytes.clear(LEAST_KEPT_BYTES + 4L * usualBytes).array(), 0, 0);
        starts.clear();
        endsInProgress = false;
        deadlineNanos = Subscriber.NO_DEADLINE;
    }
}
