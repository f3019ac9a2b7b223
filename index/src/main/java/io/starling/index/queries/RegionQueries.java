package io.starling.index.queries;

import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.index.labels.LabelFilter;
import io.starling.index.objects.RegionObjects;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Room;
import io.starling.model.Includes;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Polygons;
import io.starling.roads.Metric;
import io.starling.roads.RoadMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Starts and ends a region's standing queries, and orders their work in a settle. */
public final class RegionQueries {
    /** Buffers that large results have grown are kept this long, since more are likely to come. */
    private static final long TRIM_MICROS = 10_000_000;

    /** The set never shrinks below this, so an ordinary round does not make it anew. */
    private static final int USUALLY_WAITING = 300;

    private static final int USUAL_K = 100;
    private static final int USUAL_ALTERNATIVES = 32;

    public final QueryTable table;

    private final RegionObjects fleet;
    private final Room room;
    private final Settlement settlement;
    private final QueryGrids plans;
    private final Turns turns;
    private final NearestStart nearest;
    private final AreaSearch areaSearch;
    private final CatchUp catchUp;
    private final Sleepers sleepers;
    private final IntConsumer restarter = this::restart;

    // The queries that wait for a search, and those that have more to gather, each in the order of their turns.
    private final IntLinkedOpenHashSet waiting = new IntLinkedOpenHashSet(USUALLY_WAITING);
    private final IntLinkedOpenHashSet gathering = new IntLinkedOpenHashSet(0);

    /** Dear nearest queries, and areas over many leaves or that a crowd has put off. Each may take long to start, so they wait behind all others. */
    private final IntLinkedOpenHashSet wide = new IntLinkedOpenHashSet(0);

    /** Those that have had their piece in this settle. */
    private final IntArrayList handled = new IntArrayList();

    private int guests;
    private long trimmedAt;

    public RegionQueries(RegionObjects fleet, Room room) {
        this.fleet = fleet;
        this.room = room;
        table = new QueryTable(fleet);
        settlement = new Settlement(fleet, table, room.limitBytes());
        plans = new QueryGrids(settlement, table, room, this::refuse, restarter);
        NearestSearch search = new NearestSearch(settlement, plans);
        AreaUpkeep areas = new AreaUpkeep(settlement, plans);
        turns = new Turns(settlement, plans, new NearestUpkeep(settlement, plans, search), areas, this::putOff);
        nearest = new NearestStart(settlement, plans, search);
        areaSearch = new AreaSearch(settlement, plans, areas);
        sleepers = new Sleepers(fleet.tagLists);
        catchUp = new CatchUp(settlement, areaSearch, areas);
    }

    /** Whether it has no queries, and nothing left that it had made for any. */
    public boolean isIdle() {
        return table.subscribers() == 0 && plans.isEmpty();
    }

    public int grids() {
        return plans.grids();
    }

    public boolean hasWork() {
        return !waiting.isEmpty() || !wide.isEmpty() || !gathering.isEmpty();
    }

    /** Each subscriber's share of what the query takes. */
    public long bytesOf(RegionQuery query) {
        return (query.bytes() + plans.coverBytes(query)) / query.subscribers();
    }

    /** Counts the subscribers whose query is centred outside the region. */
    public int guests() {
        return guests;
    }

    public boolean isGuest(RegionQuery query) {
        return !fleet.box.contains(query.lonE7, query.latE7);
    }

    /** The polygons are null for a nearest query or a circle. */
    public int watch(Query source, @Nullable Polygons polygons, double reachMeters, boolean moves, long tag) {
        LabelFilter filter = table.filters.acquire(source.getFilter());
        RegionQuery query = polygons == null && source.hasNearest()
                ? nearestQuery(source, filter, reachMeters)
                : new AreaQuery(table, source, polygons, filter, moves);
        query.include(Includes.of(source));
        table.add(query);
        int handle = table.newHandle();
        subscribe(query, handle, tag);
        return handle;
    }

    /** Takes a nearest query with a {@code road}, whose {@code maxMeters} is a span. */
    public int watch(Query source, RoadMap map, double reachMeters, long tag) {
        int handle = watch(source, null, reachMeters, true, tag);
        var metric = new Metric(map, source.getNearest().getRoad());
        ((NearestQuery) table.of(handle)).rankBy(new RoadRuler(metric, room));
        return handle;
    }

