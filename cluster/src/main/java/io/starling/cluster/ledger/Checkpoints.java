package io.starling.cluster.ledger;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.wire.CheckpointHead;
import io.starling.cluster.wire.ImagePart;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Saves the copies in turn, and deletes the segments of the shared log that none of them needs any more. */
final class Checkpoints {
    /** The log levels off at this multiple of the tables' size. More means less writing, and a slower restart. */
    private static final int LOG_BYTES_PER_TABLE_BYTE = 4;

    private static final int WRITE_BYTES = 128 << 10;
    private static final long LEAST_GAP_BYTES = 4 << 10;
    private static final long LEAST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Env env;
    private final Env.Lane lane;
    private final Copies copies;
    private final SharedLog log;
    private final DoubleConsumer seconds;
    private final RecordBuffer buffer = new RecordBuffer();

    /** For each checkpoint that is being written, the first segment that it will make needless. */
    private final ArrayDeque<Long> saving = new ArrayDeque<>();

    /** Reused, since a new one would often live through a collection and be promoted. */
    private @Nullable TableImage lastImage;

    private long dueBytes = LEAST_GAP_BYTES;
    private long dueNanos;

    Checkpoints(Env env, Env.Lane lane, Copies copies, SharedLog log) {
        this.env = env;
        this.lane = lane;
        this.copies = copies;
        this.log = log;
        this.dueNanos = env.nanos();
        seconds = env.meters().histogram("ledger_checkpoint_seconds", "Time to write one shard's checkpoint.");
    }

    void tick() {
        if (!saving.isEmpty() || log.loggedBytes() < dueBytes || env.nanos() < dueNanos) {
            return;
        }
        Copy oldest = null;
        for (Copy copy : copies) {
            if (copy.unsavedSegment < (oldest == null ? Copy.NO_SEGMENT : oldest.unsavedSegment)) {
                oldest = copy;
            }
        }
        if (oldest != null) {
            dueBytes = log.loggedBytes() + LEAST_GAP_BYTES + LOG_BYTES_PER_TABLE_BYTE * oldest.table.bytes();
            dueNanos = env.nanos() + LEAST_GAP_NANOS;
            TableImage image = oldest.table.image(lastImage);
            lastImage = image;
            save(oldest, oldest.applied(), image::parts, () -> {});
        }
    }

    /** Replaces the copy's checkpoint by a table that is no older than its own, and the entries that follow that. */
    void save(Copy copy, long applied, Supplier<List<ImagePart>> parts, Runnable then) {
        var head = CheckpointHead.newBuilder()
                .setFormat(LedgerFiles.FORMAT)
                .setTail(copy.entries(applied, Long.MAX_VALUE))
                .build();
        long startNanos = env.nanos();
        saving.add(copy.unsavedSegment);
        copy.unsavedSegment = Copy.NO_SEGMENT;
        Disk disk = env.disk();
        lane.submit(() -> write(disk, head, parts.get()), () -> {
            saving.removeFirst();
            seconds.accept((env.nanos() - startNanos) / 1e9);
            then.run();
            trimLog();
        });
    }

    /** Deletes the checkpoint of a copy that has been dropped. */
    void delete(int shard) {
        Disk disk = env.disk();
        String name = LedgerFiles.checkpoint(shard);
        lane.submit(
                () -> {
                    if (disk.list().contains(name)) {
                        disk.delete(name);
                    }
                },
                this::trimLog);
    }

    private void trimLog() {
        long needed = saving.stream().mapToLong(Long::longValue).min().orElse(Copy.NO_SEGMENT);
        for (Copy copy : copies) {
            needed = Math.min(needed, copy.unsavedSegment);
        }
        Disk disk = env.disk();
        for (long segment : log.takeSegmentsBefore(needed)) {
            lane.submit(() -> disk.delete(LedgerFiles.segment(segment)), () -> {});
        }
    }

    private void write(Disk disk, CheckpointHead head, List<ImagePart> parts) {
        try (Disk.File file = disk.open(LedgerFiles.UNFINISHED_CHECKPOINT)) {
            file.truncate(0);
            long offset = 0;
            buffer.add(head);
            for (ImagePart part : parts) {
                if (buffer.size() >= WRITE_BYTES) {
                    offset = buffer.drainTo(file, offset);
                }
                buffer.add(part);
            }
            buffer.drainTo(file, offset);
            file.sync();
        }
        disk.rename(
                LedgerFiles.UNFINISHED_CHECKPOINT,
                LedgerFiles.checkpoint(head.getTail().getShard()));
    }
}
