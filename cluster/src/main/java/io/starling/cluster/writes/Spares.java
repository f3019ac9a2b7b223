package io.starling.cluster.writes;

import java.util.ArrayDeque;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** Keeps a few things for reuse, of which the last to come back is lent first, from the cache. Any thread may call it. */
final class Spares<T> {
    private final ArrayDeque<T> idle = new ArrayDeque<>();
    private final Supplier<T> maker;
    private final ToIntFunction<T> bytesOf;
    private long freeBytes;

    Spares(Supplier<T> maker, ToIntFunction<T> bytesOf, long mostBytes) {
        this.maker = maker;
        this.bytesOf = bytesOf;
        freeBytes = mostBytes;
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
