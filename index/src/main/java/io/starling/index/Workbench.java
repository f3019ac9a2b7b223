package io.starling.index;

import io.starling.model.geo.Projection;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The tools and scratch space that a region's queries share while they take their turns in a settle. */
final class Workbench {
    /** In objects judged, which take about 25 ns each. */
    private static final int GATHERING_BUDGET = 80_000;

    // What it costs to encode a member and to walk the grids, in objects judged.
    static final int MEMBER_COST = 5;
    static final int SEARCH_COST = 200;

    final Fleet fleet;
    final Hits hits = new Hits();
    final ChangeWriter writer;
    final NearestSearch nearestSearch;
    final AreaSearch areaSearch;
    final Projection projection = new Projection();

    /** The members that have dropped out of the candidates of the nearest query whose turn it is. */
    final IntArrayList dropped = new IntArrayList();

    /** What is left in this settle for first results that are found at once, and for those gathered in pieces. */
    int searchBudget;

    int scanBudget;
    long nanosLeft;

    Workbench(Fleet fleet) {
        this.fleet = fleet;
        writer = new ChangeWriter(fleet);
        nearestSearch = new NearestSearch(fleet);
        areaSearch = new AreaSearch(fleet);
    }

    void renewBudgets(long nanos) {
        nanosLeft = Math.max(1, nanos);
        searchBudget = GATHERING_BUDGET;
        scanBudget = GATHERING_BUDGET;
    }
}
