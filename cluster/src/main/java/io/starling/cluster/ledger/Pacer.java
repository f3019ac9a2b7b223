package io.starling.cluster.ledger;

import io.starling.cluster.env.Env;

/** Spaces out work whose cost hardly depends on its size, such as a send or a sync. Under light load it waits less. */
public final class Pacer {
    private static final int LIGHT_BYTES = 4 << 10;
    private static final int LIGHT_SPEEDUP = 4;

    private final Env env;
    private final long gapNanos;
    private long dueNanos;
    private boolean waking;

    public Pacer(Env env, long gapNanos) {
        this.env = env;
        this.gapNanos = gapNanos;
        this.dueNanos = env.nanos();
    }

    /** If it is too early, the actor is woken when it no longer is, and should ask again from {@code onIdle}. */
    public boolean isDue() {
        long earlyNanos = dueNanos - env.nanos();
        if (earlyNanos > 0 && !waking) {
            waking = true;
            env.schedule(earlyNanos, () -> waking = false);
        }
        return earlyNanos <= 0;
    }

    public void onDone(long bytes) {
        dueNanos = env.nanos() + (bytes < LIGHT_BYTES ? gapNanos / LIGHT_SPEEDUP : gapNanos);
    }
}
