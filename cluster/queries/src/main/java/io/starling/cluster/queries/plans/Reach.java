package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import io.starling.cluster.queries.limits.Commons;
import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Certifies a nearest query's result, and chooses how far its plan and each part reach. A wrong choice costs a second
 * round or an idle part, never a wrong answer. The ideal reach holds a few more objects than k, so most far regions have
 * no member and only <em>guard</em> against one that comes.
 */
final class Reach {
    private static final double UNKNOWN_METERS = 200;
    private static final double SLACK_METERS = 20;
    private static final double ROUNDING_METERS = 0.01;
    private static final double LEAST_WIDENED_METERS = 1_000;
    private static final int BLIND_WIDENINGS = 3;

    // By road, each part grows a tree as far as it reaches, at a cost that goes with the area.
    private static final double LEAST_STEP_BY_ROAD = 1.25;
    private static final double MARGIN_BY_ROAD = 0.5;

    /** To search this many costs less than a try in vain. */
    private static final int FEW_BOXES = 2;

    /** With this many times its guess, one query in forty widens among common matches, and not one in ten. */
    private static final double BOLD = 3;

    /** What one stranger has needed counts this much less with each further one. Few of those then need more. */
    private static final double FADING = 0.9;

    /** A reach this many times the ideal is worth a new placing. */
    private static final double WASTEFUL = 3;

    /** With a reach this many times the ideal, a plan that cannot go on anyway does not wait for its far parts. */
    private static final double CLOSING_IN = 1.2;

    /** Cells of about 400 m, 12 km and 400 km. The last is too coarse for a first guess. */
    private static final int[] CELL_SHIFTS = {15, 20, 25};

    private static final int GUESSES = 1 << 17;

    enum Verdict {
        EXACT,
        /** Exact, and it would cost less at its ideal reach. */
        EXACT_BUT_WASTEFUL,
        /** An object that no part has reported may belong to the result. */
        UNCERTAIN
    }

    /** Recent ideal reaches by cell and kind of search: half of the key's hash, then the metres for a {@link #scale} of 1. */
    private @Nullable AtomicLongArray guesses;

    /** What {@linkplain Plan#stranger strangers} have lately needed, for a {@link #scale} of 1. */
    private double strangersMeters;

    private final Commons commons;

    Reach(Commons commons) {
        this.commons = commons;
    }

    /** How many members a merge needs to keep. */
    static int mostMembers(int k) {
        return 2 * k + 6 * (int) Math.sqrt(k) + 8;
    }

    /**
     * The reach for a new part in this box. The query's own region is searched whole, which costs no more than k members
     * and never needs widening. So are all after too few members were found, so that the try tells how far to look next.
     * None of that holds by road, where a search costs as much as it reaches.
     */
    static double ofPart(Plan plan, Box box) {
        double meters = plan.search.byRoad && plan.parts == 1 ? plan.clearMeters : plan.idealMeters;
        boolean whole = meters >= plan.search.limitMeters
                || (!plan.search.byRoad
                        && (plan.parts == 1 || plan.blindTries > 0 || box.contains(plan.lonE7, plan.latE7)));
        return whole ? Double.POSITIVE_INFINITY : meters;
    }

    /** Whether a part of a plan with several is still of use as it is, now that the plan is placed again. */
    static boolean canStay(Plan plan, PartTable table, int part) {
        Search search = plan.search;
        double meters = Math.min(search.limitMeters, table.reachMeters(part));
        double root = Math.sqrt(search.k);
        // Half of the margin beyond the k-th distance may have been used up.
        double share = plan.idealMeters >= search.limitMeters ? 1 : (root + 0.5) / (root + 1);
        boolean reaches = meters >= share * plan.idealMeters;
        if (table.isDisplaced(part)) {
            return reaches && table.isWhole(part) && table.count(part) == 0;
        }
        boolean wasteful = table.count(part) > 0 && meters > WASTEFUL * ofPart(plan, table.route(part).box);
        return !wasteful && (reaches || table.count(part) >= search.k);
    }

    /** How many times the area that is wasteful its parts cover, or 1. */
    static double waste(Plan plan) {
        double times = plan.reachMeters / (WASTEFUL * plan.idealMeters);
        return times > 1 ? times * times : 1;
    }

