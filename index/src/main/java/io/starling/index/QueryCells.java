package io.starling.index;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Trees of cells that list the queries which cover them. A crowded cell divides and hands its queries down, but a query
 * stays in cells of about its own size, so it is in few lists and an object meets it on the way from root to leaf.
 */
final class QueryCells {
    /** No tree has this root. */
    static final int NO_TREE = 0;

    /** A root is centred on longitude and latitude 0, and spans every int. */
    static final int ROOT_BITS = 32;

    private static final int[] NO_LIST = {};
    private static final int DIVIDE_AT = 24;
    private static final int JOIN_AT = 9;

    /** A query is not handed down from a cell that is at most this many times its half width. */
    private static final double WIDEST_CELL = 2;

    /** Walks within one tile, a cell of this size (about 3 km), share their way through the empty cells above it. */
    private static final int TILE_BITS = 18;

    private static final int SHORTCUTS = 1024;

    /** With fewer cells than this, shortcuts are not worth their memory. */
    private static final int SHORTCUTS_FROM_CELLS = 256;

    private final Quadtree cells = new Quadtree(1);
    private int[][] lists = {};

    /** By cell, the ints in use in its list. */
    private int[] lengths = {};

    /** Pairs of a root with a tile, and what {@link #entrance} returns for them. */
    private long[] shortcuts = {};

    private boolean shortcutsOutdated;

    /** Returns a longitude or latitude as an unsigned distance from the root's corner. */
    static int coordinate(int e7) {
        return e7 ^ Integer.MIN_VALUE;
    }

    /** Returns a cell's first quarter, or 0 for a leaf. */
    int link(int cell) {
        return cells.link(cell);
    }

    /**
     * Returns where a walk may start that stays in the cell of 2^bits around the coordinates: a cell that holds that one
     * and has no queries above it, packed with its own size in bits.
     */
    long entrance(int root, int x, int y, int bits) {
        if (bits > TILE_BITS || lists.length < SHORTCUTS_FROM_CELLS) {
            return skipEmpty(root, x, y, Math.max(bits, TILE_BITS));
        }
        if (shortcutsOutdated) {
            shortcutsOutdated = false;
            shortcuts = shortcuts.length == 0 ? new long[2 * SHORTCUTS] : shortcuts;
            Arrays.fill(shortcuts, 0);
        }
        long key = Packed.of(root, (x >>> TILE_BITS) << 16 | y >>> TILE_BITS);
        int at = 2 * ((int) HashCommon.mix(key) & (SHORTCUTS - 1));
        if (shortcuts[at] != key) {
            shortcuts[at] = key;
            shortcuts[at + 1] = skipEmpty(root, x, y, TILE_BITS);
        }
        return shortcuts[at + 1];
    }

    private long skipEmpty(int root, int x, int y, int leastBits) {
        int cell = root;
        int bits = ROOT_BITS;
        while (bits > leastBits && lengths[cell] == 0 && cells.link(cell) > 0) {
            cell = cells.link(cell) + Quadtree.quarter(x, y, bits--);
        }
        return Packed.of(cell, bits);
    }

    /** Holds covers, up to {@link #length}. */
    int[] list(int cell) {
        return lists[cell];
    }

    int length(int cell) {
        return lengths[cell];
    }

    /** Returns the tree's root, which is new if there was no tree. */
    int add(int tree, int[] cover) {
        int root = tree == NO_TREE ? cells.allocateQuarters() : tree;
        fitLists();
        update(root, cover, true);
        return root;
    }

    /** Returns the tree's root, or {@link #NO_TREE} if that was its last query. */
    int remove(int root, int[] cover) {
        long top = update(root, cover, false);
        int bits = Packed.low(top);
        for (int cell = Packed.high(top); cell != root && joinIfSparse(cells.parent(cell), ++bits); ) {
            cell = cells.parent(cell);
        }
        if (cells.link(root) > 0 || lengths[root] > 0) {
            return root;
        }
        cells.freeQuarters(root);
        shortcutsOutdated = true;
        return NO_TREE;
    }

    /** Goes straight down to the smallest cell that holds the whole cover, works from there, and returns it and its size. */
    private long update(int root, int[] cover, boolean adding) {
        int x = coordinate(Cover.lonE7(cover));
        int y = coordinate(Cover.latE7(cover));
        int coverBits = Cover.sharedBits(cover);
        int cell = root;
        int bits = ROOT_BITS;
        while (bits > coverBits && cells.link(cell) > 0) {
            cell = cells.link(cell) + Quadtree.quarter(x, y, bits--);
        }
        double west = (double) (Integer.toUnsignedLong(x) >> bits << bits) + Integer.MIN_VALUE;
        double south = (double) (Integer.toUnsignedLong(y) >> bits << bits) + Integer.MIN_VALUE;
        if (adding) {
            add(cover, 0, cell, west, south, bits);
        } else {
            remove(cover, cell, west, south, bits);
        }
        return Packed.of(cell, bits);
    }

