package io.starling.client.internal.watches;

import io.starling.client.internal.transport.Loop;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Times one watcher's work and its calls to listeners. It goes by the clock and not by CPU time, since a thread is just as full
 * when its core is withheld.
 */
final class Workload {
    static final long WINDOW_NANOS = 250 * Loop.MILLI;

    /** Shares of one window. */
    record Shares(double busy, double inListeners) {}

    private final Loop loop;
    private final @Nullable Lock turns;
    private long sinceNanos;
    private long busyNanos;
    private long listenerNanos;

    /** @param turns what all watchers hold while they call listeners, if those take turns */
    Workload(Loop loop, @Nullable Lock turns) {
        this.loop = loop;
        this.turns = turns;
    }

    /** Takes when the work began that has just ended. */
    void workedSince(long beganNanos) {
        busyNanos += loop.now() - beganNanos;
    }

    /** Runs calls to listeners. The wait for a turn is no work, since a further thread would not shorten it. */
    void listen(Runnable calls) {
        if (turns != null && !turns.tryLock()) {
            long waitingNanos = loop.now();
            turns.lock();
            busyNanos -= loop.now() - waitingNanos;
        }
        long beganNanos = loop.now();
        try {
            Loop.guarded(calls);
        } finally {
            listenerNanos += loop.now() - beganNanos;
            if (turns != null) {
                turns.unlock();
            }
        }
    }

    /** Begins the next window if this one is over, and else returns null. */
    @Nullable
    Shares endWindow() {
        long length = loop.now() - sinceNanos;
        if (length < WINDOW_NANOS) {
            return null;
        }
        var shares = new Shares((double) Math.max(0, busyNanos) / length, (double) listenerNanos / length);
        sinceNanos += length;
        busyNanos = 0;
        listenerNanos = 0;
        return shares;
    }
}
