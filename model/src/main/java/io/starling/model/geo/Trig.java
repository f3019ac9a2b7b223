package io.starling.model.geo;

/**
 * Trigonometry on angles in 1e-7 degrees that gives the same bits on every JVM and CPU, which {@code Math} does not
 * promise. Right angles are reduced before any rounding, so the cosine of a pole is exactly 0.
 */
public final class Trig {
    public static final double QUARTER_TURN_E7 = 900_000_000;
    public static final double HALF_TURN_E7 = 2 * QUARTER_TURN_E7;
    public static final double RADIANS_PER_E7 = Math.PI / HALF_TURN_E7;

    /** Below this, which is 22 km on the ground, three terms of the sine's series are right to the last bit. */
    private static final double SMALL_E7 = 2_000_000;

    private Trig() {}

    /** The angle lies within 180 degrees of zero. */
    public static double sin(double angleE7) {
        double size = Math.abs(angleE7);
        if (size < SMALL_E7) {
            double x = angleE7 * RADIANS_PER_E7;
            return x * (1 - x * x * (1.0 / 6 - x * x * (1.0 / 120)));
        }
        return Math.copySign(sinOfAcute(QUARTER_TURN_E7 - Math.abs(QUARTER_TURN_E7 - size)), angleE7);
    }

    /** The angle lies within 180 degrees of zero. */
    public static double cos(double angleE7) {
        return sinOfAcute(QUARTER_TURN_E7 - Math.abs(angleE7));
    }

    /** Returns radians. Small angles, which are nearly all, skip the slow library call. */
    static double atan2(double y, double x) {
        if (Math.abs(y) >= 0.01 * x) {
            return StrictMath.atan2(y, x);
        }
        double t = y / x;
        double t2 = t * t;
        return t * (1 - t2 * (1.0 / 3 - t2 * (1.0 / 5 - t2 * (1.0 / 7))));
    }

    /** The Taylor series to x^21, in three short chains that the processor can overlap. */
    private static double sinOfAcute(double angleE7) {
        double x = angleE7 * RADIANS_PER_E7;
        double x2 = x * x;
        double x8 = (x2 * x2) * (x2 * x2);
        double low = 1 - x2 * (1.0 / 6 - x2 * (1.0 / 120 - x2 * (1.0 / 5040)));
        double middle =
                1.0 / 362_880 - x2 * (1.0 / 39_916_800 - x2 * (1.0 / 6_227_020_800L - x2 * (1.0 / 1_307_674_368_000L)));
        double high =
                1.0 / 355_687_428_096_000L - x2 * (1.0 / 121_645_100_408_832_000L - x2 * (1 / 5.109094217170944e19));
        return x * (low + x8 * (middle + x8 * high));
    }
}
