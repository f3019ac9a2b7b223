package io.starling.cluster.queries;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Chooses how far a nearest query's plan reaches. A wrong choice costs a second round or an idle part, never a wrong
 * answer. The margins shrink with k, as the spread of the k-th distance does.
 */
final class Reach {
    private static final double UNKNOWN_METERS = 200;
    private static final double SLACK_METERS = 20;
    private static final double LEAST_WIDENED_METERS = 1_000;
    private static final int BLIND_WIDENINGS = 2;

    /** Cells of about 400 m and 12 km. */
    private static final int[] CELL_SHIFTS = {15, 20};

    private static final int GUESSES = 1 << 17;

    /** Recent k-th distances by cell and kind of query: half of the key's hash, then the metres as a float. */
    private long[] guesses = new long[0];

    /** The reach for a query that has had no result here. */
    double guess(Search search) {
        if (search.nearest() && guesses.length > 0) {
            for (int shift : CELL_SHIFTS) {
                long hash = hash(search, shift);
                long guess = guesses[(int) hash & (GUESSES - 1)];
                if (guess >>> 32 == hash >>> 32) {
                    return ample(search, Float.intBitsToFloat((int) guess));
                }
            }
        }
        return Math.min(UNKNOWN_METERS, search.limitMeters());
    }

    void remember(Search search, double neededMeters) {
        if (guesses.length == 0) {
            guesses = new long[GUESSES];
        }
        for (int shift : CELL_SHIFTS) {
            long hash = hash(search, shift);
            guesses[(int) hash & (GUESSES - 1)] = hash >>> 32 << 32 | Float.floatToIntBits((float) neededMeters);
        }
    }

    /** A reach that the k-th distance will seldom outgrow. */
    static double ample(Search search, double neededMeters) {
        return Math.min(search.limitMeters(), neededMeters * (1 + 2 / Math.sqrt(search.k())) + SLACK_METERS);
    }

    /** The k-th distance above which a wider plan should be made while this one still holds. */
    static double tightAbove(Search search, double reachMeters) {
        return reachMeters >= search.limitMeters() ? reachMeters : reachMeters / (1 + 0.5 / Math.sqrt(search.k()));
    }

    static boolean farTooWide(Search search, double reachMeters, double neededMeters) {
        return reachMeters > 6 * ample(search, neededMeters);
    }

    /** The next reach after a result that was too short to tell how far to look, for the given time in a row. */
    static double widened(Search search, double reachMeters, int times) {
        double wider = Math.max(LEAST_WIDENED_METERS, reachMeters * 6 * times);
        return times > BLIND_WIDENINGS ? search.limitMeters() : Math.min(search.limitMeters(), wider);
    }

    private static long hash(Search search, int shift) {
        long cell = (long) (search.lonE7() >> shift) << 32 ^ (search.latE7() >> shift) << 8 ^ shift;
        return HashCommon.murmurHash3(HashCommon.murmurHash3(cell) + search.kind());
    }
}
