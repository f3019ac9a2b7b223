package io.starling.index;

import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The grids of cells that {@link GridChoice} sorts objects into. A full cell divides into quarters, and nearly empty quarters join again. A cell
 * of a single coordinate cannot divide: it is one of the {@link Piles}.
 */
final class Grids {
    // A leaf's link is one of these two, or else the complement of its block.
    static final int EMPTY = 0;
    static final int PILE = Integer.MIN_VALUE;

    private static final int JOIN_AT = Blocks.ENTRIES * 3 / 8;

    /** Counting a cell's siblings costs cache misses, so only a cell this small looks. */
    private static final int LOOK_TO_JOIN_AT = 4;

    private static final int BATCH = 256;

    /** A walk down a cold tree waits about as long as it takes to read this many cache lines in a row. */
    private static final int LINES_PER_WALK = 32;

    final Box box;

    /** Each grid's root is the cell with its number, starts at the box's south-west corner and is 2^rootBits wide. */
    final int rootBits;

    final Quadtree cells = new Quadtree(GridChoice.GRIDS);
    final Blocks blocks = new Blocks();
    final Velocities velocities = new Velocities();
    final Piles piles;

    private final ObjectTable table;
    private final GridChoice choice;
    private final int[] sizes = new int[GridChoice.GRIDS];

    private long occupied;

    // The slots whose changes wait for others, so that their cache misses overlap.
    private final IntArrayList strays = new IntArrayList();
    private final IntArrayList outdated = new IntArrayList();

    /** For each stray, the leaf where it belongs, packed with that leaf's size in bits. */
    private final LongArrayList homes = new LongArrayList();

    /** The same for leaves that have become nearly empty. */
    private final LongArrayList sparse = new LongArrayList();

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    Grids(Box box, ObjectTable table, Ids ids, GridChoice choice) {
        this.choice = choice;
        this.box = box;
        this.table = table;
        piles = new Piles(ids);
        rootBits = Quadtree.bitsToSpan((box.east() - box.west()) | (box.north() - box.south()) | 1);
    }

