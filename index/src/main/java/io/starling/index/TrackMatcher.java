package io.starling.index;

import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Finds the look-ahead queries whose cover holds an object at the time that they look to. */
final class TrackMatcher {
    private static final int MOST_PROBES = 256;

    // A track is a straight line in 1e-7 degrees and seconds, and the most by which the great circle strays from it.
    private static final int LON = 0;
    private static final int LAT = 1;
    private static final int LON_PER_SECOND = 2;
    private static final int LAT_PER_SECOND = 3;
    private static final int LON_SLACK = 4;
    private static final int LAT_SLACK = 5;
    private static final int DOUBLES = 6;

    private final ChangeLog log;
    private final Hits hits;
    private final Probes probes = new Probes();
    private double[] tracks = {};

    /** For each track: its change, and a bit for each slice to look in. */
    private long[] purposes = {};

    private int size;

    TrackMatcher(ChangeLog log, Hits hits) {
        this.log = log;
        this.hits = hits;
    }

    void match(List<QueryCells> all, IntArrayList changes) {
        double seconds = 0;
        int areaSlices = 0;
        for (int i = 0; i < all.size(); i++) {
            seconds = Math.max(seconds, all.get(i).mostSeconds);
            areaSlices |= all.get(i).areaCovers > 0 ? all.get(i).slices : 0;
        }
        layTracks(changes, seconds, areaSlices);
        for (int i = 0; i < all.size(); i++) {
            QueryCells cells = all.get(i);
            for (int track = 0; track < size; track++) {
                probe(cells, track);
            }
            scanProbes(cells);
        }
    }

    private void layTracks(IntArrayList changes, double seconds, int areaSlices) {
        if (purposes.length < 2 * changes.size()) {
            purposes = new long[4 * changes.size()];
            tracks = new double[DOUBLES * purposes.length];
        }
        size = 0;
        for (int i = 0; i < changes.size(); i++) {
            int change = changes.getInt(i);
            lay(change, QueryLayer.ALL_SLICES, log.place(change), log.motion(change), seconds);
        }
        for (int i = 0; i < changes.size(); i++) {
            int change = changes.getInt(i);
            // A nearest query cares where an object was only if it held it.
            int slices = log.holdingSlices(change) | areaSlices;
            if (slices != 0 && log.hasMoved(change, true)) {
                lay(change, slices, log.oldPlace(change), log.oldMotion(change), seconds);
            }
        }
    }

    private void lay(int change, int slices, long place, long motion, double seconds) {
        int at = DOUBLES * size;
        purposes[size++] = Packed.of(change, slices);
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

    /** Looks in the cells under the box around the track's piece at the times that their queries look to. */
    private void probe(QueryCells cells, int track) {
        int at = DOUBLES * track;
        double halfSeconds = (cells.mostSeconds - cells.leastSeconds) / 2;
        double midSeconds = cells.leastSeconds + halfSeconds;
        double midLon = tracks[at + LON] + tracks[at + LON_PER_SECOND] * midSeconds;
        double midLat = tracks[at + LAT] + tracks[at + LAT_PER_SECOND] * midSeconds;
        double halfWidth = Math.abs(tracks[at + LON_PER_SECOND]) * halfSeconds + tracks[at + LON_SLACK] + 2;
        double halfHeight = Math.abs(tracks[at + LAT_PER_SECOND]) * halfSeconds + tracks[at + LAT_SLACK] + 2;
        int west = (int) (midLon - halfWidth) >> cells.bits;
        int south = (int) (midLat - halfHeight) >> cells.bits;
        int columns = ((int) (midLon + halfWidth) >> cells.bits) - west + 1;
        int rows = ((int) (midLat + halfHeight) >> cells.bits) - south + 1;
        int wanted = -(Packed.low(purposes[track]) & cells.slices) >>> 31;
        if (columns <= 2 && rows <= 2) {
            // The usual case has no loop, whose end would be mispredicted.
            probes.add(cells.bucket(west, south), track, wanted);
            probes.add(cells.bucket(west + 1, south), track, wanted & (columns - 1));
            probes.add(cells.bucket(west, south + 1), track, wanted & (rows - 1));
            probes.add(cells.bucket(west + 1, south + 1), track, wanted & (columns - 1) & (rows - 1));
        } else if (wanted != 0) {
            boolean all = (long) columns * rows > cells.buckets(); // A row as long as the table has every bucket.
            for (int row = 0; row < (all ? 1 : rows); row++) {
                for (int column = 0; column < (all ? cells.buckets() : columns); column++) {
                    probes.add(cells.bucket(west + column, south + row), track, 1);
                }
            }
        }
        if (probes.size() >= MOST_PROBES) {
            scanProbes(cells);
        }
    }

    private void scanProbes(QueryCells cells) {
        int count = probes.fetch(cells);
        for (int i = 0; i < count; i++) {
            scan(cells.covers(), probes.list(i), probes.subject(i));
        }
    }

    private void scan(int[] covers, long list, int track) {
        int change = Packed.high(purposes[track]);
        int from = DOUBLES * track;
        int end = QueryCells.end(list);
        long[] found = hits.reserve(end - QueryCells.start(list));
        int count = hits.size();
        for (int at = QueryCells.start(list); at < end; at += Cover.INTS) {
            double seconds = Cover.aheadSeconds(covers, at);
            double lon = tracks[from + LON] + tracks[from + LON_PER_SECOND] * seconds;
            double lat = tracks[from + LAT] + tracks[from + LAT_PER_SECOND] * seconds;
            found[count] = Packed.of(change, Cover.handle(covers, at));
            count += Cover.isWithin(
                    Cover.leastReach(covers, at, lon, lat, tracks[from + LON_SLACK], tracks[from + LAT_SLACK]));
        }
        hits.setSize(count);
    }
}
