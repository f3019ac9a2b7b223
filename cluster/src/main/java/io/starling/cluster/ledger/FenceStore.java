package io.starling.cluster.ledger;

import io.starling.api.v1.FenceResult;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.events.EventStore;
import io.starling.cluster.ledger.files.CatalogFile;
import java.util.List;
import java.util.function.BiConsumer;

/** A node's catalog and events, and how they keep in step with its copies. It serves a replay and a running ledger alike. */
final class FenceStore {
    final EventStore events;
    Catalog catalog;

    private final ShardCopies copies;
    private final CatalogFile file;

    /** Reads the disk. */
    FenceStore(Disk disk, Retention retention, ShardCopies copies) {
        this.copies = copies;
        file = new CatalogFile(disk);
        catalog = file.read();
        events = new EventStore(disk, retention);
    }

    /** A copy that the catalog does not cover can take no step. */
    boolean covers(ShardCopy copy) {
        return copy.table.fences.isCoveredBy(catalog);
    }

    /** Applies the step's common rows, unless another copy has come to it first. Takes the next step of a covered copy. */
    void beforeStep(KnownStep next, BiConsumer<StoredBatch, List<FenceResult>> onApplied) {
        if (next.step.getNumber() <= catalog.step() || !next.hasCommonRows()) {
            return;
        }
        prune();
        catalog.begin(next.step);
        for (StoredBatch batch : next.batches) {
            if (!batch.common.isEmpty()) {
                onApplied.accept(
                        batch,
                        batch.common.stream()
                                .map(row -> catalog.apply(row, batch.limit))
                                .toList());
            }
        }
    }

    /** Takes the events that the copy has made. */
    void afterSteps(ShardCopy copy) {
        if (!copy.newEvents.isEmpty()) {
            copy.newEvents.forEach(events.log(copy.shard)::add);
            copy.newEvents.clear();
        }
    }

    /** A checkpoint lets the log go, so the lane that will write it first saves what the log could make again. */
    void beforeCheckpoint(int shard, Env.Lane lane) {
        events.log(shard).sync();
        saveCatalog(lane);
    }

    void saveCatalog(Env.Lane lane) {
        file.save(catalog, lane);
    }

    /** Drops the replaced editions that no table needs, in memory or on disk. */
    void prune() {
        long met = Long.MAX_VALUE;
        for (ShardCopy copy : copies) {
            met = copy.stranded ? met : Math.min(met, copy.table.fences.met());
        }
        if (met != Long.MAX_VALUE) {
            catalog.editions.searchFrom(met);
            catalog.editions.raiseFloor(neededFloor());
        }
    }

    /** The catalog must reach back to so many editions. */
    long neededFloor() {
        long floor = Long.MAX_VALUE;
        for (ShardCopy copy : copies) {
            floor = Math.min(
                    floor,
                    Math.min(copy.imageMet, copy.stranded && !Checkpoints.isUnsaved(copy) ? floor : copy.savedMet));
        }
        return floor;
    }

    void replace(Catalog next) {
        catalog = next;
        copies.forEach(copy -> copy.table.fences.use(next));
    }
}
