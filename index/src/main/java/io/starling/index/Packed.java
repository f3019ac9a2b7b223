package io.starling.index;

/** Two ints in one long: a place (longitude, latitude), a motion (speed, heading), and so on. */
final class Packed {
    private Packed() {}

    static long of(int high, int low) {
        return (long) high << 32 | Integer.toUnsignedLong(low);
    }

    static int high(long pair) {
        return (int) (pair >> 32);
    }

    static int low(long pair) {
        return (int) pair;
    }

    static int lon(long place) {
        return high(place);
    }

    static int lat(long place) {
        return low(place);
    }
}
