package io.starling.index.objects;

import io.starling.index.labels.LabelTable;
import io.starling.index.store.Numbers;
import io.starling.index.store.Packed;
import io.starling.index.store.Prefetch;
import io.starling.model.Invariant;
import java.util.Arrays;

/** One record of 56 bytes for each object, found by its slot. It grows without ever copying more than one page. */
public final class ObjectTable {
    // A search reads the first three words, which mostly share a cache line.
    static final int PLACE = 0;
    static final int KEY_AND_LABELS = 1;
    static final int MOTION = 2;
    static final int EXPIRES = 3;
    static final int EPOCH = 4;
    static final int SEQ = 5;
    static final int REPORTED = 6;
    static final int WORDS = 7;

    private static final int MOST_SLOTS = 1 << 26;
    private static final int PAGE_BITS = 11;
    private static final int PAGE_SLOTS = 1 << PAGE_BITS;

    private final Numbers slots = new Numbers();
    private long[][] pages = {{0, Packed.of(0, LabelTable.ABSENT), 0, 0, 0, 0, 0}};

    /** Every slot in use is below this. */
    public int slots() {
        return slots.limit();
    }

    /** Brings whole records into the cache. */
    public void fetch(int[] slots, int count) {
        long[][] all = pages;
        long sum = 0;
        for (int i = 0; i < count; i++) {
            long[] page = all[slots[i] >>> PAGE_BITS];
            sum += page[start(slots[i]) + PLACE] + page[start(slots[i]) + REPORTED];
        }
        Prefetch.keep(sum);
    }

    /** With them come their labels and motions. */
    public void fetchPlaces(int[] slots, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += place(slots[i]) + motion(slots[i]);
        }
        Prefetch.keep(sum);
    }

    public void fetchMotions(int[] slots, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += motion(slots[i]);
        }
        Prefetch.keep(sum);
    }

    /** Copies the places of some objects. That brings their labels and motions into the cache too, as a rule. */
    public void places(int[] slots, int from, int count, long[] into) {
        long[][] all = pages;
        for (int i = 0; i < count; i++) {
            into[i] = all[slots[from + i] >>> PAGE_BITS][start(slots[from + i]) + PLACE];
        }
    }

    /** An object that was dropped keeps its slot, key and id for as long as {@link ObjectHistory} remembers it. */
    public boolean isPresent(int slot) {
        return labels(slot) != LabelTable.ABSENT;
    }

    public long place(int slot) {
        return get(slot, PLACE);
    }

    public long motion(int slot) {
        return get(slot, MOTION);
    }

    public int key(int slot) {
        return Packed.high(get(slot, KEY_AND_LABELS));
    }

    /** Returns the number of its label set, or {@link LabelTable#ABSENT}. */
    public int labels(int slot) {
        return Packed.low(get(slot, KEY_AND_LABELS));
    }

    public long epoch(int slot) {
        return get(slot, EPOCH);
    }

    public long seq(int slot) {
        return get(slot, SEQ);
    }

    public long reported(int slot) {
        return get(slot, REPORTED);
    }

    long expires(int slot) {
        return get(slot, EXPIRES);
    }

    /** Returns the slot of a new object that is not yet present. */
    int allocate(int key) {
        int slot = slots.take();
        if (slot >= MOST_SLOTS) {
            Invariant.check(false, "A region holds %d objects, which is its limit. Add nodes.", slot);
        }
        if (slot >>> PAGE_BITS == pages.length) {
            pages = Arrays.copyOf(pages, pages.length + 1);
            pages[pages.length - 1] = new long[PAGE_SLOTS * WORDS];
        } else if (start(slot) == page(slot).length) {
            pages[0] = Arrays.copyOf(pages[0], 2 * pages[0].length);
        }
        page(slot)[start(slot) + KEY_AND_LABELS] = Packed.of(key, LabelTable.ABSENT);
        return slot;
    }

    void free(int slot) {
        slots.giveBack(slot);
    }

    /** Copies all but the key and the labels from words that are laid out like a record. */
    void setReport(int slot, long[] words, int from) {
        long[] page = page(slot);
        int at = start(slot);
        page[at + PLACE] = words[from + PLACE];
        page[at + MOTION] = words[from + MOTION];
        page[at + EXPIRES] = words[from + EXPIRES];
        page[at + EPOCH] = words[from + EPOCH];
        page[at + SEQ] = words[from + SEQ];
        page[at + REPORTED] = words[from + REPORTED];
    }

    void setLabels(int slot, int labels) {
        page(slot)[start(slot) + KEY_AND_LABELS] = Packed.of(key(slot), labels);
    }

    /** Notes where in the history an absent object was last dropped. It has no use for its expiry. */
    void setDroppedAt(int slot, long position) {
        page(slot)[start(slot) + EXPIRES] = position;
    }

    boolean wasDroppedAt(int slot, long position) {
        return !isPresent(slot) && expires(slot) == position;
    }

    private long get(int slot, int field) {
        return page(slot)[start(slot) + field];
    }

    private long[] page(int slot) {
        return pages[slot >>> PAGE_BITS];
    }

    private static int start(int slot) {
        return (slot & (PAGE_SLOTS - 1)) * WORDS;
    }
}
