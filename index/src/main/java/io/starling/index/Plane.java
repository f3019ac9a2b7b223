package io.starling.index;

import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;

/**
 * Says when longitude and latitude may be treated as flat coordinates around a place, and how wrong that can be. Flat
 * distances only ever rule objects out, after this slack is added; they never rank.
 */
final class Plane {
    private Plane() {}

    /** Whether all within this distance is well away from the poles and the 180th meridian, and not too far. */
    static boolean isFlat(int lonE7, double cosLat, double meters) {
        return meters < 0.025 * Sphere.RADIUS_METERS * cosLat
                && 1.1 * meters < (Trig.HALF_TURN_E7 - 4 - Math.abs(lonE7)) * Sphere.METERS_PER_E7 * cosLat;
    }

    /**
     * Bounds the error of a flat distance, and of a straight track in place of a great circle, within that distance. The
     * leading term of both together is under 1.71 d^2 tan(lat) / R.
     */
    static double slackMeters(double cosLat, double meters) {
        return 2 * meters * meters / (Sphere.RADIUS_METERS * cosLat) + 1e-5;
    }
}
