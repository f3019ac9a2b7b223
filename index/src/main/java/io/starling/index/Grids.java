package io.starling.index;

import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;

/**
 * A grid of cells for each speed class. A full cell divides into quarters, and nearly empty quarters join again. A cell
 * of a single coordinate cannot divide: it is a pile, kept in id order, which is the order in which its objects rank.
 */
final class Grids {
    // A leaf's link is one of these two, or else the complement of its block.
    static final int EMPTY = 0;
    static final int PILE = Integer.MIN_VALUE;

    private static final int JOIN_AT = Blocks.ENTRIES * 3 / 8;

    /** Counting a cell's siblings costs cache misses, so only a cell this small looks. */
    private static final int LOOK_TO_JOIN_AT = 4;

    final Box box;

    /** Each grid's root is the cell with its number, starts at the box's south-west corner and is 2^rootBits wide. */
    final int rootBits;

    final Quadtree cells = new Quadtree(SpeedClasses.GRIDS);
    final Blocks blocks = new Blocks();

    private final ObjectTable table;
    private final Ids ids;
    private final Int2ObjectOpenHashMap<IntArrayList> piles = new Int2ObjectOpenHashMap<>(0);
    private final int[] sizes = new int[SpeedClasses.GRIDS];

    /** For each grid, the least and most eastward and northward speed steps seen since it was last empty. */
    private final short[] velocityBounds = new short[4 * SpeedClasses.GRIDS];

    private long occupied;

    Grids(Box box, ObjectTable table, Ids ids) {
        this.box = box;
        this.table = table;
        this.ids = ids;
        rootBits = Quadtree.bitsToSpan((box.east() - box.west()) | (box.north() - box.south()) | 1);
    }

    /** A bit for each grid that has objects. */
    long occupied() {
        return occupied;
    }

    /** Returns the least eastward, most eastward, least northward or most northward speed, for sides 0 to 3. */
    double velocityBound(int grid, int side) {
        return velocityBounds[4 * grid + side] * CellEntry.SPEED_STEP;
    }

    /** Returns at least the speed at which any object is projected, in metres a second. */
    double topSpeed() {
        int mostSquared = 0;
        for (long left = occupied; left != 0; left &= left - 1) {
            int at = 4 * Long.numberOfTrailingZeros(left);
            int east = Math.max(-velocityBounds[at], velocityBounds[at + 1]);
            int north = Math.max(-velocityBounds[at + 2], velocityBounds[at + 3]);
            mostSquared = Math.max(mostSquared, east * east + north * north);
        }
        return Math.sqrt(mostSquared) * CellEntry.SPEED_STEP + CellEntry.SPEED_ERROR;
    }

    /** Estimates the square 1e-7 degrees per object around a place, from the fullest grid's cell nearest to it. */
    double roomPerObject(int lonE7, int latE7) {
        int fullest = 0;
        int total = 1;
        for (long left = occupied; left != 0; left &= left - 1) {
            int grid = Long.numberOfTrailingZeros(left);
            fullest = sizes[grid] > sizes[fullest] ? grid : fullest;
            total += sizes[grid];
        }
        int x = Math.max(box.west(), Math.min(box.east(), lonE7)) - box.west();
        int y = Math.max(box.south(), Math.min(box.north(), latE7)) - box.south();
        int cell = fullest;
        int bits = rootBits;
        while (cells.link(cell) > 0) {
            cell = cells.link(cell) + Quadtree.quarter(x, y, bits--);
        }
        // A cell that is nearly empty has fuller siblings, or it would not be so small.
        return Math.scalb(1.0, 2 * bits) / Math.max(JOIN_AT / 2, leafSize(cell)) * (sizes[fullest] + 1) / total;
    }

    IntArrayList pile(int cell) {
        return Objects.requireNonNull(piles.get(cell));
    }

    /** Reads what a move of the object will, to bring it into the cache. */
    long touch(int slot) {
        int entry = table.entry(slot);
        return table.cellBits(slot) == 0 ? 0 : blocks.place(entry) + blocks.used(Blocks.blockOf(entry));
    }

    /** Adds an object as the table has it. */
    void add(int slot, int grid) {
        long details = details(slot);
        if (sizes[grid]++ == 0) {
            occupied |= 1L << grid;
            Arrays.fill(velocityBounds, 4 * grid, 4 * grid + 2, (short) CellEntry.eastSteps(details));
            Arrays.fill(velocityBounds, 4 * grid + 2, 4 * grid + 4, (short) CellEntry.northSteps(details));
        }
        widenVelocityBounds(grid, details);
        insert(grid, grid, rootBits, table.place(slot), details);
    }

    void remove(int slot) {
        int grid = table.grid(slot);
        if (--sizes[grid] == 0) {
            occupied &= ~(1L << grid);
        }
        joinIfSparse(grid, detach(slot), table.cellBits(slot));
    }

    /** Follows a change to the object's record. */
    void move(int slot, long oldPlace, int grid) {
        if (grid != table.grid(slot)) {
            remove(slot);
            add(slot, grid);
            return;
        }
        long place = table.place(slot);
        long details = details(slot);
        widenVelocityBounds(grid, details);
        int cellBits = table.cellBits(slot);
        int sharedBits = Quadtree.bitsToSpan((x(place) ^ x(oldPlace)) | (y(place) ^ y(oldPlace)));
        if (sharedBits <= cellBits) {
            if (cellBits > 0) {
                blocks.write(table.entry(slot), place, details);
            }
            return;
        }
        int left = detach(slot);
        int shared = left;
        for (int bits = cellBits; bits < sharedBits; bits++) {
            shared = cells.parent(shared);
        }
        insert(grid, shared, sharedBits, place, details);
        joinIfSparse(grid, left, cellBits);
    }

