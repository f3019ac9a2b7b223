package io.starling.index.cells;

import io.starling.index.store.Packed;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import io.starling.model.geo.Trig;
import java.util.stream.IntStream;

/**
 * A band through a cover's centre that holds a thin polygon, in 16 bits: one of 1,024 directions, and a power of 2 that
 * bounds the square of its half width.
 */
final class Strip {
    static final int NONE = -1;

    private static final int WIDTH_BITS = 6;
    private static final int DIRECTIONS = 1 << 10;
    private static final int UNIT_BITS = 14;

    /** Finding the strip reads every corner. A polygon with more is so large that its cells fit it well. */
    private static final int MOST_CORNERS = 5_000;

    /** A wider strip, beside the disc's radius, would dismiss too little. */
    private static final double WIDEST = 0.5;

    /** By direction: what a unit east and a unit north count across it. */
    private static final long[] ACROSS =
            IntStream.range(0, DIRECTIONS).mapToLong(Strip::across).toArray();

    private Strip() {}

    static int of(Polygons polygons, long centre, double radiusE7) {
        if (polygons.corners() > MOST_CORNERS) {
            return NONE;
        }
        int direction = (int) Math.round(polygons.mainAxis(centre) / Math.PI * DIRECTIONS) & (DIRECTIONS - 1);
        long across = ACROSS[direction];
        double halfWidth = 4
                + polygons.extent(centre, Packed.high(across) * Cover.LON_UNITS, Packed.low(across)) / (1 << UNIT_BITS);
        return halfWidth < WIDEST * radiusE7 && radiusE7 < 1 << 28
                ? direction << WIDTH_BITS | (1 + Math.getExponent(halfWidth * halfWidth))
                : NONE;
    }

    /** Returns a negative number if a {@link Cover#point} is outside. */
    static long room(int strip, long centre, long point) {
        long across = ACROSS[strip >>> WIDTH_BITS];
        long off = ((long) Packed.high(across) * (Place.lon(point) - Place.lon(centre))
                        + (long) Packed.low(across) * (Place.lat(point) - Place.lat(centre)))
                >> UNIT_BITS;
        return (1L << strip) - off * off;
    }

    private static long across(int direction) {
        double angleE7 = Trig.HALF_TURN_E7 * direction / DIRECTIONS;
        return Packed.of((int) (-Trig.sin(angleE7) / Cover.LON_UNITS * (1 << UNIT_BITS)), (int)
                (Trig.cos(angleE7) * (1 << UNIT_BITS)));
    }
}
