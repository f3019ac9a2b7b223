package io.starling.cluster.env;

import org.jspecify.annotations.Nullable;

/** A task with one due time at most. A time that was moved or cancelled wakes no thread, so this suits deadlines. */
public final class Timer {
    private final Env env;
    private final Runnable task;
    private @Nullable Due due;

    public Timer(Env env, Runnable task) {
        this.env = env;
        this.task = task;
    }

    public boolean isSet() {
        return due != null;
    }

    /** Runs the task at this {@link Env#nanos}, or soon if that is past, and not at the time that was set before. */
    public void setAt(long nanos) {
        if (due == null || due.nanos != nanos) {
            cancel();
            due = new Due(nanos);
            env.schedule(Math.max(0, nanos - env.nanos()), due);
        }
    }

    /** Like {@link #setAt}, but an earlier time stays. */
    public void setBy(long nanos) {
        if (due == null || nanos - due.nanos < 0) {
            setAt(nanos);
        }
    }

    public void cancel() {
        if (due != null) {
            env.unschedule(due);
            due = null;
        }
    }

    private final class Due implements Runnable {
        final long nanos;

        Due(long nanos) {
            this.nanos = nanos;
        }

        @Override
        public void run() {
            if (equals(due)) {
                due = null;
                task.run();
            }
        }
    }
}
