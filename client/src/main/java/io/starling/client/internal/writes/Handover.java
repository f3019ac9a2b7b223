package io.starling.client.internal.writes;

import io.starling.api.v1.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Dropped writes that a node is asked to account for, as one request. */
final class Handover {
    /** What {@link DroppedWrites} may then forget. */
    record Part(long key, long seq, int write) {}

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

    /** Adds a part of the last write. */
    void addPart(long key, long seq) {
        parts.add(new Part(key, seq, writes.size() - 1));
    }

    /** Without the writes that have no such part. */
    Handover only(Predicate<Part> isMissing) {
        var rest = new Handover();
        int last = -1;
        for (Part part : parts) {
            if (isMissing.test(part)) {
                if (part.write != last) {
                    rest.add(writes.get(part.write), droppedNanos);
                }
                last = part.write;
                rest.addPart(part.key, part.seq);
            }
        }
        return rest;
    }
}
