package io.starling.cluster.ledger.table;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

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
    private int firstSlot;

    KeptRecords(Pages pages, int slots) {
        this.pages = pages;
        this.slots = slots;
    }

    void keep(int slot) {
        if (slot < firstSlot || slot >= slots || changed.get(slot)) {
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

    /** Nobody will ask for the slots before this one again. */
    void forgetBefore(int slot) {
        firstSlot = slot;
    }

    long bytes() {
        return (long) blocks.size() * BLOCK_BYTES;
    }

    ObjectRecord record(int slot) {
        int place = changed.get(slot) ? places.get(slot) : NONE;
        return place == NONE
                ? pages.recordOrBlank(slot)
                : new ObjectRecord(blocks.get(place / BLOCK_BYTES), place % BLOCK_BYTES);
    }
}
