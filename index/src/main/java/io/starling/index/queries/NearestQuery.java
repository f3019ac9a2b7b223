package io.starling.index.queries;

import io.starling.index.cells.Zone;
import io.starling.index.labels.LabelFilter;
import io.starling.index.store.Hashes;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import io.starling.model.geo.Trig;
import org.jspecify.annotations.Nullable;

/** A standing nearest query. Its candidates are in the {@link Ranking}. */
final class NearestQuery extends RegionQuery {
    final int k;

    /** How many candidates a search looks for. Their number then drifts by about its square root. */
    int wanted;

    final double maxMeters;

    /** The lesser of its own limit and the reach of this part. */
    double limitMeters;

    /** Set if it ranks by road. All its distances are then spans, but for the disc under which it is listed. */
    @Nullable
    RoadRuler road;

    /** Only the objects that count as being in it match. */
    @Nullable
    Polygons area;

    NearestQuery(
            QueryTable table,
            LabelFilter filter,
            double aheadSeconds,
            @Nullable Exclusions exclusions,
            int k,
            double maxMeters) {
        super(table, filter, aheadSeconds, exclusions, Ranking.words(room(k)));
        this.k = k;
        this.maxMeters = maxMeters;
        wanted = wanted(k);
        table.rows.set(row, QueryRows.CHOOSY, exclusions != null);
        table.rows.set(row, QueryRows.AGED, filter.heedsAges());
    }

    void confineTo(Polygons polygons) {
        area = polygons;
        table.rows.set(row, QueryRows.CONFINED, true);
    }

    /** Whether {@link Screening} may turn any object away. */
    boolean screens() {
        return exclusions != null || area != null || filter.heedsAges();
    }

    static int wanted(int k) {
        return k + (int) Math.sqrt(k) + 1;
    }

    /** One that has run short is likely to lose more, so its next search looks for more. */
    void wantMore(boolean more) {
        wanted = more ? (wanted(k) + 3 * room()) / 4 : wanted(k);
    }

    void aim(int toLonE7, int toLatE7, double reachMeters) {
        setCentre(toLonE7, toLatE7);
        wantMore(false);
        limitMeters = Math.min(reachMeters, maxMeters);
        if (road != null) {
            road.aim(place());
        }
    }

    void rankBy(RoadRuler ruler) {
        road = ruler;
        ruler.aim(place());
        table.byRoad++;
    }

    @Override
    void release() {
        super.release();
        if (road != null) {
            road.release();
            table.byRoad--;
        }
    }

    /** With this many candidates it draws its guard closer. */
    int room() {
        return room(k);
    }

    boolean hasSameResult(NearestQuery other) {
        return lonE7 == other.lonE7
                && latE7 == other.latE7
                && k == other.k
                && limitMeters == other.limitMeters
                && maxMeters == other.maxMeters // It counts again when one of them moves.
                && aheadSeconds == other.aheadSeconds
                && filter == other.filter
                && includes == other.includes
                && exclusions == null
                && other.exclusions == null
                && area == null
                && other.area == null
                && road == null
                && other.road == null;
    }

    /** Equal for queries with the same result. */
    int resultHash() {
        long hash = Hashes.mix(Place.of(lonE7, latE7), (long) k << 32 ^ filter.hash);
        hash = Hashes.mix(hash, Double.doubleToRawLongBits(limitMeters));
        return (int) Hashes.mix(hash, Double.doubleToRawLongBits(aheadSeconds));
    }

    @Override
    void describe(Zone into) {
        int listedLat = Place.lat(listedPlace);
        into.ticket = ticket;
        into.centre.moveTo(Place.lon(listedPlace), listedLat, listedLat == latE7 ? cosLat : Trig.cos(listedLat));
        into.meters = listedMeters;
        into.aheadSeconds = aheadSeconds;
        into.area = false;
        into.polygons = area;
        into.strip = Zone.NO_STRIP;
        // A candidate may move to a leaf outside the area, which has no cover. So its old leaf must have the hit.
        into.coreMeters = area == null ? listedMeters : 0;
    }

    @Override
    public double reachMeters() {
        return Math.min(table.ranking.reachMeters(row), road == null ? Double.POSITIVE_INFINITY : road.radiusMeters);
    }

    @Override
    public double weight() {
        return 4 + (double) table.ranking.members(row) * subscribers();
    }

    @Override
    public long bytes() {
        return 300L
                + (long) Long.BYTES * room()
                + exclusionBytes()
                + (road == null ? 0 : road.bytes())
                + (area == null ? 0 : area.bytes());
    }

    private static int room(int k) {
        return wanted(k) + wanted(k) / 2 + 2;
    }
}
