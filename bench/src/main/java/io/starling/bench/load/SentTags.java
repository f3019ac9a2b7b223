package io.starling.bench.load;

import io.starling.bench.city.Fix;

/**
 * Lets a report leave out its tags while they have not changed since one that is known to be applied. So whichever report
 * is the newest, the object has that report's tags, and a refusal does not make the next reports larger. One thread
 * handles all of an object's reports.
 */
final class SentTags {
    private static final int REMOVED = -1;

    private final int[] tagBits;
    private final int[] sinceRound;

    SentTags(int objects) {
        tagBits = new int[objects];
        sinceRound = new int[objects];
    }

    /** @param appliedRound the newest that is known to be applied in full, or -1 */
    boolean areNeeded(Fix fix, int round, int appliedRound) {
        int bits = fix.removed ? REMOVED : fix.tagBits;
        if (tagBits[fix.object] != bits) {
            tagBits[fix.object] = bits;
            sinceRound[fix.object] = round;
        }
        return sinceRound[fix.object] > appliedRound;
    }
}
