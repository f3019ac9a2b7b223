package io.starling.index;

import java.util.Arrays;

/**
 * The objects that have changed since the last settle, each once, with the state that they had then and have now. Queries
 * read these few dense lines, and not the scattered records.
 */
final class ChangeLog {
    private static final int SLOT_AND_OLD_LABELS = 0;
    private static final int OLD_PLACE = 1;
    private static final int OLD_MOTION = 2;
    private static final int SLICES_AND_LABELS = 3;
    private static final int PLACE = 4;
    private static final int MOTION = 5;
    private static final int LONGS = 6;
    private static final int KEPT_LONGS = LONGS << 13;

    private long[] changes = {};
    private int size;

    void add(int slot, int oldLabels, long oldPlace, long oldMotion) {
        int at = size++ * LONGS;
        if (at == changes.length) {
            changes = Arrays.copyOf(changes, 2 * size * LONGS);
        }
        changes[at + SLOT_AND_OLD_LABELS] = Packed.of(slot, oldLabels);
        changes[at + OLD_PLACE] = oldPlace;
        changes[at + OLD_MOTION] = oldMotion;
    }

    /** Notes the object's state at the settle. One that is new counts as having been there. */
    void complete(int change, int labels, long place, long motion, int holdingSlices) {
        int at = change * LONGS;
        changes[at + SLICES_AND_LABELS] = Packed.of(holdingSlices, labels);
        changes[at + PLACE] = place;
        changes[at + MOTION] = motion;
        if (oldLabels(change) == Labels.ABSENT) {
            changes[at + OLD_PLACE] = place;
            changes[at + OLD_MOTION] = motion;
        }
    }

    int size() {
        return size;
    }

    int slot(int change) {
        return Packed.high(changes[change * LONGS + SLOT_AND_OLD_LABELS]);
    }

    /** Returns {@link Labels#ABSENT} if the object did not exist. */
    int oldLabels(int change) {
        return Packed.low(changes[change * LONGS + SLOT_AND_OLD_LABELS]);
    }

    long oldPlace(int change) {
        return changes[change * LONGS + OLD_PLACE];
    }

    long oldMotion(int change) {
        return changes[change * LONGS + OLD_MOTION];
    }

    /** Returns {@link Labels#ABSENT} if the object has been dropped. */
    int labels(int change) {
        return Packed.low(changes[change * LONGS + SLICES_AND_LABELS]);
    }

    long place(int change) {
        return changes[change * LONGS + PLACE];
    }

    long motion(int change) {
        return changes[change * LONGS + MOTION];
    }

    /** Returns a bit for each look-ahead slice whose nearest queries may have had the object as a candidate. */
    int holdingSlices(int change) {
        return Packed.high(changes[change * LONGS + SLICES_AND_LABELS]);
    }

    boolean hasMoved(int change, boolean motionCounts) {
        return place(change) != oldPlace(change) || (motionCounts && motion(change) != oldMotion(change));
    }

    void clear() {
        if (changes.length > KEPT_LONGS && 4 * size * LONGS < changes.length) {
            changes = new long[KEPT_LONGS];
        }
        size = 0;
    }
}
