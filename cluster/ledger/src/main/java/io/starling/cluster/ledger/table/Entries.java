package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.rows.RowDictionary;
import io.starling.cluster.wire.ShardExceptions;
import org.jspecify.annotations.Nullable;

/** What one step brings one table: the shard's rows of each batch, in the order in which they apply. */
public interface Entries {
    int count();

    /** There may be none. */
    ByteString rows(int entry);

    BatchLegend legend(int entry);

    /** Only a batch of format 4 may have one. */
    default @Nullable RowDictionary dictionary(int entry) {
        return null;
    }

    /** A {@link DiskFormat}. */
    int format(int entry);

    /** A {@link GrowthLimit}. */
    int limit(int entry);

    /** Takes, for an entry with rows, what its gateway must be told besides that it has applied. */
    void onApplied(int entry, @Nullable ShardExceptions exceptions);
}
