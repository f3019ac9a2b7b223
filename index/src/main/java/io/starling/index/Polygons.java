package io.starling.index;

import io.starling.api.v1.Area;
import io.starling.api.v1.Polygon;
import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The union of polygons with holes, boundaries included. */
final class Polygons {
    /** A projected place is rounded before it is judged, which moves it less than this. */
    private static final double ROUNDING_METERS = 0.02;

    private static final int TILED_FROM_EDGES = 64;

    /** Each edge marks the rows of tiles that it spans. Coarser tiles keep that quick for many long edges. */
    private static final int MOST_ROWS_MARKED = 100_000;

    // What is known of a tile. One that no edge touches is all inside or all outside, and learns which on first use.
    private static final byte UNKNOWN = 0;
    private static final byte INSIDE = 1;
    private static final byte OUTSIDE = 2;
    private static final byte TOUCHED = 3;

    /** Each polygon's outer ring, followed by its holes. */
    private final Ring[] rings;

    private final boolean[] isHole;
    private final Box bounds;

    private byte[] tiles = {};
    private int tilesPerRow;
    private int tileBits;

    Polygons(Area area) {
        int count =
                area.getPolygonsList().stream().mapToInt(Polygon::getRingsCount).sum();
        rings = new Ring[count];
        isHole = new boolean[count];
        int at = 0;
        int edges = 0;
        for (Polygon polygon : area.getPolygonsList()) {
            for (int i = 0; i < polygon.getRingsCount(); i++, at++) {
                rings[at] = new Ring(polygon.getRings(i));
                isHole[at] = i > 0;
                edges += rings[at].edges();
            }
        }
        Box all = rings[0].bounds;
        for (Ring ring : rings) {
            all = all.joinedWith(ring.bounds);
        }
        bounds = all;
        if (edges >= TILED_FROM_EDGES) {
            layTiles(edges);
        }
    }

    /** Returns the corners if this is one short ring that is clear of the poles and the 180th meridian, or else null. */
    long @Nullable [] plainCorners() {
        Box globe = Box.GLOBE;
        Box inland = new Box(globe.west() + 1, globe.south() + 1, globe.east() - 1, globe.north() - 1);
        return rings.length == 1 && inland.contains(bounds) ? rings[0].cornersIfShort() : null;
    }

    /** Returns boxes that hold every place inside, if they are much smaller together than the circle around it. */
    List<Box> beads() {
        return Beads.around(rings, bounds);
    }

    int centreLonE7() {
        return (int) (((long) bounds.west() + bounds.east()) / 2);
    }

    int centreLatE7() {
        return (bounds.south() + bounds.north()) / 2;
    }

    /** Returns at least the distance from the centre to any place inside. */
    double outerMeters() {
        // The straight line in longitude and latitude is no shorter than the great circle.
        double widestCos = Trig.cos(Math.max(bounds.south(), Math.min(bounds.north(), 0)));
        double most = 0;
        for (Ring ring : rings) {
            for (int corner = 0; corner < ring.edges(); corner++) {
                double x = ((double) ring.lon(corner) - centreLonE7()) * widestCos;
                double y = (double) ring.lat(corner) - centreLatE7();
                most = Math.max(most, x * x + y * y);
            }
        }
        return Math.sqrt(most) * Sphere.METERS_PER_E7 + ROUNDING_METERS;
    }

    /** Returns a flat distance from the centre within which every place is inside; it is negative if there is none. */
    double innerMeters() {
        if (!contains(centreLonE7(), centreLatE7())) {
            return -1;
        }
        double cosLat = Trig.cos(centreLatE7());
        double least = Double.POSITIVE_INFINITY;
        for (Ring ring : rings) {
            for (int corner = 0; corner < ring.edges(); corner++) {
                double x = ((double) ring.lon(corner) - centreLonE7()) * cosLat;
                double y = (double) ring.lat(corner) - centreLatE7();
                double dx = ((double) ring.lon(corner + 1) - ring.lon(corner)) * cosLat;
                double dy = (double) ring.lat(corner + 1) - ring.lat(corner);
                double along =
                        Math.max(0, Math.min(1, -(x * dx + y * dy) / Math.max(dx * dx + dy * dy, Double.MIN_NORMAL)));
                x += along * dx;
                y += along * dy;
                least = Math.min(least, x * x + y * y);
            }
        }
        return Math.sqrt(least) * Sphere.METERS_PER_E7 - ROUNDING_METERS;
    }

    boolean contains(int lonE7, int latE7) {
        if (Math.abs(latE7) == Box.GLOBE.north()) {
            return reachesPole(latE7);
        }
        return containsAsWritten(lonE7, latE7)
                || (Math.abs(lonE7) == Box.GLOBE.east() && containsAsWritten(-lonE7, latE7));
    }

    private boolean reachesPole(int latE7) {
        for (int i = 0; i < rings.length; i++) {
            if (!isHole[i] && (rings[i].bounds.north() == latE7 || rings[i].bounds.south() == latE7)) {
                return true;
            }
        }
        return false;
    }

    private boolean containsAsWritten(int lonE7, int latE7) {
        if (tiles.length == 0) {
            return ringsContain(lonE7, latE7);
        }
        if (!bounds.contains(lonE7, latE7)) {
            return false;
        }
        int tile = row(latE7) * tilesPerRow + column(lonE7);
        if (tiles[tile] == UNKNOWN) {
            tiles[tile] = ringsContain(lonE7, latE7) ? INSIDE : OUTSIDE;
        }
        return tiles[tile] == TOUCHED ? ringsContain(lonE7, latE7) : tiles[tile] == INSIDE;
    }

    private boolean ringsContain(int lonE7, int latE7) {
        boolean inside = false;
        for (int i = 0; i < rings.length; i++) {
            if (isHole[i]) {
                inside = inside && rings[i].locate(lonE7, latE7) != Ring.INSIDE;
            } else if (inside) {
                return true;
            } else {
                inside = rings[i].locate(lonE7, latE7) != Ring.OUTSIDE;
            }
        }
        return inside;
    }

    private void layTiles(int edges) {
        int mostPerSide = (int) Math.min(256, 4 * Math.sqrt(edges));
        long climb = Arrays.stream(rings).mapToLong(Ring::climbE7).sum();
        while (column(bounds.east()) >= mostPerSide
                || row(bounds.north()) >= mostPerSide
                || climb >> tileBits > MOST_ROWS_MARKED) {
            tileBits++;
        }
        tilesPerRow = column(bounds.east()) + 1;
        tiles = new byte[tilesPerRow * (row(bounds.north()) + 1)];
        for (Ring ring : rings) {
            for (int edge = 0; edge < ring.edges(); edge++) {
                int fromColumn = column(Math.min(ring.lon(edge), ring.lon(edge + 1)));
                int toColumn = column(Math.max(ring.lon(edge), ring.lon(edge + 1)));
                int toRow = row(Math.max(ring.lat(edge), ring.lat(edge + 1)));
                for (int row = row(Math.min(ring.lat(edge), ring.lat(edge + 1))); row <= toRow; row++) {
                    Arrays.fill(tiles, row * tilesPerRow + fromColumn, row * tilesPerRow + toColumn + 1, TOUCHED);
                }
            }
        }
    }

    private int column(int lonE7) {
        return (int) Math.min(Integer.MAX_VALUE, ((long) lonE7 - bounds.west()) >> tileBits);
    }

    private int row(int latE7) {
        return (latE7 - bounds.south()) >> tileBits;
    }
}
