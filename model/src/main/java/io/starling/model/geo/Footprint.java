package io.starling.model.geo;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;

/** The reported places from which an object can be in a query's result. */
public sealed interface Footprint {
    /**
     * Returns true if an object reported in the box could be in the result, and sometimes when none could.
     *
     * @param nearestMeters how far from its centre a nearest query looks; other shapes ignore it
     */
    boolean touches(Box box, double nearestMeters);

    /** The query is valid. Its polygons are prepared, which takes milliseconds if they are large. */
    static Footprint of(Query query) {
        double travelMeters = Sphere.TOP_SPEED * query.getAheadSeconds();
        if (query.hasNearest()) {
            Nearest nearest = query.getNearest();
            double maxMeters = nearest.hasMaxMeters() ? nearest.getMaxMeters() : Double.POSITIVE_INFINITY;
            return new Disc(
                    Degrees.toE7(nearest.getLon()), Degrees.toE7(nearest.getLat()), maxMeters, travelMeters, true);
        }
        if (query.hasCircle()) {
            Circle circle = query.getCircle();
            return new Disc(
                    Degrees.toE7(circle.getLon()),
                    Degrees.toE7(circle.getLat()),
                    circle.getMeters(),
                    travelMeters,
                    false);
        }
        return new Area(Polygons.of(query.getWithin()), query.getAheadSeconds());
    }

    /** The footprint of a nearest query or a circle. */
    record Disc(int lonE7, int latE7, double meters, double travelMeters, boolean nearest) implements Footprint {
        @Override
        public boolean touches(Box box, double nearestMeters) {
            double reach = (nearest ? Math.min(meters, nearestMeters) : meters) + travelMeters;
            // Most boxes are ruled out by latitude alone, which needs no trigonometry.
            double latGap = Math.max((double) box.south() - latE7, (double) latE7 - box.north());
            return latGap <= Sphere.latReachE7(reach) && Sphere.leastMeters(lonE7, latE7, box) <= reach;
        }
    }

    /** The footprint of polygons. */
    record Area(Polygons polygons, double aheadSeconds) implements Footprint {
        @Override
        public boolean touches(Box box, double nearestMeters) {
            return polygons.touches(box, aheadSeconds);
        }
    }
}
