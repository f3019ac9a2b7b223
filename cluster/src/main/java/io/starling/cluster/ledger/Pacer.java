package io.starling.cluster.ledger;

import io.starling.cluster.env.Env;
import java.util.concurrent.TimeUnit;

/**
 * Spaces out work whose cost hardly depends on its size, such as a send or a sync.
 *
 * <p>Under load the stages of a write keep to one timetable on the wall clock, so that a write waits for the first and
 * then just catches each of the others. Where clocks disagree, each stage still runs once a period.
 */
public final class Pacer {
    private static final int LIGHT_BYTES = 4 << 10;
    private static final long LIGHT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** After this long without work, the next goes at once. */
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Work that comes this late may still take a turn that was not used. */
    private static final long GRACE_MICROS = 1_000;

    /** The later stages have a second turn in each period of the first, for what has missed its own. */
    public enum Stage {
        SEND(8_000, 0),
        SHIP(4_000, 1_500),
        SYNC(4_000, 3_000);

        private final long periodMicros;
        private final long offsetMicros;

        Stage(long periodMicros, long offsetMicros) {
            this.periodMicros = periodMicros;
            this.offsetMicros = offsetMicros;
        }
    }

    private final Env env;
    private final Stage stage;
    private long doneNanos;
    private boolean light = true;
    private boolean waking;
    private boolean woken;

    public Pacer(Env env, Stage stage) {
        this.env = env;
        this.stage = stage;
        this.doneNanos = env.nanos() - PAUSE_NANOS;
    }

    /** If it is too early, the actor is woken when it no longer is, and should ask again from {@code onIdle}. */
    public boolean isDue() {
        if (waking) {
            return false;
        }
        long earlyNanos = woken ? 0 : earlyNanos();
        woken = false;
        if (earlyNanos > 0) {
            waking = true;
            env.schedule(earlyNanos, () -> {
                waking = false;
                woken = true;
            });
        }
        return earlyNanos <= 0;
    }

    public void onDone(long bytes) {
        doneNanos = env.nanos();
        light = bytes < LIGHT_BYTES;
    }

    private long earlyNanos() {
        long sinceNanos = env.nanos() - doneNanos;
        if (light || sinceNanos >= PAUSE_NANOS) {
            return LIGHT_GAP_NANOS - sinceNanos;
        }
        long lateMicros = Math.floorMod(env.wallMicros() - stage.offsetMicros, stage.periodMicros);
        boolean unused = sinceNanos > TimeUnit.MICROSECONDS.toNanos(lateMicros + GRACE_MICROS);
        return unused && lateMicros < GRACE_MICROS ? 0 : TimeUnit.MICROSECONDS.toNanos(stage.periodMicros - lateMicros);
    }
}
