package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;

/** Finds the look-ahead queries whose cover holds an object at the time that they look to. */
final class TrackMatcher {
    private static final int BATCH = 16;

    // A track is a straight line in 1e-7 degrees and seconds, and the most by which the great circle strays from it.
    private static final int LON = 0;
    private static final int LAT = 1;
    private static final int LON_PER_SECOND = 2;
    private static final int LAT_PER_SECOND = 3;
    private static final int LON_SLACK = 4;
    private static final int LAT_SLACK = 5;
    private static final int CHANGE = 6;
    private static final int DOUBLES = 7;

    private final QueryCells cells;
    private final Hits hits;
    private final Probes probes;
    private double[] tracks = {};
    private int waiting;

    // The box around the track's piece in one slice, in the cells' coordinates.
    private long west;
    private long east;
    private long south;
    private long north;

    TrackMatcher(QueryCells cells, Hits hits) {
        this.cells = cells;
        this.hits = hits;
        probes = new Probes(cells);
    }

    /** @param wantedSlices a bit for each slice to look in */
    void match(QueryLayer layer, int wantedSlices, int change, long place, long motion) {
        int slices = layer.lookAheadSlices() & wantedSlices;
        if (slices == 0) {
            return;
        }
        if (tracks.length == 0) {
            tracks = new double[DOUBLES * BATCH];
        }
        int at = DOUBLES * waiting;
        tracks[at + CHANGE] = change;
        lay(at, place, motion, Quadtree.bitsToSpan(slices) * (double) QueryLayer.SLICE_SECONDS);
        for (; slices != 0; slices &= slices - 1) {
            int slice = Integer.numberOfTrailingZeros(slices);
            double halfSeconds = QueryLayer.SLICE_SECONDS / 2.0;
            double midSeconds = (2 * slice + 1) * halfSeconds;
            double midLon = tracks[at + LON] + tracks[at + LON_PER_SECOND] * midSeconds - Integer.MIN_VALUE;
            double midLat = tracks[at + LAT] + tracks[at + LAT_PER_SECOND] * midSeconds - Integer.MIN_VALUE;
            double halfWidth = Math.abs(tracks[at + LON_PER_SECOND]) * halfSeconds + tracks[at + LON_SLACK] + 2;
            double halfHeight = Math.abs(tracks[at + LAT_PER_SECOND]) * halfSeconds + tracks[at + LAT_SLACK] + 2;
            west = (long) (midLon - halfWidth);
            east = (long) (midLon + halfWidth);
            south = (long) (midLat - halfHeight);
            north = (long) (midLat + halfHeight);
            walk(layer.root(slice));
        }
        if (++waiting == BATCH) {
            flush();
        }
    }

    void flush() {
        int count = probes.fetch();
        for (int i = 0; i < count; i++) {
            scan(probes.cell(i), DOUBLES * probes.subject(i));
        }
        waiting = 0;
    }

    private void lay(int at, long place, long motion, double seconds) {
        double cosLat = Trig.cos(Packed.lat(place));
        double meters = Motion.speed(motion) * seconds;
        tracks[at + LON] = Packed.lon(place);
        tracks[at + LAT] = Packed.lat(place);
        if (Plane.isFlat(Packed.lon(place), cosLat, meters)) {
            // The centimetre covers a look-ahead time that was rounded to a float.
            double slack = (Plane.slackMeters(cosLat, meters) + 0.01) / Sphere.METERS_PER_E7;
            tracks[at + LON_PER_SECOND] = Motion.eastward(motion) / (Sphere.METERS_PER_E7 * cosLat);
            tracks[at + LAT_PER_SECOND] = Motion.northward(motion) / Sphere.METERS_PER_E7;
            tracks[at + LON_SLACK] = slack / cosLat;
            tracks[at + LAT_SLACK] = slack;
        } else {
            tracks[at + LON_PER_SECOND] = 0;
            tracks[at + LAT_PER_SECOND] = 0;
            tracks[at + LON_SLACK] = 2.0 * Box.GLOBE.east();
            tracks[at + LAT_SLACK] = Sphere.latReachE7(meters);
        }
    }

    private void walk(int root) {
        long differences = (west ^ east) | (south ^ north);
        int sharedBits = Math.min(QueryCells.ROOT_BITS, Long.SIZE - Long.numberOfLeadingZeros(differences));
        long entrance = cells.entrance(root, (int) west, (int) south, sharedBits);
        int bits = Packed.low(entrance);
        long half = 1L << (bits - 1);
        long cornerMask = (1L << QueryCells.ROOT_BITS) - 2 * half;
        visit(Packed.high(entrance), (west & cornerMask) + half, (south & cornerMask) + half, half);
    }

    /** The middle is where the cell's north-east quarter starts. */
    private void visit(int top, long topMidX, long topMidY, long topHalf) {
        int cell = top;
        long midX = topMidX;
        long midY = topMidY;
        for (long half = topHalf; ; half /= 2) {
            probes.add(cell, waiting);
            int first = cells.link(cell);
            if (first == 0) {
                return;
            }
            int quarters = Quadtree.quartersUnder(west - midX, east - midX, south - midY, north - midY);
            for (; (quarters & (quarters - 1)) != 0; quarters &= quarters - 1) {
                int quarter = Integer.numberOfTrailingZeros(quarters);
                visit(
                        first + quarter,
                        midX - half / 2 + half * (quarter & 1),
                        midY - half / 2 + half * (quarter >> 1),
                        half / 2);
            }
            int quarter = Integer.numberOfTrailingZeros(quarters);
            cell = first + quarter;
            midX += half * (quarter & 1) - half / 2;
            midY += half * (quarter >> 1) - half / 2;
        }
    }

    private void scan(int cell, int track) {
        int[] list = cells.list(cell);
        int length = cells.length(cell);
        int change = (int) tracks[track + CHANGE];
        long[] found = hits.reserve(length / Cover.INTS);
        int size = hits.size();
        for (int at = 0; at < length; at += Cover.INTS) {
            double seconds = Cover.aheadSeconds(list, at);
            double lon = tracks[track + LON] + tracks[track + LON_PER_SECOND] * seconds;
            double lat = tracks[track + LAT] + tracks[track + LAT_PER_SECOND] * seconds;
            found[size] = Packed.of(change, Cover.handle(list, at));
            size += Cover.isWithin(
                    Cover.leastReach(list, at, lon, lat, tracks[track + LON_SLACK], tracks[track + LAT_SLACK]));
        }
        hits.setSize(size);
    }
}
