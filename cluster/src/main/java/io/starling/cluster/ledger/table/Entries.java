package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.cluster.ledger.rows.DiskFormat;
import io.starling.cluster.ledger.rows.GrowthLimit;
import io.starling.cluster.ledger.rows.RowDictionary;
import io.starling.cluster.ledger.rows.RowResult;
import org.jspecify.annotations.Nullable;

/** What one step brings one table: the shard's rows of each batch, in the order in which they apply. */
public interface Entries {
    int count();

    /** There may be none. */
    ByteString rows(int entry);

    /** Null if the rows are whole. */
    default @Nullable RowDictionary dictionary(int entry) {
        return null;
    }

    /** A {@link DiskFormat}. */
    int format(int entry);

    /** A {@link GrowthLimit}. */
    int limit(int entry);

    /** Takes, for an entry with rows, the encoded {@link RowResult}s of those that were not simply applied. */
    void onApplied(int entry, ByteString exceptions);
}
