package io.starling.index.cells;

import io.starling.index.store.Bits;
import io.starling.model.geo.Box;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import io.starling.model.geo.Polygons.Overlap;
import io.starling.model.geo.Sphere;
import java.util.Arrays;

/** Finds the leaves in which objects can matter to zones, with each zone's cover there. They add up until it is cleared. */
public final class ZoneWalk {
    // A row is these flags and a cover.
    private static final int FLAGS = 0;
    private static final int CENTRE = 1;
    private static final int SHAPE = 2;
    private static final int WORDS = 3;
    private static final int INSIDE = 1;
    private static final int AREA = 2;
    private static final int KEPT_ROWS = 1 << 12;

    /** Cells this small are not worth a cover of their own, and rounding would spoil it. */
    private static final int LEAST_INNER_BITS = 3;

    /** Past this much time on its polygons, the rest of a walk goes by the disc alone. */
    private static final long MOST_EFFORT_NANOS = 2_000_000;

    public final Zone zone = new Zone();

    private final Effort effort;
    private final Cells cells;
    private int[] leaves = {};
    private long[] rows = {};
    private int size;
    private int mostSize = Integer.MAX_VALUE;

    // Of the grid that is being walked.
    private GridFrame frame = GridFrame.of(Box.GLOBE);
    private double marginMeters;
    private double squaredChord;
    private long discShape;

    /** Cells below this size are compared with the polygons. For larger ones the disc says nearly as much, if they are round. */
    private double smallE7;

    private long lastEffortNanos;

    public ZoneWalk(Cells cells, Effort effort) {
        this.effort = effort;
        this.cells = cells;
    }

    public int size() {
        return size;
    }

    public int leaf(int row) {
        return leaves[row];
    }

    /** Whether every object in the leaf is inside the polygons. */
    public boolean isInside(int row) {
        return (rows[row * WORDS + FLAGS] & INSIDE) != 0;
    }

    public void clear() {
        size = 0;
        if (leaves.length > KEPT_ROWS) {
            leaves = new int[KEPT_ROWS];
            rows = new long[KEPT_ROWS * WORDS];
        }
    }

    /** Adds the leaves of a grid for the zone as it is now. */
    public void walk(Grid grid) {
        if (grid.isTooSlowFor(zone.centre, zone.meters, zone.aheadSeconds)) {
            return;
        }
        aim(grid);
        if (cells.link(grid.root) <= 0) {
            add(grid.root, zone.centre.place(), discShape, 0);
        } else {
            visit(grid.root, frame.west(), frame.south(), frame.bits());
        }
    }

    /** Walks give up soon after they have added more than this many rows. */
    public void allow(int moreRows) {
        mostSize = (int) Math.min(Integer.MAX_VALUE, (long) size + moreRows);
    }

    public boolean isOverfull() {
        return size > mostSize;
    }

    /** Forgets the rows from this one on. */
    void truncate(int row) {
        size = row;
    }

    /** Adds those at or below one cell. */
    void walk(CellPosition position) {
        aim(position.grid());
        visit(position.cell(), position.west(), position.south(), position.bits());
    }

    /** Puts each row's cover in its leaf's list. */
    void listAll(Bits cancelled) {
        cells.covers.fetch(leaves, size);
        for (int row = 0, at = 0; row < size; row++, at += WORDS) {
            cells.covers.add(
                    leaves[row], rows[at + CENTRE], rows[at + SHAPE], (rows[at + FLAGS] & AREA) != 0, cancelled);
        }
        clear();
    }

    private void aim(Grid grid) {
        frame = grid.frame;
        marginMeters = grid.marginMeters(zone.centre, zone.meters, zone.aheadSeconds);
        double chord = Centre.chord(zone.meters + marginMeters);
        squaredChord = chord * chord;
        zone.centre.openWindow(chord);
        discShape = zone.narrowedShape(grid.strayMeters(zone.centre, zone.meters, zone.aheadSeconds));
        lastEffortNanos = effort.nanos() + MOST_EFFORT_NANOS;
        double radii = 2 * zone.coreMeters > zone.meters ? 0.5 : 2;
        smallE7 = zone.polygons == null ? 0 : radii * zone.meters / Sphere.METERS_PER_E7;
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
            add(cell, zone.centre.place(), discShape, 0);
            return;
        }
        for (bits--; quarters != 0 && size <= mostSize; quarters &= quarters - 1) {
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
        if (zone.area
                && overlap == Overlap.ALL
                && bits >= LEAST_INNER_BITS
                && isInsideWithMargin(polygons, west, south, side)) {
            addAll(cell, Place.of((int) (west + side / 2), (int) (south + side / 2)), zone.innerShape(side));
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

    private void addAll(int cell, long centre, long shape) {
        int link = cells.link(cell);
        if (link <= 0) {
            add(cell, centre, shape, INSIDE);
        }
        for (int child = link; link > 0 && child < link + 4 && size <= mostSize; child++) {
            addAll(child, centre, shape);
        }
    }

    private void add(int leaf, long centre, long shape, int flags) {
        if (size == leaves.length) {
            leaves = Arrays.copyOf(leaves, 2 * size + 1);
            rows = Arrays.copyOf(rows, leaves.length * WORDS);
        }
        rows[size * WORDS + FLAGS] = flags | (zone.area ? AREA : 0);
        rows[size * WORDS + CENTRE] = Cover.point(centre);
        rows[size * WORDS + SHAPE] = shape;
        leaves[size++] = leaf;
    }
}
