package io.starling.roads;

import io.starling.model.BadInput;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;

/** Checks a map's file. The hash finds damage, and the rest makes sure that no file at all can crash or hang a search. */
final class Inspection {
    private final IntBuffer words;
    private final Layout layout;

    private Inspection(IntBuffer words, Layout layout) {
        this.words = words;
        this.layout = layout;
    }

    /** Throws {@link BadInput} unless the file is sound. */
    static Layout check(ByteBuffer file) {
        IntBuffer words = file.asIntBuffer();
        if (words.limit() < Layout.HEAD_WORDS || words.get(Layout.MAGIC) != Layout.MAGIC_WORD) {
            throw new BadInput("this is no map file; `starling maps build` makes one from an OpenStreetMap extract");
        } else if (words.get(Layout.VERSION) != Layout.FORMAT) {
            throw BadInput.of(
                    "the map has format %d, and this release reads format %d; build it again with this release",
                    words.get(Layout.VERSION), Layout.FORMAT);
        } else if (file.getLong(Layout.HASH * Integer.BYTES) != Layout.hashOf(file)) {
            throw new BadInput("the map is damaged or cut short, since it does not match its hash; build it again");
        }
        int[] counts = new int[Layout.HEAD_WORDS - Layout.COUNTS];
        words.get(Layout.COUNTS, counts);
        var layout = new Layout(counts[0], counts[1], counts[2], counts[3], counts[4]);
        require(
                layout.edges() > 0
                        && (layout.segments() | layout.turns() | layout.slots() | layout.listings()) >= 0
                        && Integer.bitCount(layout.slots()) == 1
                        && layout.bytes() == file.limit(),
                "tables that do not fit its size");
        new Inspection(words, layout).checkTables();
        return layout;
    }

    private void checkTables() {
        require(has(Layout.PROFILE, 0, Profile.values().length - 1), "an unknown profile");
        for (int edge = 0; edge < layout.edges(); edge++) {
            checkEdge(layout.edge(edge));
        }
        for (int segment = 0; segment < layout.segments(); segment++) {
            checkSegment(layout.segment(segment));
        }
        require(has(layout.firstTurn(0), 0, 0), "a turn of no road");
        for (int arc = 0; arc < 2 * layout.edges(); arc++) {
            int first = words.get(layout.firstTurn(arc));
            require(
                    has(layout.firstTurn(arc + 1), first, Math.min(layout.turns(), first + Layout.MOST_TURNS)),
                    "a junction of over " + Layout.MOST_TURNS + " roads");
        }
        for (int turn = 0; turn < layout.turns(); turn++) {
            int arc = words.get(layout.turn(turn));
            require(
                    has(layout.turn(turn), 0, 2 * layout.edges() - 1)
                            && words.get(layout.edge(arc >> 1) + Layout.EDGE_PACES + (arc & 1)) != 0,
                    "a turn from no open road");
        }
        checkCells();
    }

    private void checkEdge(int at) {
        require(has(at + Layout.EDGE_MM, 1, Layout.MOST_EDGE_MM), "a road of over 1,000 km between junctions");
        for (int way = 0; way < 2; way++) {
            int pace = at + Layout.EDGE_PACES + way;
            require(has(pace, 0, 0) || has(pace, Layout.LEAST_PACE, Layout.MOST_PACE), "an impossible speed");
            checkPlace(at + Layout.EDGE_ENDS + 2 * way);
        }
    }

    private void checkSegment(int at) {
        checkPlace(at + Layout.SEGMENT_FROM);
        for (int axis = 0; axis < 2; axis++) {
            int from = words.get(at + Layout.SEGMENT_FROM + axis);
            require(
                    has(at + Layout.SEGMENT_TO + axis, from - Layout.MOST_SEGMENT_E7, from + Layout.MOST_SEGMENT_E7),
                    "an overlong segment");
        }
        require(has(at + Layout.SEGMENT_EDGE, 0, layout.edges() - 1), "a segment of no road");
        int mm = words.get(layout.edge(words.get(at + Layout.SEGMENT_EDGE)) + Layout.EDGE_MM);
        require(
                has(at + Layout.SEGMENT_START_MM, 0, mm)
                        && has(at + Layout.SEGMENT_MM, 0, mm - words.get(at + Layout.SEGMENT_START_MM)),
                "a segment beyond its road");
    }

    private void checkPlace(int at) {
        require(
                has(at, -1_800_000_000, 1_800_000_000) && has(at + 1, -Layout.MOST_LAT_E7, Layout.MOST_LAT_E7),
                "a road beyond 80 degrees of latitude");
    }

    private void checkCells() {
        for (int step = 0, taken = 0; step < layout.slots() + Layout.MOST_PROBES; step++) {
            int at = layout.cell(step & (layout.slots() - 1));
            int first = words.get(at + Layout.CELL_FIRST);
            require(
                    has(at + Layout.CELL_FIRST, 0, layout.listings())
                            && has(
                                    at + Layout.CELL_END,
                                    first,
                                    Math.min(layout.listings(), first + Layout.MOST_LISTED)),
                    "over " + Layout.MOST_LISTED + " pieces of road within 90 m");
            taken = words.get(at + Layout.CELL_END) == first ? 0 : taken + 1;
            require(taken < Layout.MOST_PROBES, "an overfull table of cells");
        }
        for (int listing = 0; listing < layout.listings(); listing++) {
            require(has(layout.listing(listing), 0, layout.segments() - 1), "a cell with an unknown segment");
        }
    }

    private boolean has(int word, int least, int most) {
        return words.get(word) >= least && words.get(word) <= most;
    }

    private static void require(boolean holds, String fault) {
        if (!holds) {
            throw BadInput.of("the map cannot be used, since it has %s", fault);
        }
    }
}
