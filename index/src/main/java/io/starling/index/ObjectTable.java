package io.starling.index;

import io.starling.model.Invariant;
import io.starling.model.ObjectState;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** One 64-byte record for each object, found by its slot. */
final class ObjectTable {
    static final int SLOT_BITS = 26;

    /** The object exists. A dropped one keeps its slot, key and id until its leaving has been reported. */
    static final int PRESENT = 1;

    /** The change log has the object's state at the last settle. */
    static final int LOGGED = 2;

    /** Some query may want to hear of a report that changes neither place nor labels. */
    static final int HELD = 4;

    /** It is waiting to be put in the right cell. */
    static final int ASTRAY = 8;

    /** In place of a grid: the object is in no cell. */
    static final int NO_GRID = -1;

    private static final int PLACE = 0;
    private static final int MOTION = 1;
    private static final int KEY_AND_LABELS = 2;
    private static final int STATE = 3;
    private static final int EXPIRES = 4;
    private static final int EPOCH = 5;
    private static final int SEQ = 6;
    private static final int REPORTED = 7;
    private static final int LONGS = 8;

    // STATE is four bytes (flags and speed class, holding slices, grid, cell size) and then the entry in the cell.
    private static final int CLASS_AT = 4;
    private static final int CLASS_MASK = 0xF;
    private static final int SLICES_AT = 8;
    private static final int SLICE_BITS = 8;
    private static final int GRID_AT = 16;
    private static final int CELL_BITS_AT = 24;

    private final LongPages records = new LongPages();
    private final IntArrayList freeSlots = new IntArrayList();
    private int slots;

    /** Returns the slot of a new object that is not yet present. */
    int allocate(int key) {
        int slot = freeSlots.isEmpty() ? slots++ : freeSlots.popInt();
        if (slot >= 1 << SLOT_BITS) {
            Invariant.check(false, "A region holds %d objects, which is its limit. Add nodes.", slot);
        }
        records.ensure(slots * LONGS);
        set(slot, KEY_AND_LABELS, Packed.of(key, 0));
        set(slot, STATE, 0);
        return slot;
    }

    void free(int slot) {
        freeSlots.add(slot);
    }

    /** Every slot in use is below this. */
    int slots() {
        return slots;
    }

    /** Reads both ends of the record, to bring it into the cache. */
    long touch(int slot) {
        return get(slot, PLACE) + get(slot, REPORTED);
    }

    void setReport(int slot, ObjectState report, int speedClass) {
        long[] page = records.page(slot * LONGS);
        int at = LongPages.offset(slot * LONGS);
        page[at + PLACE] = Packed.of(report.lonE7, report.latE7);
        page[at + MOTION] = Motion.of(report);
        page[at + STATE] =
                (page[at + STATE] & ~((long) CLASS_MASK << CLASS_AT)) | (long) speedClass << CLASS_AT | PRESENT;
        page[at + EXPIRES] = report.expires;
        page[at + EPOCH] = report.epoch;
        page[at + SEQ] = report.seq;
        page[at + REPORTED] = report.reported;
    }

    void setLabels(int slot, int labels) {
        set(slot, KEY_AND_LABELS, Packed.of(key(slot), labels));
    }

    void setCell(int slot, int grid, int cellBits, int entry) {
        set(
                slot,
                STATE,
                Packed.of(entry, cellBits << CELL_BITS_AT | (grid + 1) << GRID_AT | (int) (get(slot, STATE) & 0xFFFF)));
    }

    boolean is(int slot, int flag) {
        return (get(slot, STATE) & flag) != 0;
    }

    void raise(int slot, int flag) {
        set(slot, STATE, get(slot, STATE) | flag);
    }

    void lower(int slot, int flag) {
        set(slot, STATE, get(slot, STATE) & ~(long) flag);
    }

    /** Returns the flags that say that a nearest query with this look-ahead has an object as a candidate. */
    static int heldAhead(double aheadSeconds) {
        return aheadSeconds > 0 ? HELD | 1 << (SLICES_AT + QueryLayer.slice(aheadSeconds) % SLICE_BITS) : HELD;
    }

    /** Lowers {@link #HELD}, and returns a bit for at least each slice whose nearest queries held the object. */
    int release(int slot) {
        int slices = stateByte(slot, SLICES_AT);
        lower(slot, HELD | 0xFF << SLICES_AT);
        return slices | slices << SLICE_BITS;
    }

    long place(int slot) {
        return get(slot, PLACE);
    }

    long motion(int slot) {
        return get(slot, MOTION);
    }

    int key(int slot) {
        return Packed.high(get(slot, KEY_AND_LABELS));
    }

    int labels(int slot) {
        return Packed.low(get(slot, KEY_AND_LABELS));
    }

    int speedClass(int slot) {
        return stateByte(slot, CLASS_AT) & CLASS_MASK;
    }

    int grid(int slot) {
        return stateByte(slot, GRID_AT) - 1;
    }

    /** The object's cell is 2 to this power wide and high. */
    int cellBits(int slot) {
        return stateByte(slot, CELL_BITS_AT);
    }

    int entry(int slot) {
        return Packed.high(get(slot, STATE));
    }

    long expires(int slot) {
        return get(slot, EXPIRES);
    }

    long epoch(int slot) {
        return get(slot, EPOCH);
    }

    long seq(int slot) {
        return get(slot, SEQ);
    }

    long reported(int slot) {
        return get(slot, REPORTED);
    }

    private int stateByte(int slot, int at) {
        return (int) (get(slot, STATE) >>> at) & 0xFF;
    }

    private long get(int slot, int field) {
        return records.page(slot * LONGS)[LongPages.offset(slot * LONGS) + field];
    }

    private void set(int slot, int field, long value) {
        records.page(slot * LONGS)[LongPages.offset(slot * LONGS) + field] = value;
    }
}
