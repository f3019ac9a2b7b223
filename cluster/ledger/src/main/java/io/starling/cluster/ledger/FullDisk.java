package io.starling.cluster.ledger;

import com.google.common.collect.Streams;
import io.starling.cluster.env.Cores;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.files.CheckpointWriter;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.ledger.files.LogThinner;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes room on a full disk before any actor starts, since each of them has to write. Only checkpoints let the log go, and there
 * may be room for few of them. So it takes turns: it saves some copies, and takes their rows out of the log.
 */
public final class FullDisk {
    private static final Logger LOG = LoggerFactory.getLogger(FullDisk.class);

    private final Disk disk;
    private final Retention retention;
    private final long heapBytes;
    private final Cores cores;

    public FullDisk(Disk disk, Retention retention, long heapBytes) {
        this(disk, retention, heapBytes, Cores.ONE);
    }

    public FullDisk(Disk disk, Retention retention, long heapBytes, Cores cores) {
        this.cores = cores;
        this.disk = disk;
        this.retention = retention;
        this.heapBytes = heapBytes;
    }

    /** Does nothing if the disk has room for its log once more. It may be repeated after a crash. */
    public void makeRoom() {
        if (!isCrowded()) {
            return;
        }
        LOG.info("The disk has only {} MB free, so checkpoints replace the log first.", disk.freeBytes() >> 20);
        deleteDrafts();
        Step newest = thinLog();
        new FenceStore(disk, retention, new ShardCopies()).trimEvents(0, 0, newest.getLevel());
        while (saveSome()) {
            thinLog();
        }
        LOG.info(
                "The disk now has {} MB free. If the node stops for lack of room, free a few more.",
                disk.freeBytes() >> 20);
    }

    private boolean isCrowded() {
        long logBytes = 0;
        for (String name : disk.list()) {
            if (LedgerFiles.segmentNumber(name) >= 0) {
                try (Disk.File file = disk.open(name)) {
                    logBytes += file.size();
                }
            }
        }
        return logBytes > 0 && !new DiskRoom(disk).fits(logBytes);
    }

    private void deleteDrafts() {
        disk.list().stream()
                .filter(List.of(LedgerFiles.UNFINISHED_CHECKPOINT, LedgerFiles.UNFINISHED_IMAGE)::contains)
                .forEach(disk::delete);
    }

    /** As in {@link Checkpoints}, a shard's rows go once its checkpoint has them, and two copies have stored their step. Returns the newest step. */
    private Step thinLog() {
        var found = new LedgerRecovery(disk, 0).on(cores);
        LogByStep log = found.survey();
        NavigableMap<Long, Long> shardsByNumber = new TreeMap<>();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            ShardCopy copy = found.copies.any(shard);
            long number = Math.min(found.backlog.stored(), copy == null ? Long.MAX_VALUE : copy.saved);
            shardsByNumber.merge(number, Masks.of(shard), Masks::or);
        }
        Map<Step, Long> shardsByStep = new HashMap<>();
        var read = new StepBacklog();
        shardsByNumber.forEach((number, shards) -> {
            read.dropThrough(number - 1);
            log.readStep(number, read);
            Optional.ofNullable(read.step(number)).ifPresent(step -> shardsByStep.put(step, shards));
        });
        long firstNeeded = shardsByNumber.firstKey();
        new LogThinner(
                        disk,
                        fact -> fact.hasBatch()
                                ? neededOf(fact, shardsByStep)
                                // A copy is founded before the first step.
                                : Optional.of(fact)
                                        .filter(other -> other.getStep().getNumber() >= firstNeeded))
                .run();
        return found.backlog.head();
    }

    private static Optional<LogFact> neededOf(LogFact fact, Map<Step, Long> shardsByStep) {
        WriteBatch part = fact.getBatch();
        long shards = part.getShards();
        for (Map.Entry<Step, Long> saved : shardsByStep.entrySet()) {
            if (StepBacklog.isDecided(part.getWriter(), part.getOpened(), part.getNumber(), saved.getKey())) {
                shards &= ~saved.getValue();
            }
        }
        if (shards == 0) {
            return Optional.empty();
        }
        var batch = new StoredBatch(part);
        batch.merge(part);
        return Optional.of(fact.toBuilder().setBatch(batch.part(shards)).build());
    }

    /** Leaves half of the room for thinning the log. Returns whether it has saved any copy. */
    private boolean saveSome() {
        var found = new LedgerRecovery(disk, 0).on(cores).within(heapBytes);
        FenceStore fences = found.run(retention);
        // Their checkpoints will free far more, so events may take half of what is left.
        long eventsLeave = disk.freeBytes() / 2;
        for (ShardCopy copy : found.copies) {
            if (copy.newEvents.stream()
                            .mapToLong(EventRecord::getSerializedSize)
                            .sum()
                    <= disk.freeBytes() - eventsLeave) {
                fences.saveEvents(copy.shard);
            }
        }
        List<ShardCopy> unsaved = Streams.stream(found.copies)
                .filter(Checkpoints::canBeSaved)
                .sorted(Comparator.comparingLong(copy -> copy.saved))
                .toList();
        var writer = new CheckpointWriter(disk, LedgerFiles.UNFINISHED_CHECKPOINT);
        long keptBytes = disk.freeBytes() / 2;
        int saved = 0;
        try {
            for (; saved < unsaved.size() && disk.freeBytes() >= keptBytes; saved++) {
                ShardCopy copy = unsaved.get(saved);
                fences.beforeCheckpoint(copy.shard, Env.Lane.AT_ONCE);
                Checkpoints.write(
                        writer, copy.shard, copy.step, copy.snapshot, TableImage.partsOf(copy.table), Long.MAX_VALUE);
            }
        } catch (UncheckedIOException noRoom) {
            LOG.info("{}", noRoom.getMessage());
            writer.abandon();
            deleteDrafts();
        }
        return saved > 0;
    }
}
