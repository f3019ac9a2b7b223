package io.starling.index;

import io.starling.api.v1.Query;
import io.starling.index.objects.RegionObjects;
import io.starling.index.queries.RegionQueries;
import io.starling.index.queries.RegionQuery;
import io.starling.index.results.Helpers;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Allowance;
import io.starling.index.store.Packed;
import io.starling.index.store.Room;
import io.starling.model.IndexBytes;
import io.starling.model.Invariant;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import io.starling.roads.Metric;
import io.starling.roads.RoadMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The objects whose reported place is in one box, and the standing queries over them. One thread uses it, though a
 * settle may take {@link Helpers}.
 *
 * <p>The caller applies the changes of one or more snapshots and then calls {@link #settle}. A region without queries
 * only stores what it is given. The first queries build the grids that they need, within the budgets of their settles.
 */
public final class RegionIndex {
    /** Putting off the few searches of an ordinary settle would cost more than it saves. */
    private static final long LEAST_UPKEEP_NANOS = 2_000_000;

    private static final int EXPIRIES_PER_SLICE = 25_000;

    public final TagWatches tagWatches;

    private final RegionObjects fleet;
    private final Allowance allowance;
    private @Nullable RegionQueries queries;
    private long snapshot;

    public RegionIndex(Box box) {
        this(box, Room.UNLIMITED);
    }

    /** @param room is charged for what queries come to take among the objects, which their caller cannot know */
    public RegionIndex(Box box, Room room) {
        fleet = new RegionObjects(box);
        allowance = new Allowance(room);
        tagWatches = new TagWatches(fleet, room.limitBytes());
    }

    /** Forgets all queries, and gives back their room. */
    public void dropQueries() {
        queries = null;
        allowance.giveBackAll();
    }

    /** Adds or replaces an object. One that comes with an id may or may not be held already. */
    public void put(ObjectState object) {
        fleet.put(object);
    }

    /** Drops an object, if it is held. */
    public void remove(int key) {
        fleet.remove(key);
    }

    /** Drops the objects with such keys. It reads them all. */
    public void removeIf(IntPredicate key) {
        fleet.removeIf(key);
    }

    /** Whether so many objects may expire by the snapshot that {@link #expireSome} should come before it is settled. */
    public boolean mayExpireMany(long next) {
        return fleet.mayExpireMoreThan(EXPIRIES_PER_SLICE, next);
    }

    /** All changes up to the snapshot must have been given. No earlier one may be settled afterwards. */
    public void expireSome(long next) {
        fleet.expire(next, EXPIRIES_PER_SLICE);
    }

    /**
     * Starts a valid query and returns its handle. Its first result comes with the next {@link #settle} that has time.
     *
     * @param reachMeters a nearest query's result is the k nearest of this region's objects that are no farther than
     *     this and than its own {@code maxMeters}; it may be infinite
     * @param moves whether a circle or area reports its members' new reports and labels, as nearest queries always do
     */
    public int watch(Query query, double reachMeters, boolean moves, long tag) {
        Polygons area = query.hasWithin() ? Polygons.of(query.getWithin()) : null;
        return active().watch(query, area, reachMeters, moves, tag);
    }

    /** Starts a query whose shape, which it need not have, is given as prepared polygons or this region's piece of them. */
    public int watch(Query query, Polygons area, boolean moves, long tag) {
        return active().watch(query, area, Double.POSITIVE_INFINITY, moves, tag);
    }

    /** Starts a nearest query by road. Its {@code maxMeters}, its reach and its members' distances are {@linkplain Metric#span spans}. */
    public int watch(Query query, RoadMap map, double reachMeters, long tag) {
        return active().watch(query, map, reachMeters, tag);
    }

    /** Gives a nearest query a new centre, reach and tag. Its next change is a reset, for which a short move needs no search. */
    public void move(int handle, int lonE7, int latE7, double reachMeters, long tag) {
        active().move(handle, lonE7, latE7, reachMeters, tag);
    }

    public void unwatch(int handle) {
        active().unwatch(handle);
    }

    /** Gives a new nearest query its {@code within}, prepared. */
    public void confine(int handle, Polygons area) {
        active().confine(handle, area);
    }

    /** Leaves the members out of all of a new circle's or area's changes. They come only when the count changes. */
    public void countOnly(int handle) {
        active().countOnly(handle);
    }

    /**
     * Says that the subscriber of a new circle or area has its result at an earlier snapshot. If the region settled that
     * one within the two seconds before the query's turn, its first change is complete, is no reset, and holds only the
     * difference, unless a whole result costs less. Its counts are then those that entered less those that left.
     *
     * @return whether the region remembers the snapshot now
     */
    public boolean startFrom(int handle, long earlierSnapshot) {
        active().startFrom(handle, earlierSnapshot);
        return fleet.remembers(earlierSnapshot);
    }

    /** Asks for the next piece of a large first result, after {@link PartialSink#pieceEnded}. */
    public void gatherMore(int handle) {
        active().gatherMore(handle);
    }

    /**
     * Expires what is due at the snapshot, and reports each result that has changed. It may be called again with the
     * same snapshot, to go on with what is {@link #gathering}. The sink must not call this index.
     *
     * @param budgetNanos about how long it may spend on first results. Nearest queries that must search again, and
     *     polygons that are far slower than usual, may take as long again. Those that find no time left are put off.
     */
    public void settle(long next, long budgetNanos, PartialSink sink) {
        settle(next, budgetNanos, sink, Helpers.NONE);
    }

    /** The same, but each of the helpers that it takes has that budget too. */
    public void settle(long next, long budgetNanos, PartialSink sink, Helpers helpers) {
        settle(next, Math.max(LEAST_UPKEEP_NANOS, budgetNanos), budgetNanos, sink, helpers);
    }

    /** Whether another {@link #settle} would bring a result, or more of one. */
    public boolean gathering() {
        return (queries != null && queries.hasWork()) || tagWatches.hasWork();
    }

    /** Queries that share their work have equal shares of its cost. */
    public QueryCost cost(int handle) {
        RegionQuery query = active().table.of(handle);
        return new QueryCost(
                handle, active().table.tag(handle), query.nanosPerSecond(snapshot), active().bytesOf(query));
    }

    /** The time that all its queries have lately taken, counted as in their costs. */
    public long queryNanosPerSecond() {
        return queries == null ? 0 : queries.table.nanosPerSecond(snapshot);
    }

    /** Returns its dear queries, dearest first. It reads hardly any others. */
    public List<QueryCost> dearest(int most) {
        IntStream numbers = queries == null ? IntStream.empty() : queries.table.perhapsDear(snapshot);
        return top(numbers, most, query -> query.nanosPerSecond(snapshot), QueryCost.DEAR_NANOS_PER_SECOND);
    }

    /** Returns the queries that take the most memory, largest first. It reads them all. */
    public List<QueryCost> largest(int most) {
        IntStream numbers = IntStream.range(0, queries == null ? 0 : queries.table.limit());
        return top(numbers, most, query -> active().bytesOf(query), 0);
    }

    public int objects() {
        return fleet.size();
    }

    /** About how much heap its objects and their labels take. */
    public long bytes() {
        return (long) objects() * IndexBytes.OBJECT + fleet.labels.bytes();
    }

    /** The part of that which is free, and waits for the next burst. */
    public long spareBytes() {
        return fleet.spareBytes();
    }

    /** The length of the longest set of tags and marks that a result may hold. */
    public int longestLabelsBytes() {
        return fleet.labels.longestBytes();
    }

    public int queries() {
        return (queries == null ? 0 : queries.table.subscribers()) + tagWatches.size();
    }

    /** Those of its queries whose centre lies outside its box. */
    public int guestQueries() {
        return queries == null ? 0 : queries.guests();
    }

    /** Gives about {@code most} of its objects, and as many of the queries that are centred in it. */
    public void sample(int most, PlaceSink sink) {
        // The order of the tables has nothing to do with places, so even steps make a fair sample.
        int step = fleet.size() / most + 1;
        for (int slot = 0; slot < fleet.table.slots(); slot += step) {
            if (fleet.table.isPresent(slot)) {
                sink.object(Place.lon(fleet.table.place(slot)), Place.lat(fleet.table.place(slot)));
            }
        }
        step = (queries() - guestQueries()) / most + 1;
        for (int number = 0; queries != null && number < queries.table.limit(); number += step) {
            RegionQuery query = queries.table.find(number);
            if (query != null && query.isLive() && !queries.isGuest(query)) {
                sink.query(query.lonE7(), query.latE7(), query.reachMeters(), query.weight());
            }
        }
    }

    int grids() {
        return queries == null ? 0 : queries.grids();
    }

    /** The distinct tags and label sets that it keeps. */
    int labels() {
        return fleet.labels.size();
    }

    void settle(long next, long upkeepNanos, long startingNanos, PartialSink sink, Helpers helpers) {
        if (next < snapshot) {
            Invariant.check(false, "%s is to settle snapshot %d after %d", fleet.box, next, snapshot);
        }
        snapshot = next;
        fleet.advance(next);
        tagWatches.settle(next, sink);
        if (queries != null) {
            queries.settle(next, upkeepNanos, startingNanos, sink, helpers);
            if (queries.isIdle()) {
                dropQueries();
            }
        }
        fleet.onSettled(next);
    }

    /** A late host asks for thousands, and on cold code, so it sorts plain numbers. */
    private List<QueryCost> top(IntStream numbers, int most, ToLongFunction<RegionQuery> measure, long least) {
        var ranked = new LongArrayList();
        numbers.forEach(number -> {
            RegionQuery query = active().table.find(number);
            long amount = query == null ? -1 : measure.applyAsLong(query);
            if (amount >= least) {
                ranked.add(Packed.of((int) Math.min(Integer.MAX_VALUE, amount), number));
            }
        });
        Arrays.sort(ranked.elements(), 0, ranked.size());
        List<QueryCost> top = new ArrayList<>();
        while (!ranked.isEmpty() && top.size() < most) {
            RegionQuery query = Objects.requireNonNull(active().table.find(Packed.low(ranked.popLong())));
            for (int i = 0; i < query.subscribers() && top.size() < most; i++) {
                top.add(cost(query.handle(i)));
            }
        }
        return top;
    }

    private RegionQueries active() {
        if (queries == null) {
            queries = new RegionQueries(fleet, allowance);
        }
        return queries;
    }
}
