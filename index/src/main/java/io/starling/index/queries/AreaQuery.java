package io.starling.index.queries;

import io.starling.api.v1.Query;
import io.starling.index.cells.Zone;
import io.starling.index.labels.LabelFilter;
import io.starling.index.objects.Motion;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.Bits;
import io.starling.index.store.Blocks;
import io.starling.index.store.Deadlines;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import io.starling.model.geo.Projection;
import io.starling.model.geo.Sectors;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A standing circle or area. It keeps no members: whether an object was one follows from its old state. */
final class AreaQuery extends RegionQuery {
    static final long NO_SNAPSHOT = Long.MIN_VALUE;

    private static final long[] NO_CORNERS = {};

    /**
     * What is left of a first result that is too large for one step. Changes to these objects do not count yet. Many
     * never reach the query, so nothing but their slots may be remembered of them.
     */
    static final class Unjudged {
        final Bits slots = new Bits();

        /** It waits to be asked for its next piece. */
        boolean paused;
    }

    final boolean moves;

    /** A circle has none. */
    private final @Nullable Polygons polygons;

    private final double innerMeters;
    private final double outerMeters;
    private final int strip;
    private final int sampleOneIn;

    private final boolean hasRing;
    private boolean prepared;
    private int sectorsBlock = Blocks.EMPTY;

    private @Nullable Unjudged unjudged;

    // How its subscriber wants the result.
    private boolean countOnly;
    long since = NO_SNAPSHOT;

    /** With {@code maxAgeSeconds} it does keep its members, each with the first snapshot at which it may be too old. */
    @Nullable
    Deadlines lives;

    /** What the room has been charged for those. */
    long chargedBytes;

    AreaQuery(QueryTable table, Query query, @Nullable Polygons polygons, LabelFilter filter, boolean moves) {
        this(
                table,
                query,
                polygons,
                filter,
                moves,
                polygons == null ? NO_CORNERS : Objects.requireNonNullElse(polygons.shortRing(), NO_CORNERS));
    }

    private AreaQuery(
            QueryTable table,
            Query query,
            @Nullable Polygons polygons,
            LabelFilter filter,
            boolean moves,
            long[] ring) {
        super(table, filter, query.getAheadSeconds(), Exclusions.of(query), AreaRows.words(ring));
        this.polygons = polygons;
        this.moves = moves;
        hasRing = ring.length > 0;
        forgetLives();
        sampleOneIn = query.getSampleOneIn();
        table.areas.begin(row, ring);
        setFlags();
        if (polygons == null) {
            setCentre(
                    Degrees.toE7(query.getCircle().getLon()),
                    Degrees.toE7(query.getCircle().getLat()));
            outerMeters = query.getCircle().getMeters();
            innerMeters = outerMeters;
            strip = Zone.NO_STRIP;
            table.areas.setCircle(row, place(), cosLat, outerMeters + 0.0);
        } else {
            Polygons.Circles circles = polygons.circles();
            setCentre(circles.lonE7(), circles.latE7());
            outerMeters = circles.outerMeters();
            innerMeters = circles.innerMeters();
            strip = aheadSeconds > 0 ? Zone.NO_STRIP : Zone.stripOf(polygons, circles);
        }
    }

    /** Sorts the edges of long rings into sectors, once. Returns how many corners that has read. */
    int prepare() {
        if (prepared || polygons == null || hasRing || !isPlain()) {
            return 0;
        }
        prepared = true;
        long[] sectors = polygons.sectors();
        sectorsBlock = sectors == null ? Blocks.EMPTY : table.areas.setSectors(row, sectors);
        setFlags();
        return sectors == null ? 0 : polygons.corners();
    }

    @Override
    void release() {
        super.release();
        table.rows.giveBack(sectorsBlock);
    }

    void forgetLives() {
        lives = filter.heedsAges() ? new Deadlines() : null;
    }

    long livesBytes() {
        return lives == null ? 0 : (long) Deadlines.BYTES * lives.size();
    }

    int members() {
        return table.areas.members(row);
    }

    void addMembers(int more) {
        table.areas.addMembers(row, more);
    }

    @Nullable
    Unjudged unjudged() {
        return unjudged;
    }

