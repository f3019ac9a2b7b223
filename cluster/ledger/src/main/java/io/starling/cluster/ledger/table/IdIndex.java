package io.starling.cluster.ledger.table;

import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.rows.SecretHash;
import java.util.Arrays;

/**
 * Finds an id's slot, by linear probing over cells that hold a hash and a slot. It is cut into parts that grow one at
 * a time, so no rehash is long. Its seed differs from node to node, so nobody can prepare ids that collide.
 */
final class IdIndex {
    static final int ABSENT = -1;

    private static final int PART_BITS = 4;
    private static final int FIRST_CELLS = 8;

    private final Names names;
    private final SecretHash secret;
    private final long[][] parts = new long[1 << PART_BITS][];
    private final int[] sizes = new int[1 << PART_BITS];
    private long cellCount = FIRST_CELLS << PART_BITS;

    /** Where each slot's id lies. */
    interface Names {
        byte[] idBytes(int slot);

        int idOffset(int slot);

        int idLength(int slot);
    }

    IdIndex(Names names, long seed) {
        this.names = names;
        this.secret = new SecretHash(seed);
        Arrays.setAll(parts, part -> new long[FIRST_CELLS]);
    }

    int hash(byte[] id, int offset, int length) {
        return secret.of(id, offset, length);
    }

    /** Reads the cells at which these searches start. */
    int touch(int[] hashes, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            long[] cells = parts[part(hashes[i])];
            sum += (int) cells[hashes[i] & (cells.length - 1)];
        }
        return sum;
    }

    /**
     * Gives for each hash the first slot with it, which is nearly always the name's, without a look at its record. All
     * searches take a step together and without a branch, so those that reach into another cache line wait together.
     */
    void guess(int[] hashes, int count, int[] slots, int[] scratch) {
        int open = 0;
        for (int i = 0; i < count; i++) {
            scratch[open] = i;
            open += probe(hashes[i], 0, slots, i);
        }
        for (int distance = 1; open > 0; distance++) {
            int still = 0;
            for (int next = 0; next < open; next++) {
                int i = scratch[next];
                scratch[still] = i;
                still += probe(hashes[i], distance, slots, i);
            }
            open = still;
        }
    }

    /** Notes the slot in one cell, and returns 1 if the search goes on, or else 0. */
    private int probe(int hash, int distance, int[] slots, int index) {
        long[] cells = parts[part(hash)];
        long cell = cells[(hash + distance) & (cells.length - 1)];
        slots[index] = slotIn(cell);
        int other = hashIn(cell) ^ hash;
        return ((other | -other) & -(int) cell) >>> (Integer.SIZE - 1);
    }

    int find(byte[] id, int offset, int length) {
        return find(hash(id, offset, length), id, offset, length);
    }

    int find(int hash, byte[] id, int offset, int length) {
        long[] cells = parts[part(hash)];
        int mask = cells.length - 1;
        for (int at = hash & mask; cells[at] != 0; at = (at + 1) & mask) {
            if (hashIn(cells[at]) == hash && hasId(slotIn(cells[at]), id, offset, length)) {
                return slotIn(cells[at]);
            }
        }
        return ABSENT;
    }

    /** Adds a slot whose record holds its id. */
    void add(int slot) {
        int hash = hashOf(slot);
        int part = part(hash);
        if (++sizes[part] > parts[part].length / 4 * 3) {
            resize(part, parts[part].length * 2);
        }
        put(parts[part], (long) hash << 32 | (slot + 1L));
    }

    /** Removes a slot whose record still holds its id. */
    void remove(int slot) {
        int hash = hashOf(slot);
        long[] cells = parts[part(hash)];
        int mask = cells.length - 1;
        int hole = hash & mask;
        while (slotIn(cells[hole]) != slot) {
            hole = (hole + 1) & mask;
        }
        // Move back each later cell that the hole would hide from its search.
        for (int at = (hole + 1) & mask; cells[at] != 0; at = (at + 1) & mask) {
            if (((at - hashIn(cells[at])) & mask) >= ((at - hole) & mask)) {
                cells[hole] = cells[at];
                hole = at;
            }
        }
        cells[hole] = 0;
        if (--sizes[part(hash)] < cells.length / 8 && cells.length > FIRST_CELLS) {
            resize(part(hash), cells.length / 2);
        }
    }

    long bytes() {
        return cellCount * Long.BYTES;
    }

    private boolean hasId(int slot, byte[] id, int offset, int length) {
        return names.idLength(slot) == length
                && IdBytes.equal(names.idBytes(slot), names.idOffset(slot), id, offset, length);
    }

    private void resize(int part, int length) {
        long[] resized = new long[length];
        for (long cell : parts[part]) {
            if (cell != 0) {
                put(resized, cell);
            }
        }
        cellCount += length - parts[part].length;
        parts[part] = resized;
    }

    private int hashOf(int slot) {
        return hash(names.idBytes(slot), names.idOffset(slot), names.idLength(slot));
    }

    private static void put(long[] cells, long cell) {
        int mask = cells.length - 1;
        int at = hashIn(cell) & mask;
        while (cells[at] != 0) {
            at = (at + 1) & mask;
        }
        cells[at] = cell;
    }

    private static int part(int hash) {
        return hash >>> (Integer.SIZE - PART_BITS);
    }

    private static int hashIn(long cell) {
        return (int) (cell >> 32);
    }

    private static int slotIn(long cell) {
        return (int) cell - 1;
    }
}
