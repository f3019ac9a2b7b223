package io.starling.bench.load;

import java.util.concurrent.locks.LockSupport;

/** The time of one run, in seconds from the start of its warm-up. It is monotonic. */
final class Clock {
    private final long startMillis;
    private final long startNanos;
    private volatile boolean stopped;

    Clock(long startMillis) {
        this.startMillis = startMillis;
        startNanos = System.nanoTime() + (startMillis - System.currentTimeMillis()) * 1_000_000;
    }

    long startMillis() {
        return startMillis;
    }

    double now() {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    long nanosSince(double time) {
        return (long) ((now() - time) * 1e9);
    }

    /** Waits until the time has come, and returns whether the load is still to go on. */
    boolean await(double time) {
        for (long late = nanosSince(time); late < 0 && !stopped; late = nanosSince(time)) {
            LockSupport.parkNanos(Math.min(-late, 50_000_000));
        }
        return !stopped;
    }

    void stop() {
        stopped = true;
    }
}
