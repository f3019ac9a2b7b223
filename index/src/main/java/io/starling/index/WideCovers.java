package io.starling.index;

import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import java.util.Arrays;

/**
 * The queries whose discs no flat {@link Cover} fits: very large ones, and those at a pole or the 180th meridian. Every
 * change is compared with each of them by the chord between unit vectors, which takes a few instructions and is tight.
 * That matters for a rider on another continent, whose disc only grazes the fleet.
 */
final class WideCovers {
    // After the centre's three coordinates.
    private static final int CHORD = 3;
    private static final int AHEAD_SECONDS = 4;
    private static final int HANDLE = 5;
    private static final int DOUBLES = 6;

    /** Under a millimetre, and far above any rounding. */
    private static final double CHORD_SLACK = 1e-10;

    private double[] covers = {};
    private int length;

    boolean isEmpty() {
        return length == 0;
    }

    void add(StandingQuery query) {
        if (length == covers.length) {
            covers = Arrays.copyOf(covers, 2 * length + DOUBLES);
        }
        covers[length] = query.cosLat * Trig.cos(query.lonE7);
        covers[length + 1] = query.cosLat * Trig.sin(query.lonE7);
        covers[length + 2] = Trig.sin(query.latE7);
        covers[length + CHORD] = 2 * Trig.sin(Sphere.latReachE7(query.listedMeters) / 2) + CHORD_SLACK;
        covers[length + AHEAD_SECONDS] = query.aheadSeconds;
        covers[length + HANDLE] = query.handle;
        length += DOUBLES;
    }

    void remove(StandingQuery query) {
        int at = 0;
        while (covers[at + HANDLE] != query.handle) {
            at += DOUBLES;
        }
        length -= DOUBLES;
        System.arraycopy(covers, length, covers, at, DOUBLES);
    }

    void match(int change, long place, long motion, Hits hits) {
        double cosLat = Trig.cos(Packed.lat(place));
        double x = cosLat * Trig.cos(Packed.lon(place));
        double y = cosLat * Trig.sin(Packed.lon(place));
        double z = Trig.sin(Packed.lat(place));
        double radiansPerSecond = Motion.speed(motion) / Sphere.RADIUS_METERS;
        long[] found = hits.reserve(length / DOUBLES);
        int size = hits.size();
        for (int at = 0; at < length; at += DOUBLES) {
            double dx = x - covers[at];
            double dy = y - covers[at + 1];
            double dz = z - covers[at + 2];
            double chord = covers[at + CHORD] + radiansPerSecond * covers[at + AHEAD_SECONDS];
            if (dx * dx + dy * dy + dz * dz <= chord * chord) {
                found[size++] = Packed.of(change, (int) covers[at + HANDLE]);
            }
        }
        hits.setSize(size);
    }
}
