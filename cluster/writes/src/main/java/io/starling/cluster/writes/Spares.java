package io.starling.cluster.writes;

import io.starling.cluster.env.NodeRoom;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** Keeps a few things for reuse, of which the last to come back is lent first, from the cache. Any thread may call it. */
final class Spares<T> {
    private static final int MOST_BYTES = 16 << 20;

    /** A node that runs short does not get them back, so in a small room they keep to this part of it. */
    private static final int ROOM_PARTS = 64;

    private final ArrayDeque<T> idle = new ArrayDeque<>();
    private final Supplier<T> maker;
    private final ToIntFunction<T> bytesOf;
    private long freeBytes;

    Spares(Supplier<T> maker, ToIntFunction<T> bytesOf, NodeRoom room) {
        this.maker = maker;
        this.bytesOf = bytesOf;
        freeBytes = Math.min(MOST_BYTES, room.limitBytes() / ROOM_PARTS);
    }

    synchronized T take() {
        if (idle.isEmpty()) {
            return maker.get();
        }
        freeBytes += bytesOf.applyAsInt(idle.getLast());
        return idle.removeLast();
    }

    synchronized void give(T spare) {
        if (bytesOf.applyAsInt(spare) <= freeBytes) {
            freeBytes -= bytesOf.applyAsInt(spare);
            idle.addLast(spare);
        }
    }
}
