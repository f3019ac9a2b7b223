package io.starling.cluster.ledger.catalog;

import io.starling.model.geo.Box;
import io.starling.model.geo.Place;
import java.util.Arrays;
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
    private final int[] boxes = new int[SIDE_BITS.length];
    /** A bit for each level. */
    private int used;
    /** It holds all boxes, so that places far from them cost little. */
    private Box extent = Box.GLOBE;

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
        for (int rest = extent.contains(lonE7, latE7) ? used : 0; rest != 0; rest &= rest - 1) {
            int level = Integer.numberOfTrailingZeros(rest);
            collect(cellAt(level, lonE7, latE7), lonE7, latE7, lonE7, latE7, into);
        }
    }

    /** Brings the cells of these {@link Place}s into the cache, all at once. The result means nothing. */
    int touch(long[] places, int count, int[] scratch) {
        int sum = 0;
        for (int rest = used; rest != 0; rest &= rest - 1) {
            int level = Integer.numberOfTrailingZeros(rest);
            int[][] cells = levels[level];
            for (int i = 0; i < count; i++) {
                scratch[i] = index(
                        level, (long) Place.lon(places[i]) >> bits(level), (long) Place.lat(places[i]) >> bits(level));
            }
            // The shorter a loop, the more of its reads are under way at once.
            for (int i = 0; i < count; i++) {
                sum += cells[scratch[i]] == null ? 1 : 0;
            }
            for (int i = 0; i < count; i++) {
                sum += cells[scratch[i]].length;
            }
            for (int i = 0; i < count; i++) {
                sum += cells[scratch[i]][cells[scratch[i]].length - 1];
            }
        }
        return sum;
    }

    private int[] cellAt(int level, long lonE7, long latE7) {
        return levels[level][index(level, lonE7 >> bits(level), latE7 >> bits(level))];
    }

    /** Adds the numbers of the boxes that the line between two {@link Place}s may meet, some of them many times. */
    void findAlong(long from, long to, Hits into) {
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
                    collect(levels[level][index(level, x, y)], west, south, east, north, into);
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

    private static void collect(int[] cell, long west, long south, long east, long north, Hits into) {
        int[] numbers = into.withRoom(cell.length / ENTRY);
        int size = into.size;
        // It has no branch, since the processor could not foresee one.
        for (int at = 1, end = cell[0]; at < end; at += ENTRY) {
            long margins = (east - cell[at + WEST])
                    | (north - cell[at + SOUTH])
                    | (cell[at + EAST] - west)
                    | (cell[at + NORTH] - south);
            numbers[size] = cell[at + NUMBER];
            size += (int) (~margins >>> 63);
        }
        into.size = size;
    }

    private void change(Box box, int added, UnaryOperator<int[]> change) {
        long span = Math.max((long) box.east() - box.west(), (long) box.north() - box.south());
        int level = 0;
        while (span >> bits(level) >= MOST_CELLS_ACROSS) {
            level++;
        }
        if (levels[level].length == 0) {
            levels[level] = new int[1 << (2 * SIDE_BITS[level])][];
            Arrays.fill(levels[level], EMPTY);
        }
        for (long x = (long) box.west() >> bits(level); x <= (long) box.east() >> bits(level); x++) {
            for (long y = (long) box.south() >> bits(level); y <= (long) box.north() >> bits(level); y++) {
                int[] cell = change.apply(levels[level][index(level, x, y)]);
                levels[level][index(level, x, y)] = cell[0] == 1 ? EMPTY : cell;
            }
        }
        boxes[level] += added;
        used = boxes[level] == 0 ? used & ~(1 << level) : used | (1 << level);
    }

    private static int bits(int level) {
        return LEAST_BITS + BITS_PER_LEVEL * level;
    }

    private static int index(int level, long x, long y) {
        int mask = (1 << SIDE_BITS[level]) - 1;
        return ((int) x & mask) << SIDE_BITS[level] | ((int) y & mask);
    }
}
