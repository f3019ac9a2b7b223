package io.starling.cluster.ledger.fences;

import io.starling.cluster.ledger.catalog.Edition;
import java.util.List;
import java.util.OptionalLong;

/** Has objects meet the editions and the deferred changes that they are behind with, in order, as the {@link Meter} allows. */
final class Arrears {
    /** Near more fences than this, to look whether an object must be judged costs about as much as to judge it. */
    private static final int FEW_FENCES = 16;

    final Scan scan = new Scan();
    /** An object with any has no timers, since what is due depends on them. */
    final Deferrals deferrals = new Deferrals();

    final Estimates estimates;

    private final Judge judge;

    Arrears(Judge judge) {
        this.judge = judge;
        estimates = new Estimates(judge);
    }

    boolean isEmpty() {
        return scan.met >= judge.seen && deferrals.isEmpty();
    }

    boolean isBehind(int slot) {
        return metBy(slot) < judge.seen || deferrals.has(slot);
    }

    /** Whether it may take more than one turn to settle. */
    boolean isFarBehind(int slot) {
        return judge.seen - metBy(slot) > Judge.MOST_MET || deferrals.has(slot);
    }

    long metBy(int slot) {
        return slot < 0 || scan.met == judge.seen ? judge.seen : scan.metBy(slot);
    }

    void read(int slot) {
        judge.read(slot, metBy(slot));
    }

    /** Whether an object has yet to enter or leave the fence by a deferred change, as far as a quick look tells. */
    boolean mayChange(Edition fence) {
        return deferrals.slots().anyMatch(slot -> {
            read(slot);
            return deferrals.of(slot).stream().anyMatch(Deferrals.Change::leapt) || estimates.mayEnterOrLeave(fence);
        });
    }

    /** Whether the step can still judge the object where it is. */
    boolean hasTimeFor(int slot) {
        return hasTimeFor(slot, Judge.STAYS);
    }

    /** The same for its move to a {@code Place}. */
    boolean hasTimeFor(int slot, long to) {
        return !judge.meter.isSpent() || !isNearMore(slot, to, judge.meter.beginBeyondBudget());
    }

    private boolean isNearMore(int slot, long to, int fences) {
        read(slot);
        return estimates.countNear(to, fences) > fences;
    }

    /** It is cheap, and may err towards yes. */
    boolean mayAwaitRestore(int slot) {
        return isBehind(slot) || isNearMore(slot, Judge.STAYS, FEW_FENCES) || estimates.awaitsRestore();
    }

    /** Notes that the object has to be judged as of now, unless no fence is near it. Returns whether it has. */
    boolean defer(int slot, Traits before) {
        return defer(slot, before, OptionalLong.empty());
    }

    private boolean defer(int slot, Traits before, OptionalLong leaptFrom) {
        if (!deferrals.has(slot) && !isNearMore(slot, Judge.STAYS, 0)) {
            return false;
        }
        deferrals.add(slot, judge.moment(), before, leaptFrom);
        judge.disarm(slot);
        return true;
    }

    /**
     * Reads the object and brings it up to date. It takes one turn in any case, and further ones while there is time.
     * Returns whether that was enough.
     */
    boolean settle(int slot) {
        read(slot);
        for (boolean first = true; isBehind(slot); first = false) {
            if (!first && !hasTimeFor(slot)) {
                return false;
            } else if (deferrals.has(slot)) {
                judgeOldest(slot);
            } else {
                noteMet(slot, judge.meet(judge.seen));
            }
        }
        noteMet(slot, judge.seen);
        return true;
    }

    private void judgeOldest(int slot) {
        List<Deferrals.Change> changes = deferrals.of(slot);
        Deferrals.Change change = changes.get(0);
        Judge.Moment now = judge.moment();
        judge.goTo(change.moment());
        judge.object.assume(change.before());
        if (change.leapt()) {
            judge.meetAll(change.leaptFrom().getAsLong());
        }
        long met = judge.meet(judge.seen);
        if (met >= judge.seen) {
            judge.fire();
            judge.reread(slot);
            judge.object.assume(changes.size() > 1 ? changes.get(1).before() : null);
            judge.judgeRelabelled(change.before());
            judge.fire();
            deferrals.removeOldest(slot);
        }
        judge.goTo(now);
        noteMet(slot, met);
        if (deferrals.has(slot)) {
            judge.disarm(slot);
        } else {
            judge.fire();
            judge.rearm();
        }
    }

    /** The table has skipped to other editions. Those that the object's deferred changes knew may be gone. */
    void onLeap(int slot, Traits traits, long metBefore) {
        List<Deferrals.Change> changes = List.copyOf(deferrals.of(slot));
        long from = changes.isEmpty() ? metBefore : changes.get(0).leaptFrom().orElse(metBefore);
        for (Deferrals.Change change : changes) {
            deferrals.removeOldest(slot);
            deferrals.add(slot, judge.moment(), change.before(), OptionalLong.of(from));
            from = judge.seen;
        }
        defer(slot, traits, OptionalLong.of(from));
    }

    void noteMet(int slot, long count) {
        if (slot >= 0 && scan.met < count) {
            scan.ahead.set(slot, count);
        }
    }
}
