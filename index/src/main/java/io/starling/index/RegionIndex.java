package io.starling.index;

import io.starling.api.v1.Query;
import io.starling.model.IndexBytes;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import io.starling.model.geo.Polygons;
import java.util.List;

/**
 * The objects whose reported place is in one box, and the standing queries over them. One thread uses it.
 *
 * <p>The caller applies the changes of one or more snapshots and then calls {@link #settle}.
 */
public final class RegionIndex {
    private static final int MOST_UNWATCHED_CHANGES = 1_024;

    private final Fleet fleet;
    private final StandingQueries queries;

    public RegionIndex(Box box) {
        fleet = new Fleet(box);
        queries = new StandingQueries(fleet);
    }

    /** Adds or replaces an object. One that comes with an id may or may not be held already. */
    public void put(ObjectState object) {
        fleet.put(object);
        // No query will ask what these changes were, so a region that is loading need not keep them all for one long
        // step.
        if (queries.size() == 0 && fleet.log.size() >= MOST_UNWATCHED_CHANGES) {
            fleet.forgetChanges();
        }
    }

    /** Drops an object, if it is held. */
    public void remove(int key) {
        fleet.remove(key);
    }

    /**
     * Starts a valid query and returns its handle. Its first result comes with the next {@link #settle}, or a few
     * later if it looks ahead and a large region must first sort its objects for that.
     *
     * @param reachMeters a nearest query's result is the k nearest of this region's objects that are no farther than
     *     this and than its own {@code maxMeters}; it may be infinite
     * @param moves whether a circle or area reports its members' new reports and labels, as nearest queries always do
     */
    public int watch(Query query, double reachMeters, boolean moves, long tag) {
        return queries.watch(query, query.hasWithin() ? Polygons.of(query.getWithin()) : null, reachMeters, moves, tag);
    }

    /** Starts a query whose shape, which it need not have, is given as prepared polygons or this region's piece of them. */
    public int watch(Query query, Polygons area, boolean moves, long tag) {
        return queries.watch(query, area, Double.POSITIVE_INFINITY, moves, tag);
    }

    /** Gives a nearest query a new centre, reach and tag. It starts afresh, with a reset. */
    public void move(int handle, int lonE7, int latE7, double reachMeters, long tag) {
        queries.move(handle, lonE7, latE7, reachMeters, tag);
    }

    public void unwatch(int handle) {
        queries.unwatch(handle);
    }

    /**
     * Expires what is due at the snapshot, and reports each result that has changed, once. It may be called again
     * with the same snapshot, to answer new queries at once. The sink must not call this index.
     */
    public void settle(long snapshot, PartialSink sink) {
        settle(snapshot, Long.MAX_VALUE, sink);
    }

    /** Settles, but spends only about this long on first results. Those that must wait are {@link #gathering}. */
    public void settle(long snapshot, long budgetNanos, PartialSink sink) {
        fleet.advance(snapshot, queries.size());
        queries.settle(snapshot, budgetNanos, sink);
        fleet.forgetChanges();
    }

    /** Leaves the members out of all of a new circle's or area's changes. They come only when the count changes. */
    public void countOnly(int handle) {
        queries.area(handle).countOnly = true;
    }

    /** Makes a new circle or area wait for {@link #gatherMore} after each piece of a large first result. */
    public void gatherOnRequest(int handle) {
        queries.area(handle).onRequest = true;
    }

    /** Asks for one more piece. */
    public void gatherMore(int handle) {
        queries.gatherMore(handle);
    }

    public QueryCost cost(int handle) {
        return queries.cost(handle);
    }

    /** Returns the queries that take the most time, dearest first. It reads every query. */
    public List<QueryCost> dearest(int most) {
        return queries.dearest(most);
    }

    /** Leaves the members out of a new circle's or area's changes, up to and with the first that is complete. */
    public void keepQuiet(int handle) {
        queries.keepQuiet(handle);
    }

    /** Whether a first result is unfinished, so that another {@link #settle} would gather more of it. */
    public boolean gathering() {
        return queries.isGathering();
    }

    public int objects() {
        return fleet.size();
    }

    /** About how much heap its objects and their labels take. */
    public long bytes() {
        return (long) objects() * IndexBytes.OBJECT + fleet.labels.bytes();
    }

    public int queries() {
        return queries.size();
    }

    /** Those of its queries whose centre lies outside its box. */
    public int guestQueries() {
        return queries.guests();
    }

    /** Gives about {@code most} of its objects, and as many of the queries that are centred in it. */
    public void sample(int most, PlaceSink sink) {
        Sampler.sample(fleet, queries, most, sink);
    }

    /** The distinct tags, label sets and filters that it keeps. */
    int labels() {
        return fleet.labels.size();
    }
}
