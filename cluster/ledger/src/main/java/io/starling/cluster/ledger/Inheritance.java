package io.starling.cluster.ledger;

import io.starling.api.v1.ShardFate;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.ledger.files.CatalogFile;
import io.starling.cluster.ledger.files.CheckpointWriter;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.ledger.table.Applier;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.StateEntry;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.Succession;
import java.util.List;
import java.util.Optional;

/**
 * Rewrites a ledger's folder for a recovered cluster, while no actor runs. The shards ended at different steps, so the
 * newest copies of each leap to the new cluster's first, as through one outage. The log goes. An older copy can thus take
 * no step, and stays as it is until an image replaces it, in case the newest is lost first.
 */
public final class Inheritance {
    private final Disk disk;
    private final String node;
    private final Succession succession;
    private final StateEntry first;
    private final ShardCopies copies = new ShardCopies();
    private final FenceStore fences;
    private final long kept;

    public Inheritance(Disk disk, NodeSettings settings, Succession succession) {
        this.disk = disk;
        this.succession = succession;
        node = settings.name();
        first = succession.getState().getEntry();
        fences = new FenceStore(disk, settings.events(), copies);
        kept = first.getReconfiguration().getShardsList().stream()
                .filter(shard -> shard.getShard().getReplicasList().contains(settings.name()))
                .mapToLong(shard -> Masks.of(shard.getNumber()))
                .sum();
    }

    /** It may be repeated after a crash. */
    public void enter() {
        // With any other catalog, its copies would come to differ from their peers. So they stay as older ones do.
        boolean hasCatalog = fences.catalog.step() == succession.getCatalogStep();
        if (!hasCatalog) {
            CatalogFile.delete(disk);
        }
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            Optional<ShardCopy> copy = Masks.has(kept, shard) ? planned(shard) : Optional.empty();
            if (copy.isEmpty()) {
                disk.list().stream()
                        .filter(LedgerFiles.checkpoint(shard)::equals)
                        .forEach(disk::delete);
                fences.events
                        .log(shard)
                        .deleteFilesBeyond(
                                succession.getReport().getShards(shard).getSnapshot());
            } else if (copy.get().step < first.getNumber()) {
                fences.events.log(shard).endAt(copy.get().table.fences.lastEvent());
                if (hasCatalog && copy.get().step >= succession.getSteps(shard)) {
                    leap(copy.get());
                }
            }
        }
        disk.list().stream()
                .filter(name -> LedgerFiles.segmentNumber(name) >= 0)
                .forEach(disk::delete);
    }

    /** A copy that has passed the newest since the survey is of use only if no other node has that one. */
    private Optional<ShardCopy> planned(int shard) {
        long step = succession.getSteps(shard);
        long hashSeed = succession.getGroup().getGroup();
        boolean alone = succession.getReport().getShards(shard).getNodesList().equals(List.of(node));
        return step < 0
                ? Optional.of(new ShardCopy(shard, new Table(shard, hashSeed), 0, first.getSnapshot() - 1))
                : LedgerRecovery.readCheckpoint(disk, shard, hashSeed)
                        .filter(copy -> copy.step <= step
                                || copy.snapshot == first.getSnapshot()
                                || (alone && copy.step > step));
    }

    /** A succession that an earlier release stored at level 5 must come out as on the survivors that it has restarted. */
    private boolean marksLostEvents(int shard) {
        return succession.getSteps(shard) < 0
                || (first.getReconfiguration().getLevel() >= Level.SIX
                        && succession.getReport().getShards(shard).getLoss() != ShardFate.Loss.NONE);
    }

    /** The first fence may be among the lost writes. At level 6, survivors that run 0.7.0 overlook that, and all must agree. */
    private boolean mayHaveHadFences() {
        return first.getReconfiguration().getLevel() >= Level.SEVEN || fences.catalog.editions.count() > 0;
    }

    private void leap(ShardCopy copy) {
        var outage = Step.newBuilder()
                .setNumber(first.getNumber())
                .setSnapshot(first.getSnapshot())
                .setLevel(first.getReconfiguration().getLevel())
                .setDownMicros(first.getSnapshot() - copy.snapshot);
        fences.beforeSteps(copy);
        copy.table.fences.leapTo(fences.catalog, succession.getCatalogFloor(), outage.build());
        copy.table.noteLoss(
                succession.getFormerList(),
                succession.getSteps(copy.shard) < 0 ? 0 : copy.snapshot,
                first.getSnapshot());
        if (marksLostEvents(copy.shard) && mayHaveHadFences()) {
            copy.table.noteLostEvents();
        }
        copy.step = first.getNumber() - 1;
        copy.take(new KnownStep(outage.build()), fences.catalog, new Applier(null), (batch, exceptions) -> {});
        fences.afterSteps(copy);
        fences.events.log(copy.shard).sync();
        Checkpoints.write(
                new CheckpointWriter(disk, LedgerFiles.UNFINISHED_CHECKPOINT),
                copy.shard,
                copy.step,
                copy.snapshot,
                TableImage.partsOf(copy.table),
                Long.MAX_VALUE);
    }
}
