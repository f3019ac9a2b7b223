package io.starling.server.api.intake;

import java.util.concurrent.TimeUnit;

/**
 * How much a connection that has brought no writes may read, and what its place is when it has to wait in line.
 *
 * <p>Its credit is enough for a handshake and a first request, and comes again each second once its caller has shown a role.
 * So those who ask little seldom wait.
 */
final class Pace {
    /** The most that such a connection reads at once. It may hold a thousand requests. */
    static final int READ_BYTES = 16 << 10;

    /** Enough to show a role. In line, a connection's first bytes are a read of their own, and so come early. */
    private static final int GREETING_BYTES = 1 << 10;

    /** What a TLS handshake counts as in line. It yields to the greetings of those that are done. */
    private static final int HANDSHAKE_BYTES = 2 * GREETING_BYTES;

    /** What the shortest read counts as. */
    private static final int LEAST_BYTES = 512;

    private static final long NANOS_PER_BYTE = TimeUnit.SECONDS.toNanos(1) / READ_BYTES;

    private long creditBytes = READ_BYTES;
    private long earnedNanos;
    private long readBytes;
    private long backlogBytes;
    private boolean awaitsHandshake;

    Pace(long nowNanos) {
        earnedNanos = nowNanos;
    }

    /** For a caller who has shown a role. */
    void earn(long nowNanos) {
        creditBytes = Math.min(READ_BYTES, creditBytes + (nowNanos - earnedNanos) / NANOS_PER_BYTE);
        earnedNanos = nowNanos;
    }

    void setAwaitsHandshake(boolean awaits) {
        awaitsHandshake = awaits;
    }

    /** The most that it reads when its turn in line has come. */
    int turnBytes() {
        return readBytes < GREETING_BYTES && !awaitsHandshake ? GREETING_BYTES : READ_BYTES;
    }

    /** What that read counts as, if its socket holds this much. One that holds nothing has probably ended. */
    int workBytes(int waitingBytes) {
        if (waitingBytes == 0) {
            return LEAST_BYTES;
        }
        return Math.max(awaitsHandshake ? HANDSHAKE_BYTES : 0, Math.min(turnBytes(), waitingBytes));
    }

    boolean awaitsHandshake() {
        return awaitsHandshake;
    }

    /** Whether a whole read's worth has been taken since its socket was last empty. */
    boolean hasOwnBacklog() {
        return backlogBytes >= READ_BYTES;
    }

    void onEmpty() {
        backlogBytes = 0;
    }

    void onRead(int bytes) {
        backlogBytes += bytes;
        readBytes += awaitsHandshake ? 0 : bytes;
        creditBytes = Math.max(-READ_BYTES, creditBytes - Math.max(LEAST_BYTES, bytes));
    }

    boolean isAhead() {
        return creditBytes <= 0;
    }
}
