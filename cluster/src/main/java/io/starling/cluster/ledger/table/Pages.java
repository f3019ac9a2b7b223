package io.starling.cluster.ledger.table;

import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.ledger.rows.Malformed;
import io.starling.cluster.wire.ImagePage;
import io.starling.model.Limits;
import java.util.Arrays;

/**
 * One {@link ObjectRecord} for each slot, in small pages so that growth copies little. A page spaces its records by its
 * longest id, so that a record and its id are one fetch from memory.
 */
final class Pages implements IdIndex.Names {
    static final int PAGE_SLOTS = 256;

    private static final int MOST_RECORD_BYTES = ObjectRecord.ID + Limits.ID_BYTES;
    private static final int PAGE_BITS = 8;

    /** Stands for a page of free slots, all at its start. Nothing writes to it. */
    private final byte[] blank = new byte[MOST_RECORD_BYTES];

    private byte[][] pages = {};

    /** Apart from the pages, so that a record's fetch need not wait for its page's length. */
    private int[] strides = {};

    private long bytes;
    private long heldPages;

    int pageCount() {
        return pages.length;
    }

    long bytes() {
        return bytes;
    }

    /** The slots that take memory, free or not. */
    long heldSlots() {
        return heldPages * PAGE_SLOTS;
    }

    ObjectRecord record(int slot) {
        return new ObjectRecord(idBytes(slot), at(slot));
    }

    /** Reads from each cache line of these slots' records, which are in use. */
    int touch(int[] slots, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            byte[] page = idBytes(slots[i]);
            int stride = strides[slots[i] >>> PAGE_BITS];
            int at = (slots[i] & (PAGE_SLOTS - 1)) * stride;
            sum += page[at] + page[at + ObjectRecord.ID] + page[at + stride - 1];
        }
        return sum;
    }

    /** Takes a free slot, or the first that was never used. */
    void occupy(int slot, byte[] id, int offset, int length) {
        int page = slot >>> PAGE_BITS;
        if (page == pages.length) {
            addPage();
        }
        if (strides[page] < ObjectRecord.ID + length) {
            widen(page, (ObjectRecord.ID + length + 3) & ~3);
        }
        record(slot).occupy(id, offset, length);
    }

    void free(int slot) {
        Arrays.fill(idBytes(slot), at(slot), idOffset(slot) + idLength(slot), (byte) 0);
    }

    /** Lets go of a page whose slots are all free. */
    void release(int page) {
        set(page, blank);
    }

    /** Makes a copy, in the arrays of {@code spare} as far as they fit. */
    Pages copy(Pages spare) {
        Pages copy = new Pages();
        copy.pages = new byte[pages.length][];
        copy.strides = strides.clone();
        for (int page = 0; page < pages.length; page++) {
            int length = pages[page].length;
            boolean fits = page < spare.pages.length && spare.pages[page].length == length;
            copy.pages[page] = fits ? spare.pages[page] : new byte[length];
            System.arraycopy(pages[page], 0, copy.pages[page], 0, length);
        }
        return copy;
    }

    ImagePage image(int page) {
        return ImagePage.newBuilder()
                .setRecords(UnsafeByteOperations.unsafeWrap(pages[page], 0, strides[page] * PAGE_SLOTS))
                .build();
    }

    /** Adds the next page of an image. */
    void load(ImagePage image) {
        int page = pages.length;
        addPage();
        int size = image.getRecords().size();
        if (size > 0) {
            Malformed.unless(
                    size % PAGE_SLOTS == 0
                            && size / PAGE_SLOTS >= ObjectRecord.ID
                            && size / PAGE_SLOTS <= MOST_RECORD_BYTES,
                    "a page has a wrong size");
            set(page, image.getRecords().toByteArray());
        }
    }

    /** Whether the slot's id has a length that its page has room for. */
    boolean isSound(int slot) {
        return idLength(slot) >= 1 && ObjectRecord.ID + idLength(slot) <= strides[slot >>> PAGE_BITS];
    }

    @Override
    public int idLength(int slot) {
        return record(slot).idLength();
    }

    @Override
    public byte[] idBytes(int slot) {
        return pages[slot >>> PAGE_BITS];
    }

    @Override
    public int idOffset(int slot) {
        return at(slot) + ObjectRecord.ID;
    }

    private int at(int slot) {
        return (slot & (PAGE_SLOTS - 1)) * strides[slot >>> PAGE_BITS];
    }

    private void addPage() {
        pages = Arrays.copyOf(pages, pages.length + 1);
        strides = Arrays.copyOf(strides, pages.length);
        pages[pages.length - 1] = blank;
    }

    private void widen(int page, int stride) {
        byte[] wider = new byte[stride * PAGE_SLOTS];
        for (int i = 0; i < PAGE_SLOTS; i++) {
            System.arraycopy(pages[page], i * strides[page], wider, i * stride, strides[page]);
        }
        set(page, wider);
    }

    private void set(int page, byte[] records) {
        int stride = records.length / PAGE_SLOTS;
        bytes += (long) (stride - strides[page]) * PAGE_SLOTS;
        heldPages += Integer.signum(stride) - Integer.signum(strides[page]);
        pages[page] = records;
        strides[page] = stride;
    }
}
