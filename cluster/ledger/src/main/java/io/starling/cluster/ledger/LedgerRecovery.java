package io.starling.cluster.ledger;

import io.starling.cluster.env.Cores;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.files.Format1Files;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.ledger.files.StoredFiles;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.CheckpointHead;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import io.starling.cluster.wire.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Rebuilds a node's copies and its backlog from its checkpoints and its log, off the actor's thread.
 *
 * <p>The log is read twice: once to learn what lies where, and once step by step. So neither the order of the log nor its
 * length decides how far a copy gets, or how many batches are in memory.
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

    /** The shards of its {@link Disputes}. */
    long disputed;

    private final Disk disk;
    private final long hashSeed;
    private long heapBytes = Long.MAX_VALUE;
    private Cores cores = Cores.ONE;

    LedgerRecovery(Disk disk, long hashSeed) {
        this.disk = disk;
        this.hashSeed = hashSeed;
        format1 = new Format1Files(disk, hashSeed);
    }

    /** Has the replay stop with advice if its visits outgrow this heap. */
    LedgerRecovery within(long bytes) {
        heapBytes = bytes;
        return this;
    }

    LedgerRecovery on(Cores shared) {
        cores = shared;
        return this;
    }

    /** Returns the fences and their events. */
    FenceStore run(Retention retention) {
        var store = new AtomicReference<FenceStore>();
        var surveyed = new AtomicReference<LogByStep>();
        cores.runAll(() -> store.set(new FenceStore(disk, retention, copies)), () -> surveyed.set(survey()));
        FenceStore fences = Objects.requireNonNull(store.get());
        LogByStep log = Objects.requireNonNull(surveyed.get());
        log.readUndecided(backlog.head(), this::vouchFor);
        logged.forEachDecided(backlog.head(), (batch, shards) -> backlog.parked.merge(batch, shards, Masks::or));
        new Replay(copies, fences, backlog, heapBytes, cores).run(log);
        for (ShardCopy copy : copies) {
            copy.stranded |= !fences.covers(copy);
            copy.stored = copy.stranded ? ShardCopy.NONE : copy.step;
        }
        format1.read(this::hasNotStarted);
        return fences;
    }

    /** Loads the checkpoints and reads the log once. No copy takes a step. */
    LogByStep survey() {
        List<String> names = disk.list();
        if (!names.isEmpty()) {
            readCheckpoints(names);
        }
        var log = new LogByStep(disk);
        for (String name : names) {
            long number = LedgerFiles.segmentNumber(name);
            if (number >= 0) {
                var segment = new Segment(number);
                segments.add(segment);
                survey(segment, name, log);
                // By the steps of their own time. By the first new step, all would be needed until the next
                // checkpoints.
                segments.forEach(each -> each.review(backlog.head()));
            }
        }
        return log;
    }

    private void readCheckpoints(List<String> names) {
        var read = new ShardCopy[Shards.COUNT];
        cores.share(Shards.COUNT, (shard, thread) -> {
            if (names.contains(LedgerFiles.checkpoint(shard))) {
                readCheckpoint(disk, shard, hashSeed).ifPresent(copy -> read[shard] = copy);
            }
        });
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            disputed |= names.contains(LedgerFiles.dispute(shard)) ? Masks.of(shard) : 0;
            copies.set(shard, read[shard]);
        }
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

    /** Finds the copies that were founded, and the steps that the cluster still keeps. */
    private void survey(Segment segment, String name, LogByStep log) {
        try (Disk.File file = disk.open(name)) {
            segment.fileBytes = file.size();
        }
        StoredFiles.readSegment(disk, name, (bytes, offset) -> {
            LogRecord record = LogRecord.parseFrom(bytes);
            LedgerFiles.checkFormat(name, record.getFormat());
            if (record.getSegment() != segment.number) {
                return false;
            }
            for (LogFact fact : record.getFactsList()) {
                segment.add(fact);
                survey(fact);
            }
            segment.lastOffset = offset;
            log.index(record, offset);
            backlog.dropThrough(backlog.head().getKept());
            logged.onSynced(record, offset);
            logged.forgetThrough(backlog.base());
            return !record.getLast();
        });
    }

    private void survey(LogFact fact) {
        if (!DiskFormat.isKnown(fact.getStep().getLevel())) {
            throw new IllegalStateException(DiskFormat.mismatch(fact.getStep()));
        } else if (fact.hasStep()) {
            backlog.add(fact.getStep());
        }
        if (!DiskFormat.isKnown(fact.getBatch().getFormat())) {
            throw new IllegalStateException(DiskFormat.mismatch(fact.getBatch()));
        }
        Masks.forEach(fact.getFounded(), shard -> {
            if (copies.get(shard) == null) {
                copies.set(shard, new ShardCopy(shard, new Table(shard, hashSeed), 0, 0));
            }
        });
    }

    private void vouchFor(WriteBatch part) {
        StoredBatch batch = backlog.add(part);
        if (batch != null) {
            batch.synced = batch.shards;
            batch.loggedBy = 0;
        }
    }
}
