package io.starling.cluster.queries.plans;

import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import java.util.function.Predicate;

/** Holds for each box within some distance of a place, and for a few beyond it. */
final class Surroundings implements Predicate<Box> {
    private static final double TURN_E7 = 2 * Trig.HALF_TURN_E7;
    private static final double ROUNDING_METERS = 0.001;

    private final int lonE7;
    private final int latE7;
    private final double lonReachE7;
    private final double latReachE7;
    private final double mostHaversine;

    /** The least that the cosines of its latitude and of any within reach multiply to. */
    private final double cosines;

    Surroundings(int lonE7, int latE7, double meters) {
        this.lonE7 = lonE7;
        this.latE7 = latE7;
        lonReachE7 = Sphere.lonReachE7(latE7, meters);
        latReachE7 = Sphere.latReachE7(meters);
        mostHaversine = haversine(latReachE7) * (1 + 1e-9);
        cosines = Trig.cos(latE7) * Trig.cos(Math.min(Trig.QUARTER_TURN_E7, Math.abs(latE7) + latReachE7));
    }

    /** At most the distance from a place in the box to any place outside it. */
    static double metersInside(Box box, int lonE7, int latE7) {
        double south = box.south() == Box.GLOBE.south() ? Double.POSITIVE_INFINITY : (double) latE7 - box.south();
        double north = box.north() == Box.GLOBE.north() ? Double.POSITIVE_INFINITY : (double) box.north() - latE7;
        double least = Sphere.METERS_PER_E7 * Math.min(south, north);
        if (box.west() != Box.GLOBE.west() || box.east() != Box.GLOBE.east()) {
            // A meridian is the arcsine of this away, or farther.
            double gapE7 = Math.min((double) lonE7 - box.west(), (double) box.east() - lonE7);
            double sine = Trig.cos(latE7) * Trig.sin(Math.min(Trig.QUARTER_TURN_E7, gapE7));
            least = Math.min(least, Sphere.RADIUS_METERS * sine);
        }
        return least - ROUNDING_METERS;
    }

    @Override
    public boolean test(Box box) {
        double latGap = Math.max((double) box.south() - latE7, (double) latE7 - box.north());
        double westward = (double) lonE7 - box.east();
        double eastward = (double) box.west() - lonE7;
        double lonGap = Math.min(Math.max(westward, eastward), TURN_E7 + Math.min(westward, eastward));
        return latGap <= latReachE7
                && lonGap <= lonReachE7
                && (lonGap <= 0 || haversine(Math.max(0, latGap)) + cosines * haversine(lonGap) <= mostHaversine);
    }

    private static double haversine(double angleE7) {
        double sine = Trig.sin(angleE7 / 2);
        return sine * sine;
    }
}
