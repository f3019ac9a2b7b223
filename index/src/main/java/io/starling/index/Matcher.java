package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the queries that each changed object may have entered, left or moved in. */
final class Matcher {
    /** The queries whose filters need no tag. The others hang from their tags. */
    private final QueryLayer untagged = new QueryLayer();

    private final Fleet fleet;
    private final Hits hits;
    private final int[] cover = new int[Cover.INTS];
    private int listed;
    private int listedLookAhead;

    private int change;

    // The track being followed, in 1e-7 degrees and seconds, and the box around its piece in the present slice.
    private double startLon;
    private double startLat;
    private double lonPerSecond;
    private double latPerSecond;
    private double lonSlack;
    private double latSlack;
    private double west;
    private double east;
    private double south;
    private double north;

    Matcher(Fleet fleet, Hits hits) {
        this.fleet = fleet;
        this.hits = hits;
    }

    /** Lists a query in the cells under its present cover. */
    void list(StandingQuery query) {
        query.listedMeters = query.coverMeters();
        query.anchors = query.filter.anchors();
        Cover.write(query, cover);
        if (query.anchors.length == 0) {
            untagged.add(cover, query.aheadSeconds);
        }
        for (Tag tag : query.anchors) {
            if (tag.queries == null) {
                tag.queries = new QueryLayer();
            }
            tag.queries.add(cover, query.aheadSeconds);
        }
        count(query, 1);
    }

    void unlist(StandingQuery query) {
        if (!query.isListed()) {
            return;
        }
        Cover.write(query, cover);
        if (query.anchors.length == 0) {
            untagged.remove(cover, query.aheadSeconds);
        }
        for (Tag tag : query.anchors) {
            QueryLayer layer = Objects.requireNonNull(tag.queries);
            layer.remove(cover, query.aheadSeconds);
            if (layer.isEmpty()) {
                tag.queries = null;
            }
        }
        query.listedMeters = StandingQuery.UNLISTED;
        count(query, -1);
    }

    private void count(StandingQuery query, int step) {
        listed += step;
        listedLookAhead += query.aheadSeconds > 0 ? step : 0;
    }

    void matchChanges() {
        if (listed == 0) {
            return;
        }
        ChangeLog log = fleet.log;
        ObjectTable table = fleet.table;
        for (change = 0; change < log.size(); change++) {
            int slot = log.slot(change);
            int oldLabels = log.oldLabels(change);
            int labels = fleet.labelsOf(slot);
            long oldPlace = log.oldPlace(change);
            long oldMotion = log.oldMotion(change);
            long place = table.place(slot);
            long motion = table.motion(slot);
            boolean same = place == oldPlace && labels == oldLabels && (motion == oldMotion || listedLookAhead == 0);
            if (same && !table.is(slot, ObjectTable.HELD)) {
                continue;
            }
            // Each query that still holds the object is about to be hit, and says so again.
            table.lower(slot, ObjectTable.HELD);
            if (labels == oldLabels) {
                match(labels, oldPlace, oldMotion, place, motion, true);
            } else {
                match(oldLabels, oldPlace, oldMotion, oldPlace, oldMotion, false);
                match(labels, place, motion, place, motion, false);
            }
        }
    }

    private void match(int labels, long from, long fromMotion, long to, long toMotion, boolean skipCores) {
        if (labels == Labels.ABSENT) {
            return;
        }
        Tag[] tags = fleet.labels.set(labels).tags;
        for (int i = -1; i < tags.length; i++) {
            QueryLayer layer = i < 0 ? untagged : tags[i].queries;
            if (layer == null) {
                continue;
            }
            matchPresent(layer.present(), from, to, skipCores);
            if (layer.looksAhead()) {
                matchTrack(layer, to, toMotion);
                if (from != to || fromMotion != toMotion) {
                    matchTrack(layer, from, fromMotion);
                }
            }
        }
    }

    /** Walks to the leaves of both places. They share most of the way, and usually all of it. */
    private void matchPresent(@Nullable QueryCells cells, long from, long to, boolean skipCores) {
        if (cells == null) {
            return;
        }
        int x = QueryCells.coordinate(Packed.lon(to));
        int y = QueryCells.coordinate(Packed.lat(to));
        int fromX = QueryCells.coordinate(Packed.lon(from));
        int fromY = QueryCells.coordinate(Packed.lat(from));
        int sharedBits = 32 - Integer.numberOfLeadingZeros((x ^ fromX) | (y ^ fromY));
        int cell = 0;
        for (int bits = QueryCells.ROOT_BITS; ; bits--) {
            scan(cells.list(cell), from, to, skipCores);
            int first = cells.link(cell);
            if (first == 0) {
                return;
            }
            if (bits == sharedBits) {
                descend(
                        cells,
                        first + Quadtree.quarter(fromX, fromY, bits),
                        bits - 1,
                        fromX,
                        fromY,
                        from,
                        to,
                        skipCores);
            }
            cell = first + Quadtree.quarter(x, y, bits);
        }
    }

