package io.starling.cluster.ledger.catalog;

import io.starling.model.geo.Box;
import io.starling.model.geo.Place;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * Finds the numbered boxes at a place. It has levels of ever larger cells, and a box is in the cells of the first level at
 * which those are few. So a huge box costs what a small one does, and a search reads one cell of each level in use.
 *
 * <p>A level is a square array that repeats over the globe. Cells that are far apart share a place, and their boxes tell them apart.
 */
final class FenceGrid {
    /** The smallest cells are 182 m high. */
    private static final int LEAST_BITS = 14;

    private static final int BITS_PER_LEVEL = 3;
    private static final int MOST_CELLS_ACROSS = 3;

    /** A cell has 8 by 8 patches. */
    private static final int PATCH_BITS = 3;

    private static final int LAST_PATCH = (1 << PATCH_BITS) - 1;

    // A cell is the end of its entries, and then these for each.
    private static final int WEST = 0;
    private static final int SOUTH = 1;
    private static final int EAST = 2;
    private static final int NORTH = 3;
    private static final int NUMBER = 4;
    private static final int ENTRY = 5;

    /** For the cells along one side of each level's array. */
    private static final int[] SIDE_BITS = {9, 8, 7, 6, 6, 4, 2};

    private static final int[] EMPTY = {1};

    private final int[][][] levels = new int[SIDE_BITS.length][0][];
    /** For each cell, a bit for each patch that a box reaches into. Most places need no more than that bit. */
    private final long[][] covered = new long[SIDE_BITS.length][0];

    private final int[] boxes = new int[SIDE_BITS.length];
    /** A bit for each level. */
    private int used;

    private int size;
    /** It holds all boxes, so that places far from them cost little. */
    private Box extent = Box.GLOBE;

    /** Takes each cell along a line, with the part of the line's box that lies in it. */
    interface Search {
        /** Returns whether it wants further cells. */
        boolean take(int[] cell, long west, long south, long east, long north);
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return used == 0;
    }

    void add(Box box, int number) {
        extent = isEmpty() ? box : extent.joinedWith(box);
        change(box, 1, cell -> {
            int end = cell[0];
            int[] grown = end < cell.length ? cell : Arrays.copyOf(cell, end + ENTRY * (1 + end / ENTRY / 2));
            grown[end + WEST] = box.west();
            grown[end + SOUTH] = box.south();
            grown[end + EAST] = box.east();
            grown[end + NORTH] = box.north();
            grown[end + NUMBER] = number;
            grown[0] += ENTRY;
            return grown;
        });
    }

    void remove(Box box, int number) {
        change(box, -1, cell -> {
            int at = 1;
            while (cell[at + NUMBER] != number) {
                at += ENTRY;
            }
            cell[0] -= ENTRY;
            System.arraycopy(cell, cell[0], cell, at, ENTRY);
            return cell;
        });
    }

    /** Adds the numbers of the boxes that hold the place. */
    void find(int lonE7, int latE7, Hits into) {
        find(extent.contains(lonE7, latE7) ? used : 0, lonE7, latE7, into);
    }

    /** The same, of the levels with these bits. */
    void find(int levelBits, int lonE7, int latE7, Hits into) {
        for (int rest = levelBits; rest != 0; rest &= rest - 1) {
            int level = Integer.numberOfTrailingZeros(rest);
            collect(levels[level][indexAt(level, lonE7, latE7)], lonE7, latE7, lonE7, latE7, into);
        }
    }

    /**
     * Gives each of these {@link Place}s a bit for each level that may have a box there, and brings those cells into the cache, all at once.
     * The result means nothing.
     */
    int sift(long[] places, int count, int[] levelBits, int[] scratch) {
        Arrays.fill(levelBits, 0, count, 0);
        int sum = 0;
        for (int rest = used; rest != 0; rest &= rest - 1) {
            int level = Integer.numberOfTrailingZeros(rest);
            long[] masks = covered[level];
            for (int i = 0; i < count; i++) {
                scratch[i] = patchAt(level, Place.lon(places[i]), Place.lat(places[i]));
            }
            // The shorter a loop, the more of its reads are under way at once.
            for (int i = 0; i < count; i++) {
                sum += (int) masks[scratch[i] >>> (2 * PATCH_BITS)];
            }
            int kept = 0;
            for (int i = 0; i < count; i++) {
                int cell = scratch[i] >>> (2 * PATCH_BITS);
                int bit = (int) (masks[cell] >>> scratch[i]) & 1;
                levelBits[i] |= bit << level;
                scratch[kept] = cell;
                kept += bit;
            }
            sum += touch(levels[level], scratch, kept);
        }
        return sum;
    }

