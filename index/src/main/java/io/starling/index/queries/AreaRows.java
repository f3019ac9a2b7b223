package io.starling.index.queries;

import io.starling.index.store.Packed;
import io.starling.model.geo.Edges;

/** The rows of circles and areas: the count of members, and the corners of the usual small polygon. */
final class AreaRows {
    private static final int MEMBERS_AND_CORNERS = QueryRows.HEAD_WORDS;
    private static final int RING = MEMBERS_AND_CORNERS + 1;

    private final QueryRows rows;

    AreaRows(QueryRows rows) {
        this.rows = rows;
    }

    static int words(long[] ring) {
        return RING + ring.length;
    }

    void begin(int row, long[] ring) {
        rows.words[row + MEMBERS_AND_CORNERS] = ring.length;
        System.arraycopy(ring, 0, rows.words, row + RING, ring.length);
    }

    int members(int row) {
        return Packed.high(rows.words[row + MEMBERS_AND_CORNERS]);
    }

    void addMembers(int row, int more) {
        rows.words[row + MEMBERS_AND_CORNERS] += Packed.of(more, 0);
    }

    /** Judges two places against its ring. Adds 1 if the first is inside, and 2 if the second is. */
    int holdsEach(int row, long first, long second) {
        int end = row + RING + Packed.low(rows.words[row + MEMBERS_AND_CORNERS]);
        return Edges.holdsEach(rows.words, row + RING, end, first, second);
    }
}
