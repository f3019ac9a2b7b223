package io.starling.roads;

import io.starling.model.ObjectState;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Finds where places join a map's roads, for one thread. It measures in the plane that touches the place, in whole units of
 * 1e-7 degrees of latitude, so segments that share a corner are exactly as far at that corner.
 */
public final class Snapper {
    /** 200 m. No farther road counts. */
    static final int LIMIT_E7 = 17_986;
    /** 20 m. By so much a road may be farther than the nearest, if it goes the way that the object does. */
    private static final int FAVOUR_E7 = 1_799;

    private static final int LEAST_HEADED_MICROS = 2_000_000;
    private static final int FIRST_REACH_E7 = 1_000;
    private static final int COS_BITS = 16;
    private static final int HEADING_UNIT = 1 << 14;
    private static final long NOTHING = Long.MAX_VALUE;

    public final RoadMap map;

    // The place, and the way that it is heading, which is zero if that does not count.
    private int lonE7;
    private int latE7;
    private long cos;
    private long east;
    private long north;

    /** The nearest segment so far, and the nearest that suits the heading. */
    private final Best nearest = new Best();

    private final Best suited = new Best();
    /** For a rider, all that are as near as the nearest. */
    private final LongArrayList tied = new LongArrayList(0);

    private boolean rider;

    private static final class Best {
        long square;
        long snap;

        void offer(long otherSquare, long other) {
            if (otherSquare < square || (otherSquare == square && other < snap)) {
                square = otherSquare;
                snap = other;
            }
        }

        int distanceE7() {
            return square == NOTHING ? 2 * LIMIT_E7 : root(square);
        }
    }

    public Snapper(RoadMap map) {
        this.map = map;
    }

    /** A report's heading if that counts, and else {@link ObjectState#NO_HEADING}. */
    static int heading(RoadMap map, int speedMicros, int headingE7) {
        return map.profile().followsHeading && speedMicros >= LEAST_HEADED_MICROS ? headingE7 : ObjectState.NO_HEADING;
    }

    /** Takes a report's speed and heading as {@link ObjectState} has them, and returns a {@link Snap}. */
    public long ofObject(int atLonE7, int atLatE7, int speedMicros, int headingE7) {
        boolean headed = heading(map, speedMicros, headingE7) != ObjectState.NO_HEADING;
        east = headed ? Math.round(HEADING_UNIT * Trig.sin(headingE7)) : 0;
        north = headed ? Math.round(HEADING_UNIT * Trig.cos(headingE7)) : 0;
        rider = false;
        search(atLonE7, atLatE7);
        if (nearest.square == NOTHING) {
            return Snap.NONE;
        }
        return suited.square != NOTHING && suited.distanceE7() <= nearest.distanceE7() + FAVOUR_E7
                ? suited.snap
                : nearest.snap;
    }

    /** Returns a {@link Snap} for each segment on which a rider is met. There is none if the place is off the roads. */
    public long[] ofRider(int atLonE7, int atLatE7) {
        return ofRider(atLonE7, atLatE7, LongArrays.EMPTY_ARRAY);
    }

    /** The same, in the given array if that has the right length. */
    long[] ofRider(int atLonE7, int atLatE7, long[] spare) {
        east = 0;
        north = 0;
        rider = true;
        tied.clear();
        search(atLonE7, atLatE7);
        dropRepeats();
        return tied.size() == spare.length ? tied.toArray(spare) : tied.toLongArray();
    }

    /** A segment is met in each of its cells. */
    private void dropRepeats() {
        long[] snaps = tied.elements();
        LongArrays.unstableSort(snaps, 0, tied.size());
        int kept = Math.min(1, tied.size());
        for (int i = 1; i < tied.size(); i++) {
            if (snaps[i] != snaps[kept - 1]) {
                snaps[kept++] = snaps[i];
            }
        }
        tied.size(kept);
    }

