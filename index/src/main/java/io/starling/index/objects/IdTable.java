package io.starling.index.objects;

import io.starling.index.store.Hashes;
import io.starling.index.store.Prefetch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The objects' ids by slot. Each page spaces its ids by the longest of them, so reading one is a single fetch. */
public final class IdTable {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int PAGE_BITS = 10;
    private static final int PAGE_SLOTS = 1 << PAGE_BITS;

    /** An id is a length byte and then its bytes. */
    private byte[][] pages = {};

    private int[] strides = {};

    /** Slots are first used in rising order. */
    void set(int slot, byte[] source, int offset, int length) {
        int page = slot >>> PAGE_BITS;
        if (page == pages.length) {
            pages = Arrays.copyOf(pages, page + 1);
            strides = Arrays.copyOf(strides, page + 1);
            pages[page] = new byte[Long.BYTES];
            strides[page] = 1;
        }
        if (length >= strides[page] || start(slot) >= pages[page].length - Long.BYTES) {
            widen(page, slot & (PAGE_SLOTS - 1), Math.max(strides[page], length + 1));
        }
        pages[page][start(slot)] = (byte) length;
        System.arraycopy(source, offset, pages[page], start(slot) + 1, length);
    }

    private int length(int slot) {
        return pages[slot >>> PAGE_BITS][start(slot)];
    }

    /** Brings ids into the cache. */
    public void fetch(int[] slots, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            byte[] page = pages[slots[i] >>> PAGE_BITS];
            int stride = strides[slots[i] >>> PAGE_BITS];
            int start = (slots[i] & (PAGE_SLOTS - 1)) * stride;
            sum += page[start] + page[start + stride - 1];
        }
        Prefetch.keep(sum);
    }

    /** Writes the length byte and the id, and returns where they end. It may write on as far as the longest id would. */
    public int write(int slot, byte[] target, int offset) {
        // Copying the same length each time spares a branch. The library's copy reads on, into lines that are cold.
        byte[] page = pages[slot >>> PAGE_BITS];
        int start = start(slot);
        for (int at = 0, end = (strides[slot >>> PAGE_BITS] + Long.BYTES - 1) & -Long.BYTES;
                at != end;
                at += Long.BYTES) {
            LONGS.set(target, offset + at, (long) LONGS.get(page, start + at));
        }
        return offset + 1 + length(slot);
    }

    public int hash(int slot) {
        return Hashes.of(pages[slot >>> PAGE_BITS], start(slot) + 1, length(slot));
    }

    /** Orders by unsigned bytes. */
    public int compare(int slot, int other) {
        return compare(slot, pages[other >>> PAGE_BITS], start(other) + 1, length(other));
    }

    public int compare(int slot, byte[] id, int offset, int length) {
        int from = start(slot) + 1;
        return Arrays.compareUnsigned(
                pages[slot >>> PAGE_BITS], from, from + length(slot), id, offset, offset + length);
    }

    private int start(int slot) {
        return (slot & (PAGE_SLOTS - 1)) * strides[slot >>> PAGE_BITS];
    }

    private void widen(int page, int slotInPage, int stride) {
        int oldStride = strides[page];
        int oldSlots = (pages[page].length - Long.BYTES) / oldStride;
        int slots = page > 0 ? PAGE_SLOTS : Math.min(PAGE_SLOTS, Math.max(oldSlots, 2 * slotInPage + 2));
        byte[] widened = new byte[slots * stride + Long.BYTES];
        for (int i = 0; i < oldSlots; i++) {
            System.arraycopy(pages[page], i * oldStride, widened, i * stride, oldStride);
        }
        pages[page] = widened;
        strides[page] = stride;
    }
}
