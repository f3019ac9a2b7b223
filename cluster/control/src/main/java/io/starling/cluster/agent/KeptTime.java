package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Keeps the snapshot time for the next leader. A poll that has waited, as through a pause of this process, tells a time that
 * is too early. So a step back counts only once polls have agreed on it for a while.
 */
final class KeptTime {
    private static final long AGREEING_MICROS = 100_000;
    private static final long PROOF_MICROS = 1_000_000;

    private boolean known;
    /** The snapshot time less this process's monotonic time. */
    private long offsetMicros;

    private boolean doubting;
    private long doubtedOffsetMicros;
    private long doubtedSinceMicros;

    void onTold(long timeMicros, long nowNanos) {
        long nowMicros = NANOSECONDS.toMicros(nowNanos);
        long told = timeMicros - nowMicros;
        boolean agrees = doubting && Math.abs(told - doubtedOffsetMicros) <= AGREEING_MICROS;
        if (!known
                || told >= offsetMicros - AGREEING_MICROS
                || (agrees && nowMicros - doubtedSinceMicros >= PROOF_MICROS)) {
            known = true;
            doubting = false;
            offsetMicros = told;
        } else if (!agrees) {
            doubting = true;
            doubtedOffsetMicros = told;
            doubtedSinceMicros = nowMicros;
        }
    }

    /** 0 until a leader has told it. */
    long micros(long nowNanos) {
        return known ? offsetMicros + NANOSECONDS.toMicros(nowNanos) : 0;
    }
}
