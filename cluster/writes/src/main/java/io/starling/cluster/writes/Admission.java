package io.starling.cluster.writes;

import io.starling.cluster.env.NodeRoom;
import io.starling.model.Invariant;

/** Bounds the memory of the requests that have had no reply. Any thread may call it. */
final class Admission {
    private static final long MOST_BYTES = 64 << 20;

    /** While the node is short, the requests keep to this part of its room. */
    private static final int ROOM_PARTS_WHILE_SHORT = 16;

    private final NodeRoom room;
    private long writes;
    private long bytes;

    Admission(NodeRoom room) {
        this.room = room;
    }

    /** A request's own size never keeps it out, or a large one could wait for ever. Live ones get twice the room. */
    synchronized boolean hasRoom(boolean live) {
        return (live ? 1 : 2) * bytes < mostBytes();
    }

    /** Both are negative for what has had its answer. */
    synchronized void charge(int moreWrites, int moreBytes) {
        writes += moreWrites;
        bytes += moreBytes;
        room.charge(moreBytes);
        Invariant.check(bytes >= 0, "More bytes were answered than let in: %d are under way", bytes);
    }

    synchronized long writes() {
        return writes;
    }

    private long mostBytes() {
        return room.isShort() ? Math.min(MOST_BYTES, room.limitBytes() / ROOM_PARTS_WHILE_SHORT) : MOST_BYTES;
    }
}
