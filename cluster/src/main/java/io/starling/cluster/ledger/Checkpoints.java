package io.starling.cluster.ledger;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.files.CheckpointWriter;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.wire.CheckpointHead;
import io.starling.cluster.wire.ImagePart;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Saves the copies in turn, and deletes the segments of the shared log that nobody needs any more. */
final class Checkpoints {
    /** The log levels off at this multiple of the tables' size. More means less writing, and a slower restart. */
    private static final int LOG_BYTES_PER_TABLE_BYTE = 4;

    private static final long LEAST_GAP_BYTES = 4 << 10;
    private static final long LEAST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Env env;
    private final Env.Lane lane;
    private final Copies copies;
    private final Backlog backlog;
    private final SharedLog log;
    private final DoubleConsumer seconds;
    private final CheckpointWriter writer;

    /** Reused, since a new one would often live through a collection and be promoted. */
    private @Nullable TableImage lastImage;

    private int saving;
    private long dueBytes = LEAST_GAP_BYTES;
    private long dueNanos;

    Checkpoints(Env env, Env.Lane lane, Copies copies, Backlog backlog, SharedLog log) {
        this.env = env;
        this.lane = lane;
        this.copies = copies;
        this.backlog = backlog;
        this.log = log;
        writer = new CheckpointWriter(env.disk());
        dueNanos = env.nanos();
        seconds = env.meters().histogram("ledger_checkpoint_seconds", "Time to write one shard's checkpoint.");
    }

    void tick() {
        trimLog();
        if (saving > 0 || log.loggedBytes() < dueBytes || env.nanos() - dueNanos < 0) {
            return;
        }
        Copy oldest = null;
        for (Copy copy : copies) {
            if (!copy.stranded && copy.saved < copy.step && (oldest == null || copy.saved < oldest.saved)) {
                oldest = copy;
            }
        }
        if (oldest != null) {
            saveOwn(oldest);
        }
    }

    /** Replaces the shard's checkpoint by a table that is no older. */
    void save(int shard, long step, long snapshot, Supplier<List<ImagePart>> parts, Runnable then) {
        var head = CheckpointHead.newBuilder()
                .setFormat(LedgerFiles.FORMAT)
                .setShard(shard)
                .setStep(step)
                .setSnapshot(snapshot)
                .build();
        long startNanos = env.nanos();
        saving++;
        lane.submit(() -> writer.write(head, parts.get()), () -> {
            saving--;
            seconds.accept((env.nanos() - startNanos) / 1e9);
            then.run();
        });
    }

    /** Deletes the checkpoint of a copy that has been dropped. */
    void delete(int shard) {
        lane.submit(() -> writer.delete(shard), () -> {});
    }

    private void saveOwn(Copy copy) {
        dueBytes = log.loggedBytes() + LEAST_GAP_BYTES + LOG_BYTES_PER_TABLE_BYTE * copy.table.bytes();
        dueNanos = env.nanos() + LEAST_GAP_NANOS;
        TableImage image = copy.table.image(lastImage);
        lastImage = image;
        long step = copy.step;
        save(copy.shard, step, copy.snapshot, image::parts, () -> copy.saved = Math.max(copy.saved, step));
    }

    /** A batch that this node vouched for stays until two copies have stored its step, whether or not its own has. */
    private void trimLog() {
        long step = backlog.head().getKept();
        for (Copy copy : copies) {
            step = Math.min(step, copy.stranded ? copy.needsAfter() : copy.saved);
        }
        deleteLogThrough(step);
    }

    void deleteLogThrough(long step) {
        Disk disk = env.disk();
        for (long segment : log.takeSegmentsThrough(step)) {
            lane.submit(() -> disk.delete(LedgerFiles.segment(segment)), () -> {});
        }
    }
}
