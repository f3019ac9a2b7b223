package io.starling.cluster.cuts;

/**
 * Which snapshots are anchors. A late region host merges snapshots but reports anchors, so any two hosts have one in
 * common about every 100 ms, or twice in a longer backlog. The time itself says so, which spares every message a flag.
 */
public final class Snapshots {
    /** Under one leader, snapshot time runs faster or slower than true time by this share at most. */
    public static final double MOST_SLEW = 0.05;

    private static final long ANCHOR_GAP_MICROS = 100_000;
    private static final int ANCHOR_MULTIPLE = 8;

    /** Far longer than a gateway may be behind the cuts before its log is sealed. */
    private static final long BATCH_LIFE_MICROS = 2_000_000;

    private static final long MEETING_GAP_MICROS = 320_000;

    private Snapshots() {}

    /** The first time from this one on at which the reads of members meet that have found no room, so that they share one image. */
    public static long meetingFrom(long snapshot) {
        return snapshot + Math.floorMod(-snapshot, MEETING_GAP_MICROS);
    }

    /** The last snapshot that may commit a batch, if this is the newest that its gateway heard of while it used that log. */
    public static long lastForBatch(long heard) {
        return heard + BATCH_LIFE_MICROS;
    }

    public static boolean isAnchor(long snapshot) {
        return snapshot % ANCHOR_MULTIPLE == 0;
    }

    /** Whether it is one of fewer anchors, at most so far apart. Those of a wider gap are among those of a narrower. */
    public static boolean isAnchor(long snapshot, long gapMicros) {
        long stride = Long.highestOneBit(Math.max(1, gapMicros / ANCHOR_GAP_MICROS));
        return isAnchor(snapshot) && snapshot / ANCHOR_GAP_MICROS % stride == 0;
    }

    /** The higher an anchor's rank, the wider the gaps whose anchor it is. Any other snapshot has -1. */
    public static int anchorRank(long snapshot) {
        return isAnchor(snapshot) ? Long.numberOfTrailingZeros(snapshot / ANCHOR_GAP_MICROS) : -1;
    }

    /** The least that a span, which may be negative, can come to when it is taken from true time to snapshot time or back. */
    public static long atLeast(long spanMicros) {
        return spanMicros - (long) Math.ceil(Math.abs(spanMicros) * MOST_SLEW / (1 - MOST_SLEW));
    }

    /** Returns the snapshot to follow {@code previous}, at {@code micros} or a few microseconds later. */
    public static long next(long previous, long micros) {
        long time = Math.max(micros, previous + 1);
        if (time / ANCHOR_GAP_MICROS != previous / ANCHOR_GAP_MICROS) {
            return time + Math.floorMod(-time, ANCHOR_MULTIPLE);
        }
        return isAnchor(time) ? time + 1 : time;
    }
}
