package io.starling.cluster.ledger.catalog;

import io.starling.model.geo.Box;
import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the numbered boxes at a place. It has levels of ever larger cells, and a box is in the cells of the first level at
 * which those are few. So a huge box costs what a small one does, and a search reads one cell of each level in use.
 */
final class FenceGrid {
    /** The smallest cells are 182 m high. */
    private static final int LEAST_BITS = 14;

    private static final int BITS_PER_LEVEL = 3;
    private static final int LEVELS = 7;
    private static final int MOST_CELLS_ACROSS = 3;

    // A cell is the end of its entries, and then these for each.
    private static final int WEST = 0;
    private static final int SOUTH = 1;
    private static final int EAST = 2;
    private static final int NORTH = 3;
    private static final int NUMBER = 4;
    private static final int ENTRY = 5;

    private final List<Long2ObjectOpenHashMap<int[]>> levels =
            Stream.generate(Long2ObjectOpenHashMap<int[]>::new).limit(LEVELS).toList();
    /** A bit for each level. */
    private int used;

    boolean isEmpty() {
        return used == 0;
    }

    void add(Box box, int number) {
        change(box, cell -> {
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
        change(box, cell -> {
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
    void find(long lonE7, long latE7, IntArrayList into) {
        for (int rest = used; rest != 0; rest &= rest - 1) {
            int level = Integer.numberOfTrailingZeros(rest);
            int[] cell = levels.get(level).get(key(lonE7 >> bits(level), latE7 >> bits(level)));
            collect(cell, lonE7, latE7, lonE7, latE7, into);
        }
    }

    /** Adds the numbers of the boxes that the line between two {@link Place}s may meet, some of them many times. */
    void findAlong(long from, long to, IntArrayList into) {
        long west = Math.min(Place.lon(from), Place.lon(to));
        long east = Math.max(Place.lon(from), Place.lon(to));
        long south = Math.min(Place.lat(from), Place.lat(to));
        long north = Math.max(Place.lat(from), Place.lat(to));
        for (int rest = used; rest != 0; rest &= rest - 1) {
            Long2ObjectOpenHashMap<int[]> cells = levels.get(Integer.numberOfTrailingZeros(rest));
            int bits = bits(Integer.numberOfTrailingZeros(rest));
            if ((east - west + north - south) >> bits > cells.size()) {
                cells.values().forEach(cell -> collect(cell, west, south, east, north, into));
                continue;
            }
            for (long x = west >> bits; x <= east >> bits; x++) {
                long left = west == east ? south : latAt(Math.max(west, x << bits), from, to);
                long right = west == east ? north : latAt(Math.min(east, (x + 1) << bits), from, to);
                for (long y = (Math.min(left, right) - 2) >> bits; y <= (Math.max(left, right) + 2) >> bits; y++) {
                    collect(cells.get(key(x, y)), west, south, east, north, into);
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

    private static void collect(
            int @Nullable [] cell, long west, long south, long east, long north, IntArrayList into) {
        for (int at = 1; cell != null && at < cell[0]; at += ENTRY) {
            if (((east - cell[at + WEST])
                            | (north - cell[at + SOUTH])
                            | (cell[at + EAST] - west)
                            | (cell[at + NORTH] - south))
                    >= 0) {
                into.add(cell[at + NUMBER]);
            }
        }
    }

    private void change(Box box, UnaryOperator<int[]> change) {
        long span = Math.max((long) box.east() - box.west(), (long) box.north() - box.south());
        int level = 0;
        while (span >> bits(level) >= MOST_CELLS_ACROSS) {
            level++;
        }
        Long2ObjectOpenHashMap<int[]> cells = levels.get(level);
        for (long x = (long) box.west() >> bits(level); x <= (long) box.east() >> bits(level); x++) {
            for (long y = (long) box.south() >> bits(level); y <= (long) box.north() >> bits(level); y++) {
                int[] cell = change.apply(cells.getOrDefault(key(x, y), new int[] {1}));
                if (cell[0] == 1) {
                    cells.remove(key(x, y));
                } else {
                    cells.put(key(x, y), cell);
                }
            }
        }
        used = cells.isEmpty() ? used & ~(1 << level) : used | (1 << level);
    }

    private static int bits(int level) {
        return LEAST_BITS + BITS_PER_LEVEL * level;
    }

    private static long key(long x, long y) {
        return Place.of((int) x, (int) y);
    }
}
