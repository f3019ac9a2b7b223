package io.starling.index.cells;

import io.starling.index.labels.Thresholds;
import io.starling.model.geo.Place;
import io.starling.model.geo.Trig;

/**
 * What a cell keeps of a query, in two longs: a centre, and the <i>shape</i> of an ellipse in longitude and latitude that
 * holds every place in the cell that matters to it. Most changes can be dismissed from that alone, without fetching the
 * query.
 *
 * <p>It takes places as {@link #point}s. A <i>reach</i> is a squared distance from the centre, in units of latitude.
 */
public final class Cover {
    public static final int WORDS = 2;
    public static final int MOST_TICKETS = 1 << 23;

    /** A point's longitude has this many units for one of a place, so that an int holds exactly one turn. */
    public static final double LON_UNITS = 0x1p31 / Trig.HALF_TURN_E7;

    /** A track's rates are multiplied by this. */
    public static final int RATE_SCALE = 1 << 7;

    /** The most by which the rounding of seconds and rates moves the end of a track. */
    static final double TRACK_ROUNDING_METERS = 0.1;

    // A shape holds, from its lowest bits: the length of a unit of longitude in 256ths, the rim, the core or the
    // seconds or a strip, the ticket, and whether it has a strip. A rim is a reach with 6 bits of exponent and
    // 10 of digits. A core shares that exponent, and has an area's Thresholds in its place.
    private static final int LENGTH_BITS = 8;
    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
    private static final int RIM = 8;
    private static final int CORE_OR_SECONDS = 24;
    private static final int TICKET = 40;
    private static final int EXPONENT_BITS = 6;
    private static final int DIGIT_BITS = 10;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private static final int SECONDS_SCALE = 1 << 9;
    private static final int TRACK_SHIFT = 16;

    /** More than any reach. */
    private static final long EVERYWHERE = (long) (DIGIT_MASK - 1) << (Long.SIZE - 1 - DIGIT_BITS);

    private static final long LON_FACTOR = Math.round(LON_UNITS * 0x1p31);

    /** More than the rounding of points and of the length moves a place, in units of latitude. */
    private static final int ROUNDING = 4;

    private Cover() {}

    /** Returns a place whose longitude is such that differences are right across the 180th meridian. */
    public static long point(long place) {
        return Place.of((int) ((Place.lon(place) * LON_FACTOR) >> 31), Place.lat(place));
    }

    /** Rounds the length of a unit of longitude down to one that a shape can hold. */
    static double rounded(double lonLength) {
        return lonLength((long) (lonLength / LON_UNITS * (1 << LENGTH_BITS)));
    }

    /** The length has been {@link #rounded}. A shape that looks ahead has no core. */
    static long shape(double lonLength, double rimE7, double coreE7, double aheadSeconds, int ticket) {
        long rim = Math.min(EVERYWHERE, (long) ((rimE7 + ROUNDING) * (rimE7 + ROUNDING)));
        long core = (long) (Math.max(0, coreE7 - ROUNDING) * Math.max(0, coreE7 - ROUNDING));
        long shortRim = shortened(rim + (rim >> (DIGIT_BITS - 1)) + 1);
        long coreOrSeconds = aheadSeconds > 0
                ? Math.round(aheadSeconds * SECONDS_SCALE)
                : Math.min(DIGIT_MASK, core >> shortRim) << EXPONENT_BITS;
        return (long) ticket << TICKET
                | coreOrSeconds << CORE_OR_SECONDS
                | shortRim << RIM
                | Math.round(lonLength / LON_UNITS * (1 << LENGTH_BITS));
    }

    /** Returns {@link Thresholds} where the shape of an area about the present has them. */
    public static long ofThresholds(int thresholds) {
        return (long) thresholds << CORE_OR_SECONDS;
    }

    /** An area's core, or none if its shape has one of these bits. */
    public static long coreUnless(long concerned, long shape) {
        return core(shape) & ((shape & concerned) - 1) >> 63;
    }

