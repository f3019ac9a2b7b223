package io.starling.cluster.env;

import java.util.concurrent.TimeUnit;

/**
 * A task that comes again and again, in turns that its actor has anyway. A sleeping thread starts on cold caches, so waking
 * costs it far more than such a task. This wakes it only when the rounds pause.
 */
public final class Chore {
    /** Longer than the rounds of the largest cluster. */
    private static final long MOST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private final Env env;
    private final long periodNanos;
    private final Runnable task;
    private final Timer alarm;
    private long dueNanos;
    private boolean started;

    public Chore(Env env, long periodNanos, Runnable task) {
        this.env = env;
        this.periodNanos = periodNanos;
        this.task = task;
        alarm = new Timer(env, () -> {});
    }

    /** Call it in every turn, for as long as the task is needed. */
    public void runIfDue() {
        long now = env.nanos();
        if (!started || now - dueNanos >= 0) {
            started = true;
            dueNanos = now + periodNanos;
            alarm.setAt(dueNanos + MOST_DELAY_NANOS);
            task.run();
        }
    }
}
