package io.starling.client.internal.writes;

import io.starling.api.v1.Write;
import java.util.ArrayList;
import java.util.List;

/** Dropped writes that a node is asked to account for, as one request. */
final class Handover {
    /** What {@link DroppedWrites} may then forget. */
    record Part(long key, long seq) {}

    final List<Write> writes = new ArrayList<>();
    final List<Part> parts = new ArrayList<>();

    /** Each was dropped by then. */
    long droppedNanos;

    private int bytes;

    boolean hasRoom() {
        return bytes < Batch.MAX_BYTES / 2;
    }

    void add(Write write, long droppedByNanos) {
        writes.add(write);
        bytes += write.getSerializedSize();
        droppedNanos = Math.max(droppedNanos, droppedByNanos);
    }
}
