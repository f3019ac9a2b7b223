package io.starling.cluster.ledger;

import com.google.protobuf.ByteString;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.Row;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/** A step in the backlog, with those of its batches that are here. */
final class KnownStep {
    private static final int BYTES_PER_ROW = 64;
    private static final int BYTES_PER_DEAR_ROW = BYTES_PER_ROW * Row.REPORTS_PER_DEAR_ROW;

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

    boolean hasCommonRows() {
        for (int i = 0; i < batches.size(); i++) {
            if (!batches.get(i).common.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** That of its last batch. */
    OptionalInt growthLimit() {
        return batches.isEmpty() ? OptionalInt.empty() : OptionalInt.of(batches.get(batches.size() - 1).limit);
    }

    /** About how long it takes the shard, as the bytes of usual reports that take as long. */
    long work(int shard) {
        long bytes = 0;
        for (int i = 0; i < batches.size(); i++) {
            ByteString entry = batches.get(i).entry(shard);
            bytes += entry.size()
                    + (batches.get(i).format < BatchLegend.FIRST_FORMAT
                            ? 0L
                            : (long) BYTES_PER_ROW * BatchLegend.rows(entry));
            bytes += Integer.toUnsignedLong(batches.get(i).dearRows) * BYTES_PER_DEAR_ROW / Shards.COUNT;
        }
        return bytes;
    }
}
