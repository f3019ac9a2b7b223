package io.starling.cluster.ledger.rows;

/**
 * How far a row may grow its table, in 14 bits: a ceiling on the table's weight, and whether it may bring a new id.
 *
 * <p>Each row carries its own, so every copy decides alike. The ceiling is absolute, so it holds however many rows
 * arrive before a gateway hears of a lower one.
 */
public final class GrowthLimit {
    /** No ceiling, and new ids are welcome. */
    public static final int ANY = 0;

    /** What a gateway says of a row that its table has refused. */
    public static final String REFUSAL =
            "The cluster has no memory for a new id, set of tags or key of a mark." + " Its status says what to do.";

    public static final int RETRY_AFTER_MS = 1_000;

    static final int BITS = 14;

    private static final int NO_NEW_IDS = 1 << 13;

    // The ceiling is a small floating-point number of KiB.
    private static final int UNIT_BITS = 10;
    private static final int FRACTION_BITS = 8;
    private static final int MOST_CODE = NO_NEW_IDS - 1;

    private GrowthLimit() {}

    /** The ceiling is rounded up, by 1 KiB or 0.4% at most. */
    public static int of(long ceilingBytes, boolean newIds) {
        long units = Math.max(0, ceilingBytes - 1) >> UNIT_BITS;
        int shift = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(units) - FRACTION_BITS);
        long code = ((long) shift << FRACTION_BITS) + (units >> shift) + 1;
        return (int) Math.min(code, MOST_CODE) | (newIds ? 0 : NO_NEW_IDS);
    }

    public static boolean allowsNewIds(int room) {
        return (room & NO_NEW_IDS) == 0;
    }

    public static long ceilingBytes(int room) {
        int code = room & MOST_CODE;
        int shift = Math.max(0, (code >> FRACTION_BITS) - 1);
        return code == 0 ? Long.MAX_VALUE : (long) (code - (shift << FRACTION_BITS)) << (shift + UNIT_BITS);
    }
}
