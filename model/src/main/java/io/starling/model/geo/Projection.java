package io.starling.model.geo;

import static io.starling.model.geo.Trig.HALF_TURN_E7;
import static io.starling.model.geo.Trig.QUARTER_TURN_E7;
import static io.starling.model.geo.Trig.RADIANS_PER_E7;

/** Where a trip along a great circle ends. One instance is refilled for each trip. */
public final class Projection {
    private double lonE7;
    private double latE7;

    /** Travels from a place. A trip of no length ends exactly where it starts. */
    public void travel(int fromLonE7, int fromLatE7, int headingE7, double meters) {
        lonE7 = fromLonE7;
        latE7 = fromLatE7;
        if (meters == 0) {
            return;
        }
        double sinLat = Trig.sin(fromLatE7);
        double cosLat = Trig.cos(fromLatE7);
        double arcE7 = meters / Sphere.METERS_PER_E7;
        double sinArc = Trig.sin(arcE7);
        double cosArc = Trig.cos(arcE7);
        double northward = sinArc * Trig.cos(headingE7);
        // The end as a unit vector, with the start's meridian in the x-z plane.
        double x = cosLat * cosArc - sinLat * northward;
        double y = sinArc * Trig.sin(headingE7);
        double z = sinLat * cosArc + cosLat * northward;
        double fromAxis = Math.sqrt(x * x + y * y);
        latE7 += Trig.atan2(z * cosLat - fromAxis * sinLat, fromAxis * cosLat + z * sinLat) / RADIANS_PER_E7;
        latE7 = Math.max(-QUARTER_TURN_E7, Math.min(QUARTER_TURN_E7, latE7));
        lonE7 += Trig.atan2(y, x) / RADIANS_PER_E7;
        if (Math.abs(lonE7) > HALF_TURN_E7) {
            lonE7 -= Math.copySign(2 * HALF_TURN_E7, lonE7);
        }
    }

    public double lonE7() {
        return lonE7;
    }

    public double latE7() {
        return latE7;
    }
}
