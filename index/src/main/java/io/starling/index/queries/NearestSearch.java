package io.starling.index.queries;

import io.starling.index.cells.Cells;
import io.starling.index.cells.NearestLeaves;
import io.starling.index.cells.Pile;
import io.starling.index.objects.RegionObjects;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the objects nearest to a query's centre, from nothing. It reads the nearest leaves first, a few at a time. */
final class NearestSearch {
    /** A first try reaches about this many times the objects that it wants. Too far costs little, and too near twice. */
    private static final int GUESS_ROOM = 6;

    private static final int BATCH_OBJECTS = 48;

    /** To pass a leaf without reading it, and to list the query there. */
    private static final int UNREAD_LEAF_NANOS = 150;

    private final Settlement settlement;
    private final RegionObjects fleet;
    private final Cells cells;
    private final Errands errands;
    private final Ranking ranking;
    private final NearestLeaves leaves;
    private final Shortlist shortlist;
    private @Nullable RoadSearch roads;

    // What is waiting to be read.
    private final IntArrayList waitingLeaves = new IntArrayList();
    private final IntArrayList slots = new IntArrayList();
    private int waitingObjects;

    /** By grid of the plan, the objects that were read. */
    private int[] met = {};

    NearestSearch(Settlement settlement, Cells cells, Errands errands) {
        this.settlement = settlement;
        this.cells = cells;
        this.errands = errands;
        fleet = settlement.fleet;
        ranking = settlement.ranking;
        leaves = new NearestLeaves(cells, settlement.effort);
        shortlist = new Shortlist(fleet, leaves.centre, settlement.screening);
    }

    /** Replaces the query's candidates. Returns false if its grids are not filled yet, or its tree is not grown. */
    boolean fill(NearestQuery query) {
        do {
            if (!errands.replan(query)) {
                return false;
            }
        } while (query.road == null && !run(query));
        if (query.road != null) {
            roads = roads == null ? new RoadSearch(settlement, cells, errands) : roads;
            if (!roads.run(query, query.road)) {
                return false;
            }
        }
        for (int rank = 0; rank < ranking.size(query.row); rank++) {
            settlement.hold(ranking.slot(query.row, rank));
        }
        settlement.table.rows.set(query.row, QueryRows.UNARMED, query.filter.heedsAges());
        return true;
    }

    /** Returns false if it gave up because the query can now have a better plan. */
    private boolean run(NearestQuery query) {
        settlement.budget.spend(Settlement.SEARCH_NANOS);
        leaves.confine(query.area);
        leaves.centre.moveTo(query.lonE7, query.latE7, query.cosLat);
        met = met.length < query.plan.length ? new int[query.plan.length] : met;
        Arrays.fill(met, 0, query.plan.length, 0);
        double meters = Math.min(query.limitMeters, leaves.guessMeters(query.plan, GUESS_ROOM * query.wanted));
        if (!search(query, meters)
                || (meters < query.limitMeters
                        && 2 * ranking.size(query.row) < query.k + query.wanted
                        && !search(query, query.limitMeters))) {
            return false;
        }
        for (int i = 0; i < query.plan.length; i++) {
            errands.onDrift(query.plan[i], query.aheadSeconds, met[i], query.wanted);
        }
        return true;
    }

    private boolean search(NearestQuery query, double meters) {
        shortlist.start(query, meters);
        leaves.start(query.plan, query.aheadSeconds, shortlist.bound());
        int batch = 2 * query.wanted + 16;
        int tooOldBefore = settlement.screening.tooOld;
        while (leaves.next(shortlist.bound())) {
            if (query.filter.heedsAges()
                    && settlement.survivors.areFewerThan(
                            settlement.screening.tooOld - tooOldBefore, query.filter.lifeMicros)) {
                return searchSurvivors(query, meters);
            }
            Pile pile = cells.pile(leaves.leaf());
            if (pile != null && query.plan[leaves.grid()].topSpeed == 0) {
                if (!takeFirst(pile, query)) {
                    return false;
                }
            } else {
                waitingLeaves.add(leaves.leaf());
                waitingObjects += cells.count(leaves.leaf());
                met[leaves.grid()] += cells.count(leaves.leaf());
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
        shortlist.rank(ranking, meters);
        return true;
    }

    /** Starts again among those alone. The query will be listed in all leaves within its guard at once, so it pays for that now. */
    private boolean searchSurvivors(NearestQuery query, double meters) {
        forgetWaiting();
        shortlist.start(query, meters);
        settlement.survivors.collect(query, slots);
        if (!readWaiting(query)) {
            return false;
        }
        while (leaves.next(shortlist.bound())) {
            settlement.budget.spend(UNREAD_LEAF_NANOS);
        }
        shortlist.rank(ranking, meters);
        return true;
    }

    /** The objects of a pile are equally far, so only those with the lowest ids can be wanted. */
    private boolean takeFirst(Pile pile, NearestQuery query) {
        int taken = 0;
        int mismatches = 0;
        for (int rank = 0; rank < pile.size() && taken < query.wanted; rank++) {
            int slot = pile.get(rank);
            int set = fleet.table.labels(slot);
            settlement.budget.spend(Settlement.OBJECT_NANOS);
            if (query.isExact() || query.filter.accepts(set, fleet.labels)) {
                if (settlement.screening.admits(query, slot)) {
                    slots.add(slot);
                    taken++;
                }
            } else if (++mismatches % 16 == 0 && errands.onMismatches(query, set, 64)) {
                forgetWaiting();
                return false;
            }
        }
        return true;
    }

    private boolean readWaiting(NearestQuery query) {
        cells.collectAll(waitingLeaves, slots);
        settlement.budget.spend((long) Settlement.OBJECT_NANOS * slots.size());
        int mismatches = shortlist.offer(slots.elements(), slots.size());
        forgetWaiting();
        return mismatches == 0 || !errands.onMismatches(query, shortlist.mismatchedSet(), mismatches);
    }

    private void forgetWaiting() {
        waitingLeaves.clear();
        slots.clear();
        waitingObjects = 0;
    }
}
