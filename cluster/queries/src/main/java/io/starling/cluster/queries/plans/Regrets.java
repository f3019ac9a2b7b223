package io.starling.cluster.queries.plans;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Keeps a plan from narrowing and widening in turn. If it must widen soon after it has narrowed, that has cost two placings
 * and a gap in its results for nothing. So it waits four times as long before it narrows again, and then sixteen times.
 */
final class Regrets {
    private static final int SOON_SECONDS = 10;
    private static final int MOST = 2;
    private static final int STILL_SHORT = -1;

    private Regrets() {}

    static void onUpset(Plan plan, Upset upset) {
        int second = (int) MICROSECONDS.toSeconds(plan.floor);
        if (upset == Upset.NARROWED && plan.wastefulChanges > 0) {
            plan.narrowedSecond = second;
        } else if (upset == Upset.WIDENED && plan.narrowedSecond != 0) {
            plan.regrets = (byte) (second - plan.narrowedSecond < SOON_SECONDS ? Math.min(MOST, plan.regrets + 1) : 0);
            plan.narrowedSecond = 0;
        }
    }

    /** Its result has fewer than k members, and there are no others within its limit. */
    static void onShort(Plan plan) {
        plan.shortSecond = STILL_SHORT;
    }

    /** Takes a plan whose result has k members. Where matches come and go, one that was short a moment ago soon is again. */
    static boolean wasLatelyShort(Plan plan) {
        int second = (int) MICROSECONDS.toSeconds(plan.floor);
        if (plan.shortSecond == STILL_SHORT) {
            plan.shortSecond = second;
        }
        return plan.shortSecond != 0 && second - plan.shortSecond < SOON_SECONDS;
    }

    /** How many times the usual waste the plan puts up with. */
    static int patience(Plan plan) {
        return 1 << (2 * plan.regrets);
    }
}
