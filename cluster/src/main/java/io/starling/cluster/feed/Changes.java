package io.starling.cluster.feed;

import io.starling.api.Bytes;
import io.starling.model.Invariant;
import it.unimi.dsi.fastutil.longs.Long2ObjectFunction;
import java.util.function.LongUnaryOperator;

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

    /**
     * Copies each piece to its region, unless that has been closed.
     *
     * @param shardsBySnapshot gives the shards whose rows are news
     */
    static void deliver(Bytes message, Long2ObjectFunction<RegionFeed> regions, LongUnaryOperator shardsBySnapshot) {
        byte[] changes = message.array();
        int to = message.to();
        for (int at = message.from(); at < to; ) {
            int length = Buffer.intAt(changes, at + LENGTH);
            Invariant.check(length >= 0 && length <= to - at - ROWS, "A piece of a feed overruns its message");
            RegionFeed region = regions.get(Buffer.longAt(changes, at));
            if (region != null) {
                long snapshot = Buffer.longAt(changes, at + SNAPSHOT);
                region.addChanges(snapshot, shardsBySnapshot.applyAsLong(snapshot), changes, at + ROWS, length);
            }
            at += ROWS + length;
        }
    }
}
