package io.starling.cluster.ledger.fences;

import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.Editions;
import io.starling.model.geo.Box;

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
    /** For each slot that is further. */
    Words ahead = new Words();

    private Box unmet = Edition.NOWHERE;
    private long boxed;

    long metBy(int slot) {
        return Math.max(ahead.get(slot), slot < nextSlot ? lap : met);
    }

    /** It holds the editions that some object has not met, up to this count, and those that they replace. */
    Box unmet(Editions editions, long seen) {
        for (boxed = Math.max(boxed, met); boxed < seen; ) {
            unmet = unmet.joinedWith(editions.numbered(++boxed).changed());
        }
        return unmet;
    }

    void endLap(long seen) {
        met = lap;
        nextSlot = 0;
        unmet = Edition.NOWHERE;
        boxed = met;
        if (met == seen) {
            ahead = new Words();
        }
    }
}
