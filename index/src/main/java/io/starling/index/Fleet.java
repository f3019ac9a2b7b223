package io.starling.index;

import static io.starling.index.ObjectTable.LOGGED;
import static io.starling.index.ObjectTable.PRESENT;

import com.google.protobuf.ByteString;
import io.starling.model.Invariant;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** A region's objects: applies their reports to the table, the grids and the label lists, and logs what changed. */
final class Fleet {
    /** Reports wait for this many others, so that their cache misses overlap. */
    private static final int BATCH = 32;

    /** A region with fewer objects than this stays in the cache, and is spared the batch's memory. */
    private static final int BATCH_FROM_OBJECTS = 256;

    private static final int REGRIDS_PER_SETTLE = 4_000;

    final ObjectTable table = new ObjectTable();
    final Ids ids = new Ids();
    final Labels labels = new Labels();
    final ChangeLog log = new ChangeLog();
    final Grids grids;

    private final SlotsByKey slotsByKey = new SlotsByKey();
    private final Expiry expiry = new Expiry(table);
    private final IntConsumer dropper = this::drop;
    private int size;

    private ObjectState[] batch = {};
    private int[] batchLabels = {};
    private int[] batchSlots = {};
    private int batched;

    private boolean byHeading;

    /** The slots below this may still be in the grid that they had before {@code byHeading} changed. */
    private int regridBelow;

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    Fleet(Box box) {
        grids = new Grids(box, table, ids);
    }

    int size() {
        flush();
        return size;
    }

    void put(ObjectState report) {
        ByteString encoded = report.labels;
        int labelSet = encoded == null ? Labels.ABSENT : labels.intern(encoded);
        if (report.idLength > 0) {
            flush();
            apply(slotForId(report), report, labelSet);
        } else if (size < BATCH_FROM_OBJECTS) {
            apply(heldSlot(report.key), report, labelSet);
        } else {
            enqueue(report, labelSet);
        }
    }

    void remove(int key) {
        flush();
        int slot = slotsByKey.get(key);
        if (slot != SlotsByKey.NONE && table.is(slot, PRESENT)) {
            drop(slot);
        }
    }

    /** Brings the table and the grids to the snapshot. */
    void advance(long snapshot) {
        flush();
        expiry.forEachDue(snapshot, dropper);
        for (int end = Math.max(0, regridBelow - REGRIDS_PER_SETTLE); regridBelow > end; ) {
            int slot = --regridBelow;
            if (table.is(slot, PRESENT)) {
                grids.move(slot, table.place(slot), grid(slot));
            }
        }
    }

    /** Lets go of the old states, once the queries have seen them. */
    void forgetChanges() {
        for (int change = 0; change < log.size(); change++) {
            int slot = log.slot(change);
            table.lower(slot, LOGGED);
            if (!table.is(slot, PRESENT)) {
                slotsByKey.remove(table.key(slot), slot);
                table.free(slot);
            }
        }
        log.clear();
        labels.sweep();
    }

    /** Divides the speed classes by heading while look-ahead searches are frequent enough to repay the extra grids. */
    void adaptTo(int lookAheadQueries, int queries) {
        boolean wanted = lookAheadQueries >= (byHeading ? 1 : 2) * (8 + queries / 64);
        if (wanted != byHeading) {
            byHeading = wanted;
            regridBelow = table.slots();
        }
    }

    /** Returns the number of the object's label set, or {@link Labels#ABSENT}. */
    int labelsOf(int slot) {
        return table.is(slot, PRESENT) ? table.labels(slot) : Labels.ABSENT;
    }

    private void enqueue(ObjectState report, int labelSet) {
        if (batch.length == 0) {
            batch = new ObjectState[BATCH];
            Arrays.setAll(batch, i -> new ObjectState());
            batchLabels = new int[BATCH];
            batchSlots = new int[BATCH];
        }
        ObjectState copy = batch[batched];
        copy.key = report.key;
        copy.lonE7 = report.lonE7;
        copy.latE7 = report.latE7;
        copy.speedMicros = report.speedMicros;
        copy.headingE7 = report.headingE7;
        copy.epoch = report.epoch;
        copy.seq = report.seq;
        copy.reported = report.reported;
        copy.expires = report.expires;
        batchLabels[batched] = labelSet;
        if (++batched == BATCH) {
            flush();
        }
    }

