package io.starling.index.cells;

/**
 * What a cell keeps of a query, in a few ints: an ellipse in longitude and latitude that holds every place in the cell
 * that matters to it. Most changes can be dismissed from that alone, without fetching the query.
 *
 * <p>A <i>reach</i> is a squared distance from the centre, in units that put the rim at 1. It is the bits of a float, which
 * order as the float does, so that tests on it need no branch.
 */
public final class Cover {
    public static final int INTS = 6;
    public static final int RIM = Float.floatToRawIntBits(1);

    private static final int LON = 0;
    private static final int LAT = 1;

    // The reciprocals of the half axes.
    private static final int LON_SCALE = 2;
    private static final int LAT_SCALE = 3;

    private static final int CORE_OR_SECONDS = 4;
    private static final int TICKET = 5;

    private Cover() {}

    static void write(int[] into, int lonE7, int latE7, double lonScale, double latScale, double extra, int ticket) {
        into[LON] = lonE7;
        into[LAT] = latE7;
        into[LON_SCALE] = Float.floatToRawIntBits((float) lonScale);
        into[LAT_SCALE] = Float.floatToRawIntBits((float) latScale);
        into[CORE_OR_SECONDS] = Float.floatToRawIntBits((float) extra);
        into[TICKET] = ticket;
    }

    static void copy(int[] list, int at, int[] target, int targetAt) {
        target[targetAt + LON] = list[at + LON];
        target[targetAt + LAT] = list[at + LAT];
        target[targetAt + LON_SCALE] = list[at + LON_SCALE];
        target[targetAt + LAT_SCALE] = list[at + LAT_SCALE];
        target[targetAt + CORE_OR_SECONDS] = list[at + CORE_OR_SECONDS];
        target[targetAt + TICKET] = list[at + TICKET];
    }

    public static int ticket(int[] list, int at) {
        return list[at + TICKET];
    }

    /** For a query about the present: the reach below which every place is inside its area. */
    public static int core(int[] list, int at) {
        return list[at + CORE_OR_SECONDS];
    }

    /** A difference that overflows only gets smaller, and never small enough for a core. */
    public static int reach(int[] list, int at, int lonE7, int latE7) {
        return scaled(list, at, (float) (lonE7 - list[at + LON]), (float) (latE7 - list[at + LAT]));
    }

    /** For a query that looks ahead: the reach of a track at the time that it looks to. */
    public static int reach(int[] list, int at, int lonE7, int latE7, float lonPerSecond, float latPerSecond) {
        float seconds = Float.intBitsToFloat(list[at + CORE_OR_SECONDS]);
        return scaled(
                list,
                at,
                (float) (lonE7 - list[at + LON]) + lonPerSecond * seconds,
                (float) (latE7 - list[at + LAT]) + latPerSecond * seconds);
    }

    private static int scaled(int[] list, int at, float dx, float dy) {
        float x = dx * Float.intBitsToFloat(list[at + LON_SCALE]);
        float y = dy * Float.intBitsToFloat(list[at + LAT_SCALE]);
        return Float.floatToRawIntBits(x * x + y * y);
    }
}
