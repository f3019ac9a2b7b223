package io.starling.cluster.writes;

import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.shards.Shards;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The slots of one shard's ids as far as this gateway knows them, each with the <i>period</i> in which a report last
 * applied there. A hint takes 12 bytes, and is found by linear probing. Outdated ones go only when the table is rebuilt.
 */
final class HintTable {
    /** What {@link #find} gives for an unknown key. */
    static final int NONE = 0;

    /** A period is about 8 s of snapshot time. */
    private static final int PERIOD_SHIFT = 23;

    /** The tables of all shards together keep to this part of the node's room. */
    private static final int ROOM_PARTS = 16;

    private static final int PERIOD_BITS = 7;
    private static final int PERIODS = 1 << PERIOD_BITS;
    private static final int CELL_BYTES = Long.BYTES + Integer.BYTES;
    private static final VarHandle KEY = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final VarHandle HINT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    /** From 1 to 1.5, and another for each shard, so that their tables are not all rebuilt in one round. */
    private final double stagger;

    private final NodeRoom room;
    private final int mostCells;
    private byte[] cells = new byte[CELL_BYTES];
    private int capacity = 1;
    private int size;
    private int highestSlot;

    /** Hints count their periods from this one. */
    private long base;

    HintTable(int shard, NodeRoom room) {
        this.room = room;
        long mostBytes = room.limitBytes() / ROOM_PARTS / Shards.COUNT;
        stagger = 1 + 0.5 * shard / Shards.COUNT;
        mostCells = (int) Math.max(2, Math.min(mostBytes, Integer.MAX_VALUE / 2) / CELL_BYTES);
    }

    static long periodOf(long snapshot) {
        return snapshot >> PERIOD_SHIFT;
    }

    static long startOf(long period) {
        return period << PERIOD_SHIFT;
    }

    static int slot(int hint) {
        return hint >>> PERIOD_BITS;
    }

    long period(int hint) {
        return base + (hint & (PERIODS - 1));
    }

    /** Whether it was found, and is from after this period. */
    boolean isUsable(int hint, long voidThrough) {
        return hint != NONE && period(hint) > voidThrough;
    }

    int bytes() {
        return cells.length;
    }

    /** Reads the cache lines in which the search for this key is likely to end. */
    int touch(long key) {
        int at = home(key);
        return cells[at] + cells[Math.min(cells.length - 1, at + 4 * CELL_BYTES)];
    }

    int find(long key) {
        return hintAt(cells, search(key));
    }

    /** A table that has all the memory that it may have takes no new key. */
    void put(long key, int slot, long period) {
        highestSlot = Math.max(highestSlot, slot);
        // Large steps leave less garbage, but the shard has no more ids than slots.
        double wanted = Math.max(size * 1.5, Math.min(size * 3.0, highestSlot * 1.4));
        int roomy = (int) Math.min(mostCells, Math.max(16 * stagger * stagger, wanted));
        if (isFull() && roomy > capacity && room.fits((long) roomy * CELL_BYTES)) {
            rebuild(period, roomy);
        } else if (period <= base || period - base >= PERIODS * stagger / 1.6) {
            rebuild(period, Math.min(capacity, roomy));
        }
        int at = search(key);
        if (slot >>> (Integer.SIZE - PERIOD_BITS) == 0 && (hintAt(cells, at) != NONE || !isFull())) {
            store(at, key, slot, period);
        }
    }

    void clear() {
        Arrays.fill(cells, (byte) 0);
        size = 0;
    }

    private boolean isFull() {
        return size >= capacity * 4L / 5;
    }

    private void store(int at, long key, int slot, long period) {
        size += hintAt(cells, at) == NONE ? 1 : 0;
        KEY.set(cells, at, key);
        HINT.set(cells, at + Long.BYTES, slot << PERIOD_BITS | (int) (period - base));
    }

    /** Keeps the hints of the last half of all periods. */
    private void rebuild(long period, int newCapacity) {
        byte[] before = cells;
        long oldBase = base;
        base = period - PERIODS / 2;
        capacity = newCapacity;
        cells = new byte[capacity * CELL_BYTES];
        size = 0;
        for (int at = 0; at < before.length; at += CELL_BYTES) {
            int hint = hintAt(before, at);
            long own = oldBase + (hint & (PERIODS - 1));
            if (hint != NONE && own > base && own - base < PERIODS) {
                long key = (long) KEY.get(before, at);
                store(search(key), key, slot(hint), own);
            }
        }
    }

    /** The key's cell, or else the free one where it belongs. */
    private int search(long key) {
        int at = home(key);
        while ((long) KEY.get(cells, at) != key && hintAt(cells, at) != NONE) {
            at = at + CELL_BYTES == cells.length ? 0 : at + CELL_BYTES;
        }
        return at;
    }

    private int home(long key) {
        return (int) (((key >>> Integer.SIZE) * capacity) >>> Integer.SIZE) * CELL_BYTES;
    }

    private static int hintAt(byte[] cells, int at) {
        return (int) HINT.get(cells, at + Long.BYTES);
    }
}
