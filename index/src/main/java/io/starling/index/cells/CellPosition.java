package io.starling.index.cells;

/** Where a cell is: in which grid, in which of its groups, and with what south-west corner and size as a power of 2. */
record CellPosition(Grid grid, int cell, int group, long west, long south, int bits) {
    static CellPosition of(Cells cells, int cell) {
        int parent = cells.parent(cell);
        if (parent == Cells.NO_PARENT) {
            Grid grid = cells.gridAt(cell);
            return new CellPosition(
                    grid, cell, Grid.ALL_SPEEDS, grid.frame.west(), grid.frame.south(), grid.frame.bits());
        }
        CellPosition above = of(cells, parent);
        int which = cell % 4;
        if (above.isRoot()) {
            return new CellPosition(above.grid, cell, which, above.west, above.south, above.bits);
        }
        int bits = above.bits - 1;
        return new CellPosition(
                above.grid,
                cell,
                above.group,
                above.west + ((long) (which & 1) << bits),
                above.south + ((long) (which >> 1) << bits),
                bits);
    }

    boolean isRoot() {
        return cell == grid.root;
    }
}
