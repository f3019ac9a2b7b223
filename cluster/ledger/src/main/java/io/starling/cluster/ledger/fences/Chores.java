package io.starling.cluster.ledger.fences;

import java.util.function.BooleanSupplier;

/** What a table does for its fences without a row: it fires timers, and scans for objects that are behind. */
final class Chores {
    /** A step scans a slot for each so much time since the step before. So writes never wait long. */
    private static final int MICROS_PER_CHORE = 32;

    private static final int LEAST_CHORES = 256;
    private static final int MOST_CHORES = 2048;
    /** An event takes as long as so many slots without one. */
    private static final int CHORES_PER_EVENT = 16;
    /** Timers get a larger share than the scan, since they must keep up with the reports. */
    private static final int CHORES_PER_TIMED_EVENT = 4;
    /** Objects may wait for memory for ever, so a look at one counts so many times more. */
    private static final int VAIN_LOOK_FACTOR = 16;

    /** How many slots or timers each kind of chore may look at in this step. */
    int share;

    private final Fleet fleet;
    private final Judge judge;
    private final Arrears arrears;
    private final Scan scan;
    private final BooleanSupplier crowded;

    Chores(Fleet fleet, Judge judge, Arrears arrears, BooleanSupplier crowded) {
        this.fleet = fleet;
        this.judge = judge;
        this.arrears = arrears;
        this.crowded = crowded;
        scan = arrears.scan;
    }

    void onStep(long microsSinceLast) {
        share = (int) Math.min(MOST_CHORES, Math.max(LEAST_CHORES, microsSinceLast / MICROS_PER_CHORE));
    }

    void fireTimers() {
        fire(judge.leaves, judge.served);
        fire(judge.dwells, judge.snapshot);
    }

    /** A timer that was early is only set again. That is no chore, since copies differ in which of theirs are early. */
    private void fire(SlotTimers timers, long now) {
        for (int left = share; left > 0 && timers.firstTime() <= now; ) {
            int slot = timers.firstSlot();
            arrears.read(slot);
            judge.rearm();
            if (timers.firstTime() <= now && timers.firstSlot() == slot) {
                int before = judge.events.count();
                if (judge.meter.on ? trySettle(slot) : arrears.settle(slot)) {
                    judge.meter.add(judge.visits.countOf(slot));
                    fireIfDue();
                } else {
                    arrears.defer(slot, fleet.traits(slot));
                }
                left -= 1 + CHORES_PER_TIMED_EVENT * (judge.events.count() - before);
            }
        }
    }

    /** For the object that was last read. */
    void fireIfDue() {
        if (hasDueTimers() && judge.isVisitor()) {
            judge.fire();
            judge.rearm();
        }
    }

    boolean hasDueTimers() {
        return judge.leaves.firstTime() <= judge.served || judge.dwells.firstTime() <= judge.snapshot;
    }

    /** Brings the object up to date if there is time and memory for that, and returns whether there was. */
    boolean trySettle(int slot) {
        return arrears.hasTimeFor(slot) && !(arrears.isBehind(slot) && waitsForMemory(slot)) && arrears.settle(slot);
    }

    private boolean waitsForMemory(int slot) {
        if (!crowded.getAsBoolean()) {
            return false;
        }
        arrears.read(slot);
        return arrears.estimates.wouldGain();
    }

    void catchUp() {
        if (judge.meter.on) {
            sweep();
        }
        if (scan.met < judge.seen) {
            scan();
        }
        fireTimers(); // A changed fence may have made some due.
    }

    /** Goes round the deferred changes. In a crowded table it also finds those who free memory, beyond where the lap waits. */
    private void sweep() {
        int before = judge.events.count();
        int left = share;
        for (int unseen = fleet.slots();
                unseen > 0
                        && left > CHORES_PER_TIMED_EVENT * (judge.events.count() - before)
                        && (!arrears.deferrals.isEmpty() || crowded.getAsBoolean());
                unseen--, left--) {
            int slot = scan.sweptSlot;
            if (arrears.deferrals.has(slot) || (arrears.isBehind(slot) && crowded.getAsBoolean())) {
                long debt = judge.meter.debt;
                if (!arrears.hasTimeFor(slot)) {
                    return;
                } else if (waitsForMemory(slot)) {
                    left -= VAIN_LOOK_FACTOR;
                    judge.meter.add(VAIN_LOOK_FACTOR * (judge.meter.debt - debt));
                } else if (!arrears.settle(slot)) {
                    return;
                }
            }
            scan.sweptSlot = (slot + 1) % fleet.slots();
        }
    }

    private void scan() {
        if (scan.nextSlot == 0) {
            scan.lap = judge.seen;
        }
        int before = judge.events.count();
        for (int left = share; scan.nextSlot < fleet.slots(); scan.nextSlot++, left--) {
            if (left <= CHORES_PER_EVENT * (judge.events.count() - before) || !takeToLap(scan.nextSlot)) {
                return;
            }
        }
        scan.endLap(judge.seen);
    }

    /** Returns whether the object has met the lap's editions. */
    private boolean takeToLap(int slot) {
        if (judge.meter.on && arrears.metBy(slot) >= scan.lap) {
            return true;
        } else if (crowded.getAsBoolean()) {
            // With budgets, that is left to the sweep.
            return !judge.meter.on && !waitsForMemory(slot) && arrears.settle(slot);
        } else if (!arrears.hasTimeFor(slot)) {
            return false;
        } else if (arrears.deferrals.has(slot)) {
            return arrears.settle(slot);
        }
        arrears.read(slot);
        long met = judge.meet(scan.lap);
        if (met < scan.lap) {
            arrears.noteMet(slot, met);
        }
        return met >= scan.lap;
    }
}
