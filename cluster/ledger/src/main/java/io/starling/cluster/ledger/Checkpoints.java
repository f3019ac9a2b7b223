package io.starling.cluster.ledger;

import com.google.common.collect.Streams;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.files.CheckpointWriter;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.ledger.files.StoredFiles;
import io.starling.cluster.ledger.table.ImageWindow;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.storage.Expected;
import io.starling.cluster.wire.CheckpointHead;
import io.starling.cluster.wire.ImagePart;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;

/** Saves the copies in turn, and deletes the segments of the shared log that nobody needs any more. */
final class Checkpoints {
    /**
     * The log keeps this multiple of the checkpoints' size, and its spare and partly needed segments take as much as those
     * once more. More means less writing, and a slower restart.
     */
    private static final int LOG_BYTES_PER_SAVED_BYTE = 3;

    private static final long LEAST_GAP_BYTES = 4 << 10;
    private static final int LEAST_GAP_BLOCKS = 32;
    /** The syncs of the log and of the cuts may have to wait for a slice, so on a slow disk slices are smaller. */
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private static final int LEAST_SLICE_BYTES = 16 << 10;

    private final Env env;
    private final Env.Lane lane;
    private final ShardCopies copies;
    private final StepBacklog backlog;
    private final SharedLog log;
    private final FenceStore fences;
    private final DoubleConsumer seconds;
    private final CheckpointWriter ownWriter;
    private final CheckpointWriter imageWriter;
    /** No earlier process of this node has reported a later step as stored. */
    private final long startStep;

    private int saving;
    private boolean held;
    /** An image waits until no stranded copy needs its log. */
    private boolean strandedAreAwaited;
    /** The shards that have been given another table since the last {@link Saving} began. */
    private long superseded;

    private long sliceBytes = Long.MAX_VALUE;
    private long dueBytes = LEAST_GAP_BYTES;

    Checkpoints(Env env, Env.Lane lane, ShardCopies copies, StepBacklog backlog, SharedLog log, FenceStore fences) {
        this.fences = fences;
        this.env = env;
        this.lane = lane;
        this.copies = copies;
        this.backlog = backlog;
        this.log = log;
        startStep = backlog.head().getNumber();
        ownWriter = new CheckpointWriter(env.disk(), LedgerFiles.UNFINISHED_CHECKPOINT);
        imageWriter = new CheckpointWriter(env.disk(), LedgerFiles.UNFINISHED_IMAGE);
        seconds = env.meters().histogram("ledger_checkpoint_seconds", "Time to write one shard's checkpoint.");
    }

    /** Whether it takes the log to get the copy's table back. An empty one that waits for an image has nothing to lose. */
    static boolean isUnsaved(ShardCopy copy) {
        return copy.saved < copy.step && (copy.step > 0 || !copy.stranded);
    }

    static boolean canBeSaved(ShardCopy copy) {
        return isUnsaved(copy) && copy.newEvents.isEmpty();
    }

    /** Begins one checkpoint at most. */
    void tick() {
        trimLog();
        if (saving > 0 || repairNext() || saveNextStranded()) {
            return;
        }
        ShardCopy oldest = null;
        for (ShardCopy copy : copies) {
            if (canBeSaved(copy) && (oldest == null || copy.saved < oldest.saved)) {
                oldest = copy;
            }
        }
        if (oldest != null && (log.awaitsCheckpointAfter(oldest.saved) || fences.awaitsCheckpoints())) {
            dueBytes = Math.min(dueBytes, log.loggedBytes());
            new Saving(oldest, true).writeSlice();
        } else if (oldest != null && log.loggedBytes() >= dueBytes) {
            long gapBytes = Math.max(
                    LEAST_GAP_BYTES, (long) LEAST_GAP_BLOCKS * env.disk().blockBytes());
            if (log.isSaturated() && log.loggedBytes() - dueBytes < copies.tableBytes() / 2) {
                return; // Live writes need the disk, and the log may grow a little for that.
            }
            // What a burst has logged beyond the due point stays owed, up to one round of all copies.
            dueBytes =
                    Math.max(dueBytes, log.loggedBytes() - copies.count() * gapBytes - copies.tableBytes()) + gapBytes;
            new Saving(oldest, false).writeSlice();
        }
    }

    /** No tick will follow, and all of the log must stay. */
    void hold() {
        held = true;
    }

    List<Expected> expected() {
        return Streams.stream(copies)
                .filter(copy -> copy.saved != ShardCopy.NONE)
                .map(copy -> new Expected(
                        () -> LedgerFiles.checkpoint(copy.shard),
                        StoredFiles.checkpointEnding(copy.shard, copy.saved),
                        () -> {
                            copy.saved = ShardCopy.NONE;
                            copy.unsoundThrough = Math.max(copy.unsoundThrough, 0);
                            return copies.any(copy.shard) == copy;
                        }))
                .toList();
    }

    /** The log is damaged, so checkpoints must take its place. */
    void replaceLog() {
        copies.forEach(copy -> copy.unsoundThrough = backlog.head().getNumber());
    }

    /**
     * An unsaved copy needs the editions of fences that its replay would meet, and so keeps out a peer's catalog. Under a
     * light load, its turn at the log's pace might never come.
     */
    void hurryStranded() {
        strandedAreAwaited = true;
    }

    private boolean saveNextStranded() {
        if (strandedAreAwaited) {
            Optional<ShardCopy> next = Streams.stream(copies)
                    .filter(copy -> copy.stranded && canBeSaved(copy))
                    .findFirst();
            strandedAreAwaited = next.isPresent();
            next.ifPresent(copy -> new Saving(copy, true).writeSlice());
        }
        return strandedAreAwaited;
    }

