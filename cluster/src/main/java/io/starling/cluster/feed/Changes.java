package io.starling.cluster.feed;

import io.starling.model.Invariant;
import it.unimi.dsi.fastutil.longs.Long2ObjectFunction;

/** The changes of one message: pieces, each with its region (8 bytes), snapshot (8) and length (4), and then its rows. */
final class Changes {
    private static final int SNAPSHOT = 8;
    private static final int LENGTH = 16;
    private static final int ROWS = 20;

    private Changes() {}

    /** Leaves room for the piece's rows, and returns where that starts. */
    static int addPiece(long region, long snapshot, int length, Buffer changes) {
        changes.addLong(region);
        changes.addLong(snapshot);
        changes.addInt(length);
        return changes.reserve(length);
    }

    /** Copies each piece to its region, unless that has been closed. */
    static void deliver(byte[] changes, int from, int to, Long2ObjectFunction<RegionFeed> regions) {
        for (int at = from; at < to; ) {
            int length = Buffer.intAt(changes, at + LENGTH);
            Invariant.check(length >= 0 && length <= to - at - ROWS, "A piece of a feed overruns its message");
            RegionFeed region = regions.get(Buffer.longAt(changes, at));
            if (region != null) {
                region.addChanges(Buffer.longAt(changes, at + SNAPSHOT), changes, at + ROWS, length);
            }
            at += ROWS + length;
        }
    }
}
