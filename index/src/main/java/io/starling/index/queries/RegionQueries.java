package io.starling.index.queries;

import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.index.labels.LabelFilter;
import io.starling.index.objects.RegionObjects;
import io.starling.index.results.Helpers;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Room;
import io.starling.model.Includes;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Polygons;
import io.starling.roads.RoadMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Starts and ends a region's standing queries, and orders their work in a settle. */
public final class RegionQueries {
    /** Buffers that large results have grown are kept this long, since more are likely to come. */
    private static final long TRIM_MICROS = 10_000_000;

    /** The set never shrinks below this, so an ordinary round does not make it anew. */
    private static final int USUALLY_WAITING = 300;

    /** So many are prepared for the desks at once. */
    private static final int MOST_TOGETHER = 4096;

    /** One that has filled a grid says little of the next. */
    private static final long MOST_USUAL_NANOS = 200_000;

    private static final int USUAL_K = 100;
    private static final int USUAL_ALTERNATIVES = 32;

    public final QueryTable table;

    private final RegionObjects fleet;
    private final Room room;
    private final Settlement settlement;
    private final QueryGrids plans;
    private final Desks desks;
    private final Desk own;
    private final Pasts pasts;
    private final Sleepers sleepers;
    private final Trees trees;
    private final Map<Long, MapUsers> mapUsers = new HashMap<>();
    private final IntConsumer restarter = this::restart;

    // The queries that wait for a search, and those that have more to gather, each in the order of their turns.
    private final IntLinkedOpenHashSet waiting = new IntLinkedOpenHashSet(USUALLY_WAITING);
    private final IntLinkedOpenHashSet gathering = new IntLinkedOpenHashSet(0);

    /** Dear nearest queries, and areas over many leaves or that a crowd has put off. Each may take long to start, so they wait behind all others. */
    private final IntLinkedOpenHashSet wide = new IntLinkedOpenHashSet(0);

    /** Those that have had their piece in this settle. */
    private final IntArrayList handled = new IntArrayList();

    /** What a first result has lately been charged. */
    private long nanosPerStart = 2 * Settlement.SEARCH_NANOS;

    private int guests;
    private long trimmedAt;

    public RegionQueries(RegionObjects fleet, Room room) {
        this.fleet = fleet;
        this.room = room;
        table = new QueryTable(fleet);
        settlement = new Settlement(fleet, table, room.limitBytes());
        plans = new QueryGrids(settlement, table, room, this::refuse, restarter);
        own = new Desk(settlement, plans, this::putOff);
        desks = new Desks(own, () -> new Desk(settlement.forAnotherDesk(), plans, this::putOff));
        sleepers = new Sleepers(fleet.tagLists);
        trees = new Trees(table);
        pasts = new Pasts(fleet);
    }

    /** Whether it has no queries, and nothing left that it had made for any. */
    public boolean isIdle() {
        return table.subscribers() == 0 && plans.isEmpty();
    }

    public int grids() {
        return plans.grids();
    }

