package io.starling.roads;

import io.starling.model.BadInput;
import io.starling.model.geo.Sphere;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;

/**
 * Checks a map's file. The hash finds damage. The rest proves what searches assume, whoever wrote the file:
 *
 * <ul>
 *   <li>Every number is within the bounds that keep sums small and loops short.
 *   <li>No way is shorter than its great circle: segments are joined, none is too short, and the arcs of each turn meet.
 *   <li>A cell lists just the segments that touch it, so a snap does not depend on the order in which cells are read.
 * </ul>
 */
final class Inspection {
    /** Far more than another release's rounding of a distance could take away. */
    private static final double LEAST_MM_PER_METER = 999.999;

    private static final String WRONG_CELLS = "cells that do not list the roads in them";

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
        checkCourses();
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
        for (int arc = 0; arc < 2 * layout.edges(); arc++) {
            for (int turn = words.get(layout.firstTurn(arc)); turn < words.get(layout.firstTurn(arc + 1)); turn++) {
                require(
                        isSamePlace(end(words.get(layout.turn(turn))), end(arc ^ 1)),
                        "a turn between roads that do not meet");
            }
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
        double meters = Sphere.meters(
                words.get(at + Layout.SEGMENT_FROM),
                words.get(at + Layout.SEGMENT_FROM + 1),
                words.get(at + Layout.SEGMENT_TO),
                words.get(at + Layout.SEGMENT_TO + 1));
        require(
                words.get(at + Layout.SEGMENT_MM) >= LEAST_MM_PER_METER * meters,
                "a segment that is shorter than the line between its ends");
    }

    /** The segments come edge by edge, and lead from each one's beginning to its end. */
    private void checkCourses() {
        int segment = 0;
        for (int edge = 0; edge < layout.edges(); edge++) {
            int first = segment;
            int reached = end(2 * edge + 1);
            long mm = 0;
            for (;
                    segment < layout.segments() && has(layout.segment(segment) + Layout.SEGMENT_EDGE, edge, edge);
                    segment++) {
                int at = layout.segment(segment);
                require(
                        isSamePlace(at + Layout.SEGMENT_FROM, reached) && words.get(at + Layout.SEGMENT_START_MM) == mm,
                        "a road whose segments are not joined");
                reached = at + Layout.SEGMENT_TO;
                mm += words.get(at + Layout.SEGMENT_MM);
            }
            require(
                    segment > first
                            && isSamePlace(reached, end(2 * edge))
                            && words.get(layout.edge(edge) + Layout.EDGE_MM) == Math.max(1, mm),
                    "a road that does not agree with its segments");
        }
        require(segment == layout.segments(), "a segment of no road");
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
        // No segment is listed wrongly or twice, so the right count means that none is left out.
        long wanted = 0;
        for (int segment = 0; segment < layout.segments(); segment++) {
            wanted += (lastCell(segment, 0) - firstCell(segment, 0) + 1L)
                    * (lastCell(segment, 1) - firstCell(segment, 1) + 1);
        }
        long listed = 0;
        for (int slot = 0; slot < layout.slots(); slot++) {
            listed += words.get(layout.cell(slot) + Layout.CELL_END) - words.get(layout.cell(slot) + Layout.CELL_FIRST);
        }
        require(listed == wanted && listed == layout.listings(), WRONG_CELLS);
        for (int slot = 0; slot < layout.slots(); slot++) {
            checkList(slot);
        }
    }

    private void checkList(int slot) {
        int at = layout.cell(slot);
        int column = words.get(at + Layout.CELL_COLUMN);
        int row = words.get(at + Layout.CELL_ROW);
        int first = words.get(at + Layout.CELL_FIRST);
        int end = words.get(at + Layout.CELL_END);
        require(first == end || isFoundAt(slot, column, row), WRONG_CELLS);
        for (int listing = first, least = 0; listing < end; listing++) {
            int segment = words.get(layout.listing(listing));
            require(
                    has(layout.listing(listing), least, layout.segments() - 1)
                            && has(at + Layout.CELL_COLUMN, firstCell(segment, 0), lastCell(segment, 0))
                            && has(at + Layout.CELL_ROW, firstCell(segment, 1), lastCell(segment, 1)),
                    WRONG_CELLS);
            least = segment + 1;
        }
    }

    /** Whether a search for the cell passes only other cells on its way to this slot. */
    private boolean isFoundAt(int slot, int column, int row) {
        for (int probe = layout.homeSlot(column, row); probe != slot; probe = (probe + 1) & (layout.slots() - 1)) {
            int at = layout.cell(probe);
            if (words.get(at + Layout.CELL_FIRST) == words.get(at + Layout.CELL_END)
                    || (words.get(at + Layout.CELL_COLUMN) == column && words.get(at + Layout.CELL_ROW) == row)) {
                return false;
            }
        }
        return true;
    }

    /** The first column that the segment touches, or with the axis 1 the first row. */
    private int firstCell(int segment, int axis) {
        int at = layout.segment(segment) + axis;
        return Math.min(words.get(at + Layout.SEGMENT_FROM), words.get(at + Layout.SEGMENT_TO)) >> Layout.CELL_SHIFT;
    }

    private int lastCell(int segment, int axis) {
        int at = layout.segment(segment) + axis;
        return Math.max(words.get(at + Layout.SEGMENT_FROM), words.get(at + Layout.SEGMENT_TO)) >> Layout.CELL_SHIFT;
    }

    /** The word at which the place of its end begins. */
    private int end(int arc) {
        return layout.edge(arc >> 1) + Layout.EDGE_ENDS + 2 * (arc & 1);
    }

    private boolean isSamePlace(int at, int other) {
        return words.get(at) == words.get(other) && words.get(at + 1) == words.get(other + 1);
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
