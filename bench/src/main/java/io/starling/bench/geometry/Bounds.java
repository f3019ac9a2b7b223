package io.starling.bench.geometry;

import java.util.ArrayList;
import java.util.List;

/** A rectangle in 1e-7 degrees, edges included. One that crosses the 180th meridian has a longitude beyond it. */
public record Bounds(long west, long south, long east, long north) {
    public static final long HALF_TURN = 1_800_000_000;
    public static final Bounds WORLD = new Bounds(-HALF_TURN, -HALF_TURN / 2, HALF_TURN, HALF_TURN / 2);

    /** The same places as one or two rectangles that lie within the world. */
    public List<Bounds> pieces() {
        List<Bounds> pieces = new ArrayList<>(1);
        for (long shift = -2 * HALF_TURN; shift <= 2 * HALF_TURN; shift += 2 * HALF_TURN) {
            if (west + shift < HALF_TURN && east + shift > -HALF_TURN) {
                pieces.add(new Bounds(
                        Math.max(-HALF_TURN, west + shift), south, Math.min(HALF_TURN, east + shift), north));
            }
        }
        return pieces;
    }

    public Bounds union(Bounds other) {
        return new Bounds(
                Math.min(west, other.west),
                Math.min(south, other.south),
                Math.max(east, other.east),
                Math.max(north, other.north));
    }

    /** For a rectangle within the world. */
    public boolean holds(int lonE7, int latE7) {
        return lonE7 >= west && lonE7 <= east && latE7 >= south && latE7 <= north;
    }
}