    private void descend(QueryCells cells, int top, int topBits, int x, int y, long from, long to, boolean skipCores) {
        int cell = top;
        for (int bits = topBits; ; bits--) {
            scan(cells.list(cell), from, to, skipCores);
            int first = cells.link(cell);
            if (first == 0) {
                return;
            }
            cell = first + Quadtree.quarter(x, y, bits);
        }
    }

    private void scan(int[] list, long from, long to, boolean skipCores) {
        for (int at = QueryCells.FIRST; at < list[0]; at += Cover.INTS) {
            double before = Cover.reach(list, at, Packed.lon(from), Packed.lat(from));
            double after = Cover.reach(list, at, Packed.lon(to), Packed.lat(to));
            double core = skipCores ? Cover.core(list, at) : -1;
            if ((before <= 1 || after <= 1) && (before > core || after > core)) {
                hits.add(Cover.handle(list, at), change);
            }
        }
    }

    private void matchTrack(QueryLayer layer, long place, long motion) {
        startLon = Packed.lon(place);
        startLat = Packed.lat(place);
        double cosLat = Trig.cos(startLat);
        double lonsPerMeter = 1 / (Sphere.METERS_PER_E7 * cosLat);
        double speed = Motion.speed(motion);
        for (int slice = 0; slice < QueryLayer.SLICES; slice++) {
            QueryCells cells = layer.slice(slice);
            if (cells == null) {
                continue;
            }
            double begins = slice * (double) QueryLayer.SLICE_SECONDS;
            double ends = begins + QueryLayer.SLICE_SECONDS;
            double meters = speed * ends;
            if (Plane.isFlat(Packed.lon(place), cosLat, meters)) {
                // The centimetre covers a look-ahead time that was rounded to a float.
                double slackMeters = Plane.slackMeters(cosLat, meters) + 0.01;
                lonPerSecond = Motion.eastward(motion) * lonsPerMeter;
                latPerSecond = Motion.northward(motion) / Sphere.METERS_PER_E7;
                lonSlack = slackMeters * lonsPerMeter;
                latSlack = slackMeters / Sphere.METERS_PER_E7;
            } else {
                lonPerSecond = 0;
                latPerSecond = 0;
                lonSlack = 2.0 * Box.GLOBE.east();
                latSlack = Sphere.latReachE7(meters);
            }
            west = startLon + Math.min(lonPerSecond * begins, lonPerSecond * ends) - lonSlack;
            east = startLon + Math.max(lonPerSecond * begins, lonPerSecond * ends) + lonSlack;
            south = startLat + Math.min(latPerSecond * begins, latPerSecond * ends) - latSlack;
            north = startLat + Math.max(latPerSecond * begins, latPerSecond * ends) + latSlack;
            visitTrack(cells, 0, -0.5, -0.5, 0x1p31);
        }
    }

    private void visitTrack(QueryCells cells, int cell, double midLon, double midLat, double half) {
        int[] list = cells.list(cell);
        for (int at = QueryCells.FIRST; at < list[0]; at += Cover.INTS) {
            double seconds = Cover.aheadSeconds(list, at);
            double lon = startLon + lonPerSecond * seconds;
            double lat = startLat + latPerSecond * seconds;
            if (Cover.leastReach(list, at, lon, lat, lonSlack, latSlack) <= 1) {
                hits.add(Cover.handle(list, at), change);
            }
        }
        int first = cells.link(cell);
        if (first == 0) {
            return;
        }
        for (int row = south <= midLat ? 0 : 1; row <= (north >= midLat ? 1 : 0); row++) {
            for (int column = west <= midLon ? 0 : 1; column <= (east >= midLon ? 1 : 0); column++) {
                visitTrack(
                        cells,
                        first + 2 * row + column,
                        midLon + half * (column - 0.5),
                        midLat + half * (row - 0.5),
                        half / 2);
            }
        }
    }
}
