package io.starling.client;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The monotonic clock and its ticks, which tests replace. */
interface Time {
    long MILLI = 1_000_000;

    Time REAL = new Time() {
        @Override
        public long nanos() {
            return System.nanoTime();
        }

        @Override
        public void repeat(ScheduledExecutorService thread, long periodNanos, Runnable tick) {
            var unused = thread.scheduleWithFixedDelay(tick, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
        }
    };

    long nanos();

    /** Runs the tick on the thread until that shuts down. */
    void repeat(ScheduledExecutorService thread, long periodNanos, Runnable tick);
}
