package io.starling.index;

/**
 * What a cell keeps of an object, in one long: slot, label set and, in a projected grid, a rough velocity. A search can then
 * reject most objects without fetching their records.
 */
final class CellEntry {
    /** Stands for a label set whose number does not fit. */
    static final int OTHER_LABELS = 0xFFFF;

    /** The unit of the velocity, in metres a second. 11 bits hold 73 m/s either way. */
    static final double SPEED_STEP = 1.0 / 14;

    /** The most by which the rough velocity is off, in metres a second. */
    static final double SPEED_ERROR = 0.71 * SPEED_STEP;

    private static final int LABELS_AT = ObjectTable.SLOT_BITS;

    private CellEntry() {}

    static long of(int slot, int labels) {
        return (long) Math.min(labels, OTHER_LABELS) << LABELS_AT | slot;
    }

    static long withVelocity(long entry, long motion) {
        long east = (long) Math.rint(Motion.eastward(motion) * (1 / SPEED_STEP));
        long north = (long) Math.rint(Motion.northward(motion) * (1 / SPEED_STEP));
        return east << 53 | (north & 0x7FF) << 42 | entry;
    }

    static int slot(long entry) {
        return (int) entry & ((1 << ObjectTable.SLOT_BITS) - 1);
    }

    static int labels(long entry) {
        return (int) (entry >>> LABELS_AT) & OTHER_LABELS;
    }

    static int eastSteps(long entry) {
        return (int) (entry >> 53);
    }

    static int northSteps(long entry) {
        return (int) (entry << 11 >> 53);
    }
}