    private boolean repairNext() {
        Optional<ShardCopy> next = Streams.stream(copies)
                .filter(copy -> copy.saved < copy.unsoundThrough && canBeSaved(copy))
                .min(Comparator.comparingLong(copy -> copy.saved));
        next.ifPresent(copy -> new Saving(copy, false).writeSlice());
        return next.isPresent();
    }

    /** Replaces the shard's checkpoint by a table that is no older. */
    void save(int shard, long step, long snapshot, Supplier<List<ImagePart>> parts, Runnable then) {
        fences.beforeCheckpoint(shard, lane);
        superseded |= Masks.of(shard);
        saving++;
        long enoughBytes = sliceBytes;
        lane.submit(() -> write(imageWriter, shard, step, snapshot, parts.get(), enoughBytes), () -> {
            saving--;
            then.run();
        });
    }

    /** Blocks until the whole checkpoint is on disk. */
    static void write(
            CheckpointWriter writer, int shard, long step, long snapshot, List<ImagePart> parts, long sliceBytes) {
        writer.add(head(shard, step, snapshot));
        for (ImagePart part : parts) {
            if (!writer.add(part) || writer.bytes() >= sliceBytes) {
                writer.writeSlice();
            }
        }
        writer.finish(shard);
    }

    boolean hasRoomForImage() {
        return log.fitsCommitted(0);
    }

    boolean isSaving() {
        return saving > 0;
    }

    /** Deletes the checkpoint of a copy that has been dropped. */
    void delete(int shard) {
        Disk disk = env.disk();
        String name = LedgerFiles.checkpoint(shard);
        lane.submit(() -> disk.list().stream().filter(name::equals).forEach(disk::delete), () -> {});
    }

    private static CheckpointHead head(int shard, long step, long snapshot) {
        return CheckpointHead.newBuilder()
                .setFormat(DiskFormat.CURRENT)
                .setShard(shard)
                .setStep(step)
                .setSnapshot(snapshot)
                .build();
    }

    /**
     * A batch that this node vouched for stays until two copies have stored its step, whether or not its own has. A stranded
     * copy lets the log go only once its table is saved, and two others have stored more than it can have reported.
     */
    private void trimLog() {
        long step = backlog.stored();
        for (ShardCopy copy : copies) {
            boolean needsLog = !copy.stranded || isUnsaved(copy) || (copy.step > 0 && backlog.stored() <= startStep);
            step = Math.min(step, needsLog ? copy.saved : copy.needsAfter());
        }
        if (log.hasSegmentThrough(step)) {
            // Or a new copy could start from nothing, and report steps as stored that are in memory alone.
            backlog.dropThrough(1);
        }
        deleteLogThrough(step);
    }

    void deleteLogThrough(long step) {
        Disk disk = env.disk();
        for (long segment : log.takeSegmentsThrough(step)) {
            lane.submit(() -> disk.delete(LedgerFiles.segment(segment)), log::onDeleted);
        }
    }

    /** A copy's table on its way to the disk. The lane encodes it, and the copy goes on taking steps meanwhile. */
    private final class Saving {
        private final ShardCopy copy;
        private final long step;
        private final long met;
        private final ImageWindow image;
        private final long startNanos = env.nanos();

        /** The disk is running short, so the next checkpoint follows at once. */
        private final boolean hurried;

        // The lane sets these for each slice.
        private long partBytes;
        private long writtenBytes;
        private long encodingNanos;

        Saving(ShardCopy copy, boolean hurried) {
            this.hurried = hurried;
            this.copy = copy;
            step = copy.step;
            met = copy.table.fences.met();
            fences.beforeCheckpoint(copy.shard, lane);
            image = new ImageWindow(copy.table);
            superseded = 0;
            ownWriter.add(head(copy.shard, step, copy.snapshot));
            saving++;
        }

        void writeSlice() {
            boolean overdue = hurried || log.loggedBytes() - dueBytes >= copies.tableBytes();
            long enoughBytes = overdue ? Long.MAX_VALUE : sliceBytes;
            image.fill();
            long submittedNanos = env.nanos();
            lane.submit(() -> writeOnLane(enoughBytes), () -> {
                dueBytes += LOG_BYTES_PER_SAVED_BYTE * partBytes;
                sliceBytes = LEAST_SLICE_BYTES
                        + writtenBytes * SLICE_NANOS / Math.max(1, env.nanos() - submittedNanos - encodingNanos);
                onSliceWritten();
            });
        }

        private void writeOnLane(long enoughBytes) {
            long beganNanos = env.nanos();
            partBytes = 0;
            for (boolean hasRoom = true; hasRoom && image.hasNext(); ) {
                ImagePart part = image.next();
                partBytes += part.getSerializedSize();
                hasRoom = ownWriter.add(part) && ownWriter.bytes() < enoughBytes;
            }
            writtenBytes = ownWriter.bytes();
            encodingNanos = env.nanos() - beganNanos;
            if (image.isDone()) {
                ownWriter.finish(copy.shard);
            } else {
                ownWriter.writeSlice();
            }
        }

        private void onSaved() {
            image.close();
            saving--;
            copy.saved = Math.max(copy.saved, step);
            copy.savedMet = Math.max(copy.savedMet, met);
            seconds.accept((env.nanos() - startNanos) / 1e9);
            if (hurried && !held) {
                tick();
            }
        }

        /** It must not replace a later checkpoint, nor bring a deleted one back. */
        private boolean isWanted() {
            return copies.any(copy.shard) == copy && !Masks.has(superseded, copy.shard) && copy.saved < step;
        }

        private void onSliceWritten() {
            if (image.isDone()) {
                onSaved();
            } else if (isWanted()) {
                writeSlice();
            } else {
                image.close();
                lane.submit(ownWriter::abandon, () -> saving--);
            }
        }
    }
}
