package io.starling.model.geo;

import io.starling.api.v1.Ring;

/** The places between two meridians and two parallels, in 1e-7 degrees. All four bounds are inside. */
public record Box(int west, int south, int east, int north) {
    public static final Box GLOBE = new Box(-1_800_000_000, -900_000_000, 1_800_000_000, 900_000_000);

    /** Returns the least box that holds the ring's rounded corners. */
    public static Box around(Ring ring) {
        int west = Integer.MAX_VALUE;
        int south = Integer.MAX_VALUE;
        int east = Integer.MIN_VALUE;
        int north = Integer.MIN_VALUE;
        for (int i = 0; i < ring.getLonLatCount(); i += 2) {
            int lonE7 = Degrees.toE7(ring.getLonLat(i));
            int latE7 = Degrees.toE7(ring.getLonLat(i + 1));
            west = Math.min(west, lonE7);
            east = Math.max(east, lonE7);
            south = Math.min(south, latE7);
            north = Math.max(north, latE7);
        }
        return new Box(west, south, east, north);
    }

    public boolean contains(int lonE7, int latE7) {
        return lonE7 >= west && lonE7 <= east && latE7 >= south && latE7 <= north;
    }

    public boolean contains(Box other) {
        return contains(other.west, other.south) && contains(other.east, other.north);
    }

    /** Returns the least box that holds both. */
    public Box joinedWith(Box other) {
        return new Box(
                Math.min(west, other.west),
                Math.min(south, other.south),
                Math.max(east, other.east),
                Math.max(north, other.north));
    }

    public boolean overlaps(Box other) {
        return west <= other.east && other.west <= east && south <= other.north && other.south <= north;
    }
}
