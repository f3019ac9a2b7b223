package io.starling.cluster.ledger;

import io.starling.api.v1.FenceResult;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.events.EventStore;
import io.starling.cluster.ledger.files.CatalogFile;
import io.starling.cluster.storage.Expected;
import io.starling.model.Invariant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BiConsumer;

/** A node's catalog and events, and how they keep in step with its copies. It serves a replay and a running ledger alike. */
final class FenceStore {
    /** Outdated editions may weigh so much, and this part of the tables. */
    private static final long LEAST_OUTDATED_BYTES = 2 << 20;

    private static final int OUTDATED_PARTS = 8;

    final EventStore events;
    final DiskRoom room;
    Catalog catalog;

    private final Disk disk;
    private final ShardCopies copies;
    private final CatalogFile file;
    private Env.Lane eventLane = Env.Lane.AT_ONCE;
    /** Whether the next start will know that the events are of several spaces. */
    private boolean hasSavedSpaces;

    /** Reads the disk. */
    FenceStore(Disk disk, Retention retention, ShardCopies copies) {
        this.copies = copies;
        file = new CatalogFile(disk);
        catalog = file.read();
        hasSavedSpaces = hasSpaces();
        this.disk = disk;
        events = new EventStore(disk, retention);
        room = new DiskRoom(disk);
        events.keepWithin(room::fitsCommitted, room::fitsBriefly);
        useLane(Env.Lane.AT_ONCE);
    }

    void useLane(Env.Lane lane) {
        eventLane = lane;
        events.useLane(room.measuring(disk, lane));
    }

    /** A copy that the catalog does not cover can take no step. */
    boolean covers(ShardCopy copy) {
        return copy.table.fences.isCoveredBy(catalog);
    }

    /** Applies the step's common rows, unless another copy has come to it first. Takes the next step of a covered copy. */
    void beforeStep(KnownStep next, BiConsumer<StoredBatch, List<FenceResult>> onApplied) {
        if (next.step.getNumber() <= catalog.step()
                || !(next.hasCommonRows() || catalog.spaces.sweepsAt(next.step.getNumber()))) {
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

    /** Comes before the copy takes steps. */
    void beforeSteps(ShardCopy copy) {
        copy.table.fences.spillTo(head -> events.spill(copy.shard, head));
    }

    /**
     * Ends a replay whose visits cannot fit the heap, as steps before level 6 may add any number. The other copies are likely to
     * get as many as the largest has.
     */
    void checkFits(long heapBytes) {
        var bytes = new LongSummaryStatistics();
        copies.forEach(copy -> bytes.accept(copy.table.fences.bytes()));
        Invariant.check(
                bytes.getSum() <= heapBytes / 3 * 2,
                "The log puts more objects into fences than a heap of %d MB can hold. No write is lost. Start every node with"
                        + " STARLING_JAVA_OPTS=-Xmx%dm, and delete some fences before you lower that again.",
                heapBytes >> 20,
                (heapBytes + 2 * bytes.getMax() * bytes.getCount()) >> 20);
    }

    /** Takes the events that the copy has made, as far as the disk has room. With any left it takes no step, and is not saved. */
    void afterSteps(ShardCopy copy) {
        while (!copy.newEvents.isEmpty()
                && events.hasRoomFor(copy.newEvents.get(0).getSerializedSize())) {
            if (!hasSavedSpaces && hasSpaces()) {
                hasSavedSpaces = true;
                saveCatalog(eventLane);
            }
            events.log(copy.shard).add(copy.newEvents.remove(0));
        }
    }

    /** To thin the events of several spaces takes long. So while the disk has room, a replay leaves it to the running ledger. */
    void trimAfterReplayedStep(ShardCopy copy, int level) {
        if (!hasSpaces() || !copy.newEvents.isEmpty()) {
            trimEvents(copy.snapshot, 0, level);
        }
    }

    /**
     * Whole files have all spaces' events, so they are thinned instead. Below level 6 the node may still go back to a release that
     * cannot read thinned ones.
     */
    void trimEvents(long snapshot, long upMicros, int level) {
        if (level >= Level.SIX && hasSpaces()) {
            events.shareRoom(space -> catalog.spaces.isDeletedBy(space, catalog.step()));
        }
        events.trim(snapshot, upMicros);
    }

    private boolean hasSpaces() {
        return catalog.spaces.lastNumber() > 0;
    }

    /** Whether some copy's events wait for room on the disk. */
    boolean lacksRoom() {
        for (ShardCopy copy : copies) {
            if (!copy.newEvents.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** A checkpoint lets the log go, so the lane that will write it first saves what the log could make again. */
    void beforeCheckpoint(int shard, Env.Lane lane) {
        saveEvents(shard);
        saveCatalog(lane);
    }

    /** Does not ask for room. */
    void saveEvents(int shard) {
        ShardCopy copy = copies.any(shard);
        while (copy != null && !copy.newEvents.isEmpty()) {
            events.log(shard).add(copy.newEvents.remove(0));
        }
        events.log(shard).sync();
    }

    void saveCatalog(Env.Lane lane) {
        file.save(catalog, lane);
    }

    List<Expected> expectedCatalog(Env.Lane lane) {
        return file.expected(() -> saveCatalog(lane));
    }

    /** Drops the replaced editions that no table needs, in memory or on disk. */
    void prune() {
        long met = Long.MAX_VALUE;
        for (ShardCopy copy : copies) {
            if (copy.stranded) {
                copy.table.fences.leaveCatalog();
            } else {
                met = Math.min(met, copy.table.fences.met());
            }
        }
        if (met != Long.MAX_VALUE) {
            catalog.editions.searchFrom(met);
            catalog.raiseFloor(neededFloor());
        }
    }

    /** Whether checkpoints would free much of the catalog. The log is no measure of that, since an edition far outweighs its row. */
    boolean awaitsCheckpoints() {
        long met = Long.MAX_VALUE;
        long saved = Long.MAX_VALUE;
        for (ShardCopy copy : copies) {
            met = copy.stranded ? met : Math.min(met, copy.table.fences.met());
            saved = copy.stranded ? saved : Math.min(saved, copy.savedMet);
        }
        long excess = catalog.outdatedWeight() - LEAST_OUTDATED_BYTES;
        return saved < met && excess > 0 && excess > copies.tableBytes() / OUTDATED_PARTS;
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
