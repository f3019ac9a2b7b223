package io.starling.cluster.ledger.table;

import io.starling.cluster.rows.IdBytes;
import java.util.Arrays;

/**
 * What each object's keys weigh, as a count-min sketch: never too little, and too much by about a 256th of all keys.
 *
 * <p>Rows are refused by it, so its size and hashes are part of the disk format.
 */
final class KeyShares {
    private static final int CELLS = 256;

    private final long[] first = new long[CELLS];
    private final long[] second = new long[CELLS];

    /** These take a name of {@link MarkKeys}, which starts with the id's length and the id. */
    void add(byte[] name, int offset, int weight) {
        int hash = hash(name, offset);
        first[hash % CELLS] += weight;
        second[hash / CELLS] += weight;
    }

    long of(byte[] name) {
        int hash = hash(name, 0);
        return Math.min(first[hash % CELLS], second[hash / CELLS]);
    }

    long largest() {
        return Math.min(
                Arrays.stream(first).max().orElseThrow(),
                Arrays.stream(second).max().orElseThrow());
    }

    /** Not with the seed that picks the shard, in whose low bits all ids here agree. */
    private static int hash(byte[] name, int offset) {
        return Math.floorMod(IdBytes.hash(name, offset + 1, name[offset], 1), CELLS * CELLS);
    }
}
