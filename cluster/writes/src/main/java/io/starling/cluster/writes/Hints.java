package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.shards.Shards;
import io.starling.model.Limits;
import java.util.Arrays;

/**
 * The {@link Handles} that this gateway has learned from the outcomes of reports. They are only a cache: a wrong one fails
 * its entry's check, which costs those rows a retry. To make that rare, it uses none whose id may have been forgotten.
 */
final class Hints {
    /** An id that has reported within this time cannot be forgotten before the next batch applies. */
    private static final long SAFE_MICROS = SECONDS.toMicros(Limits.LEAST_GONE_SECONDS - 5);

    /** Older hints are used only while outcomes keep telling what has been forgotten. */
    private static final long INFORMED_MICROS = MILLISECONDS.toMicros(50);

    private final HintTable[] tables = new HintTable[Shards.COUNT];

    /** By shard, the snapshot of its last outcome. */
    private final long[] heard = new long[Shards.COUNT];

    /** The latest snapshot at which a forgotten id may have reported. It holds for all shards, as a batch's oldest handle does. */
    private long forgotten;

    /** How many the last batch awaited, which is about what the next needs room for. */
    int lastAwaited;

    Hints(NodeRoom room) {
        Arrays.setAll(tables, shard -> new HintTable(shard, room));
    }

    HintTable of(int shard) {
        return tables[shard];
    }

    /** The shard's hints from this period and from earlier ones are not to be used. */
    long voidThrough(int shard, long nowSnapshot) {
        boolean informed = nowSnapshot - heard[shard] < INFORMED_MICROS;
        return HintTable.periodOf(Math.max(forgotten, nowSnapshot - (informed ? Handles.LIFE_MICROS : SAFE_MICROS)));
    }

    /** This gateway is sending a forget, and may send further batches before it has the outcome. */
    void onForgetting(long nowSnapshot) {
        forgotten = Math.max(forgotten, nowSnapshot - SAFE_MICROS);
    }

    void onOutcome(int shard, long snapshot, long forgottenThrough) {
        heard[shard] = Math.max(heard[shard], snapshot);
        forgotten = Math.max(forgotten, forgottenThrough);
    }

    long bytes() {
        long bytes = 0;
        for (HintTable table : tables) {
            bytes += table.bytes();
        }
        return bytes;
    }
}
