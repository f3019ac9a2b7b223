package io.starling.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The links of one or more quadtrees. A cell is a number, and the four quarters of a cell are consecutive. */
final class Quadtree {
    private static final int LINKS_PER_CACHE_LINE = 16;

    /** For each cell: its first quarter if above 0. Else it is a leaf, and the value is the owner's to use. */
    private int[] links;

    /** By quarter / 4. */
    private int[] parents;

    private final IntArrayList freeQuarters = new IntArrayList();
    private final int roots;
    private int cells;

    /** The roots are the cells from 0 up. */
    Quadtree(int roots) {
        this.roots = roots;
        cells = (roots + 3) & ~3;
        links = new int[cells];
        parents = new int[cells / 4];
    }

    /** Returns the quarter of a cell 2^bits wide that holds the unsigned coordinates: east adds 1, north 2. */
    static int quarter(int x, int y, int bits) {
        return ((x >>> (bits - 1)) & 1) | ((y >>> (bits - 1)) & 1) << 1;
    }

    /** Returns the quarter of a place that is measured from where the north-east quarter starts. */
    static int quarter(long x, long y) {
        return (int) (~x >>> 63 | ~y >>> 63 << 1);
    }

    /** Returns a bit for each quarter under a box whose sides are measured from where the north-east quarter starts. */
    static int quartersUnder(long west, long east, long south, long north) {
        int columns = (int) (west >>> 63 | ~east >>> 63 << 1);
        return columns * (int) (south >>> 63 | ~north >>> 63 << 2);
    }

    /** Given the bits in which coordinates differ, returns the size of the least cell that holds them, as a power of 2. */
    static int bitsToSpan(int differences) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(differences);
    }

    int link(int cell) {
        return links[cell];
    }

    /** Brings all links into the cache, if there are no more lines of them than this. */
    int touchIfWithin(int lines) {
        int sum = 0;
        for (int cell = 0; cell < cells && cells <= lines * LINKS_PER_CACHE_LINE; cell += LINKS_PER_CACHE_LINE) {
            sum += links[cell];
        }
        return sum;
    }

    void setLeaf(int cell, int value) {
        links[cell] = value;
    }

    int parent(int cell) {
        return parents[cell >>> 2];
    }

    /** Gives a leaf four quarters whose values are 0. */
    void divide(int cell) {
        int first = allocateQuarters();
        parents[first >>> 2] = cell;
        links[cell] = first;
    }

    private int allocateQuarters() {
        if (!freeQuarters.isEmpty()) {
            return freeQuarters.popInt();
        }
        cells += 4;
        if (cells > links.length) {
            links = Arrays.copyOf(links, 2 * links.length);
            parents = Arrays.copyOf(parents, links.length / 4);
        }
        return cells - 4;
    }

    /** Returns false for a root, and for a quarter that has been joined since the last division. */
    boolean isQuarter(int cell) {
        return cell >= roots && links[parent(cell)] == (cell & ~3);
    }

    boolean hasOnlyLeaves(int cell) {
        int first = links[cell];
        return links[first] <= 0 && links[first + 1] <= 0 && links[first + 2] <= 0 && links[first + 3] <= 0;
    }

    /** Makes a leaf of a cell whose quarters are leaves with the value 0. */
    void join(int cell) {
        freeQuarters.add(links[cell]);
        links[cell] = 0;
    }
}
