package io.starling.bench.geometry;

import io.starling.api.v1.Area;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Ring;
import java.util.ArrayList;
import java.util.List;

/** Makes areas out of corners. As GeoJSON asks, one that crosses the 180th meridian is cut in two there. */
public final class Polygons {
    /** In 1e-7 degrees. The longitude may lie beyond the 180th meridian. */
    public record Corner(long lon, long lat) {}

    private Polygons() {}

    public static Area rectangle(Bounds bounds) {
        return of(
                List.of(
                        new Corner(bounds.west(), bounds.south()),
                        new Corner(bounds.east(), bounds.south()),
                        new Corner(bounds.east(), bounds.north()),
                        new Corner(bounds.west(), bounds.north())),
                List.of());
    }

    /** The rings do not repeat their first corner. A hole that the meridian would cut is left out. */
    public static Area of(List<Corner> outer, List<List<Corner>> holes) {
        Area.Builder area = Area.newBuilder();
        for (long middle = -2 * Bounds.HALF_TURN; middle <= 2 * Bounds.HALF_TURN; middle += 2 * Bounds.HALF_TURN) {
            List<Corner> piece = clip(outer, middle);
            if (piece.size() >= 3) {
                Polygon.Builder polygon = area.addPolygonsBuilder().addRings(ring(piece, middle));
                for (List<Corner> hole : holes) {
                    if (clip(hole, middle).equals(hole)) {
                        polygon.addRings(ring(hole, middle));
                    }
                }
            }
        }
        return area.build();
    }

    /** Returns the part of a ring that lies within half a turn of a longitude. */
    private static List<Corner> clip(List<Corner> ring, long middle) {
        return clip(clip(ring, middle + Bounds.HALF_TURN, -1), middle - Bounds.HALF_TURN, 1);
    }

    /** Returns the part east of a meridian, or with a side of -1 that to the west. */
    private static List<Corner> clip(List<Corner> ring, long meridian, int side) {
        List<Corner> kept = new ArrayList<>();
        for (int i = 0; i < ring.size(); i++) {
            Corner from = ring.get(i);
            Corner to = ring.get((i + 1) % ring.size());
            boolean keeps = side * (from.lon - meridian) > 0;
            if (keeps) {
                kept.add(from);
            }
            if (keeps != (side * (to.lon - meridian) > 0)) {
                double part = (double) (meridian - from.lon) / (to.lon - from.lon);
                kept.add(new Corner(meridian, from.lat + Math.round(part * (to.lat - from.lat))));
            }
        }
        return kept;
    }

    private static Ring.Builder ring(List<Corner> corners, long middle) {
        Ring.Builder ring = Ring.newBuilder();
        for (int i = 0; i <= corners.size(); i++) {
            Corner corner = corners.get(i % corners.size());
            ring.addLonLat((corner.lon - middle) / 1e7).addLonLat(corner.lat / 1e7);
        }
        return ring;
    }
}
