package io.starling.cluster.ledger.fences;

import io.starling.cluster.wire.RestoreEnd;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** When each space's latest restore ended, for each part of a table. No object awaits a fence from before that. */
final class RestoreEnds {
    private final TreeMap<Long, RestoreEnd> byFirstSlot = new TreeMap<>();

    void add(RestoreEnd end) {
        byFirstSlot.put(key(end.getSpace(), end.getSlot()), end);
    }

    /** Its snapshot, or 0. */
    long of(int space, int slot) {
        Map.Entry<Long, RestoreEnd> part = byFirstSlot.floorEntry(key(space, slot));
        return part != null && part.getValue().getSpace() == space
                ? part.getValue().getSnapshot()
                : 0;
    }

    Collection<RestoreEnd> all() {
        return byFirstSlot.values();
    }

    private static long key(int space, int slot) {
        return ((long) space << Integer.SIZE) + slot;
    }
}