    public boolean hasWork() {
        return !waiting.isEmpty() || !wide.isEmpty() || !gathering.isEmpty() || !trees.isEmpty();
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
        var query = (NearestQuery) table.of(handle);
        query.rankBy(MapUsers.newRuler(query, mapUsers, map, source.getNearest().getRoad(), room));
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
        if (query.live && own.nearest.mayKeepCandidates(query)) {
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

    public void confine(int handle, Polygons area) {
        ((NearestQuery) table.of(handle)).confineTo(area);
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
    public void settle(long snapshot, long upkeepNanos, long startingNanos, PartialSink sink, Helpers helpers) {
        settlement.begin(snapshot);
        plans.matchChanges();
        settlement.budget.renew(upkeepNanos);
        desks.takeTurns(plans, sink, helpers);
        plans.improveSome();
        sleepers.wake(restarter);
        settlement.budget.renew(startingNanos);
        while (!waiting.isEmpty() && !settlement.isSpent()) {
            int threads = waiting.size() < 2 ? 1 : helpers.threadsFor(waiting.size() * nanosPerStart);
            if (threads == 1) {
                startNext(waiting, true, sink);
            } else {
                startTogether(threads, sink, helpers);
            }
        }
        for (boolean first = true; !wide.isEmpty() && (first || !settlement.isSpent()); first = false) {
            startNext(wide, false, sink);
        }
        gatherPieces(sink);
        for (boolean first = true; !trees.isEmpty() && (first || !settlement.isSpent()); ) {
            first &= !trees.giveTurn(queue -> startNext(queue, false, sink));
        }
        own.errands.finish();
        settlement.writer.flush(sink);
        fleet.logChanges(grids() > 0);
        if (!hasWork()) {
            pasts.dropForgotten();
        }
        if (!hasWork() && snapshot - trimmedAt > TRIM_MICROS) {
            trimmedAt = snapshot;
            desks.trim();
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

    private void startNext(IntLinkedOpenHashSet queue, boolean mayYield, PartialSink sink) {
        RegionQuery query = table.get(queue.removeFirstInt());
        long before = settlement.workedNanos();
        long left = settlement.budget.nanosLeft();
        Start start = prepare(query, queue, mayYield && !waiting.isEmpty());
        if (start != null) {
            own.answer(start);
            finish(start, queue);
        }
        own.endStep(query, before, left, sink);
        nanosPerStart += (Math.min(MOST_USUAL_NANOS, left - settlement.budget.nanosLeft()) - nanosPerStart) / 16;
    }

    /** The twin of one that is among them waits for the next call, in which it can share that one's result. */
    private void startTogether(int threads, PartialSink sink, Helpers helpers) {
        long most = Math.min(MOST_TOGETHER, 1 + threads * (settlement.budget.nanosLeft() / Math.max(1, nanosPerStart)));
        List<Start> starts = new ArrayList<>();
        var results = new IntOpenHashSet();
        var twins = new IntArrayList();
        for (long left = Math.min(most, waiting.size()); left > 0 && !settlement.isSpent(); left--) {
            RegionQuery query = table.get(waiting.removeFirstInt());
            boolean mayShare = query instanceof NearestQuery && query.exclusions == null;
            int result = mayShare ? ((NearestQuery) query).resultHash() : 0;
            if (mayShare && results.contains(result)) {
                twins.add(query.number);
                continue;
            }
            long before = settlement.workedNanos();
            long budget = settlement.budget.nanosLeft();
            Start start = prepare(query, waiting, !waiting.isEmpty() || !starts.isEmpty());
            if (start != null && (query instanceof AreaQuery || hasPlan(query))) {
                starts.add(start);
                results.add(result);
            } else if (start != null) {
                start.outcome = Start.Outcome.UNFILLED;
                finish(start, waiting);
            }
            own.endStep(query, before, budget, sink);
        }
        if (!starts.isEmpty()) {
            desks.answer(starts, threads, sink, helpers);
        }
        twins.forEach((int number) -> waiting.addAndMoveToFirst(number));
        for (int at = starts.size() - 1; at >= 0; at--) {
            finish(starts.get(at), waiting);
        }
        for (int left = twins.size(); left > 0 && !settlement.isSpent(); left--) {
            startNext(waiting, true, sink);
        }
    }

    /** A query that has moved may keep the one that it has. */
    private boolean hasPlan(RegionQuery query) {
        return (query.live && query.plan.length > 0) || plans.replan(query);
    }

    /**
     * Does what changes more than the query itself. Returns null if that has answered it, or if it must wait. One with
     * unfilled grids or with subscribers left to answer goes to the back, so that it holds up no other.
     */
    private @Nullable Start prepare(RegionQuery query, IntLinkedOpenHashSet queue, boolean othersWait) {
        if (query instanceof AreaQuery area) {
            if (!plans.replan(area)) {
                queue.add(area.number);
                return null;
            }
            settlement.budget.spend((long) Settlement.CORNER_NANOS * area.prepare());
            return new Start(area, othersWait, area.lives == null ? pasts.since(area.since, settlement.budget) : null);
        }
        var near = (NearestQuery) query;
        if (near.road != null && !trees.owns(queue) && trees.add(near)) {
            return null;
        }
        if (othersWait && !near.live && isDear(near)) {
            wide.add(near.number);
            return null;
        }
        if (near.followers != null && near.subscribers() > settlement.resultsThatFit(near.k)) {
            Start some = prepare(splitOff(near, settlement.resultsThatFit(near.k)), wide, false);
            if (some != null) {
                own.answer(some);
                finish(some, wide);
            }
            queue.add(near.number);
            return null;
        }
        return answerWithoutSearch(near) ? null : new Start(near, othersWait, null);
    }

    private boolean answerWithoutSearch(NearestQuery query) {
        NearestQuery equal = table.joinOrOffer(query);
        if (equal != null) {
            own.nearest.send(query, equal);
            table.handOver(query, equal);
            remove(query);
            return true;
        }
        if (!sleepers.add(query)) {
            return false;
        }
        plans.release(query);
        own.nearest.startEmpty(query);
        goLive(query);
        return true;
    }

    private void finish(Start start, IntLinkedOpenHashSet queue) {
        RegionQuery query = start.query;
        switch (start.outcome) {
            case UNTRIED -> queue.addAndMoveToFirst(query.number);
            case STARTED -> {
                goLive(query);
                if (query instanceof AreaQuery area) {
                    plans.relist(area);
                    noteIfGathering(area);
                }
            }
            case UNFILLED, WIDE -> {
                stop(query);
                (start.outcome == Start.Outcome.WIDE ? wide : queue).add(query.number);
            }
            case NO_ROOM -> refuse(query);
        }
    }

    private void goLive(RegionQuery query) {
        query.live = true;
        plans.alarms.set(query, settlement.snapshot);
        table.rows.set(query.row, QueryRows.LEAVING, false);
    }

    private static boolean isDear(NearestQuery query) {
        return query.k > USUAL_K || query.filter.alternatives.length > USUAL_ALTERNATIVES;
    }

    /** Each gets at most one piece in a settle, and the first gets it whatever the budget. */
    private void gatherPieces(PartialSink sink) {
        for (int done = 0; !gathering.isEmpty() && (done == 0 || !settlement.isSpent()); done++) {
            AreaQuery query = (AreaQuery) table.get(gathering.removeFirstInt());
            long before = settlement.workedNanos();
            long left = settlement.budget.nanosLeft();
            own.areaSearch.gatherPiece(query, Objects.requireNonNull(query.unjudged()));
            plans.alarms.set(query, settlement.snapshot);
            noteIfGathering(query);
            own.endStep(query, before, left, sink);
        }
        gathering.addAll(handled);
        handled.clear();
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
        trees.remove(query.number);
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
        plans.alarms.cancel(query);
        table.rows.set(query.row, QueryRows.LEAVING, false);
        query.live = false;
    }

    private void remove(RegionQuery query) {
        stop(query);
        plans.release(query);
        waiting.remove(query.number);
        wide.remove(query.number);
        trees.remove(query.number);
        table.remove(query);
    }
}
