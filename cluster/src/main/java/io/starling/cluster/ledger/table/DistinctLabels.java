package io.starling.cluster.ledger.table;

import io.starling.api.Fields;
import io.starling.cluster.ledger.rows.IdBytes;
import io.starling.model.IndexBytes;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Estimates what the distinct tags and marks of a table's sets take in a region, from a sample of them by hash. A short
 * tag that no other set has costs a region many times its length, and one that others have costs next to nothing.
 */
final class DistinctLabels {
    private static final int ONE_IN = 16;

    private final long seed;
    private final Int2IntOpenHashMap setsByHash = new Int2IntOpenHashMap();
    private final Fields label = new Fields();
    private long indexedBytes;

    DistinctLabels(long seed) {
        this.seed = seed;
    }

    long indexedBytes() {
        return indexedBytes;
    }

    /** Counts a set in with a sign of 1, or out with -1. */
    void count(LabelSet set, int sign) {
        for (set.openShown(label); label.next(); ) {
            int length = label.end() - label.start();
            int hash = IdBytes.hash(label.bytes(), label.start(), length, seed);
            if (hash % ONE_IN == 0) {
                int before = setsByHash.addTo(hash, sign);
                if (before + sign == 0) {
                    setsByHash.remove(hash);
                }
                if (before == 0 || before + sign == 0) {
                    indexedBytes += (long) sign * ONE_IN * IndexBytes.ofLabels(length, 1);
                }
            }
        }
    }
}
