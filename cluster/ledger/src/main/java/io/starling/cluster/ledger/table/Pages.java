package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.rows.Malformed;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * One {@link ObjectRecord} for each slot. They lie in chunks that are small enough to be copied as they grow, and so few
 * that their own heads stay in the cache. A chunk spaces its records by its longest id, so that a record and its id are
 * one fetch from memory. Images take them in smaller pages.
 */
final class Pages implements IdIndex.Names {
    static final int PAGE_SLOTS = 256;
    static final int MOST_RECORD_BYTES = ObjectRecord.ID + SpacePrefix.ID_BYTES;

    private static final int CHUNK_BITS = 12;
    private static final int CHUNK_SLOTS = 1 << CHUNK_BITS;

    /** Stands for any free slot that takes no memory. Nothing writes to it. */
    private final byte[] blank = new byte[MOST_RECORD_BYTES];

    /** A chunk ends with its last page that is in use. */
    private byte[][] chunks = {};

    private int[] strides = {};
    private int[] capacities = {};
    private long bytes;
    private long heldSlots;
    private int shrinks;

    private final List<KeptRecords> images = new ArrayList<>();
    private boolean imaged;

    long bytes() {
        return bytes;
    }

    /** The slots that take memory, free or not. */
    long heldSlots() {
        return heldSlots;
    }

    /** Changes whenever slots cease to take memory. */
    int shrinks() {
        return shrinks;
    }

    /** For a slot that takes memory, as any does that is in use. */
    ObjectRecord record(int slot) {
        return new ObjectRecord(idBytes(slot), at(slot));
    }

    ObjectRecord recordOrBlank(int slot) {
        return takesMemory(slot) ? record(slot) : new ObjectRecord(blank, 0);
    }

    boolean takesMemory(int slot) {
        return (slot & (CHUNK_SLOTS - 1)) < capacity(slot >>> CHUNK_BITS);
    }

    /** Comes before every change of a record. */
    void beforeChange(int slot) {
        for (int i = 0; imaged && i < images.size(); i++) {
            images.get(i).keep(slot);
        }
    }

    boolean isImaged() {
        return imaged;
    }

    /** Keeps these first slots as they are now, until {@link #drop}. */
    KeptRecords keep(int slots) {
        var image = new KeptRecords(this, slots);
        images.add(image);
        imaged = true;
        return image;
    }

    void drop(KeptRecords image) {
        images.remove(image);
        imaged = !images.isEmpty();
    }

