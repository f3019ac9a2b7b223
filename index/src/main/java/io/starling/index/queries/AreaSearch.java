package io.starling.index.queries;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Cover;
import io.starling.index.cells.Grid;
import io.starling.index.cells.ZoneWalk;
import io.starling.index.labels.LabelFetcher;
import io.starling.index.objects.ObjectTable;
import io.starling.index.objects.RegionObjects;
import io.starling.index.queries.AreaQuery.Unjudged;
import io.starling.index.queries.Start.Outcome;
import io.starling.index.store.Bits;
import io.starling.index.store.Prefetch;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Finds the first result of a circle or area. It notes the objects in the leaves under it, and judges them: at once if
 * they are few, and else a piece at a time, each object as it is by then.
 */
final class AreaSearch {
    static final int PIECE_MEMBERS = 8_000;

    private static final int PIECE_OBJECTS = 4 * PIECE_MEMBERS;
    private static final int BATCH = 256;
    private static final int LEAF_NANOS = 150;

    /** About as many as hold a piece. */
    private static final int WIDE_LEAVES = 400;

    private final Settlement settlement;
    private final RegionObjects fleet;
    private final LabelFetcher labelFetcher;
    private final QueryGrids plans;
    private final Errands errands;
    private final Cells cells;
    private final AreaUpkeep upkeep;
    private final ZoneWalk walk;
    private final Bits seen = new Bits();

    // The objects that are known to be inside during this step, and the others.
    private final IntArrayList inside = new IntArrayList();
    private final IntArrayList doubtful = new IntArrayList();
    private final IntArrayList leaves = new IntArrayList();

    /** By grid of the plan, the objects in its leaves. */
    private final IntArrayList met = new IntArrayList();

    private long mostEffortNanos;

    /** That of the query's cover. */
    private long shape;

    AreaSearch(Settlement settlement, QueryGrids plans, Errands errands, AreaUpkeep upkeep) {
        this.settlement = settlement;
        this.plans = plans;
        this.errands = errands;
        this.upkeep = upkeep;
        fleet = settlement.fleet;
        labelFetcher = new LabelFetcher(fleet.labels);
        cells = plans.cells;
        walk = new ZoneWalk(cells, settlement.effort);
    }

    /** Sends the result, or its first piece, unless it returns why not. */
    Outcome start(AreaQuery query, boolean othersWait) {
        findLeaves(query, othersWait ? WIDE_LEAVES : Integer.MAX_VALUE);
        boolean wide = walk.isOverfull();
        if (wide || !plans.hasRoomForCovers(walk.size())) {
            walk.clear();
            return wide ? Outcome.WIDE : Outcome.NO_ROOM;
        }
        collectFromLeaves();
        int objects = inside.size() + doubtful.size();
        query.addMembers(-query.members());
        settlement.writer.reset();
        beginStep(query);
        if (objects <= PIECE_MEMBERS) {
            if (query.hasOverlappingGrids()) {
                dropRepeats();
            }
            judgeAll(query);
            for (int i = 0; i < query.plan.length; i++) {
                errands.onDrift(query.plan[i], query.aheadSeconds, met.getInt(i), query.members());
            }
        }
        if (inside.isEmpty() && doubtful.isEmpty()) {
            finish(query);
            return Outcome.STARTED;
        }
        Unjudged unjudged = new Unjudged();
        inside.forEach((int slot) -> unjudged.slots.add(slot));
        doubtful.forEach((int slot) -> unjudged.slots.add(slot));
        query.setUnjudged(unjudged);
        gather(query, unjudged);
        return Outcome.STARTED;
    }

    void gatherPiece(AreaQuery query, Unjudged unjudged) {
        beginStep(query);
        gather(query, unjudged);
    }

    /** Fills the list with every object that may be a member, some perhaps twice. */
    void collectNear(AreaQuery query, IntArrayList into) {
        findLeaves(query, Integer.MAX_VALUE);
        collectFromLeaves();
        into.clear();
        into.addAll(inside);
        into.addAll(doubtful);
    }

    /** Lets go of lists that a large area has grown. */
    void trim() {
        inside.clear();
        inside.trim(PIECE_MEMBERS);
        doubtful.clear();
        doubtful.trim(PIECE_MEMBERS);
    }

    private void beginStep(AreaQuery query) {
        mostEffortNanos = settlement.effort.nanos() + Settlement.STEP_NANOS;
        query.describe(walk.zone);
        walk.zone.ignoresMoves = true;
        shape = walk.zone.shape(0);
    }

    private boolean hasTime() {
        return settlement.effort.nanos() < mostEffortNanos;
    }