    /** Reads ever wider boxes of cells, until no segment outside can win. */
    private void search(int atLonE7, int atLatE7) {
        lonE7 = atLonE7;
        latE7 = atLatE7;
        nearest.square = NOTHING;
        suited.square = NOTHING;
        if (Math.abs(latE7) > Layout.MOST_LAT_E7 + LIMIT_E7) {
            return;
        }
        cos = Math.round(Trig.cos(latE7) * (1 << COS_BITS));
        for (int read = -1, reach = FIRST_REACH_E7; reach > read; ) {
            readCells(read, reach);
            read = reach;
            int favour = (east | north) == 0 ? 0 : FAVOUR_E7;
            reach = Math.min(
                    Math.min(LIMIT_E7, 4 * read), Math.min(suited.distanceE7(), nearest.distanceE7() + favour));
        }
    }

    private void readCells(int readE7, int reachE7) {
        long across = across(reachE7);
        long readAcross = readE7 < 0 ? 0 : across(readE7);
        for (int column = column(-across); column <= column(across); column++) {
            boolean begun = readE7 >= 0 && column >= column(-readAcross) && column <= column(readAcross);
            for (int row = row(-1, reachE7); row <= row(1, reachE7); row++) {
                if (!begun || row < row(-1, readE7) || row > row(1, readE7)) {
                    int cell = map.cell(column, row);
                    for (int i = map.word(cell + Layout.CELL_FIRST), end = map.word(cell + Layout.CELL_END);
                            i < end;
                            i++) {
                        measure(map.word(map.layout.listing(i)));
                    }
                }
            }
        }
    }

    /** The few units more cover all roundings. */
    private long across(int reachE7) {
        return ((reachE7 + 4L) << COS_BITS) / cos + 1;
    }

    private int column(long eastE7) {
        return (int) ((lonE7 + eastE7) >> Layout.CELL_SHIFT);
    }

    private int row(int side, int reachE7) {
        return (latE7 + side * (reachE7 + 4)) >> Layout.CELL_SHIFT;
    }

    private void measure(int segment) {
        int at = map.layout.segment(segment);
        long x = eastOf(map.word(at + Layout.SEGMENT_FROM));
        long y = (long) map.word(at + Layout.SEGMENT_FROM + 1) - latE7;
        long dx = eastOf(map.word(at + Layout.SEGMENT_TO)) - x;
        long dy = (long) map.word(at + Layout.SEGMENT_TO + 1) - latE7 - y;
        long along = east * dx + north * dy;
        boolean aligned = along != 0 && Math.abs(along) >= Math.abs(east * dy - north * dx);
        long most = Math.min((long) LIMIT_E7 * LIMIT_E7, aligned ? suited.square : nearest.square);
        long gapX = Math.max(0, Math.max(Math.min(x, x + dx), -Math.max(x, x + dx)));
        long gapY = Math.max(0, Math.max(Math.min(y, y + dy), -Math.max(y, y + dy)));
        if (Math.max(gapX, gapY) > LIMIT_E7 || gapX * gapX + gapY * gapY > most) {
            return;
        }
        long length = dx * dx + dy * dy;
        long before = -(x * dx + y * dy);
        long share = before <= 0 ? 0 : before >= length ? 1 << Snap.SHARE_BITS : (before << Snap.SHARE_BITS) / length;
        x += (dx * share) >> Snap.SHARE_BITS;
        y += (dy * share) >> Snap.SHARE_BITS;
        long square = x * x + y * y;
        if (square > most) {
            return;
        }
        int edge = map.word(at + Layout.SEGMENT_EDGE);
        int open = (map.pace(2 * edge) == 0 ? 0 : Snap.FORWARD) | (map.pace(2 * edge + 1) == 0 ? 0 : Snap.BACKWARD);
        long snap = Snap.of(segment, (int) share, root(square), 0);
        if (rider && !map.letsStop(edge)) {
            return;
        } else if (rider) {
            if (square < nearest.square) {
                tied.clear();
            }
            tied.add(snap | open);
        }
        nearest.offer(square, snap | open);
        int way = along > 0 ? Snap.FORWARD : Snap.BACKWARD;
        if (aligned && (open & way) != 0) {
            suited.offer(square, snap | way);
        }
    }

    private long eastOf(long otherLonE7) {
        return ((otherLonE7 - lonE7) * cos) >> COS_BITS;
    }

    /** Rounds up. */
    private static int root(long square) {
        return (int) Math.ceil(Math.sqrt((double) square));
    }
}