    void setUnjudged(@Nullable Unjudged rest) {
        unjudged = rest;
        setFlags();
    }

    boolean isCountOnly() {
        return countOnly;
    }

    void countOnly() {
        countOnly = true;
        setFlags();
    }

    @Override
    public double reachMeters() {
        return outerMeters;
    }

    @Override
    public double weight() {
        return 1 + Math.min(Math.max(0, members()), 1_000) / 4.0;
    }

    @Override
    public long bytes() {
        return 400L
                + (long) Long.BYTES * Blocks.LONGS_PER_LINE * Blocks.lines(sectorsBlock)
                + exclusionBytes()
                + livesBytes()
                + (polygons == null ? 0 : polygons.bytes())
                + (unjudged == null ? 0 : unjudged.slots.bytes());
    }

    @Override
    void describe(Zone into) {
        into.ticket = ticket;
        into.centre.moveTo(lonE7, latE7, cosLat);
        into.meters = outerMeters;
        into.aheadSeconds = aheadSeconds;
        into.area = true;
        into.polygons = polygons;
        into.strip = strip;
        into.coreMeters = innerMeters;
        into.ignoresMoves = !reportsMoves() && lives == null;
        into.thresholds = table.filters.thresholds(filter);
    }

    @Override
    boolean isGathering() {
        return unjudged != null;
    }

    boolean reportsMoves() {
        return moves && !countOnly;
    }

    /** Whether the object can be a member at all, wherever it is. */
    boolean admits(int slot, RegionObjects fleet) {
        boolean sampled = sampleOneIn <= 1
                || Integer.remainderUnsigned(HashCommon.murmurHash3(fleet.table.key(slot)), sampleOneIn) == 0;
        return sampled && !excludes(slot, fleet.ids);
    }

    /** Judges two states of an object. Adds 1 if the first is inside, and 2 if the second is. */
    int containsEach(long place, long motion, long otherPlace, long otherMotion, Projection projection, Effort effort) {
        if (hasRing) {
            return table.areas.ringHoldsEach(
                    row, judgedPlace(place, motion, projection), judgedPlace(otherPlace, otherMotion, projection));
        }
        return (contains(place, motion, projection, effort) ? 1 : 0)
                + (contains(otherPlace, otherMotion, projection, effort) ? 2 : 0);
    }

    boolean contains(long place, long motion, Projection projection, Effort effort) {
        if (polygons == null) {
            return meters(place, motion, projection) <= outerMeters;
        }
        return holds(judgedPlace(place, motion, projection), effort);
    }

    /** It is no circle. */
    boolean holds(long place, Effort effort) {
        if (hasRing) {
            return table.areas.ringHoldsEach(row, place, place) != 0;
        }
        int inside = sectorsBlock == Blocks.EMPTY
                ? Sectors.DOUBTFUL
                : Sectors.judge(table.rows.words, Blocks.firstLong(sectorsBlock), place);
        return inside == Sectors.DOUBTFUL
                ? Objects.requireNonNull(polygons).contains(Place.lon(place), Place.lat(place), effort)
                : inside == Sectors.INSIDE;
    }

    /** Only a circle's members have a distance. */
    double memberMeters(long place, long motion, Projection projection) {
        return polygons == null ? meters(place, motion, projection) : 0;
    }

    private boolean isPlain() {
        return exclusions == null && sampleOneIn <= 1 && aheadSeconds == 0 && !filter.heedsAges();
    }

    private void setFlags() {
        boolean sifted = isPlain() && unjudged == null;
        table.rows.set(row, QueryRows.BY_RING, sifted && hasRing);
        table.rows.set(row, QueryRows.BY_RADIUS, sifted && polygons == null);
        table.rows.set(row, QueryRows.BY_SECTORS, sifted && sectorsBlock != Blocks.EMPTY);
        table.rows.set(row, QueryRows.COUNTS, countOnly);
        table.rows.set(row, QueryRows.MOVES, reportsMoves());
    }

    private double meters(long place, long motion, Projection projection) {
        if (aheadSeconds == 0) {
            return metersTo(place);
        }
        Motion.project(place, motion, aheadSeconds, projection);
        return Sphere.meters(lonE7, latE7, cosLat, projection.lonE7(), projection.latE7());
    }
}
