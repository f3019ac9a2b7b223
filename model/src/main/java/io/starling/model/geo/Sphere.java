package io.starling.model.geo;

import static io.starling.model.geo.Trig.HALF_TURN_E7;
import static io.starling.model.geo.Trig.QUARTER_TURN_E7;
import static io.starling.model.geo.Trig.RADIANS_PER_E7;

/** Great-circle distances. Places are in 1e-7 degrees, and only projected ones have a fraction. */
public final class Sphere {
    public static final double RADIUS_METERS = 6_371_008.8;

    /** The length of 1e-7 degrees of latitude. */
    public static final double METERS_PER_E7 = RADIUS_METERS * RADIANS_PER_E7;

    /** No object is projected faster than this many metres a second. */
    public static final double TOP_SPEED = 70;

    private static final double ROUNDING_METERS = 1e-6;

    private Sphere() {}

    /** The distance that ranks objects: the same bits on every node, and right to far under 1 mm. */
    public static double meters(double lonE7, double latE7, double otherLonE7, double otherLatE7) {
        return meters(lonE7, latE7, Trig.cos(latE7), otherLonE7, otherLatE7);
    }

    /** The same, for a caller that keeps {@code Trig.cos(latE7)}. */
    public static double meters(double lonE7, double latE7, double cosLat, double otherLonE7, double otherLatE7) {
        double halfLon = lonGap(lonE7, otherLonE7) / 2;
        double cosines = cosLat * Trig.cos(otherLatE7);
        double haversine = square(Trig.sin((otherLatE7 - latE7) / 2)) + cosines * square(Trig.sin(halfLon));
        if (haversine < 1e-4) {
            double arcOverChord = 1 + haversine * (1.0 / 6 + haversine * (3.0 / 40 + haversine * (15.0 / 336)));
            return 2 * RADIUS_METERS * Math.sqrt(haversine) * arcOverChord;
        }
        // This is 1 - haversine, which a subtraction would get wrong by decimetres near the antipode.
        double rest = square(Trig.sin((otherLatE7 + latE7) / 2)) + cosines * square(Trig.cos(halfLon));
        return 2 * RADIUS_METERS * Trig.atan2(Math.sqrt(haversine), Math.sqrt(rest));
    }

    /** Returns at most the distance to any place in the box, and within a few micrometres of the least. */
    public static double leastMeters(int lonE7, int latE7, Box box) {
        return leastMeters(lonE7, latE7, box.west(), box.south(), box.east(), box.north());
    }

    public static double leastMeters(int lonE7, int latE7, double west, double south, double east, double north) {
        double least;
        if (lonE7 >= west && lonE7 <= east) {
            least = METERS_PER_E7 * Math.max(south - latE7, latE7 - north);
        } else {
            // The nearest place is on the nearer side: at the foot of the perpendicular, or else at one end.
            double gap = Math.min(lonGap(lonE7, west), lonGap(lonE7, east));
            double foot = Trig.atan2(Trig.sin(latE7), Trig.cos(latE7) * Trig.cos(gap)) / RADIANS_PER_E7;
            least = foot >= south && foot <= north
                    ? meters(0, latE7, gap, foot)
                    : Math.min(meters(0, latE7, gap, south), meters(0, latE7, gap, north));
        }
        return Math.max(0, least - ROUNDING_METERS);
    }

    /** Returns at least the change of latitude on any trip of this length. */
    public static double latReachE7(double meters) {
        return Math.min(HALF_TURN_E7, meters / METERS_PER_E7 + 1);
    }

    /** Returns at least the change of longitude on any trip of this length: half a turn if it can reach a pole. */
    public static double lonReachE7(double latE7, double meters) {
        double latReach = latReachE7(meters);
        if (Math.abs(latE7) + latReach >= QUARTER_TURN_E7) {
            return HALF_TURN_E7;
        }
        double sine = Math.min(1, Trig.sin(latReach) / Trig.cos(latE7));
        return Trig.atan2(sine, Math.sqrt(1 - sine * sine)) / RADIANS_PER_E7 * (1 + 1e-6) + 1;
    }

    private static double lonGap(double lonE7, double otherLonE7) {
        double gap = Math.abs(lonE7 - otherLonE7);
        return gap > HALF_TURN_E7 ? 2 * HALF_TURN_E7 - gap : gap;
    }

    private static double square(double value) {
        return value * value;
    }
}
