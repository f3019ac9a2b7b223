package io.starling.verify.check;

import io.starling.api.v1.Area;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Ring;

/** Whether a place is in an area, judged exactly on the rounded coordinates. The boundary is inside. */
final class Areas {
    private Areas() {}

    static boolean contains(Area area, Point point) {
        for (Polygon polygon : area.getPolygonsList()) {
            if (contains(polygon, point.lonE7(), point.latE7())) {
                return true;
            }
        }
        return false;
    }

    private static boolean contains(Polygon polygon, long x, long y) {
        boolean inside = false;
        for (Ring ring : polygon.getRingsList()) {
            for (int i = 0; i + 3 < ring.getLonLatCount(); i += 2) {
                long ax = Point.e7(ring.getLonLat(i));
                long ay = Point.e7(ring.getLonLat(i + 1));
                long bx = Point.e7(ring.getLonLat(i + 2));
                long by = Point.e7(ring.getLonLat(i + 3));
                // Each product is at most 3.6e9 * 1.8e9, which fits. Their difference might not.
                int side = Long.compare((bx - ax) * (y - ay), (by - ay) * (x - ax));
                if (side == 0 && isBetween(ax, x, bx) && isBetween(ay, y, by)) {
                    return true;
                }
                if ((ay > y) != (by > y) && (side > 0) == (by > ay)) {
                    inside = !inside;
                }
            }
        }
        return inside;
    }

    private static boolean isBetween(long one, long value, long other) {
        return Math.min(one, other) <= value && value <= Math.max(one, other);
    }
}
