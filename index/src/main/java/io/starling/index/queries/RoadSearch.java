package io.starling.index.queries;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Centre;
import io.starling.index.cells.NearestLeaves;
import io.starling.index.objects.Motion;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.Prefetch;
import io.starling.roads.Metric;
import io.starling.roads.Snap;
import io.starling.roads.Spans;
import io.starling.roads.Tree;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Finds the objects that are nearest to a query's centre by road. It takes the tree's rings in turn, and reads the leaves within
 * each one's radius, until a ring holds k matches. The tree grows only while there is a match that it may come to reach.
 */
final class RoadSearch {
    // The prices of work, in nanoseconds.
    private static final int ARC_NANOS = 200;
    private static final int SNAP_NANOS = 1_000;
    private static final int COST_NANOS = 50;

    /** A tree grows by so many arcs between two looks at the budget. */
    private static final int ARCS_PER_STEP = RoadRuler.USUAL_ARCS;

    private static final long UNSNAPPED = Snap.NONE - 1;
    private static final int UNFINISHED = -1;
    private static final int KEPT = 1 << 10;

    private final Settlement settlement;
    private final RegionObjects fleet;
    private final Cells cells;
    private final Errands errands;
    private final Ranking ranking;
    private final NearestLeaves leaves;
    private final IntArrayList read = new IntArrayList(0);

    // The matches that have been read, may be on the roads, and lie in no ring so far.
    private final IntArrayList slots = new IntArrayList(0);
    private final LongArrayList snaps = new LongArrayList(0);
    private final FloatArrayList meters = new FloatArrayList(0);

    private boolean hasBetterPlan;
    private int lastSlot;
    private long lastSnap;

    RoadSearch(Settlement settlement, Cells cells, Errands errands) {
        this.settlement = settlement;
        this.cells = cells;
        this.errands = errands;
        fleet = settlement.fleet;
        ranking = settlement.ranking;
        leaves = new NearestLeaves(cells, settlement.effort);
    }

    /** Replaces the candidates of a query that has a plan. If it returns false it must be run again, and the tree stays. */
    boolean run(NearestQuery query, RoadRuler ruler) {
        settlement.budget.spend(Settlement.SEARCH_NANOS);
        ranking.aim(query);
        hasBetterPlan = false;
        lastSlot = Ranking.NONE;
        leaves.confine(query.area);
        leaves.centre.moveTo(query.lonE7, query.latE7, query.cosLat);
        leaves.start(query.plan, 0, Centre.chord(query.limitMeters));
        ruler.radiusMeters = query.limitMeters;
        ruler.coversLimit = query.limitMeters <= Spans.LEAST;
        RoadTools tools = ranking.tools(ruler.metric);
        int rings = takeRings(query, ruler, tools);
        ruler.rest(tools, Math.max(0, rings));
        ruler.fellShort = false;
        slots.clear();
        snaps.clear();
        meters.clear();
        meters.trim(KEPT);
        slots.trim(KEPT);
        snaps.trim(KEPT);
        read.clear();
        read.trim(KEPT);
        return rings != UNFINISHED && !hasBetterPlan;
    }

    /** Returns how many, or {@link #UNFINISHED}. */
    private int takeRings(NearestQuery query, RoadRuler ruler, RoadTools tools) {
        boolean wasLarge = ruler.isLarge();
        int steps = 0;
        int ring = 0;
        for (; hasMatchLeft(query, ruler); ring++) {
            Tree tree = ruler.plant(tools);
            while (tree.rings() <= ring) {
                // One that has just become large must take its place among the others.
                boolean yields = wasLarge ? steps >= 4 * ARCS_PER_STEP && settlement.budget.isSpent() : ruler.isLarge();
                if (yields || ruler.lacksRoom()) {
                    return UNFINISHED;
                }
                tree = ruler.unshare(tree);
                int arcs = tree.grow(ARCS_PER_STEP);
                steps += arcs;
                settlement.budget.spend((long) ARC_NANOS * arcs);
            }
            double span = tree.span(tree.bound(ring));
            rank(query, ruler, tree, ring, span, 0);
            for (int before = slots.size();
                    leaves.mayHaveMoreWithin(Centre.chord(Math.min(span, ranking.reachMeters(query.row))))
                            && readLeaf(query);
                    before = slots.size()) {
                rank(query, ruler, tree, ring, span, before);
            }
            boolean last = tree.bound(ring) == ruler.metric.most;
            // Spare candidates save later searches, but are not worth a large tree.
            int enough = ruler.isLarge() ? query.k : query.wanted;
            if (ranking.size(query.row) >= enough || span >= query.limitMeters || last) {
                if (ranking.guard(query.row) == Ranking.SEES_ALL && !last) {
                    ranking.setKnownMeters(query.row, span);
                }
                ruler.radiusMeters = span;
                ruler.coversLimit = span >= query.limitMeters || last;
                return ring + 1;
            }
        }
        return ring;
    }

