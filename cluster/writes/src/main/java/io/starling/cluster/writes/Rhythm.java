package io.starling.cluster.writes;

import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.wire.CutNotice;

/**
 * Times a gateway's beats, each of which takes a batch along. There is one in a round at most. Busy gateways all beat as
 * a round begins, whether or not the last cut has come, so one sync and one cut serve them all. A quiet one beats at once.
 */
final class Rhythm {
    /** A cut that was held up on its way says little of the clocks, so it moves the estimate by only this part. */
    private static final int DRIFT_PART = 64;

    private final Env env;
    private final Timer timer;

    private long roundNanos = 1;
    /** This node's clock less the cutter's, with the shortest way from there. Only the timing rests on it. */
    private long offsetNanos;

    private long nextRoundNanos;

    Rhythm(Env env, Runnable beat) {
        this.env = env;
        timer = new Timer(env, beat);
        nextRoundNanos = env.nanos();
    }

    /** Every cut is answered, since that moves the proof of freshness on. A new cutter's first is answered at once. */
    void onCut(CutNotice cut, boolean ofNewCutter) {
        long now = env.nanos();
        long laterNanos = now - cut.getCutterNanos() - offsetNanos;
        roundNanos = cut.getRoundNanos();
        // A far later one is from a restarted cutter, with another clock, or waited for long. The next corrects it.
        boolean afresh = ofNewCutter || laterNanos < 0 || laterNanos > DRIFT_PART * roundNanos;
        offsetNanos += afresh ? laterNanos : laterNanos / DRIFT_PART;
        if (ofNewCutter) {
            timer.setBy(now);
        } else if (!timer.isSet()) {
            timer.setAt(roundAfter(now));
        }
    }

    /** Something waits. */
    void want() {
        timer.setBy(nextRoundNanos);
    }

    /** @param continues whether the beat has promised another in the next round */
    void onBeat(boolean continues) {
        nextRoundNanos = followingRoundNanos();
        if (continues) {
            timer.setAt(nextRoundNanos);
        }
    }

    /** When the next beat is due, if anything waits by then. */
    long nextRoundNanos() {
        return nextRoundNanos;
    }

    /** When the next round begins. The estimate may have moved since a beat was timed, which must not give its round a second. */
    long followingRoundNanos() {
        return roundAfter(env.nanos() + roundNanos / 8);
    }

    private long roundAfter(long nanos) {
        return nanos + roundNanos - Math.floorMod(nanos - offsetNanos, roundNanos);
    }
}
