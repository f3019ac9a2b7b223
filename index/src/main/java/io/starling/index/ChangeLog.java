package io.starling.index;

import java.util.Arrays;

/** The objects that have changed since the last settle, each once, with the state that they had then. */
final class ChangeLog {
    private static final int LONGS = 3;
    private static final int KEPT_LONGS = LONGS << 13;

    private long[] changes = {};
    private int size;

    void add(int slot, int oldLabels, long oldPlace, long oldMotion) {
        int at = size++ * LONGS;
        if (at == changes.length) {
            changes = Arrays.copyOf(changes, 2 * size * LONGS);
        }
        changes[at] = Packed.of(slot, oldLabels);
        changes[at + 1] = oldPlace;
        changes[at + 2] = oldMotion;
    }

    int size() {
        return size;
    }

    int slot(int change) {
        return Packed.high(changes[change * LONGS]);
    }

    /** Returns {@link Labels#ABSENT} if the object did not exist. */
    int oldLabels(int change) {
        return Packed.low(changes[change * LONGS]);
    }

    long oldPlace(int change) {
        return changes[change * LONGS + 1];
    }

    long oldMotion(int change) {
        return changes[change * LONGS + 2];
    }

    void clear() {
        if (changes.length > KEPT_LONGS && 4 * size * LONGS < changes.length) {
            changes = new long[KEPT_LONGS];
        }
        size = 0;
    }
}
