package io.starling.server.api.watch;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.api.Fields;
import io.starling.api.v1.WatchFrame;
import io.starling.server.api.json.ByteBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Some encoded {@link WatchFrame}s in one array, which is used again and again. */
final class Frames {
    private static final int LEAST_KEPT_BYTES = 256;

    /** When the last was added. */
    long newestNanos;

    private final ByteBuilder bytes = new ByteBuilder();
    private final IntArrayList starts = new IntArrayList(2);
    private final Fields field = new Fields();
    private boolean endsInProgress;
    private int usualBytes;

    /** A frame without receipts or results takes the place of another such at the end. */
    void add(ByteString frame) {
        Bytes source = Bytes.of(frame);
        boolean onlyProgress = true;
        for (field.open(source.array(), source.from(), source.to()); onlyProgress && field.next(); ) {
            onlyProgress = field.number() != WatchFrame.RECEIPTS_FIELD_NUMBER
                    && field.number() != WatchFrame.PACKED_FIELD_NUMBER;
        }
        if (onlyProgress && endsInProgress) {
            bytes.cut(starts.popInt());
        }
        starts.add(bytes.size());
        bytes.add(source.array(), source.from(), source.to());
        field.open(bytes.array(), 0, 0); // The gateway's array must not be kept alive.
        endsInProgress = onlyProgress;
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
    }
}
