package io.starling.cluster.ledger.fences;

import com.google.protobuf.ByteString;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.LabelFilter;
import io.starling.model.ObjectState;

/** What fences need to know of a table's objects. */
public interface Fleet {
    int shard();

    int slots();

    /** Fills in the slot's last report or removal, and returns whether that gave a place, expired or not. */
    boolean read(int slot, ObjectState into);

    /** Whether the slot has had a report or a removal. */
    boolean hasReported(int slot);

    /** As its caller knows it. */
    ByteString id(int slot);

    int space(int slot);

    boolean matches(int slot, LabelFilter filter);

    Traits traits(int slot);

    /** Whether its report had expired by the time that it applied. */
    boolean cameExpired(int slot);

    /** Whether a restore has given it its state from the edition's backup, or from a later one. */
    boolean hasBackupOf(int slot, Edition edition);

    /** How much of the cluster's downtime came before this snapshot time. */
    long downMicrosBefore(long snapshot);

    /** Whether the table weighs more than this {@code GrowthLimit} allows for anything. */
    boolean isOverweight(int limit);
}
