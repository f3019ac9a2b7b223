package io.starling.index;

import java.util.Arrays;

/**
 * Cells that list the queries which cover them. A crowded cell divides and hands its queries down, but a query stays in
 * cells of about its own size, so it is in few lists and an object meets it on the way from the root to its leaf.
 */
final class QueryCells {
    /** A list is its length in ints, followed by covers. */
    static final int FIRST = 1;

    static final int ROOT_BITS = 32;

    private static final int[] NO_LIST = {FIRST};
    private static final int DIVIDE_AT = 16;
    private static final int JOIN_AT = 6;

    /** The root is centred on longitude and latitude 0. */
    private static final double ROOT_CORNER = Integer.MIN_VALUE;

    private final Quadtree cells = new Quadtree(1);
    private int[][] lists = {NO_LIST, NO_LIST, NO_LIST, NO_LIST};
    private int queries;

    /** Returns a longitude or latitude as an unsigned distance from the root's corner. */
    static int coordinate(int e7) {
        return e7 ^ Integer.MIN_VALUE;
    }

    boolean isEmpty() {
        return queries == 0;
    }

    /** Returns a cell's first quarter, or 0 for a leaf. The root is cell 0. */
    int link(int cell) {
        return cells.link(cell);
    }

    int[] list(int cell) {
        return lists[cell];
    }

    void add(int[] cover) {
        queries++;
        add(cover, 0, 0, ROOT_CORNER, ROOT_CORNER, ROOT_BITS);
    }

    void remove(int[] cover) {
        queries--;
        remove(cover, 0, ROOT_CORNER, ROOT_CORNER, ROOT_BITS);
    }

    private void add(int[] source, int at, int cell, double west, double south, int bits) {
        double side = (double) (1L << bits);
        if (!overlaps(source, at, west, south, side)) {
            return;
        }
        int first = cells.link(cell);
        if (first > 0 && !staysAt(source, at, bits)) {
            for (int quarter = 0; quarter < 4; quarter++) {
                add(
                        source,
                        at,
                        first + quarter,
                        west + side / 2 * (quarter & 1),
                        south + side / 2 * (quarter >> 1),
                        bits - 1);
            }
            return;
        }
        append(cell, source, at);
        if (first == 0 && size(cell) % DIVIDE_AT == 0 && isWorthDividing(lists[cell], bits)) {
            divide(cell, west, south, bits);
        }
    }

    private static boolean isWorthDividing(int[] list, int bits) {
        int small = 0;
        // The newest entries tell enough, and thousands of queries on one spot must not be counted again and again.
        for (int at = Math.max(FIRST, list[0] - DIVIDE_AT * Cover.INTS); at < list[0]; at += Cover.INTS) {
            small += staysAt(list, at, bits) ? 0 : 1;
        }
        return 2 * small >= DIVIDE_AT;
    }

    private void divide(int cell, double west, double south, int bits) {
        int[] list = lists[cell];
        lists[cell] = NO_LIST;
        cells.divide(cell);
        int known = lists.length;
        if (known < cells.capacity()) {
            lists = Arrays.copyOf(lists, cells.capacity());
            Arrays.fill(lists, known, lists.length, NO_LIST);
        }
        for (int at = FIRST; at < list[0]; at += Cover.INTS) {
            add(list, at, cell, west, south, bits);
        }
    }

    private void remove(int[] cover, int cell, double west, double south, int bits) {
        double side = (double) (1L << bits);
        if (!overlaps(cover, 0, west, south, side)) {
            return;
        }
        int first = cells.link(cell);
        if (first == 0 || staysAt(cover, 0, bits)) {
            int[] list = lists[cell];
            int at = find(list, Cover.handle(cover, 0));
            list[0] -= Cover.INTS;
            System.arraycopy(list, list[0], list, at, Cover.INTS);
            if (list[0] == FIRST) {
                lists[cell] = NO_LIST;
            }
            return;
        }
        for (int quarter = 0; quarter < 4; quarter++) {
            remove(
                    cover,
                    first + quarter,
                    west + side / 2 * (quarter & 1),
                    south + side / 2 * (quarter >> 1),
                    bits - 1);
        }
        if (cells.hasOnlyLeaves(cell) && size(first) + size(first + 1) + size(first + 2) + size(first + 3) <= JOIN_AT) {
            join(cell, first);
        }
    }

    private void join(int cell, int first) {
        for (int quarter = first; quarter < first + 4; quarter++) {
            int[] list = lists[quarter];
            lists[quarter] = NO_LIST;
            for (int at = FIRST; at < list[0]; at += Cover.INTS) {
                if (find(lists[cell], Cover.handle(list, at)) < 0) {
                    append(cell, list, at);
                }
            }
        }
        cells.join(cell);
    }

    private void append(int cell, int[] source, int at) {
        int[] list = lists[cell];
        if (list[0] == list.length) {
            list = Arrays.copyOf(list, FIRST + (size(cell) * 3 / 2 + 4) * Cover.INTS);
            lists[cell] = list;
        }
        System.arraycopy(source, at, list, list[0], Cover.INTS);
        list[0] += Cover.INTS;
    }

    private int size(int cell) {
        return (lists[cell][0] - FIRST) / Cover.INTS;
    }

    private static int find(int[] list, int handle) {
        for (int at = FIRST; at < list[0]; at += Cover.INTS) {
            if (Cover.handle(list, at) == handle) {
                return at;
            }
        }
        return -1;
    }

    private static boolean staysAt(int[] list, int at, int bits) {
        return bits == 0 || Cover.spans(list, at, (double) (1L << bits) / 1.5);
    }

    /** A cell reaches half a unit past its whole coordinates, since a projected place can lie between them. */
    private static boolean overlaps(int[] list, int at, double west, double south, double side) {
        double half = side / 2;
        return Cover.leastReach(list, at, west + half - 0.5, south + half - 0.5, half, half) <= 1;
    }
}