    /** A bit for each grid that has objects. */
    long occupied() {
        return occupied;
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

    /** Notes a report that left the object's labels as they were. */
    void follow(int slot, long oldPlace) {
        long place = table.place(slot);
        int grid = table.grid(slot);
        int crossed = (x(place) ^ x(oldPlace)) | (y(place) ^ y(oldPlace));
        if (Quadtree.bitsToSpan(crossed) > table.cellBits(slot) || grid != choice.grid(slot)) {
            refile(slot);
        } else if (GridChoice.isProjected(grid)) {
            outdated.add(slot);
            flushIfFull();
        }
    }

    /** Notes that the object may belong in another cell, or in none. */
    void refile(int slot) {
        if (!table.is(slot, ObjectTable.ASTRAY)) {
            table.raise(slot, ObjectTable.ASTRAY);
            strays.add(slot);
            flushIfFull();
        }
    }

    /** Makes the cells agree with the table. The strays all leave first, since a cell divides by its objects' records. */
    void flush() {
        rewriteOutdated();
        long sum = cells.touchIfWithin(LINES_PER_WALK * strays.size());
        for (int i = 0; i < strays.size(); i++) {
            int slot = strays.getInt(i);
            sum += table.cellBits(slot) == 0 ? 0 : blocks.used(Blocks.blockOf(table.entry(slot)));
        }
        touched = sum;
        for (int i = 0; i < strays.size(); i++) {
            detach(strays.getInt(i));
        }
        for (int i = 0; i < sparse.size(); i++) {
            joinUpwards(Packed.high(sparse.getLong(i)), Packed.low(sparse.getLong(i)));
        }
        sparse.clear();
        attachStrays();
    }

    private void flushIfFull() {
        if (strays.size() + outdated.size() >= BATCH) {
            flush();
        }
    }

    private void rewriteOutdated() {
        long sum = 0;
        for (int i = 0; i < outdated.size(); i++) {
            int slot = outdated.getInt(i);
            sum += table.cellBits(slot) == 0 ? 0 : blocks.details(table.entry(slot)) + blocks.place(table.entry(slot));
        }
        touched = sum;
        for (int i = 0; i < outdated.size(); i++) {
            int slot = outdated.getInt(i);
            if (!table.is(slot, ObjectTable.ASTRAY)) {
                write(slot);
            }
        }
        outdated.clear();
    }

    private void attachStrays() {
        int count = 0;
        for (int i = 0; i < strays.size(); i++) {
            int slot = strays.getInt(i);
            table.lower(slot, ObjectTable.ASTRAY);
            if (table.is(slot, ObjectTable.PRESENT)) {
                int grid = choice.grid(slot);
                table.setCell(slot, grid, 0, 0);
                strays.set(count++, slot);
                homes.add(leafFor(table.place(slot), grid, rootBits));
            }
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            int link = cells.link(Packed.high(homes.getLong(i)));
            sum += link == EMPTY || link == PILE ? 0 : blocks.used(~link);
        }
        touched = sum;
        for (int i = 0; i < count; i++) {
            int slot = strays.getInt(i);
            countIn(table.grid(slot));
            insert(slot, Packed.high(homes.getLong(i)), Packed.low(homes.getLong(i)));
        }
        strays.clear();
        homes.clear();
    }

    private void countIn(int grid) {
        if (sizes[grid]++ == 0) {
            occupied |= 1L << grid;
            if (GridChoice.isProjected(grid)) {
                velocities.reset(grid);
            }
        }
    }

    /** Brings the object's entry, if it is not in a pile, and its grid's velocities up to date. */
    private void write(int slot) {
        int grid = table.grid(slot);
        boolean projected = GridChoice.isProjected(grid);
        long details = CellEntry.of(slot, table.labels(slot));
        if (projected) {
            details = CellEntry.withVelocity(details, table.motion(slot));
            velocities.widen(grid, details);
        }
        if (table.cellBits(slot) > 0) {
            blocks.setDetails(table.entry(slot), details);
            if (projected) {
                blocks.setPlace(table.entry(slot), table.place(slot));
            }
        }
    }

    /** Returns the leaf at or below a cell that holds the place, packed with its size in bits. */
    private long leafFor(long place, int top, int topBits) {
        int x = x(place);
        int y = y(place);
        int cell = top;
        int bits = topBits;
        for (int link = cells.link(cell); link > 0; link = cells.link(cell)) {
            cell = link + Quadtree.quarter(x, y, bits--);
        }
        return Packed.of(cell, bits);
    }

    private void insert(int slot, int top, int topBits) {
        long leaf = leafFor(table.place(slot), top, topBits);
        int cell = Packed.high(leaf);
        int bits = Packed.low(leaf);
        int grid = table.grid(slot);
        int link = cells.link(cell);
        if (bits == 0) {
            piles.add(cell, slot);
            cells.setLeaf(cell, PILE);
        } else if (link == EMPTY) {
            link = ~blocks.allocate(cell, GridChoice.isProjected(grid));
            cells.setLeaf(cell, link);
        } else if (blocks.size(~link) == Blocks.ENTRIES) {
            cells.divide(cell);
            pour(~link, cell, bits);
            insert(slot, cell, bits);
            return;
        }
        table.setCell(slot, grid, bits, bits == 0 ? cell : blocks.claim(~link));
        write(slot);
    }

    /** Moves a block's objects to or below a cell, and frees the block. */
    private void pour(int block, int cell, int bits) {
        long sum = 0;
        for (long used = blocks.used(block); used != 0; used &= used - 1) {
            sum += table.touch(CellEntry.slot(blocks.details(block + Long.numberOfTrailingZeros(used))));
        }
        touched = sum;
        for (long used = blocks.used(block); used != 0; used &= used - 1) {
            insert(CellEntry.slot(blocks.details(block + Long.numberOfTrailingZeros(used))), cell, bits);
        }
        blocks.free(block);
    }

    private void detach(int slot) {
        int grid = table.grid(slot);
        if (grid == ObjectTable.NO_GRID) {
            return;
        }
        if (--sizes[grid] == 0) {
            occupied &= ~(1L << grid);
        }
        int bits = table.cellBits(slot);
        int cell = bits == 0 ? leavePile(slot) : leaveBlock(table.entry(slot));
        if (leafSize(cell) <= LOOK_TO_JOIN_AT) {
            sparse.add(Packed.of(cell, bits));
        }
        table.setCell(slot, ObjectTable.NO_GRID, 0, 0);
    }

    /** Returns the cell. */
    private int leavePile(int slot) {
        int cell = table.entry(slot);
        if (piles.remove(cell, slot)) {
            cells.setLeaf(cell, EMPTY);
        }
        return cell;
    }

    /** Returns the cell. */
    private int leaveBlock(int entry) {
        int block = Blocks.blockOf(entry);
        int cell = blocks.cell(block);
        blocks.release(entry);
        if (blocks.used(block) == 0) {
            blocks.free(block);
            cells.setLeaf(cell, EMPTY);
        }
        return cell;
    }

    private void joinUpwards(int leaf, int leafBits) {
        int bits = leafBits;
        for (int cell = leaf; cells.isQuarter(cell); ) {
            cell = cells.parent(cell);
            int first = cells.link(cell);
            if (!cells.hasOnlyLeaves(cell)
                    || leafSize(first) + leafSize(first + 1) + leafSize(first + 2) + leafSize(first + 3) > JOIN_AT) {
                return;
            }
            join(cell, ++bits);
        }
    }

    private void join(int cell, int bits) {
        int first = cells.link(cell);
        // The quarters stay readable until the next division, and so few objects cannot cause one.
        cells.join(cell);
        for (int quarter = first; quarter < first + 4; quarter++) {
            int link = cells.link(quarter);
            cells.setLeaf(quarter, EMPTY);
            if (link == PILE) {
                IntArrayList pile = piles.take(quarter);
                for (int i = 0; i < pile.size(); i++) {
                    insert(pile.getInt(i), cell, bits);
                }
            } else if (link != EMPTY) {
                pour(~link, cell, bits);
            }
        }
    }

    private int leafSize(int cell) {
        int link = cells.link(cell);
        if (link == EMPTY) {
            return 0;
        }
        return link == PILE ? piles.at(cell).size() : blocks.size(~link);
    }

    private int x(long place) {
        return Packed.lon(place) - box.west();
    }

    private int y(long place) {
        return Packed.lat(place) - box.south();
    }
}
