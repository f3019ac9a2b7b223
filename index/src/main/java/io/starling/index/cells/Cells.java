package io.starling.index.cells;

import io.starling.index.objects.IdTable;
import io.starling.index.objects.Motion;
import io.starling.index.store.Bits;
import io.starling.index.store.Numbers;
import io.starling.index.store.Prefetch;
import io.starling.index.store.Room;
import io.starling.index.store.Slab;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cells of all a region's grids. A cell is a number, and the four that one divides into are consecutive. A leaf has
 * the slots of its objects, and the covers of the queries to which it matters.
 */
public final class Cells {
    /** A leaf with more objects divides, once all objects have moved. */
    public static final int MOST_OBJECTS = 48;

    /** Four leaves join when they have no more than this together. */
    static final int JOINED_OBJECTS = MOST_OBJECTS * 3 / 8;

    static final int NO_PARENT = -1;

    public final CoverLists covers;

    private final IdTable ids;
    private final Numbers quads = new Numbers();

    /** By cell: the first of its four if above 0. For a leaf, its count of objects with a minus sign. */
    private int[] links = {};

    private final SlotLists slots = new SlotLists();

    /** The leaves whose objects are in a {@link Pile}, and in no list. */
    private final Bits piled = new Bits();

    private final Int2ObjectOpenHashMap<Pile> piles = new Int2ObjectOpenHashMap<>(0);

    // By cell / 4. A root has a group of four to itself.
    private int[] parents = {};
    private @Nullable Grid[] grids = {};
    private Tiles[] tiles = {};
    private double[] secondsAhead = {};

    private final List<Tiles> largeTiles = new ArrayList<>();

    // The leaves that may have to divide or join.
    final IntArrayList overfull = new IntArrayList();
    final IntArrayList sparse = new IntArrayList();

    public Cells(IdTable ids, Slab slab, Room room) {
        covers = new CoverLists(slab, room);
        this.ids = ids;
        allocate(NO_PARENT); // No link may be 0.
    }

    public Grid addGrid(GridFrame origin, GridFrame frame, int speedClass, double seconds, int selection) {
        Grid grid = new Grid(allocate(NO_PARENT), origin, frame, speedClass, seconds, selection);
        grids[grid.root / 4] = grid;
        tiles[grid.root / 4] = Tiles.NONE;
        secondsAhead[grid.root / 4] = seconds;
        return grid;
    }

    public void removeGrid(Grid grid) {
        grids[grid.root / 4] = null;
        setTiles(grid, Tiles.NONE);
        free(grid.root);
    }

    public Grid gridAt(int root) {
        return Objects.requireNonNull(grids[root >>> 2]);
    }

    /** The {@link Grid#seconds} of that grid. Among thousands of grids, to read it there would miss the cache twice. */
    public double secondsAt(int root) {
        return secondsAhead[root >>> 2];
    }

    /** Returns where a path starts out in a grid, as an entry of its {@link Tiles}. It has no branch. */
    public int entry(int root, long path) {
        return tiles[root >>> 2].entry(path, root << Tiles.DEPTH_BITS);
    }

    /** Brings the tables of all cells into the cache, if this many changes would meet most of their lines anyway. */
    public void fetchFor(int changes) {
        int length = limit();
        if (length <= 2 * Prefetch.INTS_PER_LINE * changes) {
            Prefetch.all(links, length);
            largeTiles.forEach(Tiles::fetch);
        }
    }

    /** The array is valid until cells divide or a grid is added. */
    public int[] links() {
        return links;
    }

    public int link(int cell) {
        return links[cell];
    }

    /** Counts a leaf's objects. */
    public int count(int leaf) {
        return -links[leaf];
    }

    /** Returns an object as cells take it. */
    public static int marked(int slot, long motion) {
        return SlotLists.marked(slot, Motion.isMoving(motion));
    }

    /** Takes the first {@link #marked} objects out of their leaves, and puts those from {@code arriving} on in theirs. */
    public void refile(int[] leaves, int[] objects, int arriving, int count) {
        slots.fetchClasses(leaves, objects, arriving, count);
        for (int i = 0; i < arriving; i++) {
            remove(leaves[i], objects[i]);
        }
        for (int i = arriving; i < count; i++) {
            add(leaves[i], objects[i]);
        }
    }

    public boolean isPile(int leaf) {
        return piled.has(leaf);
    }

    public @Nullable Pile pile(int leaf) {
        return piled.has(leaf) ? piles.get(leaf) : null;
    }

