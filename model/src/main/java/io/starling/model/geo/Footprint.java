package io.starling.model.geo;

import static io.starling.model.geo.Trig.HALF_TURN_E7;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import java.util.ArrayList;
import java.util.List;

/** The reported places from which an object can be in a query's result. */
public sealed interface Footprint {
    /**
     * Returns true if an object reported in the box could be in the result, and sometimes when none could.
     *
     * @param nearestMeters how far from its centre a nearest query looks; other shapes ignore it
     */
    boolean touches(Box box, double nearestMeters);

    /** The query is valid. */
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
        List<Box> boxes = new ArrayList<>();
        for (Polygon polygon : query.getWithin().getPolygonsList()) {
            addWidened(Box.around(polygon.getRings(0)), travelMeters, boxes);
        }
        return new Boxes(boxes);
    }

    /** Adds the places within a trip of the box, as a second box too where they reach the 180th meridian. */
    private static void addWidened(Box box, double meters, List<Box> boxes) {
        Box globe = Box.GLOBE;
        double latReach = Sphere.latReachE7(meters) + 1;
        double lonReach = Sphere.lonReachE7(Math.max(-box.south(), box.north()), meters + 0.02);
        int south = (int) Math.max(globe.south(), box.south() - latReach);
        int north = (int) Math.min(globe.north(), box.north() + latReach);
        double west = box.west() - lonReach;
        double east = box.east() + lonReach;
        boxes.add(new Box((int) Math.max(globe.west(), west), south, (int) Math.min(globe.east(), east), north));
        if (west <= globe.west()) {
            boxes.add(new Box((int) (west + 2 * HALF_TURN_E7), south, globe.east(), north));
        }
        if (east >= globe.east()) {
            boxes.add(new Box(globe.west(), south, (int) (east - 2 * HALF_TURN_E7), north));
        }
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
    record Boxes(List<Box> boxes) implements Footprint {
        @Override
        public boolean touches(Box box, double nearestMeters) {
            for (Box part : boxes) {
                if (part.overlaps(box)) {
                    return true;
                }
            }
            return false;
        }
    }
}
