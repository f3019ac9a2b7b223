package io.starling.cluster.ledger;

import io.starling.cluster.env.Disk;

/**
 * How far the log may grow. Only checkpoints let it go, so it must always leave room for a whole round of them, and for
 * the node's other files.
 */
final class DiskRoom {
    private static final long MOST_MARGIN_BYTES = 128 << 20;

    /** For the voters' log, and for the events that are made between two looks at the disk. */
    private final long marginBytes;

    private long reserveBytes;
    private long freeBytes;

    DiskRoom(Disk disk) {
        marginBytes = Math.min(MOST_MARGIN_BYTES, disk.capacityBytes() / 8);
        reserveBytes = marginBytes;
        freeBytes = disk.freeBytes();
    }

    /** A checkpoint is smaller than its table. */
    void reserveFor(ShardCopies copies, FenceStore fences) {
        reserveBytes = marginBytes + copies.tableBytes() + fences.catalog.editions.weight();
    }

    void onMeasured(long nowFreeBytes) {
        freeBytes = nowFreeBytes;
    }

    /** Whether new batches may take so much. */
    boolean fits(long bytes) {
        return bytes <= freeBytes - reserveBytes;
    }

    /** Committed batches may take part of the margin, since a copy that lacks one cannot go on. */
    boolean fitsCommitted(long bytes) {
        return fits(bytes - marginBytes / 2);
    }

    /** Whether a log of this size has taken half of its room, and is worth a round of checkpoints. */
    boolean isCrowdedBy(long logBytes) {
        return !fits(logBytes) && logBytes > marginBytes / 8;
    }
}
