package io.starling.cluster.consensus;

import io.starling.cluster.env.Env;
import java.util.concurrent.TimeUnit;

/** The group's one timer on this node. How late it rings tells whether the node gets the CPU that it needs. */
final class Alarm {
    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    private final Env env;
    private final Runnable task;
    private boolean set;
    private long dueNanos;

    /** A bit for each of the last 32 rings, the newest lowest, that is set if it was late. */
    private int lateRings;

    Alarm(Env env, Runnable task) {
        this.env = env;
        this.task = task;
    }

    /** Runs the task at this time, unless it is to run sooner. The task must then ask again. */
    void ringBy(long nanos) {
        if (set && dueNanos - nanos <= 0) {
            return;
        }
        long now = env.nanos();
        long due = now + Math.max(0, nanos - now);
        set = true;
        dueNanos = due;
        env.schedule(due - now, () -> ring(due));
    }

    /** Whether half of the last eight rings were late. A single pause counts once, however long it is. */
    boolean keepsRingingLate() {
        return Integer.bitCount(lateRings & 0xff) >= 4;
    }

    boolean ringsOnTime() {
        return Integer.bitCount(lateRings) <= 1;
    }

    private void ring(long due) {
        if (set && due == dueNanos) {
            set = false;
            lateRings = lateRings << 1 | (env.nanos() - due > LATE_NANOS ? 1 : 0);
            task.run();
        }
    }
}