    public static int ticket(long shape) {
        return (int) (shape >>> TICKET) & (MOST_TICKETS - 1);
    }

    /** Returns the shape with a {@link Strip} in place of its core. */
    static long narrowed(long shape, int strip) {
        return Long.MIN_VALUE
                | (shape & ~((long) Character.MAX_VALUE << CORE_OR_SECONDS))
                | (long) strip << CORE_OR_SECONDS;
    }

    public static boolean hasStrip(long shape) {
        return shape < 0;
    }

    /** Returns a negative number if the place is within both the rim and the strip. */
    public static long inStrip(long centre, long shape, long point) {
        return (reach(centre, shape, point) - rim(shape))
                & ~Strip.room((char) (shape >>> CORE_OR_SECONDS), centre, point);
    }

    /** Whether the place is within the rim, and within the strip if there is one. */
    public static boolean holds(long centre, long shape, long point) {
        return hasStrip(shape) ? inStrip(centre, shape, point) < 0 : reach(centre, shape, point) < rim(shape);
    }

    /** Every place that matters has a lower reach. */
    public static long rim(long shape) {
        return (shape >>> (RIM + EXPONENT_BITS) & DIGIT_MASK) << (shape >>> RIM);
    }

    /** For a query about the present: every place with a lower reach is in its zone. */
    public static long core(long shape) {
        return (shape >>> (CORE_OR_SECONDS + EXPONENT_BITS) & DIGIT_MASK) << (shape >>> RIM);
    }

    public static long reach(long centre, long shape, long point) {
        return squared(shape, Place.lon(point) - Place.lon(centre), Place.lat(point) - Place.lat(centre));
    }

    /** For a query that looks ahead: the reach of a track at the time that it looks to. */
    public static long reach(long centre, long shape, long point, long lonRate, long latRate) {
        long seconds = (char) (shape >>> CORE_OR_SECONDS);
        return squared(
                shape,
                Place.lon(point) + (int) ((lonRate * seconds) >> TRACK_SHIFT) - Place.lon(centre),
                Place.lat(point) + (int) ((latRate * seconds) >> TRACK_SHIFT) - Place.lat(centre));
    }

    static double lonLength(long shape) {
        return (double) (shape & LENGTH_MASK) * LON_UNITS / (1 << LENGTH_BITS);
    }

    /** For a query that looks ahead. */
    static double seconds(long shape) {
        return (double) (char) (shape >>> CORE_OR_SECONDS) / SECONDS_SCALE;
    }

    /** Whether any place of a cell is within this distance of the centre, as the shape measures it. */
    static boolean comesWithin(long centre, long shape, double radiusE7, long west, long south, long side) {
        long lonE7 = Math.round(Place.lon(centre) / LON_UNITS);
        long lonGap = Math.max(west - lonE7, lonE7 - west - side);
        long otherWay = 2 * (long) Trig.HALF_TURN_E7 - lonGap - side;
        double x = lonLength(shape) * (double) Math.max(0, Math.min(lonGap, otherWay));
        double y = (double) Math.max(0, Math.max(south - Place.lat(centre), Place.lat(centre) - south - side));
        return x * x + y * y <= radiusE7 * radiusE7 || rim(shape) >= EVERYWHERE;
    }

    private static long squared(long shape, int lonGap, int latGap) {
        long x = (lonGap * (shape & LENGTH_MASK)) >> LENGTH_BITS;
        return x * x + (long) latGap * latGap;
    }

    /** Rounds down. */
    private static long shortened(long reach) {
        long capped = reach < 0 ? EVERYWHERE : reach;
        int exponent = Math.max(0, Long.SIZE - DIGIT_BITS - Long.numberOfLeadingZeros(capped));
        return capped >> exponent << EXPONENT_BITS | exponent;
    }
}
