package io.starling.index.queries;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Grid;
import io.starling.index.cells.Listings;
import io.starling.index.cells.Reshaper;
import io.starling.index.labels.LabelFetcher;
import io.starling.index.labels.LabelTable;
import io.starling.index.matching.Hits;
import io.starling.index.matching.Matcher;
import io.starling.index.matching.Tickets;
import io.starling.index.objects.RegionObjects;
import io.starling.index.selections.GridChooser;
import io.starling.index.selections.GridRoutes;
import io.starling.index.selections.Grids;
import io.starling.index.selections.SelectionTree;
import io.starling.index.selections.WasteAccounts;
import io.starling.index.store.Room;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Keeps each query listed in the right grids, and the grids up to date. */
final class QueryGrids {
    /** One in this many hits that fail a filter is looked into. */
    static final int MISMATCHES_PER_LOOK = 64;

    /** A hit costs as much as this many objects read by a search. */
    private static final int WASTE_PER_HIT = 10;

    /** With fewer inexact plans, most changed objects' tags are never asked for. */
    private static final int QUERIES_PER_INEXACT_ONE = 16;

    /** A listed disc may be this much wider than needed before the query is listed anew. */
    private static final double LOOSEST_DISC = 1.4;

    final Cells cells;
    final WasteAccounts waste;
    final Tickets tickets = new Tickets();
    final Hits nearestHits;
    final Hits areaHits;
    final Alarms alarms;

    private final Settlement settlement;
    private final QueryTable table;
    private final SelectionTree tree;
    private final Listings listings;
    private final Reshaper reshaper;
    private final Grids grids;
    private final GridChooser chooser;
    private final Matcher matcher;
    private final RangeSieve ranges;
    private final PileSieve piles;
    private final LabelFetcher labelFetcher;
    private final Consumer<RegionQuery> refuse;
    private final IntConsumer restart;

    /** The queries to list before the next matching. Some may have ended since. */
    private final IntArrayList unlisted = new IntArrayList();

    /** The queries whose plans are not exact. */
    private int inexact;

    /** Those of them that are so for more than their ranges. */
    private int testingTags;

    private int siftedNearest;
    private int mismatches;
    private boolean wasteful;

    // The round through all queries that follows each new selection.
    private long additionsSeen;
    private long improvedAt;
    private int toImprove;
    private int nextToImprove;

    /**
     * @param refuse gets each live query whose covers find no room
     * @param restart gets the number of each live query whose grids must go
     */
    QueryGrids(Settlement settlement, QueryTable table, Room room, Consumer<RegionQuery> refuse, IntConsumer restart) {
        this.refuse = refuse;
        this.restart = restart;
        nearestHits = new Hits(tickets, room.limitBytes());
        areaHits = new Hits(tickets, room.limitBytes());
        this.settlement = settlement;
        this.table = table;
        RegionObjects fleet = settlement.fleet;
        alarms = new Alarms(table, fleet.table, room);
        cells = new Cells(fleet.ids, table.rows, room);
        listings = new Listings(
                cells, room, (ticket, zone) -> table.at(tickets.row(ticket)).describe(zone));
        reshaper = new Reshaper(cells, fleet.table, listings);
        tree = new SelectionTree(fleet);
        GridRoutes routes = new GridRoutes(tree, fleet.labels);
        grids = new Grids(fleet, cells, reshaper, tree, routes, room);
        chooser = new GridChooser(fleet, tree, grids);
        waste = new WasteAccounts(fleet, tree, grids);
        AreaSieve sieve = new AreaSieve(settlement, tickets);
        labelFetcher = new LabelFetcher(fleet.labels);
        piles = new PileSieve(settlement, cells.covers, tickets);
        ranges = new RangeSieve(settlement, this);
        IntConsumer sift = first -> {
            siftNearest();
            ranges.sift(areaHits, first);
            sieve.sift(areaHits, first);
        };
        matcher = new Matcher(
                fleet, cells, routes, settlement.held, settlement.onlyFields, nearestHits, areaHits, sift, piles);
    }

    /** Whether it has no grid and no selection left. */
    boolean isEmpty() {
        return grids.isEmpty() && tree.size() == 1;
    }

    int grids() {
        return grids.count();
    }

    /** Whether more than a few queries' plans have objects whose tags fail their filters. */
    boolean areInexact() {
        return testingTags > table.subscribers() / QUERIES_PER_INEXACT_ONE;
    }

    boolean hasRoomForCovers(int covers) {
        return covers <= listings.roomFor(0);
    }

    long coverBytes(RegionQuery query) {
        return query.listedMeters == RegionQuery.UNLISTED ? 0 : listings.bytesOf(query.ticket);
    }

    /** Brings the cells to the snapshot, and finds the hits. */
    void matchChanges() {
        boolean newPeriod = waste.onSnapshot(settlement.snapshot);
        grids.keepToShare(newPeriod, this::evictFrom);
        listings.takeIncomplete(ticket -> relist(table.at(tickets.row(ticket))));
        listings.sweep(settlement.snapshot);
        for (int i = 0; i < unlisted.size(); i++) {
            RegionQuery query = table.find(unlisted.getInt(i));
            if (query != null && query.live && query.listedMeters == RegionQuery.UNLISTED) {
                list(query);
            }
        }
        unlisted.clear();
        listings.flush();
        if (!grids.isEmpty()) {
            tickets.fetchFor(2 * settlement.fleet.log.size());
            siftedNearest = 0;
            matcher.matchChanges(table.byRoad > 0);
            piles.sift(nearestHits);
            siftNearest();
            reshaper.reshape();
            if (areInexact() && settlement.fleet.labels.areManySets()) {
                settlement.fleet.log.fetchTags(labelFetcher);
            }
        }
        alarms.ring(settlement.snapshot, nearestHits, areaHits);
        if (newPeriod || grids.isReviewing()) {
            grids.review(settlement.snapshot);
        }
    }