    /** Corrects the reach of a plan that has no members, by what a scout knows. */
    static void consult(Plan plan, Scout scout, Box home) {
        if (plan.search.byRoad || (plan.merge == null ? !plan.exploring : plan.merge.size() > 0)) {
            return;
        }
        boolean triesHome = plan.blindTries == 0 && scout.expectsMatchesIn(home, plan);
        if (!triesHome && scout.boxesFor(plan, FEW_BOXES + 1) <= FEW_BOXES) {
            plan.idealMeters = plan.search.limitMeters;
        } else if (plan.scout != null && !plan.exploring) {
            plan.exploring = true;
            plan.blindTries = 0;
            plan.idealMeters = Math.min(plan.search.limitMeters, UNKNOWN_METERS);
        }
    }

    /**
     * Gives a query that has had no result here its place and a reach.
     *
     * @param lastMeters unless 0, how far its last member was at another gateway, which is better than any guess
     */
    void start(Plan plan, int lonE7, int latE7, double lastMeters) {
        plan.lonE7 = lonE7;
        plan.latE7 = latE7;
        plan.blindTries = 0;
        plan.exploring = true;
        // Such queries come in a rush, which has no time for the parts that a full margin would add.
        double meters = lastMeters > 0
                ? lastMeters * (1 + 0.25 / Math.sqrt(plan.search.k)) + SLACK_METERS
                : recall(plan, CELL_SHIFTS.length - 1);
        plan.idealMeters = Math.min(plan.search.limitMeters, meters > 0 ? meters : UNKNOWN_METERS);
    }

    /**
     * Extends the first reach of a one-shot query. Its parts end with their first results, so a few needless ones cost less
     * than a widening, which takes a round. Most filters without a guess are among many rare ones, such as those of fleets.
     */
    void beBold(Plan plan) {
        double guess = recall(plan, CELL_SHIFTS.length);
        plan.stranger = guess == 0;
        double meters = plan.stranger ? strangersMeters * scale(plan) : BOLD * guess;
        plan.idealMeters = Math.min(plan.search.limitMeters, Math.max(plan.idealMeters, meters));
    }

