package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import io.starling.api.ChangeBuffer;
import io.starling.api.PackedMember;
import io.starling.cluster.queries.hosts.HostLink;
import io.starling.cluster.timeline.Reported;
import io.starling.model.Invariant;
import java.util.function.Predicate;

/** Decides what a reader gets once all its plan's parts stand at one snapshot, and what then becomes of the plan. */
final class Delivery {
    private static final int CHANGES_PER_PLACED_PART = 10;

    private final Placer placer;
    private final PartTable table;
    private final PartSnapshots snapshots;
    private final Reach reach;
    private final Predicate<Plan> mayNarrow;
    private final ChangeBuffer change;
    private final PackedMember member = new PackedMember();

    Delivery(Placer placer, Reach reach, Predicate<Plan> mayNarrow, ChangeBuffer change) {
        this.placer = placer;
        this.reach = reach;
        this.mayNarrow = mayNarrow;
        this.change = change;
        table = placer.table;
        snapshots = placer.snapshots;
    }

    /**
     * The parts stand at the snapshot. A merge has yet to add its change to {@link #change}.
     *
     * @param usual whether it is live and only members have changed, so that its parts need no look
     */
    void conclude(Plan plan, long snapshot, boolean usual, byte[] bytes, int offset, int length) {
        raiseFloor(plan, snapshot);
        boolean whole = usual || snapshots.isWhole(plan);
        if (!whole) {
            placer.pause(plan, snapshot);
        }
        if (plan instanceof Scout scout) {
            if (whole) {
                scout.survey(snapshot);
            }
        } else if (plan.search.counts) {
            concludeCount(plan, snapshot, whole);
        } else if (!plan.search.isNearest()) {
            deliver(plan, snapshot, bytes, offset, length, !whole);
        } else if (whole) {
            concludeNearest(plan, snapshot, usual, bytes, offset, length);
        } else if (Reach.retreat(plan, table)) {
            placer.interrupt(plan, snapshot, Upset.NARROWED);
        } else if (placer.changeover.relievesHostOf(plan)) {
            placer.interrupt(plan, snapshot, Upset.MIRRORED);
        }
    }

    /** @param clearMeters the plan's mirror holds every match that is this near */
    void concludeGuest(
            Plan plan,
            long snapshot,
            double clearMeters,
            int members,
            double lastMeters,
            byte[] bytes,
            int offset,
            int length) {
        raiseFloor(plan, snapshot);
        if ((members < plan.search.k ? plan.search.limitMeters : lastMeters) > clearMeters) {
            Reach.outgrow(plan, Math.max(clearMeters, lastMeters));
            placer.interrupt(plan, snapshot, Upset.WIDENED);
            return;
        }
        reach.learn(plan, members, lastMeters);
        plan.audience.onFarthest(plan.number, members, lastMeters);
        deliver(plan, snapshot, bytes, offset, length, false);
    }

    private static void raiseFloor(Plan plan, long snapshot) {
        if (snapshot < plan.floor) {
            Invariant.check(false, "A query's result would go back from the snapshot %d to %d", plan.floor, snapshot);
        }
        plan.floor = snapshot;
    }

    /** Each object is in one part at most, so the parts' counts add up. */
    private void concludeCount(Plan plan, long snapshot, boolean whole) {
        int count = 0;
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            count += table.count(part);
        }
        change.begin(snapshot, Publisher.KEPT_CHANGE_BYTES);
        if (whole && count != plan.toldCount) {
            plan.toldCount = count;
            change.count(count);
        }
        deliver(plan, snapshot, change.array(), 0, change.size(), !whole);
    }

    private void concludeNearest(Plan plan, long snapshot, boolean usual, byte[] bytes, int offset, int length) {
        boolean explored = plan.exploring && plan.exactAt == 0;
        Reach.Verdict verdict = reach.judge(plan, table, usual);
        NearestMerge merge = plan.merge;
        if (verdict == Reach.Verdict.UNCERTAIN) {
            placer.interrupt(plan, snapshot, Upset.WIDENED);
            placer.mirrors.onWidened(plan);
        } else if (merge == null) {
            plan.audience.onFarthest(plan.number, table.count(plan.firstPart), table.lastMeters(plan.firstPart));
            deliver(plan, snapshot, bytes, offset, length, false);
        } else {
            if (plan.exactAt == 0) {
                merge.forgetSent();
            }
            merge.diff(plan.search.k, change, member);
            int members = Math.min(plan.search.k, merge.size());
            plan.audience.onFarthest(plan.number, members, members == 0 ? 0 : merge.meters(members - 1));
            deliver(plan, snapshot, change.array(), 0, change.size(), false);
            plan.charge();
            // What it needed only to find its first members goes at once, since that saves more than it costs.
            if (verdict == Reach.Verdict.EXACT_BUT_WASTEFUL
                    && plan.isLive()
                    && (explored || hasEarnedNarrowing(plan))) {
                placer.interrupt(plan, snapshot + 1, Upset.NARROWED);
            }
        }
    }

    /**
     * A distance that has shrunk may grow again, so the reach stays until it has cost about as much as a placing.
     * To end parts is less work for a host at once. Only to start the last anew, so that it needs no merge, must wait for time.
     */
    private boolean hasEarnedNarrowing(Plan plan) {
        plan.wastefulChanges += (int) Math.min(CHANGES_PER_PLACED_PART, Reach.waste(plan));
        return plan.wastefulChanges > CHANGES_PER_PLACED_PART * plan.parts * Regrets.patience(plan)
                && (plan.parts > 1 || mayNarrow.test(plan));
    }

    private void deliver(Plan plan, long snapshot, byte[] bytes, int offset, int length, boolean more) {
        boolean live = plan.isLive();
        if (!(live && length == 0) && !plan.audience.isReading()) {
            placer.pause(plan, snapshot);
            placer.clear(plan, Plan.State.IDLE);
            plan.onLeftBehind();
            return;
        }
        if (!live) {
            catchUp(plan, snapshot, bytes, offset, length, more);
        } else if (length > 0) {
            plan.audience.onChange(plan.number, snapshot, bytes, offset, length);
        }
        plan.exactAt = more ? 0 : snapshot;
        if (plan.isLive() && plan.passesThrough() && !plan.search.counts) {
            boolean bounded = plan.search.isNearest() && plan.clearMeters < plan.search.limitMeters;
            table.openShortcut(
                    plan, bounded ? plan.search.k : 0, bounded ? plan.clearMeters : Double.POSITIVE_INFINITY);
        }
    }

    private void catchUp(Plan plan, long snapshot, byte[] bytes, int offset, int length, boolean more) {
        plan.onCatchingUp(snapshot, bytes, offset, length, more);
        if (more) {
            plan.enter(Plan.State.GATHERING);
            return;
        }
        if (plan.once) {
            placer.clear(plan, Plan.State.IDLE);
        } else {
            plan.enter(Plan.State.LIVE);
            plan.urgent = true;
            for (HostLink host : snapshots.hosts(plan)) {
                plan.onTied(host.reported, snapshot);
            }
            Reported voucher = plan.voucher();
            if (voucher != null) {
                plan.onTied(voucher, snapshot);
            }
        }
        plan.onLive(snapshot);
    }
}
