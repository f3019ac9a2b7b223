package io.starling.index.queries;

import io.starling.index.cells.Cells;
import io.starling.index.cells.NearestLeaves;
import io.starling.index.cells.Pile;
import io.starling.index.objects.Fleet;
import io.starling.index.selections.Waste;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Finds the objects nearest to a query's centre, from nothing. It reads the nearest leaves first, a few at a time. */
final class NearestSearch {
    /** A first try reaches about this many times the objects that it wants. Too far costs little, and too near twice. */
    private static final int GUESS_ROOM = 6;

    private static final int BATCH_OBJECTS = 128;

    /** A prefix of the query's ranking. It is shorter than k only if nothing else is within the query's limit. */
    long[] found = Ranking.create(0);

    /** Every object that is nearer than this has been found. */
    double guardMeters;

    private final Settling settling;
    private final Fleet fleet;
    private final Cells cells;
    private final Waste waste;
    private final NearestLeaves leaves;
    private final Shortlist shortlist;

    // What is waiting to be read.
    private final IntArrayList waitingLeaves = new IntArrayList();
    private final IntArrayList slots = new IntArrayList();
    private int waitingObjects;

    /** The objects that were read from cells whose objects drift. */
    private int drifters;

    NearestSearch(Settling settling, Cells cells, Waste waste) {
        this.settling = settling;
        this.cells = cells;
        this.waste = waste;
        fleet = settling.fleet;
        leaves = new NearestLeaves(cells);
        shortlist = new Shortlist(fleet, leaves.centre);
    }

    /** Returns false if it gave up because the query can now have a better plan. */
    boolean run(NearestQuery query) {
        settling.budget.spend(Settling.SEARCH_NANOS);
        leaves.centre.moveTo(query.lonE7, query.latE7, query.cosLat);
        drifters = 0;
        double meters = Math.min(query.limitMeters, leaves.guessMeters(query.plan, GUESS_ROOM * query.wanted));
        if (!search(query, meters)) {
            return false;
        }
        if (meters < query.limitMeters && 2 * Ranking.size(found) < query.k + query.wanted) {
            meters = query.limitMeters;
            if (!search(query, meters)) {
                return false;
            }
        }
        int size = Ranking.size(found);
        guardMeters = size == query.wanted ? Ranking.meters(found, size - 1) : Math.nextUp(meters);
        waste.onDrift(query.plan, query.aheadSeconds, drifters, query.wanted);
        return true;
    }

    private boolean search(NearestQuery query, double meters) {
        shortlist.start(query, meters);
        leaves.start(query.plan, query.aheadSeconds, shortlist.bound());
        int batch = 2 * query.wanted + 48;
        while (leaves.next(shortlist.bound())) {
            Pile pile = cells.pile(leaves.leaf());
            if (pile != null && !leaves.drifts()) {
                if (!takeFirst(pile, query)) {
                    return false;
                }
            } else {
                waitingLeaves.add(leaves.leaf());
                waitingObjects += cells.count(leaves.leaf());
                drifters += leaves.drifts() ? cells.count(leaves.leaf()) : 0;
            }
            if (waitingObjects + slots.size() >= batch) {
                if (!readWaiting(query)) {
                    return false;
                }
                batch = Math.max(batch, BATCH_OBJECTS);
            }
        }
        if (!readWaiting(query)) {
            return false;
        }
        found = Ranking.withRoom(found, query.wanted);
        shortlist.rank(found, meters, settling.projection);
        return true;
    }

    /** The objects of a pile are equally far, so only those with the lowest ids can be wanted. */
    private boolean takeFirst(Pile pile, NearestQuery query) {
        int taken = 0;
        int mismatches = 0;
        for (int rank = 0; rank < pile.size() && taken < query.wanted; rank++) {
            int slot = pile.get(rank);
            int set = fleet.table.labels(slot);
            settling.budget.spend(Settling.OBJECT_NANOS);
            if (query.exact || query.filter.accepts(set, fleet.labels)) {
                if (!query.excludes(slot, fleet.ids)) {
                    slots.add(slot);
                    taken++;
                }
            } else if (++mismatches % 16 == 0 && waste.onMismatches(query.plan, query.filter, set, 64)) {
                forgetWaiting();
                return false;
            }
        }
        return true;
    }

    private boolean readWaiting(NearestQuery query) {
        cells.collectAll(waitingLeaves, slots);
        settling.budget.spend((long) Settling.OBJECT_NANOS * slots.size());
        int mismatches = shortlist.offer(slots.elements(), slots.size());
        forgetWaiting();
        return mismatches == 0 || !waste.onMismatches(query.plan, query.filter, shortlist.mismatchedSet(), mismatches);
    }

    private void forgetWaiting() {
        waitingLeaves.clear();
        slots.clear();
        waitingObjects = 0;
    }
}