    private boolean hasRoom() {
        return settlement.writer.bytes() < settlement.pieceBytes;
    }

    private void gather(AreaQuery query, Unjudged unjudged) {
        int slot = unjudged.slots.next(0);
        for (int judged = 0; slot != Bits.NONE && judged < PIECE_OBJECTS && hasRoom() && hasTime(); judged += BATCH) {
            inside.clear();
            doubtful.clear();
            for (int i = 0; i < BATCH && slot != Bits.NONE; i++, slot = unjudged.slots.next(slot)) {
                unjudged.slots.remove(slot);
                doubtful.add(slot);
            }
            judgeAll(query);
            doubtful.forEach((int left) -> unjudged.slots.add(left));
        }
        if (unjudged.slots.next(0) == Bits.NONE) {
            finish(query);
            return;
        }
        unjudged.paused = !query.isCountOnly();
        settlement.writer.unfinished(unjudged.paused);
        settlement.send(query.row, query.members(), 0);
    }

    private void finish(AreaQuery query) {
        query.setUnjudged(null);
        settlement.send(query.row, query.members(), 0);
    }

    private void findLeaves(AreaQuery query, int most) {
        walk.allow(most);
        query.describe(walk.zone);
        met.clear();
        for (Grid grid : query.plan) {
            int row = walk.size();
            int objects = 0;
            for (walk.walk(grid); row < walk.size(); row++) {
                objects += cells.count(walk.leaf(row));
            }
            met.add(objects);
        }
        settlement.budget.spend(Settlement.SEARCH_NANOS + (long) LEAF_NANOS * walk.size());
    }

    private void collectFromLeaves() {
        collect(true, inside);
        collect(false, doubtful);
        settlement.budget.spend(3L * (inside.size() + doubtful.size()));
        walk.clear();
    }

    private void collect(boolean ofInnerLeaves, IntArrayList into) {
        leaves.clear();
        for (int row = 0; row < walk.size(); row++) {
            if (walk.isInside(row) == ofInnerLeaves) {
                leaves.add(walk.leaf(row));
            }
        }
        into.clear();
        cells.collectAll(leaves, into);
    }

    /** An object can be in several grids of a plan. */
    private void dropRepeats() {
        inside.removeIf(slot -> !seen.add(slot));
        doubtful.removeIf(slot -> !seen.add(slot));
        inside.forEach((int slot) -> seen.remove(slot));
        doubtful.forEach((int slot) -> seen.remove(slot));
    }

    /** Takes the objects out of the two lists as it judges them. It leaves some if the piece is full or its time is up. */
    private void judgeAll(AreaQuery query) {
        settlement.budget.spend((long) Settlement.OBJECT_NANOS * (inside.size() + 2L * doubtful.size()));
        while (!inside.isEmpty() && hasRoom()) {
            judgeLast(query, inside, true);
        }
        while (!doubtful.isEmpty() && hasRoom() && hasTime()) {
            judgeLast(query, doubtful, false);
        }
    }

    private void judgeLast(AreaQuery query, IntArrayList objects, boolean areInside) {
        int[] slots = objects.elements();
        int to = objects.size();
        int from = Math.max(0, to - BATCH);
        ObjectTable table = fleet.table;
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += table.place(slots[i]) + table.motion(slots[i]);
        }
        Prefetch.keep(sum);
        // An object may have changed while it waited to be judged.
        boolean allMatch = query.isExact() && !query.isGathering();
        if (!allMatch && fleet.labels.areMany()) {
            for (int i = from; i < to; i++) {
                labelFetcher.add(table.labels(slots[i]));
            }
            labelFetcher.fetch();
        }
        int mismatches = 0;
        int mismatchedSet = 0;
        while (objects.size() > from && hasRoom() && (areInside || hasTime())) {
            int slot = objects.popInt();
            long place = table.place(slot);
            long reach =
                    query.aheadSeconds > 0 ? 0 : Cover.reach(Cover.point(query.place()), shape, Cover.point(place));
            if (reach >= Cover.rim(shape) || !table.isPresent(slot)) {
                continue;
            }
            if (!allMatch && !query.filter.accepts(table.labels(slot), fleet.labels)) {
                mismatches++;
                mismatchedSet = table.labels(slot);
            } else if ((areInside
                            || (query.aheadSeconds == 0 && reach < Cover.core(shape))
                            || query.contains(place, table.motion(slot), settlement.projection, settlement.effort))
                    && query.admits(slot, fleet)) {
                upkeep.enter(query, slot, place, table.motion(slot));
            }
        }
        if (mismatches > 0) {
            errands.onMismatches(query, mismatchedSet, mismatches);
        }
    }
}
