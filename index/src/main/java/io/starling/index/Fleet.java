package io.starling.index;

import static io.starling.index.ObjectTable.LOGGED;
import static io.starling.index.ObjectTable.PRESENT;

import com.google.protobuf.ByteString;
import io.starling.model.Invariant;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.function.IntConsumer;

/** A region's objects: applies their reports to the table, the grids and the label lists, and logs what changed. */
final class Fleet {
    private static final int BATCH = 256;

    /** A region with fewer objects than this stays in the cache, and is spared the batch's memory. */
    private static final int BATCH_FROM_OBJECTS = 256;

    final ObjectTable table = new ObjectTable();
    final Ids ids = new Ids();
    final Labels labels = new Labels();
    final ChangeLog log = new ChangeLog();
    final GridChoice gridChoice = new GridChoice(table, labels);
    final Grids grids;

    private final SlotsByKey slotsByKey = new SlotsByKey();
    private final Expiry expiry = new Expiry(table);
    private final IntConsumer dropper = this::drop;
    private final Inflow inflow = new Inflow();
    private final int[] likelySlots = new int[BATCH];
    private int size;

    /** Keeps the compiler from dropping reads whose only purpose is to fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    Fleet(Box box) {
        grids = new Grids(box, table, ids, gridChoice);
    }

    int size() {
        flush();
        return size;
    }

    void put(ObjectState report) {
        ByteString encoded = report.labels;
        inflow.addReport(report, encoded == null ? Labels.ABSENT : labels.intern(encoded));
        flushIfFull();
    }

    void remove(int key) {
        inflow.addRemoval(key);
        flushIfFull();
    }

    /** Brings the table and the grids to the snapshot. */
    void advance(long snapshot, int queries) {
        flush();
        expiry.forEachDue(snapshot, dropper);
        gridChoice.adapt(snapshot, queries, grids);
        grids.flush();
    }

    /** Lets go of the old states, once the queries have seen them. */
    void forgetChanges() {
        flush();
        grids.flush();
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

    /** Returns the number of the object's label set, or {@link Labels#ABSENT}. */
    int labelsOf(int slot) {
        return table.is(slot, PRESENT) ? table.labels(slot) : Labels.ABSENT;
    }

    private void flushIfFull() {
        if (inflow.size() == BATCH || size < BATCH_FROM_OBJECTS) {
            flush();
        }
    }

    /** Each pass fetches what the next one needs, for the whole batch at once. */
    private void flush() {
        int count = inflow.size();
        if (count == 0) {
            return;
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += slotsByKey.touch(inflow.report(i).key);
        }
        for (int i = 0; i < count; i++) {
            likelySlots[i] = slotsByKey.get(inflow.report(i).key);
        }
        for (int i = 0; i < count && size > 0; i++) {
            sum += table.touch(Math.max(0, likelySlots[i]));
        }
        touched = sum;
        for (int i = 0; i < count; i++) {
            ObjectState report = inflow.report(i);
            if (inflow.labelSet(i) == Inflow.REMOVED) {
                dropIfHeld(slotsByKey.get(report.key));
            } else {
                int slot = report.idLength > 0 ? slotForId(report) : heldSlot(report.key, likelySlots[i]);
                apply(slot, report, inflow.labelSet(i));
            }
        }
        inflow.clear();
    }

    /** The likely slot is the one that the key had before the batch. */
    private int heldSlot(int key, int likelySlot) {
        if (isHeld(likelySlot)) {
            return likelySlot;
        }
        int slot = slotsByKey.get(key);
        Invariant.check(isHeld(slot), "Object %d came without its id, but %s does not hold it", key, grids.box);
        return slot;
    }

    private boolean isHeld(int slot) {
        return slot != SlotsByKey.NONE && table.is(slot, PRESENT);
    }

    private void dropIfHeld(int slot) {
        if (isHeld(slot)) {
            drop(slot);
        }
    }

    private int slotForId(ObjectState report) {
        int slot = slotsByKey.get(report.key);
        if (slot != SlotsByKey.NONE) {
            if (ids.compare(slot, report.idBytes, report.idOffset, report.idLength) == 0) {
                return slot;
            }
            dropIfHeld(slot); // The key has passed to another object.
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
        boolean newLabels = labelSet != Labels.ABSENT && labelSet != oldLabels;
        if (newLabels) {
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
        table.setReport(slot, report, SpeedClasses.of(report));
        size += isNew ? 1 : 0;
        if (newLabels) {
            grids.refile(slot);
        } else {
            grids.follow(slot, oldPlace);
        }
    }

    private void drop(int slot) {
        logOnce(slot);
        labels.leave(table.labels(slot), slot);
        table.lower(slot, PRESENT);
        grids.refile(slot);
        size--;
    }

    private void logOnce(int slot) {
        if (!table.is(slot, LOGGED)) {
            table.raise(slot, LOGGED);
            log.add(slot, labelsOf(slot), table.place(slot), table.motion(slot));
        }
    }
}
