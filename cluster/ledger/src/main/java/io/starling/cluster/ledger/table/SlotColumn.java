package io.starling.cluster.ledger.table;

import static io.starling.cluster.ledger.table.Pages.PAGE_SLOTS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/** A number for each slot, kept apart from the records. A page whose numbers are all 0 takes no memory. */
final class SlotColumn {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int PAGE_BYTES = PAGE_SLOTS * Long.BYTES;
    private static final byte[] ZEROS = new byte[PAGE_BYTES];

    private byte[][] pages = {};
    private int heldPages;

    /** The pages that no frozen copy shares, and that may therefore change in place. */
    private final BitSet own = new BitSet();

    long get(int slot) {
        return (long) LONG.get(page(slot / PAGE_SLOTS), slot % PAGE_SLOTS * Long.BYTES);
    }

    void set(int slot, long value) {
        // Any other value is stored unread, so that a report does not wait for this memory.
        if (value == 0 && get(slot) == 0) {
            return;
        }
        int number = slot / PAGE_SLOTS;
        if (!own.get(number)) {
            put(number, page(number).clone());
        }
        LONG.set(pages[number], slot % PAGE_SLOTS * Long.BYTES, value);
        if (value == 0 && Arrays.equals(pages[number], ZEROS)) {
            pages[number] = null;
            own.clear(number);
            heldPages--;
        }
    }

    long bytes() {
        return (long) heldPages * PAGE_BYTES;
    }

    /** The column as it is now. The two share each page until it next changes. */
    SlotColumn frozen() {
        var copy = new SlotColumn();
        copy.pages = pages.clone();
        own.clear();
        return copy;
    }

    private boolean isHeld(int number) {
        return number < pages.length && pages[number] != null;
    }

    private byte[] page(int number) {
        return isHeld(number) ? pages[number] : ZEROS;
    }

    private void put(int number, byte[] page) {
        heldPages += isHeld(number) ? 0 : 1;
        if (number >= pages.length) {
            pages = Arrays.copyOf(pages, 2 * number + 1);
        }
        pages[number] = page;
        own.set(number);
    }
}
