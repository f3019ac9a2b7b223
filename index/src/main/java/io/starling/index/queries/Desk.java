package io.starling.index.queries;

import io.starling.index.results.PartialSink;
import java.util.function.Consumer;

/**
 * What one thread needs to give queries their turns and their first results. It changes only the query at hand and its
 * row, and leaves all else to its {@link Errands}. So several desks can work in one region at once.
 */
final class Desk {
    final Settlement settlement;
    final Errands errands;
    final Turns turns;
    final NearestStart nearest;
    final AreaSearch areaSearch;

    private final CatchUp catchUp;

    Desk(Settlement settlement, QueryGrids plans, Consumer<RegionQuery> putOff) {
        this.settlement = settlement;
        errands = new Errands(settlement, plans, putOff);
        var search = new NearestSearch(settlement, plans.cells, errands);
        var areas = new AreaUpkeep(settlement, errands);
        turns = new Turns(settlement, plans, errands, new NearestUpkeep(settlement, errands, search), areas);
        nearest = new NearestStart(settlement, errands, search);
        areaSearch = new AreaSearch(settlement, plans, errands, areas);
        catchUp = new CatchUp(settlement, areaSearch, areas);
    }

    /** Finds and writes the first result of a query that has its plan, and notes what came of it. */
    void answer(Start start) {
        if (start.query instanceof NearestQuery query) {
            start.outcome = answer(query);
            return;
        }
        var query = (AreaQuery) start.query;
        query.since = AreaQuery.NO_SNAPSHOT;
        start.outcome = start.past != null && catchUp.send(query, start.past)
                ? Start.Outcome.STARTED
                : areaSearch.start(query, start.othersWait);
    }

    private Start.Outcome answer(NearestQuery query) {
        if (nearest.start(query)) {
            return Start.Outcome.STARTED;
        }
        if (query.road != null && query.road.lacksRoom()) {
            query.road.forget();
            return Start.Outcome.NO_ROOM;
        }
        return Start.Outcome.UNFILLED;
    }

    /** Ends a step of a first result, in which encoding and polygons count against the budget too. */
    void endStep(RegionQuery query, long workedBefore, long budgetBefore, PartialSink sink) {
        settlement.budget.spend(settlement.workedNanos() - workedBefore);
        errands.charge(query.row, budgetBefore - settlement.budget.nanosLeft());
        settlement.writer.flushIfFull(sink);
    }

    /** Lets go of buffers that large results have grown. */
    void trim() {
        settlement.writer.trim();
        areaSearch.trim();
        catchUp.trim();
    }
}
