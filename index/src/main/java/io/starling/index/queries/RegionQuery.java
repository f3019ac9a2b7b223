package io.starling.index.queries;

import io.starling.index.cells.Grid;
import io.starling.index.cells.Zone;
import io.starling.index.labels.LabelFilter;
import io.starling.index.objects.IdTable;
import io.starling.index.objects.Motion;
import io.starling.index.store.Blocks;
import io.starling.model.Includes;
import io.starling.model.geo.Place;
import io.starling.model.geo.Projection;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What all shapes of query have: a centre, a filter, a look-ahead time, a plan and subscribers. Its usual turn does not
 * come here, but only to its row.
 */
public abstract sealed class RegionQuery permits NearestQuery, AreaQuery {
    static final double UNLISTED = -1;
    static final Grid[] NO_PLAN = {};

    final QueryTable table;

    /** Its place in the table. Its subscribers know it by their handles. */
    final int number;

    private final int block;
    final int row;
    final double aheadSeconds;
    final LabelFilter filter;
    final @Nullable Exclusions exclusions;

    /** See {@link Includes}. */
    int includes;

    // Its first subscriber, and the handles of any others.
    int handle;

    @Nullable
    IntArrayList followers;

    int lonE7;
    int latE7;
    double cosLat;
    Grid[] plan = NO_PLAN;

    /** Whether objects in its plan's grids may have the wrong tags or marks. */
    boolean testsTags;

    /** Whether it follows the changes. It does not while it waits for a search. */
    boolean live;

    // The disc under which its covers are in the cells, and the ticket that they bear.
    long listedPlace;
    double listedMeters = UNLISTED;
    int ticket;

    RegionQuery(QueryTable table, LabelFilter filter, double aheadSeconds, @Nullable Exclusions exclusions, int words) {
        this.table = table;
        this.filter = filter;
        this.aheadSeconds = aheadSeconds + 0.0; // Not minus zero.
        this.exclusions = exclusions;
        number = table.newNumber();
        block = table.rows.add(words, number, filter.number);
        row = Blocks.firstLong(block);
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

    /** Without its covers. */
    public abstract long bytes();

    /** Estimates the time that it has lately taken for each subscriber. */
    public final long nanosPerSecond(long snapshot) {
        return table.rows.nanosPerSecond(row, snapshot) / subscribers();
    }

    final long place() {
        return Place.of(lonE7, latE7);
    }

    final void include(int values) {
        includes = values;
        table.including.set(number, values != Includes.NONE);
        table.rows.set(row, QueryRows.VALUES, values != Includes.NONE || filter.hasRanges);
    }

    final void setCentre(int toLonE7, int toLatE7) {
        lonE7 = toLonE7;
        latE7 = toLatE7;
        cosLat = Trig.cos(toLatE7);
    }

    /** Whether every object in the plan's grids matches the filter. */
    final boolean isExact() {
        return table.rows.is(row, QueryRows.EXACT);
    }

    /** Whether an object can be in several grids of its plan. */
    final boolean hasOverlappingGrids() {
        return plan[0].selection != plan[plan.length - 1].selection;
    }

    /** Whether it is partway through a first result. It then keeps its plan, since it relies on the hits from there. */
    boolean isGathering() {
        return false;
    }

    /** Gives back what it has in the array of rows. */
    void release() {
        table.rows.giveBack(block);
    }

    /** Describes where objects matter to it, once it is listed. */
    abstract void describe(Zone into);

    final double metersTo(long place) {
        return Sphere.meters(lonE7, latE7, cosLat, Place.lon(place), Place.lat(place));
    }

    /** Where polygons take an object to be. */
    final long judgedPlace(long place, long motion, Projection projection) {
        if (aheadSeconds == 0) {
            return place;
        }
        Motion.project(place, motion, aheadSeconds, projection);
        return Place.of((int) Math.round(projection.lonE7()), (int) Math.round(projection.latE7()));
    }

    final boolean excludes(int slot, IdTable ids) {
        return exclusions != null && exclusions.has(slot, ids);
    }

    final int exclusionBytes() {
        return exclusions == null ? 0 : exclusions.bytes();
    }
}
