package io.starling.model.geo;

/** The places between two meridians and two parallels, in 1e-7 degrees. All four bounds are inside. */
public record Box(int west, int south, int east, int north) {
    public static final Box GLOBE = new Box(-1_800_000_000, -900_000_000, 1_800_000_000, 900_000_000);

    public boolean contains(int lonE7, int latE7) {
        return lonE7 >= west && lonE7 <= east && latE7 >= south && latE7 <= north;
    }

    public boolean contains(Box other) {
        return contains(other.west, other.south) && contains(other.east, other.north);
    }

    public boolean overlaps(Box other) {
        return west <= other.east && other.west <= east && south <= other.north && other.south <= north;
    }
}
