package io.starling.cluster.ledger;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * How far the log may grow. Only checkpoints let it go, so it must always leave room for a whole round of them, and for
 * the node's other files.
 */
final class DiskRoom {
    private static final long MOST_MARGIN_BYTES = 128 << 20;

    /** So much room outlasts the time between two looks at the disk, whoever writes to it. */
    private static final long AMPLE_BYTES = 1L << 30;

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** For the voters' log, and for what is written between two looks at the disk. */
    private long marginBytes;

    private long tableBytes;
    private long freeBytes;
    private long capacityBytes;

    DiskRoom(Disk disk) {
        measure(disk).run();
    }

    /** Blocks. The result takes effect when the task is run. */
    private Runnable measure(Disk disk) {
        long capacity = disk.capacityBytes();
        long free = disk.freeBytes();
        return () -> {
            capacityBytes = capacity;
            marginBytes = Math.min(MOST_MARGIN_BYTES, capacity / 8);
            freeBytes = free;
        };
    }

    /** A checkpoint is smaller than its table. */
    void reserveFor(ShardCopies copies, FenceStore fences) {
        tableBytes = copies.tableBytes() + fences.catalog.editions.weight();
    }

    /** Whether new batches may take so much. */
    boolean fits(long bytes) {
        return bytes <= roomBytes();
    }

    /** For new batches. It can be negative. */
    long roomBytes() {
        return freeBytes - tableBytes - marginBytes;
    }

    long freeBytes() {
        return freeBytes;
    }

    long capacityBytes() {
        return capacityBytes;
    }

    /** Committed batches may take part of the margin, since a copy that lacks one cannot go on. */
    boolean fitsCommitted(long bytes) {
        return fits(bytes - marginBytes / 2);
    }

    /** What soon frees more than it takes may use all but the voters' part of the margin. */
    boolean fitsBriefly(long bytes) {
        return bytes <= freeBytes - marginBytes / 4;
    }

    /** Whether only the voters' log may still grow. */
    boolean isUsedUp() {
        return !fitsBriefly(0);
    }

    /** Has the lane look at the disk after each job. */
    Env.Lane measuring(Disk disk, Env.Lane lane) {
        return (job, then) -> {
            List<Runnable> measured = new ArrayList<>(1);
            lane.submit(
                    () -> {
                        job.run();
                        measured.add(measure(disk));
                    },
                    () -> {
                        measured.forEach(Runnable::run);
                        then.run();
                    });
        };
    }

    /** The same for a lane with a job in every round. While the room is ample, a few looks in a second do. */
    Env.Lane measuringWhenNeeded(Env env, Env.Lane lane) {
        Env.Lane measuring = measuring(env.disk(), lane);
        long[] dueNanos = {env.nanos()};
        return (job, then) -> {
            if (fits(AMPLE_BYTES) && env.nanos() - dueNanos[0] < 0) {
                lane.submit(job, then);
            } else {
                dueNanos[0] = env.nanos() + LOOK_NANOS;
                measuring.submit(job, then);
            }
        };
    }

    /** Whether a log of this size has taken half of its room, and is worth a round of checkpoints. */
    boolean isCrowdedBy(long logBytes) {
        return !fits(logBytes) && logBytes > marginBytes / 8;
    }
}