    /** Reads from each cache line of these slots' records, which are in use. */
    int touch(int[] slots, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            byte[] chunk = idBytes(slots[i]);
            int stride = strides[slots[i] >>> CHUNK_BITS];
            int at = (slots[i] & (CHUNK_SLOTS - 1)) * stride;
            sum += chunk[at] + chunk[at + ObjectRecord.ID] + chunk[at + stride - 1];
        }
        return sum;
    }

    /** The same for handles, which may be wrong or absent. Those that stand for no memory get {@link IdIndex#ABSENT} as their slot. */
    int touch(long[] handles, int count, int[] slots) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            long chunk = handles[i] >>> CHUNK_BITS;
            int place = (int) handles[i] & (CHUNK_SLOTS - 1);
            if (chunk < capacities.length && place < capacities[(int) chunk]) {
                byte[] records = chunks[(int) chunk];
                int stride = strides[(int) chunk];
                int at = place * stride;
                sum += records[at] + records[at + ObjectRecord.ID] + records[at + stride - 1];
                slots[i] = (int) handles[i];
            } else {
                slots[i] = IdIndex.ABSENT;
            }
        }
        return sum;
    }

    /** Takes a free slot, or the first that was never used. */
    void occupy(int slot, byte[] id, int offset, int length) {
        beforeChange(slot);
        makeRoom(slot, (ObjectRecord.ID + length + 3) & ~3);
        record(slot).occupy(id, offset, length);
    }

    void free(int slot) {
        beforeChange(slot);
        Arrays.fill(idBytes(slot), at(slot), idOffset(slot) + idLength(slot), (byte) 0);
    }

    /** Lets go of the free pages at the end of this slot's chunk, once they are half of it. */
    void shrink(int slot, BitSet freeSlots, int slots) {
        int chunk = slot >>> CHUNK_BITS;
        int first = chunk << CHUNK_BITS;
        int used = Math.max(0, freeSlots.previousClearBit(Math.min(slots, first + CHUNK_SLOTS) - 1) + 1 - first);
        if (wholePages(used) <= capacity(chunk) / 2) {
            resize(chunk, wholePages(used), used == 0 ? 0 : strides[chunk]);
            shrinks++;
        }
    }

    /** The bytes from one record of this page to the next, or 0 if it takes no memory. */
    int stride(int page) {
        int slot = page * PAGE_SLOTS;
        return takesMemory(slot) ? strides[slot >>> CHUNK_BITS] : 0;
    }

    /** A view of the page's records. */
    ByteString page(int page) {
        int slot = page * PAGE_SLOTS;
        return stride(page) == 0
                ? ByteString.EMPTY
                : UnsafeByteOperations.unsafeWrap(idBytes(slot), at(slot), stride(page) * PAGE_SLOTS);
    }

    /** Takes a page of an image, best the last first, which sizes its chunk. Throws {@link Malformed} if a record does not fit it. */
    void load(int page, ByteString records) {
        int stride = records.size() / PAGE_SLOTS;
        Malformed.unless(
                records.size() % PAGE_SLOTS == 0
                        && (stride == 0 || stride >= ObjectRecord.ID)
                        && stride <= MOST_RECORD_BYTES,
                "a page has a wrong size");
        for (int i = PAGE_SLOTS - 1; i >= 0 && stride > 0; i--) {
            if (records.byteAt(i * stride + ObjectRecord.STATE) != ObjectRecord.FREE) {
                int slot = page * PAGE_SLOTS + i;
                int length = records.byteAt(i * stride + ObjectRecord.ID_LENGTH);
                Malformed.unless(length >= 1 && ObjectRecord.ID + length <= stride, "an id is out of range");
                makeRoom(slot, (stride + 3) & ~3);
                records.substring(i * stride, i * stride + ObjectRecord.ID + length)
                        .copyTo(idBytes(slot), at(slot));
            }
        }
    }

    @Override
    public int idLength(int slot) {
        return chunk(slot)[at(slot) + ObjectRecord.ID_LENGTH];
    }

    @Override
    public byte[] idBytes(int slot) {
        return chunk(slot);
    }

    @Override
    public int idOffset(int slot) {
        return at(slot) + ObjectRecord.ID;
    }

    /** The array that holds the record of a slot that takes memory. */
    byte[] chunk(int slot) {
        return chunks[slot >>> CHUNK_BITS];
    }

    /** Where it starts there. */
    int at(int slot) {
        return (slot & (CHUNK_SLOTS - 1)) * strides[slot >>> CHUNK_BITS];
    }

    private int capacity(int chunk) {
        return chunk < capacities.length ? capacities[chunk] : 0;
    }

    private void makeRoom(int slot, int stride) {
        int chunk = slot >>> CHUNK_BITS;
        if (chunk >= chunks.length) {
            int before = chunks.length;
            chunks = Arrays.copyOf(chunks, chunk + 1);
            strides = Arrays.copyOf(strides, chunk + 1);
            capacities = Arrays.copyOf(capacities, chunk + 1);
            Arrays.fill(chunks, before, chunk + 1, blank);
        }
        int needed = (slot & (CHUNK_SLOTS - 1)) + 1;
        if (needed > capacities[chunk] || stride > strides[chunk]) {
            // It grows by half of the whole table, so all but the first few chunks get their size at once, and leave no
            // garbage.
            int slots = needed > capacities[chunk]
                    ? Math.min(CHUNK_SLOTS, wholePages(needed + slot / 2))
                    : capacities[chunk];
            resize(chunk, slots, Math.max(stride, strides[chunk]));
        }
    }

    private void resize(int chunk, int slots, int stride) {
        byte[] records = slots == 0 ? blank : new byte[slots * stride];
        for (int i = Math.min(slots, capacities[chunk]) - 1; i >= 0; i--) {
            System.arraycopy(chunks[chunk], i * strides[chunk], records, i * stride, strides[chunk]);
        }
        bytes += (long) slots * stride - (long) capacities[chunk] * strides[chunk];
        heldSlots += slots - capacities[chunk];
        chunks[chunk] = records;
        strides[chunk] = stride;
        capacities[chunk] = slots;
    }

    private static int wholePages(int slots) {
        return (slots + PAGE_SLOTS - 1) / PAGE_SLOTS * PAGE_SLOTS;
    }
}
