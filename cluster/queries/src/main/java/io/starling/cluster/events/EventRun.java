package io.starling.cluster.events;

import io.starling.api.Fields;
import io.starling.api.v1.FenceEvent;
import io.starling.model.Invariant;

/** Some successive events of one shard, as a copy sent them. It stands on one event at a time, and counts ordinals. */
final class EventRun implements Comparable<EventRun> {
    final int shard;
    final byte[] bytes;

    // Of the present event.
    long snapshot;
    int ordinal;

    private final Fields list = new Fields();
    private final Fields event = new Fields();
    private final int end;
    private boolean over;

    /** The events follow the one with this snapshot and ordinal. */
    EventRun(int shard, byte[] bytes, int from, int to, long snapshot, int ordinal) {
        this.shard = shard;
        this.bytes = bytes;
        this.end = to;
        this.snapshot = snapshot;
        this.ordinal = ordinal;
        list.open(bytes, from, to);
        next();
    }

    boolean isOver() {
        return over;
    }

    int start() {
        return list.start();
    }

    int end() {
        return list.end();
    }

    int bytesLeft() {
        return end - place();
    }

    void next() {
        over = !list.next();
        if (!over) {
            event.open(bytes, list.start(), list.end());
            Invariant.check(
                    event.next() && event.number() == FenceEvent.SNAPSHOT_FIELD_NUMBER && event.value() >= snapshot,
                    "A copy has sent events whose snapshots are missing or fall");
            ordinal = event.value() == snapshot ? ordinal + 1 : 0;
            snapshot = event.value();
        }
    }

    /** Moves past the events up to this snapshot, and returns them as a run of their own. */
    EventRun takeThrough(long last) {
        int from = place();
        long firstSnapshot = snapshot;
        int firstOrdinal = ordinal;
        while (!over && snapshot <= last) {
            next();
        }
        return new EventRun(shard, bytes, from, place(), firstSnapshot, firstOrdinal - 1);
    }

    private int place() {
        return over ? end : list.fieldStart();
    }

    @Override
    public int compareTo(EventRun other) {
        if (snapshot != other.snapshot) {
            return Long.compare(snapshot, other.snapshot);
        }
        return shard != other.shard ? Integer.compare(shard, other.shard) : Integer.compare(ordinal, other.ordinal);
    }
}