    public void move(int handle, int lonE7, int latE7, double reachMeters, long tag) {
        NearestQuery query = (NearestQuery) table.of(handle);
        guests -= isGuest(query) ? 1 : 0;
        if (query.followers != null) {
            table.unsubscribe(query, handle);
            query = copyOf(query);
        }
        query.aim(lonE7, latE7, reachMeters);
        if (query.live && nearest.mayKeepCandidates(query)) {
            table.rows.set(query.row, QueryRows.LEAVING, true);
        } else {
            stop(query);
        }
        subscribe(query, handle, tag);
    }

    public void unwatch(int handle) {
        RegionQuery query = table.of(handle);
        guests -= isGuest(query) ? 1 : 0;
        if (query.followers == null) {
            remove(query);
        } else {
            table.unsubscribe(query, handle);
        }
        table.freeHandle(handle);
    }

    public void countOnly(int handle) {
        ((AreaQuery) table.of(handle)).countOnly();
    }

    public void startFrom(int handle, long snapshot) {
        ((AreaQuery) table.of(handle)).since = snapshot;
    }

    public void gatherMore(int handle) {
        if (table.of(handle) instanceof AreaQuery area && area.isGathering()) {
            Objects.requireNonNull(area.unjudged()).paused = false;
            gathering.add(area.number);
        }
    }

    /** Live queries may spend the first budget on searching again, and those that wait may spend the second. */
    public void settle(long snapshot, long upkeepNanos, long startingNanos, PartialSink sink) {
        settlement.begin(snapshot);
        plans.matchChanges();
        settlement.budget.renew(upkeepNanos);
        turns.takeAll(sink);
        plans.improveSome();
        sleepers.wake(restarter);
        settlement.budget.renew(startingNanos);
        while (!waiting.isEmpty() && !settlement.isSpent()) {
            startNext(waiting, true, sink);
        }
        for (boolean first = true; !wide.isEmpty() && (first || !settlement.isSpent()); first = false) {
            startNext(wide, false, sink);
        }
        gatherPieces(sink);
        settlement.writer.flush(sink);
        fleet.logChanges(grids() > 0);
        if (!hasWork()) {
            catchUp.dropForgotten();
        }
        if (!hasWork() && snapshot - trimmedAt > TRIM_MICROS) {
            trimmedAt = snapshot;
            settlement.writer.trim();
            areaSearch.trim();
        }
    }

    private void putOff(RegionQuery query) {
        boolean byCrowd = plans.areaHits.isFlooded(query.ticket);
        stop(query);
        (byCrowd ? wide : waiting).add(query.number);
    }

    /** One that has moved is about to start anyway. */
    private void restart(int number) {
        RegionQuery query = table.get(number);
        if (!table.rows.is(query.row, QueryRows.LEAVING)) {
            settlement.sendPutOff(
                    query.row, query instanceof AreaQuery area ? area.members() : table.ranking.members(query.row));
        }
        stop(query);
        waiting.add(number);
    }

    private void refuse(RegionQuery query) {
        stop(query);
        waiting.remove(query.number);
        settlement.sendRefusal(query.row);
    }

    /** One with unfilled grids or with subscribers left to answer goes to the back, so that it holds up no other. */
    private void startNext(IntLinkedOpenHashSet queue, boolean mayYield, PartialSink sink) {
        RegionQuery query = table.get(queue.removeFirstInt());
        if (mayYield && !waiting.isEmpty() && !query.live && query instanceof NearestQuery near && isDear(near)) {
            wide.add(query.number);
            return;
        }
        long before = settlement.workedNanos();
        long left = settlement.budget.nanosLeft();
        if (!(query instanceof NearestQuery near ? start(near) : start((AreaQuery) query, mayYield))) {
            queue.add(query.number);
        }
        endStep(query, before, left, sink);
    }

    private static boolean isDear(NearestQuery query) {
        return query.k > USUAL_K
                || (query.road != null && query.road.isLarge())
                || query.filter.alternatives.length > USUAL_ALTERNATIVES;
    }

    /** Each gets at most one piece in a settle, and the first gets it whatever the budget. */
    private void gatherPieces(PartialSink sink) {
        for (int done = 0; !gathering.isEmpty() && (done == 0 || !settlement.isSpent()); done++) {
            AreaQuery query = (AreaQuery) table.get(gathering.removeFirstInt());
            long before = settlement.workedNanos();
            long left = settlement.budget.nanosLeft();
            areaSearch.gatherPiece(query, Objects.requireNonNull(query.unjudged()));
            noteIfGathering(query);
            endStep(query, before, left, sink);
        }
        gathering.addAll(handled);
        handled.clear();
    }

