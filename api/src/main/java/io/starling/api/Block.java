package io.starling.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of an array that holds up to 64 encoded members. It is a bare array because an object around it would be
 * one more cache miss for each change.
 *
 * <p>A header is followed by a byte for each slot, which is 0 or a digest of its key, so that a search looks at eight
 * slots in one step. Then come the slots. Each has a column for the id, the key, and a column for the member's other
 * fields. A column is led by its length, so a change never has to read the one that it writes.
 */
final class Block {
    static final int MOST_SLOTS = Long.SIZE;
    static final int ABSENT = -1;

    /** Longer fields are kept elsewhere, so that one member with many tags does not widen every slot. */
    static final int MOST_INLINE_BYTES = 247;

    static final int KEPT_APART = 255;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    // The header starts with a bit for each slot that is taken.
    private static final int CAPACITY = 8;
    private static final int ID_WIDTH = 9;
    private static final int REST_WIDTH = 10;
    private static final int DEPTH = 11;
    private static final int SHARED = 12;
    private static final int DIGESTS = 16;

    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private Block() {}

    /** The widths are rounded up, since a number that grows by a byte should not cost another array. */
    static byte[] create(int capacity, int idWidth, int restWidth, int depth) {
        int ids = (idWidth + 7) & -8;
        int rests = (restWidth + 7) & -8;
        byte[] block = new byte[slotsAt(capacity) + capacity * (ids + Integer.BYTES + rests)];
        block[CAPACITY] = (byte) capacity;
        block[ID_WIDTH] = (byte) ids;
        block[REST_WIDTH] = (byte) rests;
        block[DEPTH] = (byte) depth;
        return block;
    }

    /** Copies the members in the given slots into an empty block that is large enough. */
    static byte[] copy(byte[] from, long slots, byte[] to) {
        int next = 0;
        for (long left = slots; left != 0; left &= left - 1, next++) {
            int slot = Long.numberOfTrailingZeros(left);
            take(to, next, key(from, slot));
            System.arraycopy(from, idAt(from, slot), to, idAt(to, next), idWidth(from));
            System.arraycopy(from, restAt(from, slot), to, restAt(to, next), restWidth(from));
        }
        return to;
    }

    /** A bit for each slot that holds a member. */
    static long taken(byte[] block) {
        return (long) LONG.get(block, 0);
    }

    static int size(byte[] block) {
        return Long.bitCount(taken(block));
    }

    static int capacity(byte[] block) {
        return block[CAPACITY];
    }

    static int idWidth(byte[] block) {
        return block[ID_WIDTH];
    }

    static int restWidth(byte[] block) {
        return Byte.toUnsignedInt(block[REST_WIDTH]);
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

    static int find(byte[] block, int key) {
        long wanted = LOW_BITS * digest(key);
        for (int first = 0; first < capacity(block); first += Long.BYTES) {
            for (long hits = hits(block, first, wanted); hits != 0; hits &= hits - 1) {
                int slot = first + (Long.numberOfTrailingZeros(hits) >>> 3);
                if (key(block, slot) == key) {
                    return slot;
                }
            }
        }
        return ABSENT;
    }

    /** The first slot that may have the key, or else the first free one. It reads no slot. */
    static int guess(byte[] block, int key) {
        long wanted = LOW_BITS * digest(key);
        for (int first = 0; first < capacity(block); first += Long.BYTES) {
            long hits = hits(block, first, wanted);
            if (hits != 0) {
                return first + (Long.numberOfTrailingZeros(hits) >>> 3);
            }
        }
        return firstFree(block);
    }

    /** The capacity, if the block is full. */
    static int firstFree(byte[] block) {
        return Long.numberOfTrailingZeros(~taken(block));
    }

    static void take(byte[] block, int slot, int key) {
        LONG.set(block, 0, taken(block) | 1L << slot);
        block[DIGESTS + slot] = (byte) digest(key);
        INT.set(block, keyAt(block, slot), key);
    }

    /** What the slot holds stays readable until it is taken again. */
    static void free(byte[] block, int slot) {
        LONG.set(block, 0, taken(block) & ~(1L << slot));
        block[DIGESTS + slot] = 0;
    }

    static void clear(byte[] block) {
        LONG.set(block, 0, 0L);
        Arrays.fill(block, DIGESTS, DIGESTS + capacity(block), (byte) 0);
    }

    static int key(byte[] block, int slot) {
        return (int) INT.get(block, keyAt(block, slot));
    }

    static int slotsAt(int capacity) {
        return DIGESTS + ((capacity + 7) & -8);
    }

    static int idAt(byte[] block, int slot) {
        return slotsAt(capacity(block)) + slot * (idWidth(block) + Integer.BYTES + restWidth(block));
    }

    static int keyAt(byte[] block, int slot) {
        return idAt(block, slot) + idWidth(block);
    }

    static int restAt(byte[] block, int slot) {
        return keyAt(block, slot) + Integer.BYTES;
    }

    /** The highest bit of each of eight digests that is the wanted one. */
    private static long hits(byte[] block, int first, long wanted) {
        long difference = (long) LONG.get(block, DIGESTS + first) ^ wanted;
        return ~(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS;
    }

    private static int digest(int key) {
        return Math.max(1, (key * 0x2C1B3C6D) >>> 24);
    }
}
