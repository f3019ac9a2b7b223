package io.starling.cluster.queries.plans;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Keeps a plan from narrowing and widening in turn. If it must widen soon after it has narrowed, that has cost two placings
 * and a gap in its results for nothing. So it waits four times as long before it narrows again, and then sixteen times.
 */
final class Regrets {
    private static final int SOON_SECONDS = 10;
    private static final int MOST = 2;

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

    /** How many times the usual waste the plan puts up with. */
    static int patience(Plan plan) {
        return 1 << (2 * plan.regrets);
    }
}
