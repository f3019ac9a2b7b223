package io.starling.model;

/**
 * How far snapshot time is ahead of the voters' clocks. Snapshots never go back, so after a start under wrong clocks the
 * two can differ for hours. They also differ after the clocks have jumped to a wrong time, and the nodes cannot tell
 * which has happened. A sender's fix time can: it lies near the one that is right.
 */
public final class ClockGap {
    /** A smaller gap is the usual disagreement of clocks, and counts as none. */
    public static final long LEAST_MICROS = 1_000_000;

    /** Of two clocks that are further apart, one is wrong. */
    public static final long AGREEING_MICROS = 10_000_000;

    private ClockGap() {}

    /** What turns a sender's time into snapshot time: the gap if that time is nearer to the clocks', and else 0. */
    public static long shiftMillis(long sentMillis, long snapshot, long gapMicros) {
        long halfwayMillis = (snapshot - gapMicros / 2) / 1000;
        return (gapMicros > 0 ? sentMillis < halfwayMillis : sentMillis > halfwayMillis) ? gapMicros / 1000 : 0;
    }
}
