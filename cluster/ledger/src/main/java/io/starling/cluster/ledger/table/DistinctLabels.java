package io.starling.cluster.ledger.table;

import io.starling.api.Fields;
import io.starling.cluster.rows.IdBytes;
import io.starling.model.IndexBytes;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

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

    // The last set, and the hash and length of its labels in the sample. Sets that expire together often differ only in
    // their times.
    private LabelSet sampled = LabelSet.EMPTY;
    private final IntArrayList sample = new IntArrayList();

    DistinctLabels(long seed) {
        this.seed = seed;
    }

    long indexedBytes() {
        return indexedBytes;
    }

    /** Counts a set in with a sign of 1, or out with -1. */
    void count(LabelSet set, int sign) {
        if (!set.showsTheSameAs(sampled)) {
            sample(set);
        }
        for (int i = 0; i < sample.size(); i += 2) {
            int before = setsByHash.addTo(sample.getInt(i), sign);
            if (before + sign == 0) {
                setsByHash.remove(sample.getInt(i));
            }
            if (before == 0 || before + sign == 0) {
                indexedBytes += (long) sign * ONE_IN * IndexBytes.ofLabels(sample.getInt(i + 1), 1);
            }
        }
    }

    private void sample(LabelSet set) {
        sampled = set;
        sample.clear();
        for (set.openShown(label); label.next(); ) {
            int length = label.end() - label.start();
            int hash = IdBytes.hash(label.bytes(), label.start(), length, seed);
            if (hash % ONE_IN == 0) {
                sample.add(hash);
                sample.add(length);
            }
        }
    }
}