    /** Adds all the objects at or below a cell to the list. */
    public void collect(int cell, IntArrayList into) {
        Pile pile = pile(cell);
        if (pile != null) {
            pile.collect(into);
        } else if (links[cell] <= 0) {
            slots.collect(cell, into);
        } else {
            for (int child = links[cell]; child < links[cell] + 4; child++) {
                collect(child, into);
            }
        }
    }

    /** Adds the objects of several leaves. */
    public void collectAll(IntArrayList leaves, IntArrayList into) {
        slots.fetch(leaves.elements(), leaves.size());
        for (int i = 0; i < leaves.size(); i++) {
            collect(leaves.getInt(i), into);
        }
    }

    void add(int leaf, int marked) {
        int count = count(leaf);
        links[leaf]--;
        if (piled.has(leaf)) {
            pileAt(leaf).add(marked);
            return;
        }
        slots.add(leaf, marked);
        if (count == MOST_OBJECTS) {
            overfull.add(leaf);
        }
    }

    private void remove(int leaf, int marked) {
        int count = count(leaf);
        links[leaf]++;
        if (!piled.has(leaf)) {
            slots.remove(leaf, marked);
        } else {
            pileAt(leaf).remove(marked);
            if (count - 1 <= JOINED_OBJECTS) {
                piled.remove(leaf);
                setSlots(leaf, piles.remove(leaf).marked(), 0, count - 1);
            }
        }
        // Of four that could join, one has at most a quarter. So not every leaf need look.
        if (count - 1 <= JOINED_OBJECTS / 4) {
            sparse.add(leaf);
        }
    }

    /** Every cell is below this. */
    int limit() {
        return 4 * quads.limit();
    }

    Tiles tiles(Grid grid) {
        return tiles[grid.root / 4];
    }

    void setTiles(Grid grid, Tiles next) {
        if (tiles(grid).isLarge()) {
            largeTiles.remove(tiles(grid));
        }
        if (next.isLarge()) {
            largeTiles.add(next);
        }
        tiles[grid.root / 4] = next;
    }

    int parent(int cell) {
        return parents[cell / 4];
    }

    /** Returns false for a root, and for a cell that has been joined since the last division. */
    boolean isChild(int cell) {
        return parent(cell) != NO_PARENT && links[parent(cell)] == (cell & -4);
    }

    /** Copies the objects of a leaf that is no pile, each {@link SlotLists#marked}, and returns where they end. */
    int copyMarked(int leaf, int[] into, int start) {
        return slots.copyMarked(leaf, into, start);
    }

    /** Gives a leaf these objects, each {@link SlotLists#marked}, in place of its own. */
    void setSlots(int leaf, int[] from, int start, int end) {
        int count = end - start;
        links[leaf] = -count;
        if (count > MOST_OBJECTS) {
            slots.clear(leaf);
            piled.add(leaf);
            piles.put(leaf, new Pile(ids, from, start, end));
        } else {
            slots.set(leaf, from, start, end);
        }
    }

    /** Empties a leaf, and returns the first of four empty ones below it. */
    int divide(int leaf) {
        int first = allocate(leaf);
        links[leaf] = first;
        slots.clear(leaf);
        covers.clear(leaf);
        return first;
    }

    /** Makes an empty leaf of a cell. */
    void join(int cell) {
        free(links[cell]);
        links[cell] = 0;
    }

    private Pile pileAt(int leaf) {
        return Objects.requireNonNull(piles.get(leaf));
    }

    private int allocate(int parent) {
        int quad = quads.take();
        if (quad == parents.length) {
            parents = Arrays.copyOf(parents, quad + quad / 2 + 2);
            grids = Arrays.copyOf(grids, parents.length);
            tiles = Arrays.copyOf(tiles, parents.length);
            secondsAhead = Arrays.copyOf(secondsAhead, parents.length);
            links = Arrays.copyOf(links, 4 * parents.length);
            slots.growTo(links.length);
            covers.growTo(links.length);
        }
        parents[quad] = parent;
        return 4 * quad;
    }

    private void free(int first) {
        for (int cell = first; cell < first + 4; cell++) {
            if (links[cell] > 0) {
                free(links[cell]);
            } else if (piled.remove(cell) != 0) {
                piles.remove(cell);
            }
            links[cell] = 0;
            slots.clear(cell);
            covers.clear(cell);
        }
        parents[first / 4] = NO_PARENT;
        quads.giveBack(first / 4);
    }
}