    private void evictFrom(Set<Grid> going) {
        for (int number = 0; number < table.limit(); number++) {
            RegionQuery query = table.find(number);
            if (query != null && Arrays.stream(query.plan).anyMatch(going::contains)) {
                if (query.live) {
                    restart.accept(number);
                }
                release(query);
            }
        }
    }

    /** It comes after each batch of changes, while their values are in the cache. */
    private void siftNearest() {
        ranges.sift(nearestHits, siftedNearest);
        siftedNearest = nearestHits.size();
    }

    /** Gives the query the best plan that there is now. Returns false, and leaves it as it is, if that is not filled yet. */
    boolean replan(RegionQuery query) {
        Grid[] plan = chooser.plan(query.filter, query.aheadSeconds, query.plan, settlement.snapshot);
        if (plan == query.plan) {
            return true;
        }
        for (Grid grid : plan) {
            if (!grids.fill(grid, settlement.budget)) {
                return false;
            }
        }
        relist(query);
        setPlan(query, plan, chooser.wasExact());
        return true;
    }

    /** Notes a hit by an object that fails the query's filter. */
    void onMismatch(int row, int set) {
        if (set != LabelTable.ABSENT && isTimeToLook(1)) {
            lookInto(row, set);
        }
    }

    /** Counts one such hit, or none. */
    boolean isTimeToLook(int hits) {
        mismatches += hits;
        return mismatches == MISMATCHES_PER_LOOK;
    }

    void lookInto(int row, int set) {
        mismatches = 0;
        if (set != LabelTable.ABSENT) {
            RegionQuery query = table.at(row);
            waste.onMismatches(query.plan, query.filter, set, MISMATCHES_PER_LOOK * WASTE_PER_HIT);
            wasteful = true;
        }
    }

    /** Looks for a better plan, if the turn had mismatches. All its hits must have been judged under the old one. */
    void afterTurn(int row) {
        if (wasteful) {
            wasteful = false;
            improve(table.at(row));
        }
    }

    /**
     * Does the same for the next few queries in turn, once all hits have been judged. A query that nothing ever hits
     * would otherwise keep a wide grid alive that all others have left.
     */
    void improveSome() {
        long micros = Math.min(WasteAccounts.PERIOD_MICROS, settlement.snapshot - improvedAt);
        long due = micros * table.limit() / WasteAccounts.PERIOD_MICROS;
        improvedAt = due > 0 ? settlement.snapshot : improvedAt;
        if (tree.additions() != additionsSeen) {
            additionsSeen = tree.additions();
            toImprove = table.limit();
        }
        for (; due > 0 && toImprove > 0 && inexact > 0 && !settlement.budget.isSpent(); due--, toImprove--) {
            nextToImprove = (nextToImprove + 1) % table.limit();
            RegionQuery query = table.find(nextToImprove);
            if (query != null && !query.isExact()) {
                improve(query);
            }
        }
    }

    void improve(RegionQuery query) {
        if (query.live
                && !query.isGathering()
                && !table.rows.is(query.row, QueryRows.LEAVING)
                && !settlement.budget.isSpent()) {
            replan(query);
        }
    }

    /** Whether the disc under which it is listed no longer fits its guard. */
    boolean misfits(NearestQuery query, boolean tightly) {
        double meters = query.reachMeters();
        boolean shifted = query.listedMeters != RegionQuery.UNLISTED && query.listedPlace != query.place();
        double shift = shifted ? query.metersTo(query.listedPlace) + Ranking.ROUNDING_METERS : 0;
        return meters + shift > query.listedMeters || meters * (tightly ? 1 : LOOSEST_DISC) < query.listedMeters;
    }

    /** Lists it afresh before the next matching, if it is live then. */
    void relist(RegionQuery query) {
        unlist(query);
        unlisted.add(query.number);
    }

    void unlist(RegionQuery query) {
        if (query.listedMeters != RegionQuery.UNLISTED) {
            listings.cancel(query.ticket);
            tickets.cancel(query.ticket);
            ranges.remove(query.ticket);
            query.listedMeters = RegionQuery.UNLISTED;
        }
    }

    void release(RegionQuery query) {
        unlist(query);
        setPlan(query, RegionQuery.NO_PLAN, true);
    }

    private void list(RegionQuery query) {
        int ticket = listings.newTicket();
        query.ticket = ticket;
        query.listedPlace = query instanceof NearestQuery ? table.ranking.centre(query.row) : query.place();
        query.listedMeters = query.reachMeters();
        tickets.accept(ticket, query.row);
        if (query.filter.hasRanges) {
            ranges.add(ticket, query.filter, !query.testsTags);
        }
        if (!listings.list(ticket, query.plan)) {
            refuse.accept(query);
        }
    }

    private void setPlan(RegionQuery query, Grid[] plan, boolean exact) {
        inexact += (exact ? 0 : 1) - (query.isExact() ? 0 : 1);
        table.rows.set(query.row, QueryRows.EXACT, exact);
        testingTags -= query.testsTags ? 1 : 0;
        query.testsTags = !exact && !(query.filter.hasRanges && tree.settleTags(plan, query.filter));
        testingTags += query.testsTags ? 1 : 0;
        for (Grid grid : query.plan) {
            grid.users--;
        }
        for (Grid grid : plan) {
            grid.users++;
        }
        query.plan = plan;
    }
}