    private static int touch(int[][] cells, int[] indexes, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += cells[indexes[i]] == null ? 1 : 0;
        }
        for (int i = 0; i < count; i++) {
            sum += cells[indexes[i]].length;
        }
        for (int i = 0; i < count; i++) {
            sum += cells[indexes[i]][cells[indexes[i]].length - 1];
        }
        return sum;
    }

    /** Counts the boxes that {@link #findAlong} meets and whose numbers pass the test, up to one more than so many. */
    int countAlong(long from, long to, IntPredicate test, int most) {
        int[] count = {0};
        findAlong(from, to, (cell, west, south, east, north) -> {
            for (int at = 1; at < cell[0] && count[0] <= most; at += ENTRY) {
                count[0] += margins(cell, at, west, south, east, north) >= 0 && test.test(cell[at + NUMBER]) ? 1 : 0;
            }
            return count[0] <= most;
        });
        return count[0];
    }

    /**
     * Searches for the boxes that the line between two {@link Place}s may meet. Some are met many times, but how often does not
     * depend on the other boxes.
     */
    void findAlong(long from, long to, Search search) {
        long west = Math.min(Place.lon(from), Place.lon(to));
        long east = Math.max(Place.lon(from), Place.lon(to));
        long south = Math.min(Place.lat(from), Place.lat(to));
        long north = Math.max(Place.lat(from), Place.lat(to));
        for (int rest = used; rest != 0; rest &= rest - 1) {
            int level = Integer.numberOfTrailingZeros(rest);
            int bits = bits(level);
            for (long x = Math.max(west, extent.west()) >> bits; x <= Math.min(east, extent.east()) >> bits; x++) {
                long left = west == east ? south : latAt(Math.max(west, x << bits), from, to);
                long right = west == east ? north : latAt(Math.min(east, (x + 1) << bits), from, to);
                long last = Math.min(Math.max(left, right) + 2, extent.north()) >> bits;
                for (long y = Math.max(Math.min(left, right) - 2, extent.south()) >> bits; y <= last; y++) {
                    if (!search.take(
                            levels[level][index(level, x, y)],
                            Math.max(west, x << bits),
                            Math.max(south, y << bits),
                            Math.min(east, ((x + 1) << bits) - 1),
                            Math.min(north, ((y + 1) << bits) - 1))) {
                        return;
                    }
                }
            }
        }
    }

    private static long latAt(long lonE7, long from, long to) {
        return Place.lat(from)
                + (lonE7 - Place.lon(from))
                        * ((long) Place.lat(to) - Place.lat(from))
                        / ((long) Place.lon(to) - Place.lon(from));
    }

    static void collect(int[] cell, long west, long south, long east, long north, Hits into) {
        int[] numbers = into.withRoom(cell.length / ENTRY);
        int size = into.size;
        // It has no branch, since the processor could not foresee one.
        for (int at = 1, end = cell[0]; at < end; at += ENTRY) {
            numbers[size] = cell[at + NUMBER];
            size += (int) (~margins(cell, at, west, south, east, north) >>> 63);
        }
        into.size = size;
    }

    /** It is negative unless the entry's box meets the other. */
    private static long margins(int[] cell, int at, long west, long south, long east, long north) {
        return (east - cell[at + WEST])
                | (north - cell[at + SOUTH])
                | (cell[at + EAST] - west)
                | (cell[at + NORTH] - south);
    }

    /** Gives a number for each cell that would list the box. */
    static void forEachCell(Box box, IntConsumer action) {
        int level = levelOf(box);
        for (long x = (long) box.west() >> bits(level); x <= (long) box.east() >> bits(level); x++) {
            for (long y = (long) box.south() >> bits(level); y <= (long) box.north() >> bits(level); y++) {
                action.accept(index(level, x, y) * SIDE_BITS.length + level);
            }
        }
    }

    private static int levelOf(Box box) {
        long span = Math.max((long) box.east() - box.west(), (long) box.north() - box.south());
        int level = 0;
        while (span >> bits(level) >= MOST_CELLS_ACROSS) {
            level++;
        }
        return level;
    }

    private void change(Box box, int added, UnaryOperator<int[]> change) {
        int level = levelOf(box);
        if (levels[level].length == 0) {
            levels[level] = new int[1 << (2 * SIDE_BITS[level])][];
            Arrays.fill(levels[level], EMPTY);
            covered[level] = new long[levels[level].length];
        }
        for (long x = (long) box.west() >> bits(level); x <= (long) box.east() >> bits(level); x++) {
            for (long y = (long) box.south() >> bits(level); y <= (long) box.north() >> bits(level); y++) {
                int index = index(level, x, y);
                int[] cell = change.apply(levels[level][index]);
                levels[level][index] = cell[0] == 1 ? EMPTY : cell;
                // A box that goes leaves its bits until the cell is empty, which costs only a needless look.
                covered[level][index] = cell[0] == 1 ? 0 : covered[level][index] | patchesOf(box, level, x, y);
            }
        }
        boxes[level] += added;
        size += added;
        used = boxes[level] == 0 ? used & ~(1 << level) : used | (1 << level);
    }

    private static long patchesOf(Box box, int level, long x, long y) {
        int bits = bits(level) - PATCH_BITS;
        long south = Math.max(0, ((long) box.south() >> bits) - (y << PATCH_BITS));
        long north = Math.min(LAST_PATCH, ((long) box.north() >> bits) - (y << PATCH_BITS));
        long east = Math.min(LAST_PATCH, ((long) box.east() >> bits) - (x << PATCH_BITS));
        long patches = 0;
        for (long column = Math.max(0, ((long) box.west() >> bits) - (x << PATCH_BITS)); column <= east; column++) {
            patches |= ((2L << north) - (1L << south)) << (column << PATCH_BITS);
        }
        return patches;
    }

    /** The index of a place's cell, and after that the bits for its patch. */
    private static int patchAt(int level, int lonE7, int latE7) {
        int bits = bits(level) - PATCH_BITS;
        int patch = ((lonE7 >> bits) & LAST_PATCH) << PATCH_BITS | ((latE7 >> bits) & LAST_PATCH);
        return indexAt(level, lonE7, latE7) << (2 * PATCH_BITS) | patch;
    }

    private static int indexAt(int level, long lonE7, long latE7) {
        return index(level, lonE7 >> bits(level), latE7 >> bits(level));
    }

    private static int bits(int level) {
        return LEAST_BITS + BITS_PER_LEVEL * level;
    }

    private static int index(int level, long x, long y) {
        int mask = (1 << SIDE_BITS[level]) - 1;
        return ((int) x & mask) << SIDE_BITS[level] | ((int) y & mask);
    }
}
