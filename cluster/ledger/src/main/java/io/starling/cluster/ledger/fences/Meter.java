package io.starling.cluster.ledger.fences;

import io.starling.model.FenceRules;

/**
 * Counts the work that fences make for one table, in tests of an object against a fence. Rows have a budget for each step.
 * What a step does by itself runs up a debt, which time pays off, since steps keep coming however long each takes.
 *
 * <p>Outcomes and events rest on it, so its numbers are part of the format, and it may count only what every copy does.
 */
final class Meter {
    static final int TESTS_PER_EVENT = 16;

    private static final long BUDGET = (long) FenceRules.EVENTS_AT_ONCE * TESTS_PER_EVENT;

    /** Objects near no more fences than this have a further budget, so that a crowd elsewhere does not hold them up. */
    private static final int FEW_FENCES = 64;

    private static final int PAID_PER_CHORE = 8;

    /** Whether the step's level has budgets. */
    boolean on;

    long debt;
    /** All that the step has taken so far, at any level. */
    long ofStep;

    private long ofRows;
    private long beyondBudget;
    private boolean forRows;
    private boolean isBeyond;

    void onStep(boolean hasBudgets, int chores) {
        on = hasBudgets;
        debt = Math.max(0, debt - (long) PAID_PER_CHORE * chores);
        ofStep = 0;
        ofRows = 0;
        beyondBudget = 0;
        countForRows(false);
    }

    void countForRows(boolean rows) {
        forRows = rows;
        isBeyond = false;
    }

    boolean isSpent() {
        return (forRows ? ofRows : debt) >= BUDGET;
    }

    /** Comes before each object once the budget is spent. Returns how many fences it may be near, and still be judged. */
    int beginBeyondBudget() {
        isBeyond = true;
        return beyondBudget < BUDGET ? FEW_FENCES : 0;
    }

    void add(long tests) {
        ofStep += tests;
        if (!on) {
            return;
        }
        if (isBeyond) {
            beyondBudget += tests;
        } else if (forRows) {
            ofRows += tests;
        } else {
            debt += tests;
        }
    }
}
