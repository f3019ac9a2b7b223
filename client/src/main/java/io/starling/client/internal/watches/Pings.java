package io.starling.client.internal.watches;

/** One stream's pings, and when the newest that has been answered was sent. */
final class Pings {
    static final long NEVER = Long.MIN_VALUE / 2;

    /** Longer than any ping counts as fresh. */
    private final long[] sentNanos = new long[16];

    private long token;
    private long pong;
    private long answeredNanos = NEVER;
    private long roundTripNanos;

    /** When the oldest ping without an answer was sent, as far as that is known. */
    private long owedNanos;

    long next(long now) {
        owedNanos = token == pong ? now : owedNanos;
        sentNanos[slot(++token)] = now;
        return token;
    }

    /** Returns when that ping was sent, or {@link #NEVER} if it was long ago. */
    long onPong(long answered, long now) {
        if (answered <= 0 || answered > token || token - answered >= sentNanos.length) {
            return NEVER;
        }
        if (answered > pong) {
            pong = answered;
            answeredNanos = sentNanos[slot(pong)];
            roundTripNanos = now - answeredNanos;
            owedNanos = sentNanos[slot(pong + 1)];
        }
        return sentNanos[slot(answered)];
    }

    long answeredNanos() {
        return answeredNanos;
    }

    /** How long the newest answered ping took, which is about how long the cluster takes to show a write. */
    long roundTripNanos() {
        return roundTripNanos;
    }

    /** The same, or how long a ping has been waiting if that is longer. */
    long lagNanos(long now) {
        return Math.max(roundTripNanos, token == pong ? 0 : now - owedNanos);
    }

    private int slot(long token) {
        return (int) (token % sentNanos.length);
    }
}