    /** In a first result, encoding and polygons count against the budget too. */
    private void endStep(RegionQuery query, long workedBefore, long budgetBefore, PartialSink sink) {
        settlement.budget.spend(settlement.workedNanos() - workedBefore);
        table.rows.charge(query.row, budgetBefore - settlement.budget.nanosLeft(), settlement.snapshot);
        settlement.writer.flushIfFull(sink);
    }

    private boolean start(NearestQuery query) {
        if (query.followers != null && query.subscribers() > settlement.resultsThatFit(query.k)) {
            NearestQuery some = splitOff(query, settlement.resultsThatFit(query.k));
            if (!start(some)) {
                wide.add(some.number);
            }
            return false;
        }
        NearestQuery equal = table.joinOrOffer(query);
        if (equal != null) {
            nearest.send(query, equal);
            table.handOver(query, equal);
            remove(query);
            return true;
        }
        if (sleepers.add(query)) {
            nearest.startEmpty(query);
        } else if (!nearest.start(query)) {
            if (query.road != null && query.road.lacksRoom()) {
                query.road.forget();
                refuse(query);
                return true;
            }
            stop(query);
            return false;
        }
        query.live = true;
        table.rows.set(query.row, QueryRows.LEAVING, false);
        return true;
    }

    /** Gives some of its subscribers to an equal query. They come together again as each starts. */
    private NearestQuery splitOff(NearestQuery shared, int subscribers) {
        NearestQuery some = copyOf(shared);
        some.aim(shared.lonE7, shared.latE7, shared.limitMeters);
        table.handOverSome(shared, some, subscribers);
        return some;
    }

    /** A shared query has no exclusions. The copy has no place and no subscriber yet. */
    private NearestQuery copyOf(NearestQuery shared) {
        var copy = new NearestQuery(
                table, table.filters.retain(shared.filter), shared.aheadSeconds, null, shared.k, shared.maxMeters);
        copy.include(shared.includes);
        table.add(copy);
        return copy;
    }

    private boolean start(AreaQuery query, boolean mayYield) {
        if (!plans.replan(query)) {
            return false;
        }
        settlement.budget.spend((long) Settlement.CORNER_NANOS * query.prepare());
        query.live = true;
        plans.relist(query);
        long since = query.since;
        query.since = AreaQuery.NO_SNAPSHOT;
        if (catchUp.send(query, since)) {
            return true;
        }
        switch (areaSearch.start(query, mayYield && !waiting.isEmpty())) {
            case STARTED -> noteIfGathering(query);
            case NO_ROOM -> refuse(query);
            case WIDE -> {
                stop(query);
                wide.add(query.number);
            }
        }
        return true;
    }

    private void noteIfGathering(AreaQuery query) {
        AreaQuery.Unjudged unjudged = query.unjudged();
        if (unjudged != null && !unjudged.paused) {
            handled.add(query.number);
        }
    }

    private NearestQuery nearestQuery(Query source, LabelFilter filter, double reachMeters) {
        Nearest shape = source.getNearest();
        double maxMeters = shape.hasMaxMeters() ? shape.getMaxMeters() : Double.POSITIVE_INFINITY;
        var query = new NearestQuery(
                table, filter, source.getAheadSeconds(), Exclusions.of(source), shape.getK(), maxMeters);
        query.aim(Degrees.toE7(shape.getLon()), Degrees.toE7(shape.getLat()), reachMeters);
        return query;
    }

    private void subscribe(RegionQuery query, int handle, long tag) {
        table.setFirstSubscriber(query, handle, tag);
        guests += isGuest(query) ? 1 : 0;
        if (!wide.isEmpty()) {
            wide.remove(query.number);
        }
        waiting.add(query.number);
    }

    /** It no longer follows the changes. */
    private void stop(RegionQuery query) {
        if (query.isGathering()) {
            ((AreaQuery) query).setUnjudged(null);
            gathering.remove(query.number);
        }
        plans.unlist(query);
        sleepers.remove(query.number);
        table.rows.set(query.row, QueryRows.LEAVING, false);
        query.live = false;
    }

    private void remove(RegionQuery query) {
        stop(query);
        plans.release(query);
        waiting.remove(query.number);
        wide.remove(query.number);
        table.remove(query);
    }
}
