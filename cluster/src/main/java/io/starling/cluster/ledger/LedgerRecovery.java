package io.starling.cluster.ledger;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.files.Format1Files;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.ledger.files.StoredFiles;
import io.starling.cluster.ledger.rows.DiskFormat;
import io.starling.cluster.ledger.rows.Malformed;
import io.starling.cluster.ledger.table.Applier;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.CheckpointHead;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Rebuilds a node's copies and its backlog from its checkpoints and its log, off the actor's thread.
 *
 * <p>A copy takes a step only if it has every batch of it. So whatever is damaged or missing, each copy comes out as an
 * earlier state of itself, from which its peers can bring it up to date.
 */
final class LedgerRecovery {
    final ShardCopies copies = new ShardCopies();
    final StepBacklog backlog = new StepBacklog();
    final List<Segment> segments = new ArrayList<>();
    final LoggedBatches.Index logged = new LoggedBatches.Index();
    final Format1Files format1;

    private final Disk disk;
    private final long hashSeed;
    private final long mostBacklogBytes;
    private final Applier applier = new Applier(null);

    LedgerRecovery(Disk disk, long hashSeed, long mostBacklogBytes) {
        this.disk = disk;
        this.hashSeed = hashSeed;
        this.mostBacklogBytes = mostBacklogBytes;
        format1 = new Format1Files(disk, hashSeed);
    }

    /** Returns the fences and their events. */
    FenceStore run(Retention retention) {
        var fences = new FenceStore(disk, retention, copies);
        List<String> names = disk.list();
        for (int shard = 0; shard < Shards.COUNT && !names.isEmpty(); shard++) {
            if (names.contains(LedgerFiles.checkpoint(shard))) {
                readCheckpoint(disk, shard, hashSeed).ifPresent(copy -> copies.set(copy.shard, copy));
            }
        }
        for (String name : names) {
            long number = LedgerFiles.segmentNumber(name);
            if (number >= 0) {
                var segment = new Segment(number);
                segments.add(segment);
                replay(segment, name, fences);
                // By the steps of their own time. By the first new step, all would be needed until the next
                // checkpoints.
                segments.forEach(each -> each.review(backlog.head()));
            }
        }
        for (ShardCopy copy : copies) {
            copy.stranded |= !fences.covers(copy);
            copy.stored = copy.stranded ? ShardCopy.NONE : copy.step;
        }
        format1.read(this::hasNotStarted);
        return fences;
    }

    private boolean hasNotStarted(int shard) {
        ShardCopy copy = copies.get(shard);
        return copy == null || copy.step == 0;
    }

    /** It is empty if the checkpoint is damaged. */
    static Optional<ShardCopy> readCheckpoint(Disk disk, int shard, long hashSeed) {
        List<ShardCopy> read = new ArrayList<>(1);
        String name = LedgerFiles.checkpoint(shard);
        StoredFiles.readCheckpoint(disk, name, (bytes, parts) -> {
            CheckpointHead head = CheckpointHead.parseFrom(bytes);
            LedgerFiles.checkFormat(name, head.getFormat());
            Malformed.unless(head.getShard() == shard, "it is another shard's");
            ShardCopy copy =
                    new ShardCopy(shard, TableImage.load(shard, hashSeed, parts), head.getStep(), head.getSnapshot());
            copy.saved = copy.step;
            copy.savedMet = copy.table.fences.met();
            read.add(copy);
        });
        return read.stream().findAny();
    }

    private void replay(Segment segment, String name, FenceStore fences) {
        StoredFiles.readSegment(disk, name, (bytes, offset) -> {
            LogRecord record = LogRecord.parseFrom(bytes);
            LedgerFiles.checkFormat(name, record.getFormat());
            if (record.getSegment() != segment.number) {
                return false;
            }
            for (LogFact fact : record.getFactsList()) {
                segment.add(fact);
                replay(fact);
            }
            fences.prune();
            copies.forEach(copy -> advance(copy, fences));
            copies.trim(backlog, mostBacklogBytes, batch -> true);
            logged.onSynced(record, offset);
            logged.forgetThrough(backlog.base());
            // While the first step is kept, a copy that is founded further on may need them all.
            if (backlog.bytes() > mostBacklogBytes / 2 && backlog.head().getKept() > 0) {
                backlog.shedThrough(copies.needsAfter(), batch -> true);
            }
            return !record.getLast();
        });
    }

    private void replay(LogFact fact) {
        if (!DiskFormat.isKnown(fact.getStep().getLevel())) {
            throw new IllegalStateException(DiskFormat.mismatch(fact.getStep()));
        } else if (fact.hasStep()) {
            backlog.add(fact.getStep());
        }
        if (!DiskFormat.isKnown(fact.getBatch().getFormat())) {
            throw new IllegalStateException(DiskFormat.mismatch(fact.getBatch()));
        }
        StoredBatch batch = fact.hasBatch() ? backlog.add(fact.getBatch()) : null;
        if (batch != null) {
            batch.synced = batch.shards;
        }
        Masks.forEach(fact.getFounded(), shard -> {
            if (copies.get(shard) == null) {
                copies.set(shard, new ShardCopy(shard, new Table(shard, hashSeed), 0, 0));
            }
        });
    }

    private void advance(ShardCopy copy, FenceStore fences) {
        while (!copy.stranded && fences.covers(copy)) {
            KnownStep step = backlog.ready(copy.step + 1, copy.shard);
            if (step == null) {
                return;
            }
            fences.beforeStep(step, (batch, results) -> {});
            copy.take(step, fences.catalog, applier, (batch, exceptions) -> {});
            fences.afterSteps(copy);
        }
    }
}
