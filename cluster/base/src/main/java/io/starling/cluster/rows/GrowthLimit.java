package io.starling.cluster.rows;

/**
 * How far a batch's rows may grow a table, in 32 bits: a ceiling on the table's weight, and what is kept out below it.
 *
 * <p>Each batch carries its own, so every copy decides alike. The ceiling is absolute, so it holds however many rows
 * arrive before a gateway hears of a lower one.
 */
public final class GrowthLimit {
    /** No ceiling, and nothing is kept out. */
    public static final int ANY = 0;

    /** What a gateway says of a row that its table has refused. */
    public static final String REFUSAL =
            "The cluster has no memory for this object, set of tags or key of a mark. Its status says what to do.";

    public static final int RETRY_AFTER_MS = 1_000;

    private static final int UNIT_BITS = 10;
    private static final int UNITS = (1 << 30) - 1;
    private static final int NO_NEW_IDS = 1 << 30;
    private static final int NO_RETURNS = 1 << 31;

    private GrowthLimit() {}

    /** The ceiling is rounded up to whole KiB. */
    public static int of(long ceilingBytes, boolean newIds) {
        long units = (Math.max(0, ceilingBytes - 1) >> UNIT_BITS) + 1;
        return (int) Math.min(units, UNITS) | (newIds ? 0 : NO_NEW_IDS);
    }

    /** The same limit, under which no absent object gets a place. */
    public static int withoutReturns(int limit) {
        return limit | NO_NEW_IDS | NO_RETURNS;
    }

    public static boolean allowsNewIds(int limit) {
        return (limit & NO_NEW_IDS) == 0;
    }

    public static boolean allowsReturns(int limit) {
        return (limit & NO_RETURNS) == 0;
    }

    public static long ceilingBytes(int limit) {
        return (limit & UNITS) == 0 ? Long.MAX_VALUE : (long) (limit & UNITS) << UNIT_BITS;
    }
}
