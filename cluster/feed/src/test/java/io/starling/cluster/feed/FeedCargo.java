package io.starling.cluster.feed;

import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.cluster.wire.FeedData;

/** What a feed's message carries, for the simulation's prices. */
public final class FeedCargo {
    /** In the bench's `rush`, with a share of the legends. */
    private static final int ROW_BYTES = 14;

    private FeedCargo() {}

    /** What its rows would take among many. A simulated message has so few that their own bytes say little. */
    public static long rowBytes(FeedData data) {
        long[] rows = {0};
        try {
            Changes.read(
                    Bytes.of(data.getChanges()),
                    (region, snapshot, moves, piece) -> rows[0] += new Cursor()
                            .open(piece.array(), piece.from(), piece.to())
                            .varint());
        } catch (Cursor.Broken fragment) {
            return data.getChanges().size();
        }
        return ROW_BYTES * rows[0];
    }
}
