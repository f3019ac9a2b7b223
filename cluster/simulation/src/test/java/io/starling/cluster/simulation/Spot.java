package io.starling.cluster.simulation;

import io.starling.api.v1.Area;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Ring;
import java.util.stream.IntStream;

/** A place in 1e-7 degrees, with the oracle's own geometry: unit vectors, where the product uses haversines. */
record Spot(double lonE7, double latE7, double x, double y, double z) {
    static final long HALF_TURN_E7 = 1_800_000_000;
    static final long POLE_E7 = HALF_TURN_E7 / 2;
    private static final double RADIUS_METERS = 6_371_008.8;

    static Spot ofDegrees(double lon, double lat) {
        long lonE7 = Math.round(lon * 1e7);
        long latE7 = Math.round(lat * 1e7);
        double lambda = Math.toRadians(lonE7 / 1e7);
        double phi = Math.toRadians(latE7 / 1e7);
        return new Spot(
                lonE7, latE7, Math.cos(phi) * Math.cos(lambda), Math.cos(phi) * Math.sin(lambda), Math.sin(phi));
    }

    double metersTo(Spot other) {
        double cx = y * other.z - z * other.y;
        double cy = z * other.x - x * other.z;
        double cz = x * other.y - y * other.x;
        return RADIUS_METERS
                * Math.atan2(Math.sqrt(cx * cx + cy * cy + cz * cz), x * other.x + y * other.y + z * other.z);
    }

    boolean samePlace(Spot other) {
        return latE7 == other.latE7 && (Math.abs(latE7) == POLE_E7 || (lonE7 - other.lonE7) % (2 * HALF_TURN_E7) == 0);
    }

    Spot travel(double headingDegrees, double meters) {
        double lambda = Math.toRadians(lonE7 / 1e7);
        double along = Math.sin(meters / RADIUS_METERS);
        double stay = Math.cos(meters / RADIUS_METERS);
        double north = along * Math.cos(Math.toRadians(headingDegrees));
        double east = along * Math.sin(Math.toRadians(headingDegrees));
        double toX = stay * x - north * z * Math.cos(lambda) - east * Math.sin(lambda);
        double toY = stay * y - north * z * Math.sin(lambda) + east * Math.cos(lambda);
        double toZ = stay * z + north * Math.sqrt(x * x + y * y);
        double lat = Math.toDegrees(Math.atan2(toZ, Math.sqrt(toX * toX + toY * toY)));
        return new Spot(Math.toDegrees(Math.atan2(toY, toX)) * 1e7, lat * 1e7, toX, toY, toZ);
    }

    /** Whether the area holds the whole place that is this far from this one's nearest. */
    boolean inside(Area area, int eastE7, int northE7) {
        long lon = Math.round(lonE7) + eastE7;
        long lat = Math.round(latE7) + northE7;
        if (Math.abs(lat) == POLE_E7) {
            // A pole is one place under any longitude, and so is the 180th meridian under either sign.
            return area.getPolygonsList().stream()
                    .map(polygon -> polygon.getRings(0))
                    .anyMatch(ring -> IntStream.range(0, ring.getLonLatCount() / 2)
                            .anyMatch(corner -> Math.round(ring.getLonLat(2 * corner + 1) * 1e7) == lat));
        }
        return holds(area, lon, lat) || (Math.abs(lon) == HALF_TURN_E7 && holds(area, -lon, lat));
    }

    private static boolean holds(Area area, long lon, long lat) {
        for (Polygon polygon : area.getPolygonsList()) {
            boolean inside = side(polygon.getRings(0), lon, lat) >= 0;
            for (int hole = 1; inside && hole < polygon.getRingsCount(); hole++) {
                inside = side(polygon.getRings(hole), lon, lat) <= 0;
            }
            if (inside) {
                return true;
            }
        }
        return false;
    }

    /** 1 inside the ring, 0 on it, -1 outside. */
    private static int side(Ring ring, long lon, long lat) {
        boolean inside = false;
        for (int i = 0; i + 3 < ring.getLonLatCount(); i += 2) {
            long ax = Math.round(ring.getLonLat(i) * 1e7) - lon;
            long ay = Math.round(ring.getLonLat(i + 1) * 1e7) - lat;
            long bx = Math.round(ring.getLonLat(i + 2) * 1e7) - lon;
            long by = Math.round(ring.getLonLat(i + 3) * 1e7) - lat;
            int turn = Long.compare(ax * by, bx * ay);
            if (turn == 0 && Long.signum(ax) * Long.signum(bx) <= 0 && Long.signum(ay) * Long.signum(by) <= 0) {
                return 0;
            }
            if ((ay > 0) != (by > 0) && (turn > 0) == (by > ay)) {
                inside = !inside;
            }
        }
        return inside ? 1 : -1;
    }
}
