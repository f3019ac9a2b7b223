package io.starling.roads;

/** Where a place joins the roads, in one long: the segment, the share of it before that spot, the leg, and the directions. */
public final class Snap {
    /** No road is near. */
    public static final long NONE = -1;

    static final int FORWARD = 1;
    static final int BACKWARD = 2;
    /** A share is in 65,536ths. */
    static final int SHARE_BITS = 16;

    private static final int LEG_SHIFT = 2;
    private static final int SHARE_SHIFT = LEG_SHIFT + 15;
    private static final int SEGMENT_SHIFT = SHARE_SHIFT + SHARE_BITS + 1;

    private Snap() {}

    /** The leg is in 1e-7 degrees of latitude. */
    static long of(int segment, int share, int legE7, int ways) {
        return (long) segment << SEGMENT_SHIFT | (long) share << SHARE_SHIFT | (long) legE7 << LEG_SHIFT | ways;
    }

    static int segment(long snap) {
        return (int) (snap >>> SEGMENT_SHIFT);
    }

    static int legMm(long snap) {
        int legE7 = (int) (snap & ((1L << SHARE_SHIFT) - 1)) >> LEG_SHIFT;
        return (legE7 * 1112 + 99) / 100;
    }

    /** Whether it lies on the edge's arc of this direction, which is 1 for backwards. */
    static boolean goes(long snap, int way) {
        return (snap >> way & 1) != 0;
    }

    /** How far it is from the beginning of this arc of its edge. */
    static int mmAlong(long snap, int arc, RoadMap map) {
        int at = map.layout.segment(segment(snap));
        long share = (snap & ((1L << SEGMENT_SHIFT) - 1)) >> SHARE_SHIFT;
        int mm = map.word(at + Layout.SEGMENT_START_MM)
                + (int) ((map.word(at + Layout.SEGMENT_MM) * share) >> SHARE_BITS);
        return (arc & 1) == 0 ? mm : map.mm(arc) - mm;
    }
}