    private void add(int[] source, int at, int cell, double west, double south, int bits) {
        int first = cells.link(cell);
        if (first == 0 || staysAt(source, at, bits)) {
            shortcutsOutdated |= bits > TILE_BITS && lengths[cell] == 0;
            append(cell, source, at);
            if (first == 0 && size(cell) % DIVIDE_AT == 0 && isWorthDividing(cell, bits)) {
                divide(cell, west, south, bits);
            }
            return;
        }
        double half = (double) (1L << (bits - 1));
        for (int left = overlapped(source, at, west, south, half); left != 0; left &= left - 1) {
            int quarter = Integer.numberOfTrailingZeros(left);
            add(source, at, first + quarter, west + half * (quarter & 1), south + half * (quarter >> 1), bits - 1);
        }
    }

    private void remove(int[] cover, int cell, double west, double south, int bits) {
        int first = cells.link(cell);
        if (first == 0 || staysAt(cover, 0, bits)) {
            int at = find(cell, cover, 0);
            lengths[cell] -= Cover.INTS;
            shortcutsOutdated |= bits > TILE_BITS && lengths[cell] == 0;
            System.arraycopy(lists[cell], lengths[cell], lists[cell], at, Cover.INTS);
            return;
        }
        double half = (double) (1L << (bits - 1));
        for (int left = overlapped(cover, 0, west, south, half); left != 0; left &= left - 1) {
            int quarter = Integer.numberOfTrailingZeros(left);
            remove(cover, first + quarter, west + half * (quarter & 1), south + half * (quarter >> 1), bits - 1);
        }
        joinIfSparse(cell, bits);
    }

    private boolean isWorthDividing(int cell, int bits) {
        int small = 0;
        // The newest entries tell enough, and thousands of queries on one spot must not be counted again and again.
        for (int at = lengths[cell] - DIVIDE_AT * Cover.INTS; at < lengths[cell]; at += Cover.INTS) {
            small += staysAt(lists[cell], at, bits) ? 0 : 1;
        }
        return 2 * small >= DIVIDE_AT;
    }

    private void divide(int cell, double west, double south, int bits) {
        int[] list = lists[cell];
        int length = lengths[cell];
        lists[cell] = NO_LIST;
        lengths[cell] = 0;
        cells.divide(cell);
        shortcutsOutdated |= bits > TILE_BITS;
        fitLists();
        for (int at = 0; at < length; at += Cover.INTS) {
            add(list, at, cell, west, south, bits);
        }
    }

    private boolean joinIfSparse(int cell, int bits) {
        int first = cells.link(cell);
        if (!cells.hasOnlyLeaves(cell) || size(first) + size(first + 1) + size(first + 2) + size(first + 3) > JOIN_AT) {
            return false;
        }
        for (int quarter = first; quarter < first + 4; quarter++) {
            for (int at = 0; at < lengths[quarter]; at += Cover.INTS) {
                if (find(cell, lists[quarter], at) < 0) {
                    append(cell, lists[quarter], at);
                }
            }
            lists[quarter] = NO_LIST;
            lengths[quarter] = 0;
        }
        cells.join(cell);
        shortcutsOutdated |= bits > TILE_BITS;
        return true;
    }

    private void fitLists() {
        int known = lists.length;
        if (known < cells.capacity()) {
            lengths = Arrays.copyOf(lengths, cells.capacity());
            lists = Arrays.copyOf(lists, cells.capacity());
            Arrays.fill(lists, known, lists.length, NO_LIST);
        }
    }

    private void append(int cell, int[] source, int at) {
        if (lengths[cell] == lists[cell].length) {
            lists[cell] = Arrays.copyOf(lists[cell], (size(cell) * 3 / 2 + 4) * Cover.INTS);
        }
        System.arraycopy(source, at, lists[cell], lengths[cell], Cover.INTS);
        lengths[cell] += Cover.INTS;
    }

    private int size(int cell) {
        return lengths[cell] / Cover.INTS;
    }

    private int find(int cell, int[] source, int sourceAt) {
        int[] list = lists[cell];
        for (int at = 0; at < lengths[cell]; at += Cover.INTS) {
            if (Cover.areSame(list, at, source, sourceAt)) {
                return at;
            }
        }
        return -1;
    }

    private static boolean staysAt(int[] list, int at, int bits) {
        return bits == 0 || Cover.spans(list, at, (double) (1L << bits) / WIDEST_CELL);
    }

    /**
     * Returns a bit for each quarter that the cover overlaps. A cell reaches half a unit past its whole coordinates, since
     * a projected place can lie between them.
     */
    private static int overlapped(int[] list, int at, double west, double south, double half) {
        int quarters = 0;
        for (int quarter = 0; quarter < 4; quarter++) {
            double midLon = west + half * ((quarter & 1) + 0.5) - 0.5;
            double midLat = south + half * ((quarter >> 1) + 0.5) - 0.5;
            quarters |= Cover.isWithin(Cover.leastReach(list, at, midLon, midLat, half / 2, half / 2)) << quarter;
        }
        return quarters;
    }
}