    /** Each pass fetches what the next one needs, for the whole batch at once. */
    private void flush() {
        int count = batched;
        if (count == 0) {
            return;
        }
        batched = 0;
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += slotsByKey.touch(batch[i].key);
        }
        for (int i = 0; i < count; i++) {
            batchSlots[i] = slotsByKey.get(batch[i].key);
        }
        for (int i = 0; i < count; i++) {
            sum += table.touch(Math.max(0, batchSlots[i]));
        }
        for (int i = 0; i < count; i++) {
            sum += grids.touch(checkHeld(batch[i].key, batchSlots[i]));
        }
        touched = sum;
        for (int i = 0; i < count; i++) {
            apply(batchSlots[i], batch[i], batchLabels[i]);
        }
    }

    private int heldSlot(int key) {
        return checkHeld(key, slotsByKey.get(key));
    }

    private int checkHeld(int key, int slot) {
        if (slot == SlotsByKey.NONE || !table.is(slot, PRESENT)) {
            Invariant.check(false, "Object %d came without its id, but %s does not hold it", key, grids.box);
        }
        return slot;
    }

    private int slotForId(ObjectState report) {
        int slot = slotsByKey.get(report.key);
        if (slot != SlotsByKey.NONE) {
            if (ids.compare(slot, report.idBytes, report.idOffset, report.idLength) == 0) {
                return slot;
            }
            remove(report.key); // The key has passed to another object.
        }
        slot = table.allocate(report.key);
        ids.set(slot, report.idBytes, report.idOffset, report.idLength);
        slotsByKey.put(report.key, slot);
        return slot;
    }

    /** The label set is {@link Labels#ABSENT} if it has not changed. */
    private void apply(int slot, ObjectState report, int labelSet) {
        int oldLabels = labelsOf(slot);
        boolean isNew = oldLabels == Labels.ABSENT;
        if (!grids.box.contains(report.lonE7, report.latE7) || (isNew && labelSet == Labels.ABSENT)) {
            Invariant.check(
                    false,
                    "Object %d at %d, %d is outside %s, or is new and has no labels",
                    report.key,
                    report.lonE7,
                    report.latE7,
                    grids.box);
        }
        logOnce(slot);
        if (labelSet != Labels.ABSENT && labelSet != oldLabels) {
            if (!isNew) {
                labels.leave(oldLabels, slot);
            }
            labels.join(labelSet, slot);
            table.setLabels(slot, labelSet);
        }
        if (isNew || report.expires < table.expires(slot)) {
            expiry.schedule(slot, report.expires);
        }
        long oldPlace = table.place(slot);
        table.setReport(slot, report, speedClass(slot, report, isNew));
        if (isNew) {
            size++;
            grids.add(slot, grid(slot));
        } else {
            grids.move(slot, oldPlace, grid(slot));
        }
    }

    private int speedClass(int slot, ObjectState report, boolean isNew) {
        if (report.speedMicros != ObjectState.NO_SPEED) {
            return SpeedClasses.ofReported(report);
        }
        if (isNew) {
            return SpeedClasses.STILL;
        }
        long elapsedMicros = report.reported - table.reported(slot);
        return elapsedMicros > 0
                ? SpeedClasses.ofTravel(table.place(slot), report, elapsedMicros)
                : table.speedClass(slot);
    }

    private int grid(int slot) {
        return SpeedClasses.grid(table.speedClass(slot), table.motion(slot), byHeading);
    }

    private void drop(int slot) {
        logOnce(slot);
        grids.remove(slot);
        labels.leave(table.labels(slot), slot);
        table.lower(slot, PRESENT);
        size--;
    }

    private void logOnce(int slot) {
        if (!table.is(slot, LOGGED)) {
            table.raise(slot, LOGGED);
            log.add(slot, labelsOf(slot), table.place(slot), table.motion(slot));
        }
    }
}
