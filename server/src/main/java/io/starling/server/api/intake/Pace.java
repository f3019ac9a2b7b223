package io.starling.server.api.intake;

import java.util.concurrent.TimeUnit;

/**
 * How much a connection that has brought no writes may read ahead of its turn. That is enough for a handshake and a first
 * request, and as much again each second once its caller has shown a role. So those who ask little seldom queue behind a flood.
 */
final class Pace {
    /** The most that such a connection reads at once. It may hold a thousand requests. */
    static final int READ_BYTES = 16 << 10;

    /** What the shortest read counts as. */
    private static final int LEAST_BYTES = 512;

    private static final long NANOS_PER_BYTE = TimeUnit.SECONDS.toNanos(1) / READ_BYTES;

    private long creditBytes = READ_BYTES;
    private long earnedNanos;

    Pace(long nowNanos) {
        earnedNanos = nowNanos;
    }

    /** For a caller who has shown a role. */
    void earn(long nowNanos) {
        creditBytes = Math.min(READ_BYTES, creditBytes + (nowNanos - earnedNanos) / NANOS_PER_BYTE);
        earnedNanos = nowNanos;
    }

    void onRead(int bytes) {
        creditBytes = Math.max(-READ_BYTES, creditBytes - Math.max(LEAST_BYTES, bytes));
    }

    boolean isAhead() {
        return creditBytes <= 0;
    }
}
