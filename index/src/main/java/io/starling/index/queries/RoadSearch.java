package io.starling.index.queries;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Centre;
import io.starling.index.cells.NearestLeaves;
import io.starling.index.objects.Motion;
import io.starling.index.objects.RegionObjects;
import io.starling.roads.Snap;
import io.starling.roads.Tree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Finds the objects that are nearest to a query's centre by road. It takes the tree's rings in turn, and reads the leaves within
 * each one's radius, until a ring holds k matches. The tree grows only while there is a match that it may come to reach.
 */
final class RoadSearch {
    // The prices of work, in nanoseconds.
    private static final int ARC_NANOS = 200;
    private static final int SNAP_NANOS = 500;
    private static final int COST_NANOS = 50;

    /** A tree grows by so many arcs between two looks at the budget. */
    private static final int ARCS_PER_STEP = RoadRuler.USUAL_ARCS;

    private static final int KEPT = 1 << 10;

    private final Settlement settlement;
    private final RegionObjects fleet;
    private final Cells cells;
    private final Errands errands;
    private final Ranking ranking;
    private final NearestLeaves leaves;
    private final IntArrayList read = new IntArrayList(0);

    // The matches that have been read, are on the roads, and lie in no ring so far.
    private final IntArrayList slots = new IntArrayList(0);
    private final LongArrayList snaps = new LongArrayList(0);

    private boolean hasBetterPlan;

    RoadSearch(Settlement settlement, Cells cells, Errands errands) {
        this.settlement = settlement;
        this.cells = cells;
        this.errands = errands;
        fleet = settlement.fleet;
        ranking = settlement.ranking;
        leaves = new NearestLeaves(cells);
    }

    /** Replaces the candidates of a query that has a plan. If it returns false it must be run again, and the tree stays. */
    boolean run(NearestQuery query, RoadRuler ruler) {
        settlement.budget.spend(Settlement.SEARCH_NANOS);
        ranking.aim(query);
        hasBetterPlan = false;
        leaves.centre.moveTo(query.lonE7, query.latE7, query.cosLat);
        leaves.start(query.plan, 0, Centre.chord(query.limitMeters));
        ruler.radiusMeters = query.limitMeters;
        boolean found = takeRings(query, ruler);
        ruler.fellShort = false;
        slots.clear();
        snaps.clear();
        slots.trim(KEPT);
        snaps.trim(KEPT);
        read.clear();
        read.trim(KEPT);
        return found && !hasBetterPlan;
    }

    private boolean takeRings(NearestQuery query, RoadRuler ruler) {
        boolean wasLarge = ruler.isLarge();
        int steps = 0;
        for (int ring = 0; hasMatchLeft(query, ruler); ring++) {
            Tree tree = ruler.tree();
            while (tree.rings() <= ring) {
                // One that has just become large must take its place among the others.
                boolean yields = wasLarge ? steps >= 4 * ARCS_PER_STEP && settlement.budget.isSpent() : ruler.isLarge();
                if (yields || ruler.lacksRoom()) {
                    return false;
                }
                int arcs = ruler.grow(ARCS_PER_STEP);
                steps += arcs;
                settlement.budget.spend((long) ARC_NANOS * arcs);
            }
            double radius = Centre.chord(tree.radiusMeters(ring));
            while (leaves.mayHaveMoreWithin(radius) && readLeaf(query, ruler)) {}
            rank(query, ruler, tree.bound(ring));
            double span = ruler.metric.span(tree.bound(ring));
            // Spare candidates save later searches, but are not worth a large tree.
            int enough = ruler.isLarge() ? query.k : query.wanted;
            if (ranking.size(query.row) >= enough || span >= query.limitMeters) {
                if (ranking.guard(query.row) == Ranking.SEES_ALL) {
                    ranking.setKnownMeters(query.row, span);
                }
                ruler.radiusMeters = tree.radiusMeters(ring);
                break;
            }
        }
        return true;
    }

    /** If not, the candidates are all that there are within the query's limit. */
    private boolean hasMatchLeft(NearestQuery query, RoadRuler ruler) {
        while (slots.isEmpty() && query.limitMeters >= ruler.metric.span(0) && readLeaf(query, ruler)) {}
        return !slots.isEmpty() && !hasBetterPlan;
    }

    /** Returns false if none is left, or the query can now have a better plan. */
    private boolean readLeaf(NearestQuery query, RoadRuler ruler) {
        if (hasBetterPlan || !leaves.next(Centre.chord(query.limitMeters))) {
            return false;
        }
        read.clear();
        cells.collect(leaves.leaf(), read);
        settlement.budget.spend((long) Settlement.OBJECT_NANOS * read.size());
        int mismatches = 0;
        int mismatchedSet = 0;
        for (int i = 0; i < read.size(); i++) {
            int slot = read.getInt(i);
            int set = fleet.table.labels(slot);
            if (!query.isExact() && !query.filter.accepts(set, fleet.labels)) {
                mismatches++;
                mismatchedSet = set;
            } else if (!query.excludes(slot, fleet.ids)) {
                keep(slot, ruler);
            }
        }
        hasBetterPlan = mismatches > 0 && errands.onMismatches(query, mismatchedSet, mismatches);
        return !hasBetterPlan;
    }

    /** The objects of a pile mostly have one snap. */
    private void keep(int slot, RoadRuler ruler) {
        long place = fleet.table.place(slot);
        long motion = fleet.table.motion(slot);
        boolean alike = !slots.isEmpty()
                && fleet.table.place(slots.topInt()) == place
                && Motion.areAlike(fleet.table.motion(slots.topInt()), motion);
        long snap = alike ? snaps.topLong() : ruler.snap(place, motion);
        settlement.budget.spend(alike ? 0 : SNAP_NANOS);
        if (snap != Snap.NONE) {
            slots.add(slot);
            snaps.add(snap);
        }
    }

    /** Offers the ranking those that cost at most the bound. */
    private void rank(NearestQuery query, RoadRuler ruler, int bound) {
        settlement.budget.spend((long) COST_NANOS * slots.size());
        int left = 0;
        for (int i = 0; i < slots.size(); i++) {
            int slot = slots.getInt(i);
            int cost = ruler.tree().cost(snaps.getLong(i));
            if (cost > bound) {
                slots.set(left, slot);
                snaps.set(left++, snaps.getLong(i));
            } else if (!query.hasOverlappingGrids() || ranking.find(query.row, slot) == Ranking.NONE) {
                ranking.offer(query.row, slot, ruler.metric.span(cost), query.wanted);
            }
        }
        slots.size(left);
        snaps.size(left);
    }
}
