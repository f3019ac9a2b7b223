package io.starling.index.queries;

import io.starling.index.cells.Grid;
import io.starling.index.cells.Zone;
import io.starling.index.labels.LabelFilter;
import io.starling.index.objects.Ids;
import io.starling.index.objects.Motion;
import io.starling.model.geo.Place;
import io.starling.model.geo.Projection;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The state that all shapes of query have: a centre, a filter, a look-ahead time, a plan and subscribers. */
public abstract sealed class StandingQuery permits NearestQuery, AreaQuery {
    static final double UNLISTED = -1;
    static final Grid[] NO_PLAN = {};

    /** A cost loses half its weight in each such period of snapshot time, about half a second. */
    private static final int COST_PERIOD_BITS = 19;

    /** Its place in the table. Its subscribers know it by their handles. */
    int number;

    // Its first subscriber, and the handles of any others.
    int handle;
    long tag;

    @Nullable
    IntArrayList followers;

    int lonE7;
    int latE7;
    double cosLat;
    double aheadSeconds;
    LabelFilter filter;

    @Nullable
    Exclusions exclusions;

    Grid[] plan = NO_PLAN;

    /** Whether every object in the plan's grids matches the filter. */
    boolean exact = true;

    /** Whether it follows the changes. It does not while it waits for a search. */
    boolean live;

    // The radius under which its covers are in the cells, and the ticket that they bear.
    double listedMeters = UNLISTED;
    int ticket;

    /** The array that its turn reads, for fetching it ahead without a call that is hard to predict. */
    long[] words;

    private int recentCost;
    private int costPeriod;

    StandingQuery(LabelFilter filter, double aheadSeconds, @Nullable Exclusions exclusions, long[] words) {
        this.filter = filter;
        this.aheadSeconds = aheadSeconds;
        this.exclusions = exclusions;
        this.words = words;
    }

    public final int lonE7() {
        return lonE7;
    }

    public final int latE7() {
        return latE7;
    }

    /** Returns the handle of one of its {@link #subscribers}, from 0. */
    public final int handle(int subscriber) {
        return subscriber == 0 || followers == null ? handle : followers.getInt(subscriber - 1);
    }

    public final boolean isLive() {
        return live;
    }

    public final int subscribers() {
        return followers == null ? 1 : 1 + followers.size();
    }

    /** No object farther than this from the centre matters. */
    public abstract double reachMeters();

    /** Its cost beside that of an object. */
    public abstract double weight();

    public abstract long bytes();

    /** Estimates the time that it has lately taken for each subscriber. */
    public final long nanosPerSecond(long snapshot) {
        double periods = 1 + (double) (snapshot & ((1 << COST_PERIOD_BITS) - 1)) / (1 << COST_PERIOD_BITS);
        return (long) (fadedCost(snapshot) / (periods * (1 << COST_PERIOD_BITS) / 1e6)) / subscribers();
    }

    final void charge(long nanos, long snapshot) {
        recentCost = (int) Math.min(Integer.MAX_VALUE, fadedCost(snapshot) + nanos);
        costPeriod = (int) (snapshot >> COST_PERIOD_BITS);
    }

    final void setCentre(int toLonE7, int toLatE7) {
        lonE7 = toLonE7;
        latE7 = toLatE7;
        cosLat = Trig.cos(toLatE7);
    }

    /** Reads fields from its start, middle and end, to bring it into the cache. */
    abstract long touch();

    /** Whether it is partway through a first result. It then keeps its plan, since it relies on the hits from there. */
    boolean isGathering() {
        return false;
    }

    /** Describes where objects matter to it, out to this radius. */
    void describe(double meters, Zone into) {
        into.ticket = ticket;
        into.centre.moveTo(lonE7, latE7, cosLat);
        into.meters = meters;
        into.aheadSeconds = aheadSeconds;
        into.area = false;
        into.polygons = null;
        into.coreMeters = 0;
        into.ignoresMoves = false;
    }

    /** Returns the distance to where the object counts as being. */
    final double meters(long place, long motion, Projection projection) {
        if (aheadSeconds == 0) {
            return Sphere.meters(lonE7, latE7, cosLat, Place.lon(place), Place.lat(place));
        }
        Motion.project(place, motion, aheadSeconds, projection);
        return Sphere.meters(lonE7, latE7, cosLat, projection.lonE7(), projection.latE7());
    }

    final boolean excludes(int slot, Ids ids) {
        return exclusions != null && exclusions.has(slot, ids);
    }

    final int exclusionBytes() {
        return exclusions == null ? 0 : exclusions.bytes();
    }

    private int fadedCost(long snapshot) {
        return recentCost >> Math.min(31, ((int) (snapshot >> COST_PERIOD_BITS) - costPeriod) & Integer.MAX_VALUE);
    }
}
