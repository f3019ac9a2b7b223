package io.starling.index.cells;

import io.starling.index.store.Prefetch;
import io.starling.model.geo.Place;

/**
 * A shortcut into a large grid: equal tiles over the part where its objects are, each with the deepest cell that holds
 * it. Most places are then a step or two from their leaf, and not ten or twenty. Cells that have divided since only make
 * it less short.
 */
public final class Tiles {
    static final Tiles NONE = new Tiles(0, 0, 0, 0, 0);

    /** An entry is a cell and, in this many bits, its depth. */
    public static final int DEPTH_BITS = 6;

    public static final int DEPTH_MASK = (1 << DEPTH_BITS) - 1;

    private static final int MOST_DEPTH = 30;
    private static final int OBJECTS_PER_TILE = 16;

    private final int depth;
    private final int firstColumn;
    private final int firstRow;
    private final int columns;
    private final int rows;
    private final int[] entries;

    private Tiles(int depth, int firstColumn, int firstRow, int columns, int rows) {
        this.depth = depth;
        this.firstColumn = firstColumn;
        this.firstRow = firstRow;
        this.columns = columns;
        this.rows = rows;
        entries = new int[Math.max(1, columns * rows)];
    }

    static Tiles of(Cells cells, Grid grid) {
        if (cells.link(grid.root) <= 0) {
            return NONE;
        }
        int deepest = Math.min(MOST_DEPTH, grid.frame.bits());
        int[] span = {Integer.MAX_VALUE, Integer.MAX_VALUE, -1, -1};
        addCrowds(cells, grid.root, 0, 0, deepest, span);
        int shift = 0;
        while ((double) count(span, 0, shift) * count(span, 1, shift) > 1 + (double) grid.objects / OBJECTS_PER_TILE) {
            shift++;
        }
        var tiles = new Tiles(
                deepest - shift, span[0] >> shift, span[1] >> shift, count(span, 0, shift), count(span, 1, shift));
        tiles.fill(cells, grid.root, 0, 0, 0);
        return tiles;
    }

    /** Returns the entry for a path, or {@code otherwise} if no tile has it. It has no branch. */
    public int entry(long path, int otherwise) {
        int column = (int) (Integer.toUnsignedLong(Place.lon(path)) >>> (Integer.SIZE - depth)) - firstColumn;
        int row = (int) (Integer.toUnsignedLong(Place.lat(path)) >>> (Integer.SIZE - depth)) - firstRow;
        int within = (~(column | row) & (column - columns) & (row - rows)) >> 31;
        return otherwise ^ ((otherwise ^ entries[(row * columns + column) & within]) & within);
    }

    boolean isLarge() {
        return entries.length > 8 * Prefetch.INTS_PER_LINE;
    }

    void fetch() {
        Prefetch.all(entries, entries.length);
    }

    /** Leads to a cell in place of those that were joined in it. */
    void onJoined(Cells cells, CellPosition cell) {
        GridFrame frame = cell.grid().frame;
        int cellDepth = frame.bits() - cell.bits();
        if (cellDepth < depth) {
            int column = (int) ((cell.west() - frame.west()) >> cell.bits());
            int row = (int) ((cell.south() - frame.south()) >> cell.bits());
            fill(cells, cell.cell(), cellDepth, column, row);
        }
    }

    private void fill(Cells cells, int cell, int cellDepth, int column, int row) {
        int shift = depth - cellDepth;
        int west = Math.max(0, (column << shift) - firstColumn);
        int east = Math.min(columns, ((column + 1) << shift) - firstColumn);
        int south = Math.max(0, (row << shift) - firstRow);
        int north = Math.min(rows, ((row + 1) << shift) - firstRow);
        if (west >= east || south >= north) {
            return;
        }
        if (shift > 0 && cells.link(cell) > 0) {
            for (int quarter = 0; quarter < 4; quarter++) {
                int child = cells.link(cell) + quarter;
                fill(cells, child, cellDepth + 1, 2 * column + (quarter & 1), 2 * row + (quarter >> 1));
            }
            return;
        }
        for (int y = south; y < north; y++) {
            for (int x = west; x < east; x++) {
                entries[y * columns + x] = cell << DEPTH_BITS | cellDepth;
            }
        }
    }

    /**
     * Widens the span, in columns and rows this many levels down, over the cells that divide only into leaves. A stray
     * object is in none of those. Returns whether this cell divides.
     */
    private static boolean addCrowds(Cells cells, int cell, int column, int row, int levels, int[] span) {
        int first = cells.link(cell);
        boolean deeper = false;
        for (int quarter = 0; first > 0 && levels > 0 && quarter < 4; quarter++) {
            deeper |= addCrowds(
                    cells, first + quarter, 2 * column + (quarter & 1), 2 * row + (quarter >> 1), levels - 1, span);
        }
        if (first > 0 && !deeper) {
            span[0] = Math.min(span[0], column << levels);
            span[1] = Math.min(span[1], row << levels);
            span[2] = Math.max(span[2], ((column + 1) << levels) - 1);
            span[3] = Math.max(span[3], ((row + 1) << levels) - 1);
        }
        return first > 0;
    }

    private static int count(int[] span, int axis, int shift) {
        return (span[2 + axis] >> shift) - (span[axis] >> shift) + 1;
    }
}
