package io.starling.index.cells;

/** Where a cell is: in which grid, and with what south-west corner and size as a power of 2. */
record CellPosition(Grid grid, int cell, long west, long south, int bits) {
    static CellPosition of(Cells cells, int cell) {
        long column = 0;
        long row = 0;
        int depth = 0;
        int root = cell;
        for (; cells.parent(root) != Cells.NO_PARENT; root = cells.parent(root)) {
            column |= (long) (root & 1) << depth;
            row |= (long) (root >> 1 & 1) << depth++;
        }
        Grid grid = cells.gridAt(root);
        int bits = grid.frame.bits() - depth;
        return new CellPosition(
                grid, cell, grid.frame.west() + (column << bits), grid.frame.south() + (row << bits), bits);
    }
}
