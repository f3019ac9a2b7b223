package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import io.starling.cluster.queries.hosts.Reported;

/** Tells how far a plan's parts have come together. */
final class PartSnapshots {
    private final PartTable table;

    PartSnapshots(PartTable table) {
        this.table = table;
    }

    boolean isWhole(Plan plan) {
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            if (!table.isWhole(part)) {
                return false;
            }
        }
        return true;
    }

    /** The snapshot by which all its parts had begun, or the greatest value if one has not. */
    long begunAt(Plan plan) {
        long last = 0;
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            if (table.begunAt(part) == 0) {
                return Long.MAX_VALUE;
            }
            last = Math.max(last, table.begunAt(part));
        }
        return last;
    }

    /** The oldest snapshot from this one on that the hosts of all installed parts have reported, or 0. */
    long commonFrom(Plan plan, long snapshot) {
        long common = snapshot;
        for (int agreed = 0, part = plan.firstPart; agreed < plan.parts && common != 0; part = around(plan, part)) {
            long reported = table.isInstalled(part) ? reported(part).from(common) : common;
            agreed = reported == common ? agreed + 1 : 1;
            common = reported;
        }
        return common;
    }

    /** The newest snapshot below this one at which a live plan's reader is exact, given all changes before it. */
    long exactBefore(Plan plan, long snapshot) {
        long common = reported(plan.firstPart).before(snapshot);
        for (int agreed = 1, part = plan.firstPart; agreed < plan.parts && common > plan.exactAt; ) {
            part = around(plan, part);
            long reported = reported(part).before(common + 1);
            agreed = reported == common ? agreed + 1 : 1;
            common = reported;
        }
        return Math.max(common, plan.exactAt);
    }

    /** Of its installed parts, the one whose host has come least far. It has parts. */
    int lastPart(Plan plan) {
        int last = plan.firstPart;
        for (int part = table.next(last); part != NONE; part = table.next(part)) {
            if (table.isInstalled(part)
                    && (!table.isInstalled(last)
                            || reported(part).newest() < reported(last).newest())) {
                last = part;
            }
        }
        return last;
    }

    Reported reported(int part) {
        return table.route(part).link.reported;
    }

    private int around(Plan plan, int part) {
        return table.next(part) == NONE ? plan.firstPart : table.next(part);
    }
}