    private long details(int slot) {
        return CellEntry.of(slot, table.labels(slot), table.motion(slot));
    }

    private void widenVelocityBounds(int grid, long details) {
        int east = CellEntry.eastSteps(details);
        int north = CellEntry.northSteps(details);
        int at = 4 * grid;
        velocityBounds[at] = (short) Math.min(velocityBounds[at], east);
        velocityBounds[at + 1] = (short) Math.max(velocityBounds[at + 1], east);
        velocityBounds[at + 2] = (short) Math.min(velocityBounds[at + 2], north);
        velocityBounds[at + 3] = (short) Math.max(velocityBounds[at + 3], north);
    }

    private void insert(int grid, int top, int topBits, long place, long details) {
        int x = x(place);
        int y = y(place);
        int cell = top;
        int bits = topBits;
        int link = cells.link(cell);
        while (link > 0) {
            cell = link + Quadtree.quarter(x, y, bits--);
            link = cells.link(cell);
        }
        if (bits == 0) {
            addToPile(grid, cell, CellEntry.slot(details));
            return;
        }
        if (link == EMPTY) {
            link = ~blocks.allocate(cell);
            cells.setLeaf(cell, link);
        } else if (blocks.size(~link) == Blocks.ENTRIES) {
            cells.divide(cell);
            pour(grid, ~link, cell, bits);
            insert(grid, cell, bits, place, details);
            return;
        }
        int entry = blocks.claim(~link);
        blocks.write(entry, place, details);
        table.setCell(CellEntry.slot(details), grid, bits, entry);
    }

    /** Moves a block's objects to or below a cell, and frees the block. */
    private void pour(int grid, int block, int cell, int bits) {
        for (long used = blocks.used(block); used != 0; used &= used - 1) {
            int entry = block * Blocks.ENTRIES + Long.numberOfTrailingZeros(used);
            insert(grid, cell, bits, blocks.place(entry), blocks.details(entry));
        }
        blocks.free(block);
    }

    private void addToPile(int grid, int cell, int slot) {
        if (cells.link(cell) == EMPTY) {
            piles.put(cell, new IntArrayList());
            cells.setLeaf(cell, PILE);
        }
        IntArrayList pile = pile(cell);
        pile.add(firstNotBefore(pile, slot), slot);
        table.setCell(slot, grid, 0, cell);
    }

    private int firstNotBefore(IntArrayList pile, int slot) {
        int low = 0;
        int high = pile.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (ids.compare(pile.getInt(middle), slot) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Takes the object out of its cell, and returns the cell. */
    private int detach(int slot) {
        int entry = table.entry(slot);
        if (table.cellBits(slot) == 0) {
            IntArrayList pile = pile(entry);
            int at = firstNotBefore(pile, slot);
            // Within one settle an id can be here under its new key before its old key is dropped.
            while (pile.getInt(at) != slot) {
                at++;
            }
            pile.removeInt(at);
            if (pile.isEmpty()) {
                piles.remove(entry);
                cells.setLeaf(entry, EMPTY);
            }
            return entry;
        }
        int block = Blocks.blockOf(entry);
        int cell = blocks.cell(block);
        blocks.release(entry);
        if (blocks.used(block) == 0) {
            blocks.free(block);
            cells.setLeaf(cell, EMPTY);
        }
        return cell;
    }

    private void joinIfSparse(int grid, int leaf, int leafBits) {
        if (leafSize(leaf) > LOOK_TO_JOIN_AT) {
            return;
        }
        int cell = leaf;
        for (int bits = leafBits + 1; bits <= rootBits; bits++) {
            cell = cells.parent(cell);
            int first = cells.link(cell);
            if (!cells.hasOnlyLeaves(cell)
                    || leafSize(first) + leafSize(first + 1) + leafSize(first + 2) + leafSize(first + 3) > JOIN_AT) {
                return;
            }
            join(grid, cell, bits);
        }
    }

    private void join(int grid, int cell, int bits) {
        int first = cells.link(cell);
        // The quarters stay readable until the next division, and so few objects cannot cause one.
        cells.join(cell);
        for (int quarter = first; quarter < first + 4; quarter++) {
            int link = cells.link(quarter);
            cells.setLeaf(quarter, EMPTY);
            if (link == PILE) {
                IntArrayList pile = pile(quarter);
                piles.remove(quarter);
                for (int i = 0; i < pile.size(); i++) {
                    insert(grid, cell, bits, table.place(pile.getInt(i)), details(pile.getInt(i)));
                }
            } else if (link != EMPTY) {
                pour(grid, ~link, cell, bits);
            }
        }
    }

    private int leafSize(int cell) {
        int link = cells.link(cell);
        if (link == EMPTY) {
            return 0;
        }
        return link == PILE ? pile(cell).size() : blocks.size(~link);
    }

    private int x(long place) {
        return Packed.lon(place) - box.west();
    }

    private int y(long place) {
        return Packed.lat(place) - box.south();
    }
}
