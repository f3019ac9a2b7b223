package io.starling.client;

/** Turns a stream's pongs into the time until which its results are fresh, on this process's clock alone. */
final class Pings {
    /** The promised 500 ms less one tick, so that listeners too have heard by then. */
    private static final long FRESH_NANOS = 500 * Loop.MILLI - Loop.TICK_NANOS;

    private static final long PERIOD_NANOS = 50 * Loop.MILLI;

    /** Longer than any ping counts as fresh. */
    private final long[] sentNanos = new long[16];

    private long token;
    private long pong;
    private long advancedNanos;
    private long freshUntilNanos;

    Pings(long now) {
        advancedNanos = now;
    }

    boolean isDue(long now) {
        return token == 0 || now - sentNanos[slot(token)] >= PERIOD_NANOS;
    }

    long next(long now) {
        sentNanos[slot(++token)] = now;
        return token;
    }

    void onPong(long newest, long now) {
        if (newest > pong && newest <= token) {
            pong = newest;
            advancedNanos = now;
            if (token - pong < sentNanos.length) {
                freshUntilNanos = sentNanos[slot(pong)] + FRESH_NANOS;
            }
        }
    }

    long freshUntilNanos() {
        return freshUntilNanos;
    }

    /** When the pong last rose. */
    long advancedNanos() {
        return advancedNanos;
    }

    private int slot(long token) {
        return (int) (token % sentNanos.length);
    }
}
