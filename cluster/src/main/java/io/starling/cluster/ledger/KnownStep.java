package io.starling.cluster.ledger;

import io.starling.cluster.wire.Step;
import java.util.ArrayList;
import java.util.List;

/** A step in the backlog, with those of its batches that are here. */
final class KnownStep {
    final Step step;

    /** In the order in which they apply. It is whole unless {@link #shards} is empty. */
    final List<StoredBatch> batches = new ArrayList<>();

    /** Those for which every batch is here. */
    long shards;

    /** How many parts of batches the backlog had had when those two were worked out. */
    long checkedAt = -1;

    KnownStep(Step step) {
        this.step = step;
    }

    int bytes(int shard) {
        int bytes = 0;
        for (int i = 0; i < batches.size(); i++) {
            bytes += batches.get(i).entry(shard).size();
        }
        return bytes;
    }
}
