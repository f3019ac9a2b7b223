package io.starling.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Chooses when to collect the young generation: at the multiples of the longest period for which it lasts. Each period is
 * twice the next, so a node with little garbage picks only moments that all nodes with more pick too.
 */
final class PauseTimes {
    private static final long SHORTEST_MICROS = TimeUnit.MILLISECONDS.toMicros(250);
    private static final long LONGEST_MICROS = 16 * SHORTEST_MICROS;

    /** The next period may bring so much more garbage than the last. */
    private static final double MARGIN = 1.1;

    private final long youngBytes;
    private long periodMicros = LONGEST_MICROS;
    private double bytesPerMicro;

    PauseTimes(long youngBytes) {
        this.youngBytes = youngBytes;
    }

    void onGarbage(long bytes, long spanMicros) {
        bytesPerMicro = MARGIN * (double) bytes / (double) Math.max(1, spanMicros);
        periodMicros = LONGEST_MICROS;
        while (periodMicros > SHORTEST_MICROS && bytesIn(periodMicros) > youngBytes) {
            periodMicros /= 2;
        }
    }

    /** The first moment after this time of the wall clock at which a collection may be due. */
    long momentAfter(long micros) {
        return micros + periodMicros - Math.floorMod(micros, periodMicros);
    }

    /** Whether to collect at this moment. A node that would have to do so again before the next in any case is left alone. */
    boolean isDue(long momentMicros, long usedBytes) {
        long comingBytes = bytesIn(momentAfter(momentMicros) - momentMicros);
        return usedBytes + comingBytes > youngBytes && comingBytes <= youngBytes;
    }

    long bytesIn(long micros) {
        return (long) (bytesPerMicro * (double) micros);
    }
}
