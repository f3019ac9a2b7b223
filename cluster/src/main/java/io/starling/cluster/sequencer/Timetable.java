package io.starling.cluster.sequencer;

/**
 * When the next cut is due. Time is divided into rounds, and each has one cut at most: as soon as the round's batches are
 * all durable, and else at its end. What misses that cut goes into the next, so lateness never makes more cuts.
 */
final class Timetable {
    private long roundNanos = 1;
    /** Every round that began before this time has had its cut. */
    private long servedNanos;

    private long cutNanos;
    private boolean wanted;
    private long wantedNanos;

    Timetable(long nowNanos, long idleNanos) {
        servedNanos = nowNanos;
        cutNanos = nowNanos - idleNanos;
    }

    long roundNanos() {
        return roundNanos;
    }

    void setRoundNanos(long nanos) {
        roundNanos = nanos;
    }

    /** Something waits for a cut. */
    void want(long nowNanos) {
        wantedNanos = wanted ? wantedNanos : nowNanos;
        wanted = true;
    }

    boolean isWanted() {
        return wanted;
    }

    /** The start of the round that the wanted cut is for. */
    long startNanos() {
        return startOfRound(wantedNanos - servedNanos > 0 ? wantedNanos : servedNanos);
    }

    /** @param idleNanos the time between cuts that nothing waits for */
    long dueNanos(boolean allIn, long idleNanos) {
        return wanted ? startNanos() + (allIn ? 0 : roundNanos) : cutNanos + Math.max(idleNanos, 2 * roundNanos);
    }

    /** A cut that nothing waited for leaves its round open for one that something does. */
    void onCut(long nowNanos) {
        if (wanted) {
            long endNanos = startNanos() + roundNanos;
            servedNanos = nowNanos - endNanos > 0 ? startOfRound(nowNanos) : endNanos;
        }
        wanted = false;
        cutNanos = nowNanos;
    }

    private long startOfRound(long nanos) {
        return nanos - Math.floorMod(nanos, roundNanos);
    }
}
