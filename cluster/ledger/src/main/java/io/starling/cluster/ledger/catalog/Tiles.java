package io.starling.cluster.ledger.catalog;

import io.starling.model.geo.Box;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Polygons;

/**
 * Remembers which tiles over some polygons lie wholly inside or outside, so that only places near an edge need a test. Threads that
 * race to fill in a tile write the same.
 */
final class Tiles {
    private static final int ACROSS = 16;

    private static final byte UNKNOWN = 0;
    private static final byte INSIDE = 1;
    private static final byte OUTSIDE = 2;
    private static final byte CROSSED = 3;

    private final Polygons polygons;
    private final Box box;
    private final int width;
    private final int height;
    private final byte[] tiles = new byte[ACROSS * ACROSS];

    Tiles(Polygons polygons) {
        this.polygons = polygons;
        box = polygons.boxes().get(0);
        width = (int) (((long) box.east() - box.west()) / ACROSS + 1);
        height = (box.north() - box.south()) / ACROSS + 1;
    }

    boolean contains(int lonE7, int latE7, Effort effort) {
        byte tile = box.contains(lonE7, latE7) ? tileAt(lonE7, latE7) : CROSSED;
        return tile == CROSSED ? polygons.contains(lonE7, latE7, effort) : tile == INSIDE;
    }

    private byte tileAt(int lonE7, int latE7) {
        int x = (int) (((long) lonE7 - box.west()) / width);
        int y = (latE7 - box.south()) / height;
        byte tile = tiles[y * ACROSS + x];
        if (tile == UNKNOWN) {
            long west = box.west() + (long) x * width;
            int south = box.south() + y * height;
            var own = new Box(
                    (int) west,
                    south,
                    (int) Math.min(box.east(), west + width - 1),
                    Math.min(box.north(), south + height - 1));
            tile = switch (polygons.overlap(own)) {
                case ALL -> INSIDE;
                case NONE -> OUTSIDE;
                case SOME -> CROSSED;
            };
            tiles[y * ACROSS + x] = tile;
        }
        return tile;
    }
}
