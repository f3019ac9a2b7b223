package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Freshness;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * For how long one gateway has lately held back the proof of freshness, while the others did not. It is the harm that is
 * measured, so its cause may be the CPU, a link or a collector.
 */
final class Drag {
    /** A quarter of the way to stale results, so that its clients can leave before those are. */
    private static final long LATE_NANOS = MILLISECONDS.toNanos(100);

    /** More than two pauses can add, since each counts only while it is shorter than {@link Progress#PATIENCE_NANOS}. */
    private static final long LAGGING_NANOS = MILLISECONDS.toNanos(400);

    private static final long MOST_NANOS = MILLISECONDS.toNanos(1_000);

    /** It fades by a part in so many of the time for which the gateway is not late. */
    private static final int FADING_PARTS = 8;

    /** A pause of the cuts counts as no longer. */
    private static final long LONGEST_STEP_NANOS = MILLISECONDS.toNanos(100);

    private long nanos;
    private long countedNanos;
    private long onTimeNanos = MOST_NANOS;
    private boolean isLate;

    Drag(long nowNanos) {
        countedNanos = nowNanos;
    }

    /** Finds those that are late by this measure. It takes two others to tell. */
    static void compare(List<Gateway> gateways, ToLongFunction<Gateway> delayNanos) {
        if (gateways.size() > 2) {
            long[] delays = gateways.stream().mapToLong(delayNanos).toArray();
            long usualNanos = median(delays.clone());
            for (int i = 0; i < delays.length; i++) {
                gateways.get(i).drag.isLate |= delays[i] >= usualNanos + Math.max(LATE_NANOS, usualNanos);
            }
        }
    }

    /** Whether most of these have writes open for too long to be fresh. Then none has room for another's clients. */
    static boolean areOverloaded(List<Gateway> writing) {
        long behind = writing.stream()
                .filter(gateway -> gateway.openNanos >= Freshness.STALE_NANOS)
                .count();
        return writing.size() > 2 && 2 * behind > writing.size();
    }

    /** Follows the comparisons of each cut. One that stands still may be dead, which is dealt with otherwise. */
    void count(boolean moves, long nowNanos) {
        long stepNanos = Math.min(LONGEST_STEP_NANOS, nowNanos - countedNanos);
        boolean drags = isLate && moves;
        nanos = Math.max(0, Math.min(MOST_NANOS, nanos + (drags ? stepNanos : -stepNanos / FADING_PARTS)));
        onTimeNanos = drags ? 0 : onTimeNanos + stepNanos;
        countedNanos = nowNanos;
        isLate = false;
    }

    /** Where the gateways are late in turn, none stands out. */
    boolean standsOut(long usualNanos) {
        return nanos >= LAGGING_NANOS + 2 * usualNanos && onTimeNanos < MOST_NANOS;
    }

    long nanos() {
        return nanos;
    }

    static long usualNanos(Collection<Gateway> gateways) {
        return median(gateways.stream().mapToLong(each -> each.drag.nanos).toArray());
    }

    private static long median(long[] values) {
        Arrays.sort(values);
        return values.length == 0 ? 0 : values[values.length / 2];
    }
}
