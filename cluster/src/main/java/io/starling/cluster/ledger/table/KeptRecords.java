package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * A table's records as they were at one moment. Each is copied just before it first changes, so that taking an image
 * costs nothing, and holding one costs a copy of what changes meanwhile.
 */
final class KeptRecords {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int NONE = -1;

    private final Pages pages;
    private final int slots;

    /** For each slot that has changed, where its copy lies in the blocks. */
    private final Int2IntOpenHashMap places = new Int2IntOpenHashMap();

    private final BitSet changed = new BitSet();
    private final List<byte[]> blocks = new ArrayList<>();
    private int blockEnd = BLOCK_BYTES;

    KeptRecords(Pages pages, int slots) {
        this.pages = pages;
        this.slots = slots;
        places.defaultReturnValue(NONE);
    }

    void keep(int slot) {
        if (slot >= slots || changed.get(slot)) {
            return;
        }
        ObjectRecord record = pages.recordOrBlank(slot);
        if (blockEnd + record.size() > BLOCK_BYTES) {
            blocks.add(new byte[BLOCK_BYTES]);
            blockEnd = 0;
        }
        record.copyTo(blocks.get(blocks.size() - 1), blockEnd);
        places.put(slot, (blocks.size() - 1) * BLOCK_BYTES + blockEnd);
        blockEnd += record.size();
        changed.set(slot);
    }

    long bytes() {
        return (long) blocks.size() * BLOCK_BYTES;
    }

    ObjectRecord record(int slot) {
        int place = places.get(slot);
        return place == NONE
                ? pages.recordOrBlank(slot)
                : new ObjectRecord(blocks.get(place / BLOCK_BYTES), place % BLOCK_BYTES);
    }

    /** A view of the table itself, or of {@code scratch} if the page has changed. It is valid until either next does. */
    ByteString page(int page, Supplier<byte[]> scratch) {
        int first = page * Pages.PAGE_SLOTS;
        int end = Math.min(slots, first + Pages.PAGE_SLOTS);
        int stride = pages.stride(page);
        int longest = stride;
        boolean same = end == first + Pages.PAGE_SLOTS;
        for (int slot = changed.nextSetBit(first); slot >= 0 && slot < end; slot = changed.nextSetBit(slot + 1)) {
            longest = Math.max(longest, record(slot).size());
            same = false;
        }
        if (same) {
            return pages.page(page);
        }
        byte[] records = scratch.get();
        if (longest == stride) {
            pages.page(page).copyTo(records, 0);
        }
        for (int slot = first; slot < end && longest > 0; slot++) {
            if (longest != stride || changed.get(slot)) {
                Arrays.fill(records, (slot - first) * longest, (slot - first + 1) * longest, (byte) 0);
                record(slot).copyTo(records, (slot - first) * longest);
            }
        }
        Arrays.fill(records, (end - first) * longest, Pages.PAGE_SLOTS * longest, (byte) 0);
        return UnsafeByteOperations.unsafeWrap(records, 0, Pages.PAGE_SLOTS * longest);
    }
}
