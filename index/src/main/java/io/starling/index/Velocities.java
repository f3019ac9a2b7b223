package io.starling.index;

/** The range of velocities that each projected grid has held since it was last empty. */
final class Velocities {
    /** For each grid, the least and most eastward and northward speed steps. */
    private final short[] bounds = new short[4 * GridChoice.GRIDS];

    /** Returns the least eastward, most eastward, least northward or most northward speed, for sides 0 to 3. */
    double bound(int grid, int side) {
        return bounds[4 * grid + side] * CellEntry.SPEED_STEP;
    }

    /** Returns at least the speed of any object in the grids with these bits, in metres a second. */
    double topSpeed(long grids) {
        int mostSquared = 0;
        for (long left = grids; left != 0; left &= left - 1) {
            int at = 4 * Long.numberOfTrailingZeros(left);
            int east = Math.max(-bounds[at], bounds[at + 1]);
            int north = Math.max(-bounds[at + 2], bounds[at + 3]);
            mostSquared = Math.max(mostSquared, east * east + north * north);
        }
        return Math.sqrt(mostSquared) * CellEntry.SPEED_STEP + CellEntry.SPEED_ERROR;
    }

    /** Empties the grid's range, just before its first object widens it. */
    void reset(int grid) {
        for (int side = 0; side < 4; side++) {
            bounds[4 * grid + side] = side % 2 == 0 ? Short.MAX_VALUE : Short.MIN_VALUE;
        }
    }

    void widen(int grid, long entry) {
        int east = CellEntry.eastSteps(entry);
        int north = CellEntry.northSteps(entry);
        int at = 4 * grid;
        bounds[at] = (short) Math.min(bounds[at], east);
        bounds[at + 1] = (short) Math.max(bounds[at + 1], east);
        bounds[at + 2] = (short) Math.min(bounds[at + 2], north);
        bounds[at + 3] = (short) Math.max(bounds[at + 3], north);
    }
}
