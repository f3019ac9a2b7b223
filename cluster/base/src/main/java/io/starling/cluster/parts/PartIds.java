package io.starling.cluster.parts;

/**
 * A part's id is a slot in its gateway's table and the count of that slot's uses, so that an entry for a part which has
 * since been replaced finds nothing.
 */
public final class PartIds {
    public static final int BITS = 48;
    public static final long MASK = (1L << BITS) - 1;

    private static final int SLOT_BITS = 24;

    public static final int SLOTS = 1 << SLOT_BITS;

    private PartIds() {}

    public static long of(int slot, int use) {
        return (long) use << SLOT_BITS | slot;
    }

    public static int slot(long id) {
        return (int) id & (SLOTS - 1);
    }

    public static int use(long id) {
        return (int) (id >>> SLOT_BITS);
    }

    /** The id of the slot's next use. */
    public static long next(long id) {
        return (id + SLOTS) & MASK;
    }
}