    /**
     * Its own reach holds unless it goes far. A guard stays where it was, and guards as much less as the query has gone. By
     * road it guards nothing, since a step may change every way.
     */
    void move(Plan plan, PartTable table, int lonE7, int latE7) {
        double meters = Sphere.meters(plan.lonE7, plan.latE7, lonE7, latE7);
        double limitMeters = plan.search.limitMeters;
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            table.displace(part);
            double left = Math.min(limitMeters, table.reachMeters(part)) - meters - ROUNDING_METERS;
            table.setReachMeters(part, plan.search.byRoad ? -ROUNDING_METERS : left);
        }
        if (meters > Math.max(UNKNOWN_METERS, plan.idealMeters)) {
            start(plan, lonE7, latE7, 0);
        } else {
            plan.lonE7 = lonE7;
            plan.latE7 = latE7;
            plan.idealMeters = Math.min(limitMeters, plan.idealMeters + Math.min(meters, plan.idealMeters / 20));
        }
    }

    /**
     * Judges a plan whose parts are whole at one snapshot, and sets its ideal reach.
     *
     * @param usual whether only members of parts that are not displaced have changed since it was last exact
     */
    Verdict judge(Plan plan, PartTable table, boolean usual) {
        Search search = plan.search;
        NearestMerge merge = plan.merge;
        int count = merge == null ? table.count(plan.firstPart) : merge.size();
        double horizonMeters = merge == null ? Double.POSITIVE_INFINITY : merge.horizonMeters();
        double clearMeters = plan.leastReachMeters;
        if (!usual || merge == null || count < search.k || merge.meters(search.k - 1) > clearMeters) {
            clearMeters = clearMeters(plan, table);
        }
        if (Double.isNaN(clearMeters)) {
            return Verdict.UNCERTAIN;
        }
        if (count < search.k && horizonMeters == Double.POSITIVE_INFINITY) {
            boolean exact = clearMeters >= search.limitMeters;
            plan.idealMeters = exact ? search.limitMeters : widened(plan, clearMeters, count);
            if (exact) {
                remember(plan);
            }
            return exact ? Verdict.EXACT : Verdict.UNCERTAIN;
        }
        double lastMeters = merge == null
                ? table.lastMeters(plan.firstPart)
                : count < search.k ? horizonMeters : merge.meters(search.k - 1);
        boolean uncertain = Math.min(lastMeters, search.limitMeters) > clearMeters || lastMeters >= horizonMeters;
        // A distance that has outgrown a reach of its own may well go on growing.
        double margin = (uncertain && plan.urgent && !plan.once ? 2 : 1) / Math.sqrt(search.k);
        margin *= search.byRoad ? MARGIN_BY_ROAD : 1;
        plan.idealMeters = Math.min(search.limitMeters, lastMeters * (1 + margin) + SLACK_METERS);
        plan.blindTries = 0;
        if (uncertain) {
            plan.exploring = true;
            return Verdict.UNCERTAIN;
        }
        if (merge != null && count >= idealMembers(search.k)) {
            plan.idealMeters =
                    Math.min(plan.idealMeters, Math.nextUp((float) merge.meters(idealMembers(search.k) - 1)));
        }
        remember(plan);
        boolean overfull = horizonMeters < Double.POSITIVE_INFINITY;
        boolean alone = plan.parts == 1 && plan.scout == null;
        return merge != null && (overfull || alone || plan.reachMeters > WASTEFUL * plan.idealMeters)
                ? Verdict.EXACT_BUT_WASTEFUL
                : Verdict.EXACT;
    }

    /** Sets the ideal reach of a plan that has its result from a mirror. */
    void learn(Plan plan, int members, double lastMeters) {
        plan.idealMeters = members < plan.search.k ? plan.search.limitMeters : withMargin(plan.search, lastMeters);
        plan.blindTries = 0;
        remember(plan);
    }

    /** Has it find its reach anew, from close by. */
    static void forget(Plan plan) {
        plan.idealMeters = Math.min(plan.search.limitMeters, UNKNOWN_METERS);
        plan.blindTries = 0;
        plan.exploring = true;
    }

    /** Sets that of one whose mirror does not reach as far as its members, which may be at this distance. */
    static void outgrow(Plan plan, double meters) {
        plan.idealMeters = withMargin(plan.search, meters);
        plan.exploring = true;
    }

    /** Its ideal reach without the margin. After {@link #outgrow}, that is beyond the distance or at its limit. */
    static double likelyMeters(Plan plan) {
        Search search = plan.search;
        return plan.idealMeters >= search.limitMeters
                ? search.limitMeters
                : plan.idealMeters / (1 + 1 / Math.sqrt(search.k));
    }

    private static double withMargin(Search search, double lastMeters) {
        return Math.min(search.limitMeters, lastMeters * (1 + 1 / Math.sqrt(search.k)) + SLACK_METERS);
    }

    /**
     * Takes a plan that a region has put off, and returns whether it should start again from its own box. That is so if
     * its matches were closing in. They are then likely to be multiplying, and its far parts would change ever faster for
     * a result that is seldom whole, and that they soon have no share in.
     */
    static boolean retreat(Plan plan, PartTable table) {
        NearestMerge merge = plan.merge;
        int k = plan.search.k;
        if (plan.exploring || plan.parts == 1 || merge == null || merge.size() < k) {
            return false;
        }
        double idealMeters = Math.min(plan.idealMeters, merge.meters(k - 1) * (1 + 1 / Math.sqrt(k)));
        if (plan.reachMeters <= Math.max(2 * UNKNOWN_METERS, CLOSING_IN * idealMeters) || !isFullAtHome(plan, table)) {
            return false;
        }
        plan.idealMeters = UNKNOWN_METERS;
        plan.exploring = true;
        plan.wastefulChanges = 0;
        return true;
    }

    /** Then a try there tells how far to look, if it fails. */
    private static boolean isFullAtHome(Plan plan, PartTable table) {
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            if (table.route(part).box.contains(plan.lonE7, plan.latE7)) {
                return table.count(part) >= plan.search.k;
            }
        }
        return false;
    }

    /** No object that the parts have not reported is among the k nearest within this. NaN if a displaced part has some. */
    private static double clearMeters(Plan plan, PartTable table) {
        double clearMeters = plan.clearMeters;
        plan.leastReachMeters = clearMeters;
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            if (table.count(part) > 0 && table.isDisplaced(part)) {
                return Double.NaN;
            }
            plan.leastReachMeters = Math.min(plan.leastReachMeters, table.reachMeters(part));
            if (table.count(part) < plan.search.k) { // Else what it has left out comes after those k.
                clearMeters = Math.min(clearMeters, table.reachMeters(part));
            }
        }
        return clearMeters;
    }

    /** The count within a reach drifts by about its square root. */
    private static int idealMembers(int k) {
        return k + (int) Math.sqrt(k) + 2;
    }

    /** The next reach after a result that was too short. The members that it had tell how sparse the matches are. */
    private double widened(Plan plan, double clearMeters, int count) {
        Search search = plan.search;
        if (search.byRoad) {
            // The trees go on from where they are, so small steps cost only rounds.
            plan.exploring = true;
            double factor = Math.sqrt((search.k + 1) / (count + 0.5));
            return Math.min(
                    search.limitMeters, Math.max(UNKNOWN_METERS, clearMeters * Math.max(LEAST_STEP_BY_ROAD, factor)));
        }
        double factor = Math.max(1.5, Math.min(4, Math.sqrt(mostMembers(search.k) / (2 * count + 0.5))));
        double wider = clearMeters * factor * (1 << plan.blindTries);
        wider = Math.max(wider, count == 0 ? LEAST_WIDENED_METERS : SLACK_METERS);
        wider = Math.max(wider, recall(plan, CELL_SHIFTS.length));
        plan.exploring = true;
        boolean hopeless = plan.blindTries == BLIND_WIDENINGS;
        plan.blindTries = (byte) Math.min(BLIND_WIDENINGS, plan.blindTries + 1);
        return hopeless ? search.limitMeters : Math.min(search.limitMeters, wider);
    }

    /** From the finest of the first few sizes of cell that has a guess, or 0. */
    private double recall(Plan plan, int sizes) {
        for (int i = 0; i < sizes; i++) {
            double meters = guessAt(plan, CELL_SHIFTS[i]);
            if (meters > 0) {
                return meters;
            }
        }
        return 0;
    }

    private double guessAt(Plan plan, int shift) {
        long hash = hash(plan, shift);
        long guess = guesses().getOpaque((int) hash & (GUESSES - 1));
        return guess >>> 32 == hash >>> 32 ? scale(plan) * Float.intBitsToFloat((int) guess) : 0;
    }

    private AtomicLongArray guesses() {
        if (guesses == null) {
            guesses = commons.guesses(GUESSES);
        }
        return guesses;
    }

    private void remember(Plan plan) {
        if (!plan.exploring) {
            return;
        }
        plan.exploring = false;
        if (plan.stranger) {
            double needed = Math.min(Math.PI * Sphere.RADIUS_METERS, plan.idealMeters);
            strangersMeters = Math.max(FADING * strangersMeters, needed / scale(plan));
        }
        double before = plan.search.byRoad ? Math.max(UNKNOWN_METERS, recall(plan, CELL_SHIFTS.length)) : 0;
        for (int shift : CELL_SHIFTS) {
            long hash = hash(plan, shift);
            double meters = plan.idealMeters;
            if (plan.search.byRoad) {
                // One rider behind a dear way says little of the next, for whom too far costs much more than too near.
                meters = Math.min(
                        meters, LEAST_STEP_BY_ROAD * (guessAt(plan, shift) > 0 ? guessAt(plan, shift) : before));
            }
            long guess = hash >>> 32 << 32 | Float.floatToIntBits(Math.nextUp((float) (meters / scale(plan))));
            guesses().setOpaque((int) hash & (GUESSES - 1), guess);
        }
    }

    /** Among evenly spread matches, the ideal reach goes with this. */
    private static double scale(Plan plan) {
        return Math.sqrt(plan.search.k) + 1;
    }

    /** Each rider may exclude other ids and look to another time, which hardly changes how far the matches are. */
    private static long hash(Plan plan, int shift) {
        Search search = plan.search;
        long cell = (long) (plan.lonE7 >> shift) << 32 ^ (plan.latE7 >> shift) << 8 ^ shift;
        long kind = (long) search.filter.hashCode() << 32
                ^ Double.hashCode(search.limitMeters)
                ^ search.confinesBytes.hashCode()
                ^ Integer.numberOfLeadingZeros(search.k);
        return HashCommon.murmurHash3(HashCommon.murmurHash3(cell) + kind);
    }
}
