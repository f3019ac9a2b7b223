package io.starling.cluster.queries.mirrors;

import io.starling.api.v1.Circle;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Sphere;

/** Where the objects of a mirror were reported: in a circle, which may be the whole globe. */
public record District(int lonE7, int latE7, double meters) {
    /** Over half the way round. */
    private static final double EVERYWHERE_METERS = 21_000_000;

    /** More than the errors of three distances. */
    private static final double ROUNDING_METERS = 0.01;

    public static final District GLOBE = new District(0, 0, EVERYWHERE_METERS);

    public boolean isGlobe() {
        return meters >= EVERYWHERE_METERS;
    }

    /** It holds every place within this distance of the given one. That is negative outside it. */
    public double metersInside(int placeLonE7, int placeLatE7) {
        return isGlobe()
                ? Double.POSITIVE_INFINITY
                : meters - Sphere.meters(lonE7, latE7, placeLonE7, placeLatE7) - ROUNDING_METERS;
    }

    Circle circle() {
        return Circle.newBuilder()
                .setLon(Degrees.fromE7(lonE7))
                .setLat(Degrees.fromE7(latE7))
                .setMeters(meters)
                .build();
    }
}
