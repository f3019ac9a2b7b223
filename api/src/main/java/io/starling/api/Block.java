package io.starling.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of an array that holds encoded members. It is a bare array because an object around it would be one more
 * cache miss for each change.
 *
 * <p>A header is followed by a stack of freed slots, the cells and the slots. A cell holds a key and names its slot. A member
 * takes the first free cell from its key's home on. A change says whether its key is a member, so a search needs no free
 * cell to stop at, and a leaver only clears its own. Cells are small, so half can stay free, which keeps most searches within
 * a cache line. A slot holds the kept report, a byte for the length of the state, the id and the state.
 */
final class Block {
    static final int MOST_SLOTS = 512;
    static final int ABSENT = -1;

    /** A longer state is kept elsewhere, so that one member with many tags does not widen every slot. */
    static final int MOST_INLINE_BYTES = 200;

    static final int KEPT_APART = 255;
    // Within a slot.
    static final int STATE_BYTES = PackedMember.KEPT_REPORT_BYTES;
    static final int ID = STATE_BYTES + 1;

    /** No member has this key. */
    static final int NO_KEY = Integer.MIN_VALUE;

    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int SIZE = 0;
    private static final int CAPACITY = 2;
    private static final int WIDTH = 4;
    private static final int DEPTH = 6;
    private static final int SHARED = 7;
    private static final int CELLS = 8;
    private static final int FREED = 10;
    private static final int STACK = 12;
    private static final int CELL_BYTES = Integer.BYTES + Character.BYTES;
    /** So few cells lie close together, and need no spare ones. */
    private static final int FEW_SLOTS = 8;

    private Block() {}

    /** The width is rounded up, since a member that grows by a byte should not cost another array. */
    static byte[] create(int capacity, int leastWidth, int depth) {
        int width = (leastWidth + 7) & -8;
        int cells = capacity <= FEW_SLOTS ? capacity : 2 * capacity;
        byte[] block = new byte[STACK + cells * CELL_BYTES + capacity * (Character.BYTES + width)];
        CHAR.set(block, CELLS, (char) cells);
        CHAR.set(block, CAPACITY, (char) capacity);
        CHAR.set(block, WIDTH, (char) width);
        block[DEPTH] = (byte) depth;
        return block;
    }

    /** The width of slot that a member needs. */
    static int widthFor(int idBytes, int stateBytes) {
        return ID + idBytes + (stateBytes > MOST_INLINE_BYTES ? 0 : stateBytes);
    }

    /** Copies a cell's member into a block that has room for it, and slots as wide. */
    static void copy(byte[] from, int cell, byte[] to) {
        System.arraycopy(from, slotAt(from, slot(from, cell)), to, slotAt(to, take(to, key(from, cell))), width(from));
    }

    static int size(byte[] block) {
        return (char) CHAR.get(block, SIZE);
    }

    static int capacity(byte[] block) {
        return (char) CHAR.get(block, CAPACITY);
    }

    static int cells(byte[] block) {
        return (char) CHAR.get(block, CELLS);
    }

    static boolean isFull(byte[] block) {
        return size(block) == capacity(block);
    }

    static int width(byte[] block) {
        return (char) CHAR.get(block, WIDTH);
    }

    /** How many leading bits the hashes of all its keys have in common. */
    static int depth(byte[] block) {
        return block[DEPTH];
    }

    /** A block that several results share never changes again. */
    static boolean isShared(byte[] block) {
        return block[SHARED] != 0;
    }

    static void share(byte[] block) {
        block[SHARED] = 1;
    }

    static byte[] unshared(byte[] block) {
        byte[] own = block.clone();
        own[SHARED] = 0;
        return own;
    }

    static int home(byte[] block, int key) {
        return (((key * 0x2C1B3C6D) >>> Short.SIZE) * cells(block)) >>> Short.SIZE;
    }

    /** Returns the key's slot. It reads every cell before it says {@link #ABSENT}. */
    static int find(byte[] block, int key) {
        int cell = firstWith(block, key, home(block, key));
        return cell == ABSENT ? ABSENT : slot(block, cell);
    }

    /** The slot that a new member would take. */
    static int freeSlot(byte[] block) {
        int freed = freed(block);
        return freed == 0 ? size(block) : (char) CHAR.get(block, STACK + (freed - 1) * Character.BYTES);
    }

    /** Returns the slot of a new member. The block is not full. */
    static int take(byte[] block, int key) {
        int slot = freeSlot(block);
        int at = cellAt(block, firstWith(block, NO_KEY, home(block, key)));
        INT.set(block, at, key ^ NO_KEY);
        CHAR.set(block, at + Integer.BYTES, (char) slot);
        CHAR.set(block, FREED, (char) Math.max(0, freed(block) - 1));
        CHAR.set(block, SIZE, (char) (size(block) + 1));
        return slot;
    }

    /** Returns the slot that it has freed, or {@link #ABSENT}. What that holds stays readable until it is taken again. */
    static int free(byte[] block, int key) {
        int cell = firstWith(block, key, home(block, key));
        if (cell == ABSENT) {
            return ABSENT;
        }
        INT.set(block, cellAt(block, cell), 0);
        CHAR.set(block, STACK + freed(block) * Character.BYTES, (char) slot(block, cell));
        CHAR.set(block, FREED, (char) (freed(block) + 1));
        CHAR.set(block, SIZE, (char) (size(block) - 1));
        return slot(block, cell);
    }

    static void clear(byte[] block) {
        CHAR.set(block, SIZE, (char) 0);
        CHAR.set(block, FREED, (char) 0);
        Arrays.fill(block, cellAt(block, 0), slotAt(block, 0), (byte) 0);
    }

    /** {@link #NO_KEY} in a free cell. */
    static int key(byte[] block, int cell) {
        return (int) INT.get(block, cellAt(block, cell)) ^ NO_KEY;
    }

    static int slot(byte[] block, int cell) {
        return (char) CHAR.get(block, cellAt(block, cell) + Integer.BYTES);
    }

    static int cellAt(byte[] block, int cell) {
        return STACK + capacity(block) * Character.BYTES + cell * CELL_BYTES;
    }

    static int slotAt(byte[] block, int slot) {
        return cellAt(block, cells(block)) + slot * width(block);
    }

    private static int freed(byte[] block) {
        return (char) CHAR.get(block, FREED);
    }

    private static int firstWith(byte[] block, int key, int home) {
        int cells = cells(block);
        for (int cell = home, left = cells; left > 0; left--) {
            if (key(block, cell) == key) {
                return cell;
            }
            cell = cell + 1 == cells ? 0 : cell + 1;
        }
        return ABSENT;
    }
}
