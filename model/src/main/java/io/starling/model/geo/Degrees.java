package io.starling.model.geo;

/** Converts between degrees and the whole 1e-7 degrees in which places are kept. */
public final class Degrees {
    private Degrees() {}

    /** The argument lies within 180 degrees of zero. */
    public static int toE7(double degrees) {
        return (int) Math.round(degrees * 1e7);
    }

    public static double fromE7(int e7) {
        return e7 / 1e7;
    }
}
