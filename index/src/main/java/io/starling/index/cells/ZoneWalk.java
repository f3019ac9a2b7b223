package io.starling.index.cells;

import io.starling.index.store.Bits;
import io.starling.model.geo.Box;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Polygons;
import io.starling.model.geo.Polygons.Overlap;
import io.starling.model.geo.Sphere;
import java.util.Arrays;

/** Finds the leaves in which objects can matter to zones, with each zone's cover there. They add up until it is cleared. */
public final class ZoneWalk {
    // A row is a leaf, these flags and a cover.
    private static final int LEAF = 0;
    private static final int FLAGS = 1;
    private static final int COVER = 2;
    private static final int INTS = COVER + Cover.INTS;
    private static final int INSIDE = 1;
    private static final int AREA = 2;
    private static final int KEPT_INTS = INTS << 12;

    /** Cells this small are not worth a cover of their own, and rounding would spoil it. */
    private static final int LEAST_INNER_BITS = 3;

    /** Past this much time on its polygons, the rest of a walk goes by the disc alone. */
    private static final long MOST_EFFORT_NANOS = 2_000_000;

    public final Zone zone = new Zone();

    private final Effort effort;
    private final Cells cells;
    private final int[] discCover = new int[Cover.INTS];
    private final int[] innerCover = new int[Cover.INTS];
    private int[] rows = {};
    private int end;

    // Of the group that is being walked.
    private Frame frame = Frame.of(Box.GLOBE);
    private double marginMeters;
    private double squaredChord;

    /** Cells below this size are compared with the polygons. For larger ones the disc says nearly as much. */
    private double smallE7;

    private long lastEffortNanos;

    public ZoneWalk(Cells cells, Effort effort) {
        this.effort = effort;
        this.cells = cells;
    }

    public int size() {
        return end / INTS;
    }

    public int leaf(int row) {
        return rows[row * INTS + LEAF];
    }

    /** Whether every object in the leaf is inside the polygons. */
    public boolean isInside(int row) {
        return (rows[row * INTS + FLAGS] & INSIDE) != 0;
    }

    public void clear() {
        end = 0;
        rows = rows.length > KEPT_INTS ? new int[KEPT_INTS] : rows;
    }

    /** Adds the leaves of a grid for the zone as it is now. */
    public void walk(Grid grid) {
        int link = cells.link(grid.root);
        if (link <= 0) {
            aim(grid, Grid.ALL_SPEEDS);
            add(grid.root, discCover, 0);
            return;
        }
        for (int group = 0; group < grid.groups(); group++) {
            aim(grid, group);
            visit(link + group, frame.west(), frame.south(), frame.bits());
        }
    }

    /** Adds those at or below one cell. */
    void walk(CellPosition position) {
        if (position.isRoot()) {
            walk(position.grid());
        } else {
            aim(position.grid(), position.group());
            visit(position.cell(), position.west(), position.south(), position.bits());
        }
    }

    /** Puts each row's cover in its leaf's list. */
    void listAll(Bits cancelled) {
        for (int at = 0; at < end; at += INTS) {
            int leaf = rows[at + LEAF];
            cells.setCovers(
                    leaf,
                    CoverList.add(cells.covers(leaf), rows, at + COVER, (rows[at + FLAGS] & AREA) != 0, cancelled));
        }
        clear();
    }

    private void aim(Grid grid, int group) {
        frame = grid.frame;
        marginMeters = grid.marginMeters(group, zone.centre, zone.meters, zone.aheadSeconds);
        double chord = Centre.chord(zone.meters + marginMeters);
        squaredChord = chord * chord;
        zone.centre.openWindow(chord);
        zone.writeCover(grid.strayMeters(group, zone.centre, zone.meters, zone.aheadSeconds), discCover);
        lastEffortNanos = effort.nanos() + MOST_EFFORT_NANOS;
        smallE7 = zone.polygons == null ? 0 : zone.meters / Sphere.METERS_PER_E7 / 2;
    }

    private void visit(int top, long topWest, long topSouth, int topBits) {
        int cell = top;
        long west = topWest;
        long south = topSouth;
        int bits = topBits;
        int quarters = 0;
        // Most of the way down, the window lies in one quarter.
        while (cells.link(cell) > 0) {
            quarters = zone.centre.quartersInWindow(west, south, bits, frame);
            if (Integer.bitCount(quarters) != 1) {
                break;
            }
            int quarter = Integer.numberOfTrailingZeros(quarters);
            cell = cells.link(cell) + quarter;
            bits--;
            west += (long) (quarter & 1) << bits;
            south += (long) (quarter >> 1) << bits;
        }
        if (zone.centre.leastSquaredChord(west, south, bits, frame) > squaredChord
                || ((double) (1L << bits) < smallE7 && isSettledByPolygons(cell, west, south, bits))) {
            return;
        }
        int link = cells.link(cell);
        if (link <= 0) {
            add(cell, discCover, 0);
            return;
        }
        for (bits--; quarters != 0; quarters &= quarters - 1) {
            int quarter = Integer.numberOfTrailingZeros(quarters);
            visit(link + quarter, west + ((long) (quarter & 1) << bits), south + ((long) (quarter >> 1) << bits), bits);
        }
    }

    /** Returns true if the cell is outside, or if it is well inside and its leaves have been added. */
    private boolean isSettledByPolygons(int cell, long west, long south, int bits) {
        Polygons polygons = zone.polygons;
        if (polygons == null || west > frame.east() || south > frame.north()) {
            return true;
        }
        if (effort.nanos() > lastEffortNanos) {
            return false;
        }
        long side = 1L << bits;
        Box box = new Box((int) west, (int) south, (int) Math.min(frame.east(), west + side - 1), (int)
                Math.min(frame.north(), south + side - 1));
        if (zone.aheadSeconds > 0) {
            return !polygons.touches(box, marginMeters / Sphere.TOP_SPEED, effort);
        }
        Overlap overlap = polygons.overlap(box, effort);
        if (overlap == Overlap.ALL && bits >= LEAST_INNER_BITS && isInsideWithMargin(polygons, west, south, side)) {
            zone.writeInnerCover(west, south, side, innerCover);
            addAll(cell);
            return true;
        }
        return overlap == Overlap.NONE;
    }

    private boolean isInsideWithMargin(Polygons polygons, long west, long south, long side) {
        Box globe = Box.GLOBE;
        return west - side > globe.west()
                && south - side > globe.south()
                && west + 2 * side < globe.east()
                && south + 2 * side < globe.north()
                && polygons.overlap(
                                new Box((int) (west - side), (int) (south - side), (int) (west + 2 * side), (int)
                                        (south + 2 * side)),
                                effort)
                        == Overlap.ALL;
    }

    private void addAll(int cell) {
        int link = cells.link(cell);
        if (link <= 0) {
            add(cell, innerCover, INSIDE);
        }
        for (int child = link; link > 0 && child < link + 4; child++) {
            addAll(child);
        }
    }

    private void add(int leaf, int[] cover, int flags) {
        if (end == rows.length) {
            rows = Arrays.copyOf(rows, 2 * end + INTS);
        }
        rows[end + LEAF] = leaf;
        rows[end + FLAGS] = flags | (zone.area ? AREA : 0);
        Cover.copy(cover, 0, rows, end + COVER);
        end += INTS;
    }
}
