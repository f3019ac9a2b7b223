package io.starling.model.geo;

/** A longitude and a latitude, in 1e-7 degrees, in one long. */
public final class Place {
    private Place() {}

    public static long of(int lonE7, int latE7) {
        return (long) lonE7 << 32 | Integer.toUnsignedLong(latE7);
    }

    public static int lon(long place) {
        return (int) (place >> 32);
    }

    public static int lat(long place) {
        return (int) place;
    }
}
