package io.starling.cluster.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Env;

/**
 * Times a gateway's beats, each of which takes a batch along. All gateways beat the same while after a cut, and the next
 * cut follows as soon as those batches are on disk. So a write waits once, and every stage wakes once for each cut.
 */
final class Rhythm {
    /** If a beat that asked for a cut gets none, the next follows this much later than it would have. */
    private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(25);

    private final Env env;
    private final Runnable beat;

    private long gatherNanos;
    private long earliestNanos;
    /** Whether it has yet to beat since the last cut. */
    private boolean owing;

    private boolean scheduled;
    private long dueNanos;
    private boolean timerSet;
    private long timerNanos;

    Rhythm(Env env, Runnable beat) {
        this.env = env;
        this.beat = beat;
        earliestNanos = env.nanos();
    }

    /** A gateway that has missed a cut is not put off again. */
    void onCut(long nextGatherNanos) {
        gatherNanos = nextGatherNanos;
        if (!owing) {
            owing = true;
            beatAt(env.nanos() + gatherNanos);
        }
    }

    /** Something waits. On a quiet cluster, the beat is at once. */
    void want() {
        if (!scheduled) {
            beatAt(earliestNanos);
        }
    }

    void onBeat(boolean wantsCut) {
        owing = false;
        scheduled = false;
        earliestNanos = env.nanos() + (wantsCut ? gatherNanos + OVERDUE_NANOS : 0);
    }

    private void beatAt(long nanos) {
        scheduled = true;
        dueNanos = nanos;
        if (!timerSet || nanos - timerNanos < 0) {
            timerSet = true;
            timerNanos = nanos;
            env.schedule(Math.max(0, nanos - env.nanos()), () -> onTimer(nanos));
        }
    }

    private void onTimer(long nanos) {
        if (!timerSet || nanos != timerNanos) {
            return;
        }
        timerSet = false;
        if (scheduled && dueNanos - env.nanos() <= 0) {
            beat.run();
        } else if (scheduled) {
            beatAt(dueNanos);
        }
    }
}
