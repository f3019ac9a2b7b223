package io.starling.index.queries;

import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.index.labels.Filters;
import io.starling.index.labels.LabelFilter;
import io.starling.index.matching.Hits;
import io.starling.index.objects.Fleet;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Prefetch;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Polygons;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts and ends a region's standing queries, and orders their work in a settle. */
public final class StandingQueries {
    /** This many queries are fetched into the cache together, ahead of their turns. */
    private static final int BATCH = 128;

    public final QueryTable table = new QueryTable();

    private final Fleet fleet;
    private final Filters filters;
    private final Settling settling;
    private final Plans plans;
    private final NearestUpkeep nearest;
    private final AreaUpkeep areas;
    private final AreaSearch areaSearch;
    private final CatchUp catchUp;

    // The queries that wait for a search, and those that have more to gather, each in the order of their turns.
    private final IntLinkedOpenHashSet waiting = new IntLinkedOpenHashSet(0);
    private final IntLinkedOpenHashSet gathering = new IntLinkedOpenHashSet(0);

    /** Those that have had their piece in this settle. */
    private final IntArrayList handled = new IntArrayList();

    private int guests;

    public StandingQueries(Fleet fleet) {
        this.fleet = fleet;
        filters = new Filters(fleet.labels);
        settling = new Settling(fleet, table);
        plans = new Plans(settling, table);
        nearest = new NearestUpkeep(settling, plans);
        areas = new AreaUpkeep(settling, plans);
        areaSearch = new AreaSearch(settling, plans, areas);
        catchUp = new CatchUp(settling, areaSearch, areas);
    }

    /** Whether it has no queries, and nothing left that it had made for any. */
    public boolean isIdle() {
        return table.subscribers() == 0 && plans.isEmpty();
    }

    public boolean hasWork() {
        return !waiting.isEmpty() || !gathering.isEmpty();
    }

    /** Counts the subscribers whose query is centred outside the region. */
    public int guests() {
        return guests;
    }

    public boolean isGuest(StandingQuery query) {
        return !fleet.box.contains(query.lonE7, query.latE7);
    }

    /** The polygons are null for a nearest query or a circle. */
    public int watch(Query source, @Nullable Polygons polygons, double reachMeters, boolean moves, long tag) {
        LabelFilter filter = filters.acquire(source.getFilter());
        StandingQuery query = polygons == null && source.hasNearest()
                ? nearestQuery(source, filter, reachMeters)
                : new AreaQuery(source, polygons, filter, moves);
        table.add(query);
        int handle = table.newHandle();
        subscribe(query, handle, tag);
        return handle;
    }

    public void move(int handle, int lonE7, int latE7, double reachMeters, long tag) {
        NearestQuery query = (NearestQuery) table.of(handle);
        guests -= isGuest(query) ? 1 : 0;
        if (query.followers == null) {
            stop(query);
        } else {
            table.unsubscribe(query, handle);
            query = new NearestQuery(filters.retain(query.filter), query.aheadSeconds, null, query.k, query.maxMeters);
            table.add(query);
        }
        query.aim(lonE7, latE7, reachMeters);
        subscribe(query, handle, tag);
    }

    public void unwatch(int handle) {
        StandingQuery query = table.of(handle);
        guests -= isGuest(query) ? 1 : 0;
        if (query.followers == null) {
            remove(query);
        } else {
            table.unsubscribe(query, handle);
        }
        table.freeHandle(handle);
    }

    public void countOnly(int handle) {
        ((AreaQuery) table.of(handle)).countOnly = true;
    }

    public void startFrom(int handle, long snapshot) {
        ((AreaQuery) table.of(handle)).since = snapshot;
    }

    public void gatherMore(int handle) {
        if (table.of(handle) instanceof AreaQuery area && area.unjudged != null) {
            area.unjudged.paused = false;
            gathering.add(area.number);
        }
    }

    /** Live queries may spend the first budget on searching again, and those that wait may spend the second. */
    public void settle(long snapshot, long upkeepNanos, long startingNanos, PartialSink sink) {
        settling.begin(snapshot);
        plans.matchChanges();
        settling.budget.renew(upkeepNanos);
        followChanges(plans.areaHits, sink);
        followChanges(plans.nearestHits, sink);
        settling.log.close();
        settling.log.clear();
        settling.budget.renew(startingNanos);
        startWaiting(sink);
        gatherPieces(sink);
        settling.writer.flush(sink);
        if (!hasWork()) {
            catchUp.dropForgotten();
            settling.writer.trim();
            areaSearch.trim();
        }
    }

    private void followChanges(Hits hits, PartialSink sink) {
        for (int from = 0; from < hits.awakeCount(); from += BATCH) {
            int to = Math.min(hits.awakeCount(), from + BATCH);
            fetch(hits, from, to);
            for (int i = from; i < to; i++) {
                follow(plans.listedAs(hits.awake(i)), hits);
                settling.writer.flushIfFull(sink);
            }
        }
        hits.clear();
    }

