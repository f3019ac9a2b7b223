package io.starling.cluster.ledger.fences;

import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.Hits;
import io.starling.model.geo.Course;
import io.starling.model.geo.Place;

/** What judging the object that was last read would take, or change. It writes no event. */
final class Estimates {
    private final Judge judge;
    private final Subject object;

    Estimates(Judge judge) {
        this.judge = judge;
        object = judge.object;
    }

    /** Whether it would be in more fences than it has visits, at its own place. */
    boolean wouldGain() {
        if (!(judge.meter.on ? object.placed : object.isPresent(judge.snapshot))) {
            return false;
        }
        Hits candidates = judge.findHolding(object.state.lonE7, object.state.latE7, false);
        candidates.keepIf(judge.editions, edition -> object.state.expires > judge.snapshot - edition.leaveAfterMicros);
        return gainsBy(candidates);
    }

    boolean wouldGainAt(int lonE7, int latE7, boolean unfiltered) {
        Hits candidates = judge.findHolding(lonE7, latE7, unfiltered);
        return gainsBy(candidates);
    }

    private boolean gainsBy(Hits candidates) {
        judge.meter.add(judge.visits.countOf(object.slot));
        return candidates.size() + (judge.meter.on ? countLingering(candidates) : 0)
                > judge.visits.countOf(object.slot);
    }

    /** Its visits that are of no candidate, but would not end at once. */
    private int countLingering(Hits candidates) {
        int count = 0;
        for (int visit = judge.visits.first(object.slot), i = 0;
                visit != Visits.NONE;
                visit = judge.visits.next(visit)) {
            long fence = judge.visits.fence(visit);
            while (i < candidates.size() && candidates.get(i, judge.editions).fence < fence) {
                i++;
            }
            if (i == candidates.size() || candidates.get(i, judge.editions).fence > fence) {
                Edition edition = judge.editions.of(fence, judge.seen);
                count += edition != null && edition.leaveAfterMicros > 0 ? 1 : 0;
            }
        }
        return count;
    }

    /** About how many fences it takes to judge it, if it moves to this {@link Place}. It stops once it has passed the most. */
    int countNear(long to, int most) {
        int count = object.slot < 0 ? 0 : judge.visits.countOf(object.slot);
        if (object.placed) {
            count += judge.editions.countUnmet(Judge.placeOf(object.state), object.met, judge.seen, most - count);
            count += judge.editions.countHeld(Judge.placeOf(object.state), judge.seen, most - count);
        }
        if (to != Judge.STAYS) {
            count += judge.editions.countHeld(to, judge.seen, most - count);
        }
        if (object.placed && to != Judge.STAYS) {
            count += new Course(Judge.placeOf(object.state), to).isInOnePiece()
                    ? judge.editions.countAlong(Judge.placeOf(object.state), to, judge.seen, most - count)
                    : most + 1;
        }
        return count;
    }

    /** How many fences of its space lie between it and this {@link Place}, whatever their filters. */
    int countCrossed(long to) {
        if (!object.placed) {
            return 0;
        }
        Hits crossed = judge.crossings.along(
                new Course(Judge.placeOf(object.state), to), judge.editions, judge.seen, judge.exact);
        crossed.keepIf(judge.editions, object::sharesSpace);
        return crossed.size();
    }

    /** Whether it has yet to enter, leave or return to a fence that a restore has put. */
    boolean awaitsRestore() {
        if (!object.isPresent(judge.snapshot)) {
            return false;
        }
        for (int visit = judge.visits.first(object.slot); visit != Visits.NONE; visit = judge.visits.next(visit)) {
            Edition edition = judge.editions.of(judge.visits.fence(visit), judge.seen);
            if (edition != null
                    && edition.precedesObjects
                    && (judge.visits.has(visit, Visits.LEAVING) || !object.isInside(edition, judge.snapshot))) {
                return true;
            }
        }
        Hits holding = judge.findHolding(object.state.lonE7, object.state.latE7, false);
        holding.keepIf(
                judge.editions,
                edition -> edition.precedesObjects && judge.visits.find(object.slot, edition.fence) == Visits.NONE);
        return holding.size() > 0;
    }

    /** Whether its visit of the fence, or the lack of one, may be out of date. It has met the fence. */
    boolean mayEnterOrLeave(Edition fence) {
        if (!object.placed || !object.sharesSpace(fence)) {
            return false;
        } else if (object.contains(fence, object.state.lonE7, object.state.latE7)) {
            return fence.filter != null || !object.isPresent(judge.snapshot);
        }
        return (judge.visits.hasDepartures() || fence.precedesObjects)
                && judge.visits.find(object.slot, fence.fence) != Visits.NONE;
    }
}
