package io.starling.cluster.ledger.fences;

/**
 * How many editions each object of a table has met. A lap over the slots takes all objects to the editions that there were at
 * its start. One that changes first meets them all at once.
 */
final class Scan {
    /** What all objects have met. */
    long met;
    /** What those before the next slot have. */
    long lap;

    int nextSlot;
    /** The next that {@link Chores} looks at out of turn. */
    int sweptSlot;
    /** For each slot that is further. */
    Words ahead = new Words();

    long metBy(int slot) {
        return Math.max(ahead.get(slot), slot < nextSlot ? lap : met);
    }

    void endLap(long seen) {
        met = lap;
        nextSlot = 0;
        if (met == seen) {
            ahead = new Words();
        }
    }
}
