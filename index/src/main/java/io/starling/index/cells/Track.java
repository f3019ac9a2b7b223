package io.starling.index.cells;

import static io.starling.model.geo.Trig.HALF_TURN_E7;
import static io.starling.model.geo.Trig.RADIANS_PER_E7;

import io.starling.index.objects.Motion;
import io.starling.model.Limits;
import io.starling.model.geo.Place;
import io.starling.model.geo.Projection;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;

/**
 * Where look-ahead takes one object, roughly and quickly: along a straight line in longitude and latitude. Near a pole or
 * the 180th meridian there is no such line, and it follows the great circle. One instance is laid again and again.
 */
public final class Track {
    /** About 86.5 degrees. */
    private static final double LEAST_COS = 0.06;

    /** Covers a place's rounding, and the errors of the table. */
    private static final double ROUNDING_METERS = 0.05;

    // The sine and the cosine at steps of about 0.4 degrees, from -180 on.
    private static final int STEP_BITS = 22;
    private static final int FIRST_STEP = (int) -HALF_TURN_E7 >> STEP_BITS;
    private static final double[] ANGLES = angles();

    private final Projection projection = new Projection();
    private long place;
    private long motion;
    private boolean straight;
    private double cosLat;
    private double speed;
    private double lonPerSecond;
    private double latPerSecond;

    // Where it was last followed to.
    private double lonE7;
    private double latE7;

    /** Bounds how far a line of this length strays from the great circle, if it starts at a cosine of at least this. */
    public static double strayMeters(double cosLat, double meters) {
        // The leading term is under 1.71 d^2 tan(lat) / R.
        return 2 * meters * meters / (Sphere.RADIUS_METERS * Math.max(LEAST_COS, cosLat)) + ROUNDING_METERS;
    }

    public void lay(long fromPlace, long withMotion) {
        place = fromPlace;
        motion = withMotion;
        speed = Motion.speed(withMotion);
        cosLat = cos(Place.lat(fromPlace));
        int heading = Math.max((int) -HALF_TURN_E7, Motion.headingE7(withMotion));
        double unitsPerSecond = speed * (1 / Sphere.METERS_PER_E7);
        lonPerSecond = unitsPerSecond * sin(heading) / Math.max(LEAST_COS, cosLat);
        latPerSecond = unitsPerSecond * cos(heading);
        double lonReach = Math.abs(Place.lon(fromPlace)) + 2 * Limits.AHEAD_SECONDS * Math.abs(lonPerSecond);
        straight = (cosLat > LEAST_COS && lonReach < HALF_TURN_E7) || speed == 0;
    }

    public boolean isStraight() {
        return straight;
    }

    public double lonPerSecond() {
        return lonPerSecond;
    }

    public double latPerSecond() {
        return latPerSecond;
    }

    public void follow(double seconds) {
        if (straight) {
            lonE7 = Place.lon(place) + lonPerSecond * seconds;
            latE7 = Place.lat(place) + latPerSecond * seconds;
        } else {
            Motion.project(place, motion, seconds, projection);
            lonE7 = projection.lonE7();
            latE7 = projection.latE7();
        }
    }

    /** Returns how far from the true place it may be after that long. */
    public double strayMeters(double seconds) {
        return straight ? strayMeters(cosLat, speed * seconds) : ROUNDING_METERS;
    }

    public double lonE7() {
        return lonE7;
    }

    public double latE7() {
        return latE7;
    }

    /** Returns the place under which a grid with this frame, which looks so far ahead, keeps the object. */
    public long placeIn(GridFrame frame, double seconds) {
        follow(seconds);
        return frame.clamp((long) lonE7, (long) latE7);
    }

    private static double sin(int angleE7) {
        int at = 2 * ((angleE7 >> STEP_BITS) - FIRST_STEP);
        double rest = (angleE7 & ((1 << STEP_BITS) - 1)) * RADIANS_PER_E7;
        return ANGLES[at] + rest * (ANGLES[at + 1] - 0.5 * rest * ANGLES[at]);
    }

    private static double cos(int angleE7) {
        int at = 2 * ((angleE7 >> STEP_BITS) - FIRST_STEP);
        double rest = (angleE7 & ((1 << STEP_BITS) - 1)) * RADIANS_PER_E7;
        return ANGLES[at + 1] - rest * (ANGLES[at] + 0.5 * rest * ANGLES[at + 1]);
    }

    private static double[] angles() {
        double[] angles = new double[-4 * FIRST_STEP];
        for (int at = 0; at < angles.length; at += 2) {
            double angleE7 = Math.IEEEremainder((double) (at / 2 + FIRST_STEP) * (1 << STEP_BITS), 2 * HALF_TURN_E7);
            angles[at] = Trig.sin(angleE7);
            angles[at + 1] = Trig.cos(angleE7);
        }
        return angles;
    }
}