    /** If not, the candidates are all that there are within the query's limit. */
    private boolean hasMatchLeft(NearestQuery query, RoadRuler ruler) {
        while (!hasBetterPlan && query.limitMeters > Spans.LEAST && (!slots.isEmpty() || readLeaf(query))) {
            if (!slots.isEmpty()) {
                long snap = snaps.popLong();
                snap = snap == UNSNAPPED ? snap(slots.topInt(), ruler) : snap;
                if (snap != Snap.NONE) {
                    snaps.add(snap);
                    return true;
                }
                slots.popInt();
                meters.popFloat();
            }
        }
        return false;
    }

    /** Returns false if none is left, or the query can now have a better plan. */
    private boolean readLeaf(NearestQuery query) {
        if (hasBetterPlan || !leaves.next(Centre.chord(query.limitMeters))) {
            return false;
        }
        read.clear();
        cells.collect(leaves.leaf(), read);
        fleet.table.fetchPlaces(read.elements(), read.size());
        settlement.budget.spend((long) Settlement.OBJECT_NANOS * read.size());
        int mismatches = 0;
        int mismatchedSet = 0;
        for (int i = 0; i < read.size(); i++) {
            int slot = read.getInt(i);
            int set = fleet.table.labels(slot);
            if (!query.isExact() && !query.filter.accepts(set, fleet.labels)) {
                mismatches++;
                mismatchedSet = set;
            } else if (settlement.screening.admits(query, slot)) {
                slots.add(slot);
                snaps.add(UNSNAPPED);
                meters.add(Math.nextDown(
                        (float) RoadTools.leastMeters(query.place(), query.cosLat, fleet.table.place(slot))));
            }
        }
        hasBetterPlan = mismatches > 0 && errands.onMismatches(query, mismatchedSet, mismatches);
        return !hasBetterPlan;
    }

    /** Offers the ranking those from this position on that lie in the ring. No object beyond its span needs a snap yet. */
    private void rank(NearestQuery query, RoadRuler ruler, Tree tree, int ring, double span, int from) {
        settlement.budget.spend((long) COST_NANOS * (slots.size() - from));
        double near = Math.min(span, ranking.reachMeters(query.row));
        long fetched = 0;
        for (int i = from; i < slots.size(); i++) {
            if (snaps.getLong(i) == UNSNAPPED && meters.getFloat(i) <= near) {
                fetched += ruler.users.snaps.fetch(slots.getInt(i));
            }
        }
        for (int i = from; i < slots.size(); i++) {
            if (snaps.getLong(i) == UNSNAPPED && meters.getFloat(i) <= near) {
                fetched += ruler.users.snaps.fetchRoad(slots.getInt(i), ruler.metric.map);
            }
        }
        Prefetch.keep(fetched);
        int left = from;
        for (int i = from; i < slots.size(); i++) {
            int slot = slots.getInt(i);
            long snap = snaps.getLong(i);
            if (meters.getFloat(i) > ranking.reachMeters(query.row)) {
                continue;
            }
            snap = snap == UNSNAPPED && meters.getFloat(i) <= span ? snap(slot, ruler) : snap;
            if (snap == Snap.NONE) {
                continue;
            }
            int cost = snap == UNSNAPPED ? Metric.FAR : tree.cost(snap);
            if (cost > tree.bound(ring)) {
                slots.set(left, slot);
                meters.set(left, meters.getFloat(i));
                snaps.set(left++, snap);
            } else if (!query.hasOverlappingGrids() || ranking.find(query.row, slot) == Ranking.NONE) {
                ranking.offer(
                        query.row,
                        slot,
                        ranking.checked(query.row, fleet.table.place(slot), tree.span(cost)),
                        query.wanted);
            }
        }
        slots.size(left);
        snaps.size(left);
        meters.size(left);
    }

    /** The objects of a pile mostly have one snap. */
    private long snap(int slot, RoadRuler ruler) {
        if (lastSlot == Ranking.NONE
                || fleet.table.place(lastSlot) != fleet.table.place(slot)
                || !Motion.areAlike(fleet.table.motion(lastSlot), fleet.table.motion(slot))) {
            settlement.budget.spend(SNAP_NANOS);
            lastSlot = slot;
            lastSnap = ranking.tools(ruler.metric)
                    .snap(ruler.users, slot, fleet.table.place(slot), fleet.table.motion(slot));
        }
        return lastSnap;
    }
}
