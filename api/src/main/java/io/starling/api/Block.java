package io.starling.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of an array that holds encoded members. It is a bare array because an object around it would be one more
 * cache miss for each change.
 *
 * <p>A header is followed by each slot's key, and then by the slots. A member takes the first free slot from its key's
 * home on, and never moves. A change says whether its key is a member, so a search needs no free slot to stop at, and a
 * leaver only clears its key. A slot holds the kept report, a byte for the length of the state, the id and the state.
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
    private static final int KEYS = 8;

    private Block() {}

    /** The width is rounded up, since a member that grows by a byte should not cost another array. */
    static byte[] create(int capacity, int leastWidth, int depth) {
        int width = (leastWidth + 7) & -8;
        byte[] block = new byte[keyAt(capacity) + capacity * width];
        CHAR.set(block, CAPACITY, (char) capacity);
        CHAR.set(block, WIDTH, (char) width);
        block[DEPTH] = (byte) depth;
        return block;
    }

    /** The width of slot that a member needs. */
    static int widthFor(int idBytes, int stateBytes) {
        return ID + idBytes + (stateBytes > MOST_INLINE_BYTES ? 0 : stateBytes);
    }

    /** Copies a member into a block that has room for it, and slots as wide. */
    static void copy(byte[] from, int slot, byte[] to) {
        System.arraycopy(from, slotAt(from, slot), to, slotAt(to, take(to, key(from, slot))), width(from));
    }

    static int size(byte[] block) {
        return (char) CHAR.get(block, SIZE);
    }

    static int capacity(byte[] block) {
        return (char) CHAR.get(block, CAPACITY);
    }

    /** An eighth stays free, which keeps members near their homes. */
    static boolean isFull(byte[] block) {
        return size(block) >= capacity(block) - capacity(block) / 8;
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
        return (((key * 0x2C1B3C6D) >>> Short.SIZE) * capacity(block)) >>> Short.SIZE;
    }

    /** It reads every key before it says {@link #ABSENT}. */
    static int find(byte[] block, int key) {
        return firstWith(block, key, home(block, key));
    }

    /** The slot that a new member would take. */
    static int freeSlot(byte[] block, int key) {
        return firstWith(block, NO_KEY, home(block, key));
    }

    /** Returns the slot of a new member. The block is not full. */
    static int take(byte[] block, int key) {
        int slot = freeSlot(block, key);
        INT.set(block, keyAt(slot), key ^ NO_KEY);
        CHAR.set(block, SIZE, (char) (size(block) + 1));
        return slot;
    }

    /** What the slot holds stays readable until it is taken again. */
    static void free(byte[] block, int slot) {
        INT.set(block, keyAt(slot), 0);
        CHAR.set(block, SIZE, (char) (size(block) - 1));
    }

    static void clear(byte[] block) {
        CHAR.set(block, SIZE, (char) 0);
        Arrays.fill(block, KEYS, keyAt(capacity(block)), (byte) 0);
    }

    /** {@link #NO_KEY} in a free slot. */
    static int key(byte[] block, int slot) {
        return (int) INT.get(block, keyAt(slot)) ^ NO_KEY;
    }

    static int keyAt(int slot) {
        return KEYS + slot * Integer.BYTES;
    }

    static int slotAt(byte[] block, int slot) {
        return keyAt(capacity(block)) + slot * width(block);
    }

    private static int firstWith(byte[] block, int key, int home) {
        int capacity = capacity(block);
        for (int slot = home, left = capacity; left > 0; left--) {
            if (key(block, slot) == key) {
                return slot;
            }
            slot = slot + 1 == capacity ? 0 : slot + 1;
        }
        return ABSENT;
    }
}
