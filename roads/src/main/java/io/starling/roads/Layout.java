package io.starling.roads;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;

/**
 * Where the tables lie in a map's file, which is all little-endian 32-bit words. After the head come the edges, the segments,
 * where each arc's turns begin, the turns, the cells, and the cells' lists of segments.
 *
 * @param turns each is an arc from which one may turn into the arc whose list has it
 * @param slots the rows of an open hash table of the cells that have segments, which is a power of two
 * @param listings the lengths of all cells' lists together
 */
record Layout(int edges, int segments, int turns, int slots, int listings) {
    static final int MAGIC_WORD = 'S' | 'T' << 8 | 'R' << 16 | 'M' << 24;
    static final int FORMAT = 1;

    // The head. The hash takes two words, and covers all that follows it.
    static final int MAGIC = 0;
    static final int VERSION = 1;
    static final int HASH = 2;
    static final int PROFILE = 4;
    static final int COUNTS = 5;
    static final int HEAD_WORDS = COUNTS + 5;

    // An edge: its length, whether riders may be met on it, and for each direction the pace, or 0, and where it ends.
    static final int EDGE_MM = 0;
    static final int EDGE_STOPS = 1;
    static final int EDGE_PACES = 2;
    static final int EDGE_ENDS = 4;
    static final int EDGE_WORDS = 8;

    // A segment: the longitude and latitude of both ends, its edge, how far along that it begins, and its length.
    static final int SEGMENT_FROM = 0;
    static final int SEGMENT_TO = 2;
    static final int SEGMENT_EDGE = 4;
    static final int SEGMENT_START_MM = 5;
    static final int SEGMENT_MM = 6;
    static final int SEGMENT_WORDS = 7;

    // A cell: its column and row, and the range of its list. A free slot's range is empty.
    static final int CELL_COLUMN = 0;
    static final int CELL_ROW = 1;
    static final int CELL_FIRST = 2;
    static final int CELL_END = 3;
    static final int CELL_WORDS = 4;
    /**
     * The first free slot has this for its column if today's rules made the map from an extract. Release 0.8.0 left 0 there, and does
     * not look at it.
     */
    static final int RULES = 1;
    /** A cell is 91 m high. */
    static final int CELL_SHIFT = 13;

    // Limits that bound every sum and every loop of a search, whoever wrote the file.
    static final int MOST_LAT_E7 = 800_000_000;
    static final int MOST_EDGE_MM = 1_000_000_000;
    static final int MOST_SEGMENT_E7 = 1 << 16;
    static final int LEAST_PACE = 10_000;
    static final int MOST_PACE = 10_000_000;
    static final int MOST_TURNS = 256;
    static final int MOST_LISTED = 4096;
    static final int MOST_PROBES = 256;

    int edge(int edge) {
        return HEAD_WORDS + edge * EDGE_WORDS;
    }

    int segment(int segment) {
        return edge(edges) + segment * SEGMENT_WORDS;
    }

    /** The word after the last arc's says where its turns end. */
    int firstTurn(int arc) {
        return segment(segments) + arc;
    }

    int turn(int turn) {
        return firstTurn(2 * edges + 1) + turn;
    }

    int cell(int slot) {
        return turn(turns) + slot * CELL_WORDS;
    }

    int listing(int listing) {
        return cell(slots) + listing;
    }

    /** The others may be used once this is known to be within the limit. */
    long bytes() {
        long tables = (EDGE_WORDS + 2L) * edges + (long) SEGMENT_WORDS * segments + (long) CELL_WORDS * slots;
        return Integer.BYTES * (HEAD_WORDS + tables + 1 + turns + listings);
    }

    /** Where the search for a cell begins. */
    int homeSlot(int column, int row) {
        return HashCommon.murmurHash3(column * 0x9E3779B9 + row) & (slots - 1);
    }

    /** The word that has {@link #RULES}. */
    int rules(IntBuffer words) {
        int slot = 0;
        while (slot < slots - 1 && words.get(cell(slot) + CELL_FIRST) != words.get(cell(slot) + CELL_END)) {
            slot++;
        }
        return cell(slot) + CELL_COLUMN;
    }

    static long hashOf(ByteBuffer file) {
        return Hashing.sha256()
                .hashBytes(file.duplicate().position(PROFILE * Integer.BYTES))
                .asLong();
    }
}
