package io.starling.bench.city;

import io.starling.api.v1.Query;
import io.starling.bench.geometry.Polygons;
import io.starling.bench.geometry.Polygons.Corner;
import io.starling.bench.plan.Askers.Area;
import io.starling.bench.roads.Projection;
import java.util.ArrayList;
import java.util.List;

/** Draws one area. A polygon's corners go round its centre, so its edges cannot cross, however it is stretched. */
record Drawing(Projection projection, Area area, double radiusMeters, long character) {
    /** A polygon with more corners than this has seven lobes. */
    private static final int PLAIN_CORNERS = 50;

    private static final double LOBE = 0.15;

    // As parts of the radius. Three holes touch neither each other nor the most jagged of four edges.
    private static final double HOLE_OFFSET = 0.26;
    private static final double HOLE_RADIUS = 0.2;
    private static final int HOLE_CORNERS = 5;

    void addTo(Query.Builder query, double x, double y) {
        if (area.corners() == 0) {
            query.getCircleBuilder()
                    .setLon(projection.lon(x))
                    .setLat(projection.lat(y))
                    .setMeters(radiusMeters);
            return;
        }
        List<Corner> outer = new ArrayList<>(area.corners());
        for (int corner = 0; corner < area.corners(); corner++) {
            double angle = 2 * Math.PI * corner / area.corners() + 0.3;
            double radius = 1 - area.jag() + 2 * area.jag() * Dice.unit(Dice.roll(character, corner), 0);
            radius *= area.corners() > PLAIN_CORNERS ? 1 + LOBE * Math.sin(7 * angle) : 1;
            outer.add(corner(x, y, radius * Math.cos(angle), radius * Math.sin(angle)));
        }
        List<List<Corner>> holes = new ArrayList<>();
        for (int hole = 0; hole < area.holes(); hole++) {
            holes.add(hole(x, y, 2 * Math.PI * hole / area.holes()));
        }
        query.setWithin(Polygons.of(outer, holes));
    }

    private List<Corner> hole(double x, double y, double direction) {
        List<Corner> ring = new ArrayList<>(HOLE_CORNERS);
        for (int corner = 0; corner < HOLE_CORNERS; corner++) {
            double angle = 2 * Math.PI * corner / HOLE_CORNERS;
            ring.add(corner(
                    x,
                    y,
                    HOLE_OFFSET * Math.cos(direction) + HOLE_RADIUS * Math.cos(angle),
                    HOLE_OFFSET * Math.sin(direction) + HOLE_RADIUS * Math.sin(angle)));
        }
        return ring;
    }

    /** Stretches and turns a point of the unit drawing, and puts it on the map. */
    private Corner corner(double x, double y, double along, double across) {
        if (area.stretch() == 1) {
            return projection.corner(x + radiusMeters * along, y + radiusMeters * across);
        }
        double length = radiusMeters * Math.sqrt(area.stretch()) * along;
        double width = radiusMeters / Math.sqrt(area.stretch()) * across;
        double turn = Math.PI * Dice.unit(character, 3);
        return projection.corner(
                x + length * Math.cos(turn) - width * Math.sin(turn),
                y + length * Math.sin(turn) + width * Math.cos(turn));
    }
}
