package io.starling.cluster.sequencer;

/**
 * When the next cut is due. Time is divided into rounds, and a round has its cut as soon as its batches are all durable,
 * however long that takes. But what is ready waits a round's length at most, and what misses its cut goes into the next.
 * So lateness makes no more cuts.
 */
final class Timetable {
    private long roundNanos = 1;
    /** Every round that began before this time has had its cut. */
    private long servedNanos;

    /** The start of the newest round of which something is ready. */
    private long readyNanos;

    private long cutNanos;
    private boolean wanted;
    private long deadlineNanos;

    /** The first cut is due at once. */
    Timetable(long nowNanos) {
        servedNanos = nowNanos;
        readyNanos = nowNanos - 1;
        wantBy(nowNanos);
        cutNanos = nowNanos;
    }

    long roundNanos() {
        return roundNanos;
    }

    void setRoundNanos(long nanos) {
        roundNanos = nanos;
    }

    /** Something needs a cut by this time, whatever else is ready. */
    void wantBy(long nanos) {
        deadlineNanos = wanted && deadlineNanos - nanos < 0 ? deadlineNanos : nanos;
        wanted = true;
    }

    /** A cut now would serve a beat that arrived at that time. */
    void onReady(long arrivedNanos, long nowNanos) {
        wantBy(nowNanos + roundNanos);
        long startNanos = arrivedNanos - Math.floorMod(arrivedNanos, roundNanos);
        readyNanos = startNanos - readyNanos > 0 ? startNanos : readyNanos;
    }

    /** Whether something is ready of a round that has had no cut. */
    boolean hasOpenRound() {
        return readyNanos - servedNanos >= 0;
    }

    long openRoundNanos() {
        return readyNanos;
    }

    /** @param idleNanos the time between cuts that nothing waits for */
    long deadlineNanos(long idleNanos) {
        return wanted ? deadlineNanos : cutNanos + Math.max(idleNanos, 2 * roundNanos);
    }

    void onCut(long nowNanos) {
        servedNanos = hasOpenRound() ? readyNanos + 1 : servedNanos;
        wanted = false;
        cutNanos = nowNanos;
    }
}