    /** Each pass follows one reference. With more in one loop, the processor has too few misses in flight. */
    private void fetch(Hits hits, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += plans.listedAs(hits.awake(i)).touch();
        }
        for (int i = from; i < to; i++) {
            long[] words = plans.listedAs(hits.awake(i)).words;
            // A branch, unlike an index computed from the length, lets these reads start before the length has come.
            sum += words.length > 22 ? words[6] + words[14] + words[22] : words[Math.min(words.length - 1, 6)];
        }
        for (int i = from; i < to && filters.areMany(); i++) {
            sum += plans.listedAs(hits.awake(i)).filter.hash;
        }
        for (int i = from; i < to && filters.areMany(); i++) {
            LabelFilter filter = plans.listedAs(hits.awake(i)).filter;
            sum += filter.required.length + filter.alternatives.length;
        }
        Prefetch.keep(sum);
    }

    private void follow(StandingQuery query, Hits hits) {
        long before = settling.workedNanos() - settling.budget.nanosLeft();
        if (!(query instanceof NearestQuery near
                ? nearest.follow(near, hits)
                : areas.follow((AreaQuery) query, hits))) {
            stop(query);
            waiting.add(query.number);
        }
        plans.afterTurn(query);
        query.charge(settling.workedNanos() - settling.budget.nanosLeft() - before, settling.snapshot);
    }

    /** One whose grids are not filled by the end of the budget goes to the back, so that it holds up no other. */
    private void startWaiting(PartialSink sink) {
        while (!waiting.isEmpty() && !settling.isSpent()) {
            StandingQuery query = table.get(waiting.removeFirstInt());
            long before = settling.workedNanos();
            long left = settling.budget.nanosLeft();
            if (!(query instanceof NearestQuery near ? start(near) : start((AreaQuery) query))) {
                waiting.add(query.number);
            }
            endStep(query, before, left, sink);
        }
    }

    /** Each gets at most one piece in a settle, and the first gets it whatever the budget. */
    private void gatherPieces(PartialSink sink) {
        for (int done = 0; !gathering.isEmpty() && (done == 0 || !settling.isSpent()); done++) {
            AreaQuery query = (AreaQuery) table.get(gathering.removeFirstInt());
            long before = settling.workedNanos();
            long left = settling.budget.nanosLeft();
            areaSearch.gatherPiece(query, Objects.requireNonNull(query.unjudged));
            noteIfGathering(query);
            endStep(query, before, left, sink);
        }
        gathering.addAll(handled);
        handled.clear();
    }

    /** In a first result, encoding and polygons count against the budget too. */
    private void endStep(StandingQuery query, long workedBefore, long budgetBefore, PartialSink sink) {
        settling.budget.spend(settling.workedNanos() - workedBefore);
        query.charge(budgetBefore - settling.budget.nanosLeft(), settling.snapshot);
        settling.writer.flushIfFull(sink);
    }

    private boolean start(NearestQuery query) {
        NearestQuery equal = table.withSameResult(query);
        if (equal != null) {
            nearest.startLike(query, equal);
            table.handOver(query, equal);
            remove(query);
            return true;
        }
        query.live = nearest.start(query);
        if (query.live) {
            table.open(query);
        }
        return query.live;
    }

    private boolean start(AreaQuery query) {
        if (!plans.replan(query)) {
            return false;
        }
        query.live = true;
        plans.relist(query);
        long since = query.since;
        query.since = AreaQuery.NO_SNAPSHOT;
        if (!catchUp.send(query, since)) {
            areaSearch.start(query);
            noteIfGathering(query);
        }
        return true;
    }

    private void noteIfGathering(AreaQuery query) {
        if (query.unjudged != null && !query.unjudged.paused) {
            handled.add(query.number);
        }
    }

    private static NearestQuery nearestQuery(Query source, LabelFilter filter, double reachMeters) {
        Nearest shape = source.getNearest();
        double maxMeters = shape.hasMaxMeters() ? shape.getMaxMeters() : Double.POSITIVE_INFINITY;
        var query = new NearestQuery(filter, source.getAheadSeconds(), Exclusions.of(source), shape.getK(), maxMeters);
        query.aim(Degrees.toE7(shape.getLon()), Degrees.toE7(shape.getLat()), reachMeters);
        return query;
    }

    private void subscribe(StandingQuery query, int handle, long tag) {
        table.setFirstSubscriber(query, handle, tag);
        guests += isGuest(query) ? 1 : 0;
        waiting.add(query.number);
    }

    /** It no longer follows the changes. */
    private void stop(StandingQuery query) {
        if (query.live && query instanceof NearestQuery near) {
            table.close(near);
        }
        if (query.isGathering()) {
            ((AreaQuery) query).unjudged = null;
            gathering.remove(query.number);
        }
        plans.unlist(query);
        query.live = false;
    }

    private void remove(StandingQuery query) {
        stop(query);
        plans.release(query);
        filters.release(query.filter);
        waiting.remove(query.number);
        table.remove(query);
    }
}
