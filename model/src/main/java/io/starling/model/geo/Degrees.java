package io.starling.model.geo;

import io.starling.api.rows.WriteRows;

/** Converts between degrees and the whole 1e-7 degrees in which places are kept. */
public final class Degrees {
    private Degrees() {}

    /** The argument lies within 180 degrees of zero. */
    public static int toE7(double degrees) {
        return WriteRows.degreesE7(degrees);
    }

    public static double fromE7(int e7) {
        return e7 / 1e7;
    }
}
