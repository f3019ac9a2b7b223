package io.starling.cluster.queries.plans;

import io.starling.model.geo.Box;
import io.starling.model.geo.Footprint;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Certifies a nearest query's result, and chooses how far its plan reaches. A wrong choice costs a second round or an
 * idle part, never a wrong answer. The ideal reach holds a few more objects than k, so most far regions have no member
 * and only guard against one that comes.
 */
final class Reach {
    private static final double UNKNOWN_METERS = 200;
    private static final double SLACK_METERS = 20;
    private static final double LEAST_WIDENED_METERS = 1_000;
    private static final int BLIND_WIDENINGS = 3;

    /** A reach this many times the ideal is worth a new placing. */
    private static final double WASTEFUL = 3;

    /** Cells of about 400 m, 12 km and 400 km. The last is too coarse for a first guess. */
    private static final int[] CELL_SHIFTS = {15, 20, 25};

    private static final int GUESSES = 1 << 17;

    enum Verdict {
        EXACT,
        /** Exact, and the plan should be placed again at its ideal reach. */
        EXACT_BUT_MISFIT,
        /** An object beyond the reach may belong to the result. */
        UNCERTAIN
    }

    /** Recent ideal reaches by cell and kind of query: half of the key's hash, then the metres as a float. */
    private long[] guesses = new long[0];

    /** How many members a merge needs to keep. */
    static int mostMembers(int k) {
        return 2 * idealMembers(k);
    }

    /** The reach for a query that has had no result here. */
    double guess(Search search) {
        double meters = recall(search, CELL_SHIFTS.length - 1);
        return Math.min(search.disc().meters(), meters > 0 ? meters : UNKNOWN_METERS);
    }

    /** The reach for a plan whose query moves. Its own holds unless it goes far. */
    double guessAfterMove(Plan plan, Search next) {
        Footprint.Disc from = plan.search.disc();
        double meters = Sphere.meters(
                from.lonE7(), from.latE7(), next.disc().lonE7(), next.disc().latE7());
        return meters > Math.max(UNKNOWN_METERS, plan.idealMeters)
                ? guess(next)
                : Math.min(from.meters(), plan.idealMeters + Math.min(meters, plan.idealMeters / 20));
    }

    /** Judges a plan whose parts are whole at one snapshot, and sets its ideal reach. */
    Verdict judge(Plan plan) {
        Search search = plan.search;
        NearestMerge merge = plan.merge;
        int count = merge == null ? plan.parts[0].count : merge.size();
        double horizonMeters = merge == null ? Double.POSITIVE_INFINITY : merge.horizonMeters();
        double limitMeters = search.disc().meters();
        if (count < search.k && horizonMeters == Double.POSITIVE_INFINITY) {
            boolean exact = plan.clearMeters >= limitMeters;
            plan.idealMeters = exact ? limitMeters : widened(plan, count);
            return exact ? Verdict.EXACT : Verdict.UNCERTAIN;
        }
        double lastMeters = merge == null
                ? plan.parts[0].lastMeters
                : count < search.k ? horizonMeters : merge.meters(search.k - 1);
        plan.idealMeters = Math.min(limitMeters, lastMeters * (1 + 2 / Math.sqrt(search.k)) + SLACK_METERS);
        plan.blindTries = 0;
        if (lastMeters > plan.clearMeters || lastMeters >= horizonMeters) {
            return Verdict.UNCERTAIN;
        }
        int ideal = idealMembers(search.k);
        boolean tight = lastMeters > tightAbove(plan) && count < search.k + (ideal - search.k) / 3;
        if (merge != null && count >= ideal) {
            plan.idealMeters = Math.min(plan.idealMeters, merge.meters(ideal - 1));
        }
        if (plan.state != Plan.State.LIVE) {
            remember(search, plan.idealMeters);
        }
        boolean overfull = horizonMeters < Double.POSITIVE_INFINITY;
        boolean wasteful = plan.parts.length > 1 && (overfull || plan.reachMeters > WASTEFUL * plan.idealMeters);
        return tight || wasteful ? Verdict.EXACT_BUT_MISFIT : Verdict.EXACT;
    }

    /** The k-th distance above which a wider plan should be made while this one still holds. */
    static double tightAbove(Plan plan) {
        return plan.clearMeters >= plan.search.disc().meters()
                ? Double.POSITIVE_INFINITY
                : plan.clearMeters / (1 + 0.5 / Math.sqrt(plan.search.k));
    }

    /** A plan's only part searches its whole region, so no object nearer than this can be missing. */
    static double clearOfOthers(Search search, Box box) {
        Footprint.Disc disc = search.disc();
        Box all = Box.GLOBE;
        double least = Double.POSITIVE_INFINITY;
        if (box.west() > all.west()) {
            least = Math.min(least, metersTo(disc, all.west(), all.south(), box.west() - 1, all.north()));
        }
        if (box.east() < all.east()) {
            least = Math.min(least, metersTo(disc, box.east() + 1, all.south(), all.east(), all.north()));
        }
        if (box.south() > all.south()) {
            least = Math.min(least, metersTo(disc, box.west(), all.south(), box.east(), box.south() - 1));
        }
        if (box.north() < all.north()) {
            least = Math.min(least, metersTo(disc, box.west(), box.north() + 1, box.east(), all.north()));
        }
        return least == Double.POSITIVE_INFINITY ? least : Math.nextDown(least - disc.travelMeters());
    }

    private static double metersTo(Footprint.Disc disc, int west, int south, int east, int north) {
        return Sphere.leastMeters(disc.lonE7(), disc.latE7(), west, south, east, north);
    }

    /** The count within a reach drifts by about its square root. */
    private static int idealMembers(int k) {
        return k + 3 * (int) Math.sqrt(k) + 4;
    }

    /** The next reach after a result that was too short. The members that it had tell how sparse the matches are. */
    private double widened(Plan plan, int count) {
        Search search = plan.search;
        double factor = Math.max(1.5, Math.min(4, Math.sqrt(idealMembers(search.k) / (count + 0.25))));
        double wider = plan.clearMeters * factor * (1 << plan.blindTries);
        wider = Math.max(wider, count == 0 ? LEAST_WIDENED_METERS : SLACK_METERS);
        wider = Math.max(wider, recall(search, CELL_SHIFTS.length));
        boolean hopeless = ++plan.blindTries > BLIND_WIDENINGS;
        return hopeless ? search.disc().meters() : Math.min(search.disc().meters(), wider);
    }

    /** From the finest of the first few sizes of cell that has a guess, or 0. */
    private double recall(Search search, int sizes) {
        for (int i = 0; i < sizes && guesses.length > 0; i++) {
            long hash = hash(search, CELL_SHIFTS[i]);
            long guess = guesses[(int) hash & (GUESSES - 1)];
            if (guess >>> 32 == hash >>> 32) {
                return Float.intBitsToFloat((int) guess);
            }
        }
        return 0;
    }

    private void remember(Search search, double meters) {
        if (guesses.length == 0) {
            guesses = new long[GUESSES];
        }
        for (int shift : CELL_SHIFTS) {
            long hash = hash(search, shift);
            guesses[(int) hash & (GUESSES - 1)] = hash >>> 32 << 32 | Float.floatToIntBits((float) meters);
        }
    }

    private static long hash(Search search, int shift) {
        long cell =
                (long) (search.disc().lonE7() >> shift) << 32 ^ (search.disc().latE7() >> shift) << 8 ^ shift;
        return HashCommon.murmurHash3(HashCommon.murmurHash3(cell) + search.encoded.hashCode());
    }
}
