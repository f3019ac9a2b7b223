package io.starling.index.cells;

import io.starling.index.objects.ObjectTable;
import io.starling.index.store.Prefetch;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Divides the leaves that are too full, and joins those that are nearly empty. The cells must agree with the table. */
public final class Reshaper {
    private static final long EAST_BIT = 1L << 63;
    private static final long NORTH_BIT = 1L << 31;

    private static final int KEPT_OBJECTS = 1 << 12;

    private final Cells cells;
    private final ObjectTable table;
    private final Listings listings;
    private final Track track = new Track();

    // The objects of the leaf that is dividing, each marked, and the way down to each.
    private int[] slots = {};
    private long[] paths = {};

    public Reshaper(Cells cells, ObjectTable table, Listings listings) {
        this.cells = cells;
        this.table = table;
        this.listings = listings;
    }

    /** Puts objects in a grid that no query is listed in yet. */
    public void insert(Grid grid, IntArrayList objects) {
        for (int i = 0; i < objects.size(); i++) {
            int slot = objects.getInt(i);
            long path = grid.path(table.place(slot), table.motion(slot), track);
            int entry = cells.entry(grid.root, path);
            int cell = entry >>> Tiles.DEPTH_BITS;
            for (int depth = entry & Tiles.DEPTH_MASK; cells.link(cell) > 0; depth++) {
                cell = cells.link(cell) + GridFrame.quarter(path, depth);
            }
            cells.add(cell, Cells.marked(slot, table.motion(slot)));
        }
        grid.objects += objects.size();
        reshape();
        retile(grid);
    }

    /** Fits a grid's tiles to its cells as they are now. */
    public void retile(Grid grid) {
        cells.setTiles(grid, Tiles.of(cells, grid));
    }

    public void reshape() {
        // No cell's number is used again before all joins are done.
        while (!cells.sparse.isEmpty()) {
            joinUpwards(cells.sparse.popInt());
        }
        while (!cells.overfull.isEmpty()) {
            int leaf = cells.overfull.popInt();
            if (cells.count(leaf) > Cells.MOST_OBJECTS && cells.pile(leaf) == null) {
                divide(leaf);
            }
        }
    }

    private void joinUpwards(int leaf) {
        for (int cell = leaf; cells.isChild(cell) && areFewInLeaves(cell & -4); ) {
            int first = cell & -4;
            cell = cells.parent(cell);
            CellPosition position = CellPosition.of(cells, cell);
            int[] objects = makeRoom(Cells.JOINED_OBJECTS);
            int count = 0;
            for (int child = first; child < first + 4; child++) {
                count = cells.copyMarked(child, objects, count);
                listings.noteListingsOf(position.grid(), child);
            }
            cells.join(cell);
            cells.setSlots(cell, objects, 0, count);
            cells.tiles(position.grid()).onJoined(cells, position);
            listings.relistAt(position);
        }
    }

    private boolean areFewInLeaves(int first) {
        int objects = 0;
        for (int cell = first; cell < first + 4; cell++) {
            if (cells.link(cell) > 0) {
                return false;
            }
            objects += cells.count(cell);
        }
        return objects <= Cells.JOINED_OBJECTS;
    }

    private void divide(int leaf) {
        CellPosition position = CellPosition.of(cells, leaf);
        Grid grid = position.grid();
        int count = cells.count(leaf);
        cells.copyMarked(leaf, makeRoom(count), 0);
        if (position.bits() == 0) {
            cells.setSlots(leaf, slots, 0, count);
            return;
        }
        listings.noteListingsOf(grid, leaf);
        findPaths(grid, 0, count);
        place(leaf, 0, count, grid.frame.bits() - position.bits(), grid.frame.bits());
        listings.relistAt(position);
    }

    /** Returns {@link #slots}. */
    private int[] makeRoom(int count) {
        if (slots.length < count || slots.length > KEPT_OBJECTS + 4 * count) {
            slots = new int[Math.max(count, 2 * Cells.MOST_OBJECTS)];
            paths = new long[slots.length];
        }
        return slots;
    }

    private void findPaths(Grid grid, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += table.place(SlotLists.slot(slots[i]));
        }
        Prefetch.keep(sum);
        for (int i = from; i < to; i++) {
            int slot = SlotLists.slot(slots[i]);
            paths[i] = grid.path(table.place(slot), table.motion(slot), track);
        }
    }

    /** Puts a range of the objects at or below a leaf. */
    private void place(int leaf, int from, int to, int depth, int mostDepth) {
        if (to - from <= Cells.MOST_OBJECTS || depth == mostDepth) {
            cells.setSlots(leaf, slots, from, to);
            return;
        }
        int first = cells.divide(leaf);
        int north = partition(from, to, NORTH_BIT >>> depth);
        int southEast = partition(from, north, EAST_BIT >>> depth);
        int northEast = partition(north, to, EAST_BIT >>> depth);
        place(first, from, southEast, depth + 1, mostDepth);
        place(first + 1, southEast, north, depth + 1, mostDepth);
        place(first + 2, north, northEast, depth + 1, mostDepth);
        place(first + 3, northEast, to, depth + 1, mostDepth);
    }

    /** Moves the objects whose path lacks the bit to the front, without a branch, and returns where the others start. */
    private int partition(int from, int to, long bit) {
        int[] objects = slots;
        long[] ways = paths;
        int front = from;
        // At the top of a large frame, all objects go the same way.
        while (front < to && (ways[front] & bit) == 0) {
            front++;
        }
        for (int i = front; i < to; i++) {
            long path = ways[i];
            int slot = objects[i];
            ways[i] = ways[front];
            objects[i] = objects[front];
            ways[front] = path;
            objects[front] = slot;
            front += 1 - Long.bitCount(path & bit);
        }
        return front;
    }
}
