package io.starling.index.queries;

import io.starling.index.store.Blocks;
import io.starling.index.store.Packed;
import io.starling.model.geo.Edges;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sectors;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * The rows of circles and areas. Each has its count of members, and then a circle's measures, a short ring's corners, or
 * the block that holds a longer one's {@link Sectors}.
 */
final class AreaRows {
    private static final int MEMBERS_AND_CORNERS = QueryRows.HEAD_WORDS;
    private static final int CONVEX = 1 << 16;
    private static final int RING = MEMBERS_AND_CORNERS + 1;
    private static final int SECTORS = RING;
    private static final int CENTRE = RING;
    private static final int COS_LAT = CENTRE + 1;
    private static final int RADIUS = COS_LAT + 1;

    private final QueryRows rows;

    AreaRows(QueryRows rows) {
        this.rows = rows;
    }

    static int words(long[] ring) {
        return Math.max(RADIUS + 1, RING + ring.length);
    }

    /** It may reverse the ring. */
    void begin(int row, long[] ring) {
        boolean convex = Edges.isConvexLeftwards(ring) || Edges.isConvexLeftwards(LongArrays.reverse(ring));
        rows.words[row + MEMBERS_AND_CORNERS] = ring.length | (convex ? CONVEX : 0);
        System.arraycopy(ring, 0, rows.words, row + RING, ring.length);
    }

    void setCircle(int row, long centre, double cosLat, double meters) {
        rows.words[row + CENTRE] = centre;
        rows.words[row + COS_LAT] = Double.doubleToRawLongBits(cosLat);
        rows.words[row + RADIUS] = Double.doubleToRawLongBits(meters);
    }

    /** Returns the block that it has taken. */
    int setSectors(int row, long[] sectors) {
        int block = rows.take(sectors.length);
        System.arraycopy(sectors, 0, rows.words, Blocks.firstLong(block), sectors.length);
        rows.words[row + SECTORS] = Blocks.firstLong(block);
        return block;
    }

    /** Returns where its sectors start. */
    int sectors(int row) {
        return (int) rows.words[row + SECTORS];
    }

    int members(int row) {
        return Packed.high(rows.words[row + MEMBERS_AND_CORNERS]);
    }

    void addMembers(int row, int more) {
        rows.words[row + MEMBERS_AND_CORNERS] += Packed.of(more, 0);
    }

    /** Judges two places against its ring. Adds 1 if the first is inside, and 2 if the second is. */
    int ringHoldsEach(int row, long first, long second) {
        int corners = Packed.low(rows.words[row + MEMBERS_AND_CORNERS]);
        int start = row + RING;
        return corners >= CONVEX
                ? Edges.convexHoldsEach(rows.words, start, start + corners - CONVEX, first, second)
                : Edges.holdsEach(rows.words, start, start + corners, first, second);
    }

    /** The same for a circle. */
    int circleHoldsEach(int row, long first, long second) {
        long radius = rows.words[row + RADIUS] + 1;
        return (int) ((Double.doubleToRawLongBits(meters(row, first)) - radius) >>> 63
                | (Double.doubleToRawLongBits(meters(row, second)) - radius) >>> 63 << 1);
    }

    /** From a circle's centre. */
    double meters(int row, long place) {
        long centre = rows.words[row + CENTRE];
        double cosLat = Double.longBitsToDouble(rows.words[row + COS_LAT]);
        return Sphere.meters(Place.lon(centre), Place.lat(centre), cosLat, Place.lon(place), Place.lat(place));
    }
}
