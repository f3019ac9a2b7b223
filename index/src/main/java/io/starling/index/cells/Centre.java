package io.starling.index.cells;

import static io.starling.model.geo.Sphere.METERS_PER_E7;
import static io.starling.model.geo.Sphere.RADIUS_METERS;
import static io.starling.model.geo.Trig.HALF_TURN_E7;
import static io.starling.model.geo.Trig.RADIANS_PER_E7;

import io.starling.model.geo.Place;
import io.starling.model.geo.Trig;

/**
 * Measures from one place, anywhere on Earth, in chords: straight lines through the globe, in metres. They order as great
 * circles do and are quicker to find, so they rule cells and objects out. They never rank.
 */
public final class Centre {
    private static final double SQUARED_DIAMETER = 4 * RADIUS_METERS * RADIUS_METERS;
    private static final double SQUARED_UNIT = METERS_PER_E7 * METERS_PER_E7;
    private static final double SINE_SHORTFALL = SQUARED_UNIT * RADIANS_PER_E7 * RADIANS_PER_E7 / 12;

    /** Within this many radians, about 20 km, short series are right to a part in a billion. */
    private static final double NEAR = 0.003;

    /** More than any two places differ by. */
    private static final long EVERYWHERE_E7 = 1L << 33;

    private int lonE7;
    private int latE7;
    private double cosLat;
    private double nearE7;

    // The series of the product of its latitude's cosine and that of one nearby.
    private double cosines0;
    private double cosines1;
    private double cosines2;

    // The window that was last opened.
    private long lonReachE7;
    private long latReachE7;

    /** Returns a little more than the chord of a great circle's arc, which may be infinite. */
    public static double chord(double meters) {
        double halfAngleE7 = Math.min(meters / METERS_PER_E7, HALF_TURN_E7) / 2;
        return loosened(2 * RADIUS_METERS * Trig.sin(halfAngleE7));
    }

    /** Adds more than the errors of this class, and of keeping a square as a float. */
    public static double loosened(double chord) {
        return chord * (1 + 1e-6) + 1e-5;
    }

    public void moveTo(int toLonE7, int toLatE7, double toCosLat) {
        lonE7 = toLonE7;
        latE7 = toLatE7;
        cosLat = toCosLat;
        nearE7 = NEAR / RADIANS_PER_E7 * cosLat;
        cosines0 = cosLat * cosLat;
        cosines1 = RADIANS_PER_E7 * cosLat * Math.copySign(Math.sqrt(Math.max(0, 1 - cosines0)), toLatE7);
        cosines2 = RADIANS_PER_E7 * RADIANS_PER_E7 / 2 * cosines0;
    }

    public int lonE7() {
        return lonE7;
    }

    public int latE7() {
        return latE7;
    }

    public long place() {
        return Place.of(lonE7, latE7);
    }

    public double cosLat() {
        return cosLat;
    }

    public double squaredChord(double otherLonE7, double otherLatE7) {
        return squaredChord(otherLonE7 - lonE7, otherLatE7 - latE7, otherLatE7);
    }

    /** Returns at most the squared chord to any place in a cell. It is out by less than the cell's width. */
    public double leastSquaredChord(long west, long south, int bits, GridFrame frame) {
        long east = Math.min(frame.east(), west + (1L << bits) - 1);
        long north = Math.min(frame.north(), south + (1L << bits) - 1);
        long lonGap = Math.max(0, Math.max(west - lonE7, lonE7 - east));
        long otherWay = 2 * (long) HALF_TURN_E7 - lonGap - (east - west);
        long latGap = Math.max(0, Math.max(south - latE7, latE7 - north));
        return squaredChord((double) Math.max(0, Math.min(lonGap, otherWay)), (double) latGap, (double)
                (north + south > 0 ? north : south));
    }

    /** Sets a box in longitude and latitude that holds every place within a chord, or within an arc. */
    public void openWindow(double meters) {
        double radians = meters * (1 / RADIUS_METERS);
        double unitsE7 = 1.02 / METERS_PER_E7 * meters;
        boolean small = radians < cosLat / 4;
        latReachE7 = small ? (long) unitsE7 + 1 : EVERYWHERE_E7;
        lonReachE7 = small ? (long) (unitsE7 / cosLat) + 1 : EVERYWHERE_E7;
        if (Math.abs(lonE7) + lonReachE7 >= (long) HALF_TURN_E7) {
            lonReachE7 = EVERYWHERE_E7;
        }
    }

    /** Returns a bit for each quarter of a cell that is in the frame, and on a side of the middle that the window reaches. */
    public int quartersInWindow(long west, long south, int bits, GridFrame frame) {
        long middleLon = west + (1L << (bits - 1));
        long middleLat = south + (1L << (bits - 1));
        long pastEast = (lonE7 + lonReachE7 - middleLon) | (frame.east() - middleLon);
        long pastNorth = (latE7 + latReachE7 - middleLat) | (frame.north() - middleLat);
        long columns = (lonE7 - lonReachE7 - middleLon) >>> 63 | ~pastEast >>> 63 << 1;
        long rows = (latE7 - latReachE7 - middleLat) >>> 63 | ~pastNorth >>> 63 << 2;
        return (int) (columns * rows);
    }

    /** The haversine formula, with the second cosine taken at the given latitude. It is short enough to be inlined. */
    private double squaredChord(double lonGapE7, double latGapE7, double atLatE7) {
        double riseE7 = atLatE7 - latE7;
        return Math.abs(lonGapE7) + Math.abs(latGapE7) + Math.abs(riseE7) < nearE7
                ? nearSquaredChord(lonGapE7 * lonGapE7, latGapE7 * latGapE7, riseE7)
                : farSquaredChord(lonGapE7, latGapE7, atLatE7);
    }

    private double nearSquaredChord(double xx, double yy, double riseE7) {
        double cosines = cosines0 - riseE7 * (cosines1 + riseE7 * cosines2);
        return yy * (SQUARED_UNIT - yy * SINE_SHORTFALL) + cosines * xx * (SQUARED_UNIT - xx * SINE_SHORTFALL);
    }

    private double farSquaredChord(double lonGapE7, double latGapE7, double atLatE7) {
        double halfLon = Trig.sin(lonGapE7 / 2);
        double halfLat = Trig.sin(latGapE7 / 2);
        return SQUARED_DIAMETER * (halfLat * halfLat + cosLat * Trig.cos(atLatE7) * halfLon * halfLon);
    }
}
