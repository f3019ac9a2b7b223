package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import io.starling.cluster.parts.PartialEntries;

/**
 * Spares a nearest query its merge while one part, the <em>speaker</em>, has all its members, as is usual for one that looks
 * ahead. The speaker's changes are then the reader's, once the guards' hosts have reached their snapshot. The gateway keeps no
 * members meanwhile, so when a guard finds one, the speaker must start again.
 */
final class Speakers {
    /** In place of a speaker whose changes have not all reached the reader. The counts of the plan's parts still hold. */
    static final int LOST = -2;

    /** After a guard has had a member, the merge stays until it has cost about as much as a new start. */
    private static final byte QUIET_CHANGES = 32;

    private Speakers() {}

    /** Takes a live plan whose reader holds just what its merge does, and ends that if one part has it all. */
    static void choose(Plan plan, NearestMerge merge) {
        int part = plan.parts > 1 && plan.scout == null && !plan.search.byRoad ? merge.onlyPart() : NONE;
        if (part == NONE) {
            plan.mergesLeft = QUIET_CHANGES;
        } else if (plan.mergesLeft > 0) {
            plan.mergesLeft--;
        } else {
            plan.speaker = part;
            plan.merge = null;
        }
    }

    /** Takes each entry of a plan that has a speaker or has lost it. Returns whether its change is for the reader. */
    static boolean passes(Plan plan, int part, PartialEntries.Reader entry) {
        boolean speaks = part == plan.speaker;
        if (entry.kind() != PartialEntries.Kind.WHOLE || (speaks ? entry.isReset() : entry.count() > 0)) {
            plan.speaker = LOST;
            plan.mergesLeft = QUIET_CHANGES;
        }
        return part == plan.speaker;
    }

    /** Whether a plan that is placed again can go on with its speaker, as when only a guard has had to move. */
    static boolean staysOn(Plan plan, PartTable table) {
        return plan.speaker >= 0
                && plan.exactAt != 0
                && plan.parts > 1
                && plan.scout == null
                && Reach.canStay(plan, table, plan.speaker);
    }
}
