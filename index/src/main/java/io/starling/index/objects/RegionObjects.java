package io.starling.index.objects;

import io.starling.index.labels.FieldRecords;
import io.starling.index.labels.LabelFetcher;
import io.starling.index.labels.LabelTable;
import io.starling.index.store.IntsByKey;
import io.starling.index.store.Packed;
import io.starling.model.Invariant;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** A region's objects: applies their reports to the table, and remembers what they were before. */
public final class RegionObjects {
    private static final int BATCH = 256;
    private static final int BATCH_LABEL_BYTES = 8 << 10;

    /** A region with fewer objects than this stays in the cache, and is spared the batch's memory. */
    private static final int BATCH_FROM_OBJECTS = 256;

    /** A burst shortens the history, to this many entries for each object and a few more. */
    private static final int ENTRIES_PER_OBJECT = 4;

    private static final int SPARE_ENTRIES = 1 << 14;

    public final Box box;
    public final ObjectTable table = new ObjectTable();
    public final IdTable ids = new IdTable();
    public final LabelTable labels = new LabelTable();
    public final TagLists tagLists = new TagLists(table, labels);

    /** The changes since the last settle, while they are {@link #logChanges logged}. */
    public final ChangeLog log = new ChangeLog(table);

    private final LabelFetcher labelFetcher = new LabelFetcher(labels);
    private final IntsByKey slotsByKey = new IntsByKey();
    private final Expiry expiry = new Expiry(table);
    private final IntConsumer dropper = this::drop;
    private final PendingReports pending = new PendingReports();
    private final PendingFields pendingFields = new PendingFields(labels);
    private final ObjectHistory history = new ObjectHistory();
    private final IntArrayList batch = new IntArrayList(0);
    private int[] likelySlots = {};

    private final Retired retired = new Retired(table, labels, this::free);

    /** What the log alone needed of those, when all others were last freed. */
    private long loggedBytes;

    /** The slots of dropped objects that the history still needs, and whose keys have passed to others. */
    private final IntOpenHashSet keyless = new IntOpenHashSet(0);

    private boolean logging;
    private boolean settled;
    private int size;

    public RegionObjects(Box box) {
        this.box = box;
    }

    public int size() {
        flush();
        return size;
    }

    public void put(ObjectState report) {
        if (!box.contains(report.lonE7, report.latE7)) {
            Invariant.check(false, "Object %d at %d, %d is outside %s", report.key, report.lonE7, report.latE7, box);
        }
        if (report.fields.count() > 0) {
            pendingFields.add(pending.size(), report.fields);
        }
        pending.addReport(report);
        flushIfFull();
    }

    public void remove(int key) {
        pending.addRemoval(key);
        flushIfFull();
    }

    public void removeIf(IntPredicate key) {
        flush();
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.isPresent(slot) && key.test(table.key(slot))) {
                drop(slot);
            }
        }
    }

    /** Brings the table to the snapshot. */
    public void advance(long snapshot) {
        expire(snapshot, Integer.MAX_VALUE);
        log.complete();
    }

    public boolean mayExpireMoreThan(int most, long snapshot) {
        return expiry.mayExceed(most, snapshot);
    }

    public void expire(long snapshot, int enough) {
        flush();
        expiry.forEachDue(snapshot, enough, dropper);
    }

    /** Says whether the changes until the next settle are needed. */
    public void logChanges(boolean needed) {
        logging = needed;
    }

    /** Whether it settled the snapshot, and still knows what has changed since. */
    public boolean remembers(long snapshot) {
        return history.positionAfter(snapshot) != ObjectHistory.FORGOTTEN;
    }

    /** Returns a view of the changes since a snapshot that it {@link #remembers}. */
    public Past past(long snapshot) {
        return new Past(history, history.positionAfter(snapshot));
    }

    public boolean anyHasLostItsKey() {
        return !keyless.isEmpty();
    }

    /** Whether the object was dropped, and another has come with its key. */
    public boolean hasLostItsKey(int slot) {
        return anyHasLostItsKey() && keyless.contains(slot);
    }

    public void onSettled(long snapshot) {
        log.clear();
        history.onSettled(snapshot, mostEntries());
        settled = true;
        tagLists.arrivals.clear();
        loggedBytes = 0;
        shortenHistory();
    }

    /** What a burst may have left free for the next one. It is no part of the objects' size. */
    public long spareBytes() {
        return Math.min(labels.records.freeBytes(), 2 * mostRetiredBytes());
    }

    /** Former labels and fields may take about as much as the present ones. */
    private long mostRetiredBytes() {
        long presentBytes = labels.bytes() - labels.records.freeBytes() - retired.bytes();
        return Math.max(0, presentBytes) + Retired.ENTRY_BYTES * mostEntries();
    }

    private void shortenHistory() {
        do {
            retired.freeThrough(history.first());
        } while (retired.bytes() > mostRetiredBytes() && history.forgetOldest());
    }

    /** A late region may be far from its next settle. */
    private void boundHistory() {
        if (history.hasSettles() && retired.bytes() > mostRetiredBytes()) {
            shortenHistory();
        }
        if (retired.bytes() > Math.max(mostRetiredBytes(), loggedBytes + loggedBytes / 4)) {
            history.forgetAll();
            retired.keepOnlyFor(log, history.end());
            loggedBytes = retired.bytes();
        } else if (history.sinceLastSettle() > mostEntries()) {
            history.forgetAll();
        }
    }

    private long mostEntries() {
        return (long) ENTRIES_PER_OBJECT * size + SPARE_ENTRIES;
    }

    private void flushIfFull() {
        if (pending.size() == BATCH || pending.encodedBytes() > BATCH_LABEL_BYTES || size < BATCH_FROM_OBJECTS) {
            flush();
        }
    }

    /** Each pass fetches what the next one needs, for the whole batch at once. */
    private void flush() {
        int count = pending.size();
        if (count == 0) {
            return;
        }
        if (likelySlots.length < count) {
            likelySlots = new int[Math.min(BATCH, 2 * count)];
        }
        findSlots(count);
        boolean anyFields = labels.records.size() > 0 || !pendingFields.isEmpty();
        if (anyFields) {
            fetchFields(count);
        }
        if (pending.labeled > 0 && labels.areManySets()) {
            fetchLabels(count);
        }
        if (logging && log.size() == 0) {
            log.fetchFor(2 * count);
        }
        for (int i = 0; i < count; i++) {
            int slot = likelySlots[i];
            boolean plain = pending.labels(i) == PendingReports.SAME_LABELS && pending.idLength(i) == 0;
            if (plain && table.key(slot) == pending.key(i) && table.isPresent(slot)) {
                apply(slot, i);
                if (anyFields) {
                    relabel(slot, pendingFields.labelsWith(labels.setOf(table.labels(slot)), i, table.labels(slot)));
                }
            } else {
                applyUnusual(i);
            }
        }
        pending.clear();
        if (anyFields) {
            pendingFields.clear();
        }
        log.readLatest();
        if (!settled) {
            history.forgetAll();
            tagLists.arrivals.clear();
            retired.freeThrough(history.first());
        } else {
            boundHistory();
        }
    }

    /** These are the slots that the keys had before the batch, or 0. */
    private void findSlots(int count) {
        for (int i = 0; i < count; i++) {
            likelySlots[i] = pending.key(i);
        }
        slotsByKey.getAll(likelySlots, count);
        table.fetch(likelySlots, count);
    }

    private void fetchFields(int count) {
        for (int i = 0; i < count; i++) {
            batch.add(table.labels(likelySlots[i]));
        }
        labels.records.fetch(batch.elements(), count);
        batch.clear();
    }

    private void fetchLabels(int count) {
        for (int i = 0; i < count; i++) {
            if (pending.labels(i) >= 0) {
                labelFetcher.add(table.labels(likelySlots[i]));
            }
        }
        labelFetcher.fetch();
        batch.addElements(0, pending.hashes, 0, pending.labeled);
        labels.fetchForAcquiring(batch.elements(), batch.size(), pending.encodings, pending.encodingEnds);
        batch.clear();
    }

    private int acquire(int waiting) {
        int start = pending.encodingEnds[waiting];
        return labels.acquire(
                pending.hashes[waiting], pending.encodings, start, pending.encodingEnds[waiting + 1] - start);
    }

    private void apply(int slot, int report) {
        remember(slot);
        if (pending.expires(report) < table.expires(slot)) {
            expiry.schedule(slot, pending.expires(report));
        }
        if (logging && pending.words[report * ObjectTable.WORDS + ObjectTable.EPOCH] != table.epoch(slot)) {
            log.restate(slot);
        }
        table.setReport(slot, pending.words, report * ObjectTable.WORDS);
    }

    /** It is a removal, or has an id or labels. */
    private void applyUnusual(int report) {
        int key = pending.key(report);
        int set = pending.labels(report) < 0 ? pending.labels(report) : acquire(pending.labels(report));
        int slot = slotsByKey.get(key);
        if (set == PendingReports.REMOVED) {
            dropIfHeld(slot);
            return;
        }
        if (pending.idLength(report) > 0) {
            slot = slotForId(slot, report);
        }
        if (!isHeld(slot)) {
            if (pending.idLength(report) == 0 || set == PendingReports.SAME_LABELS) {
                Invariant.check(false, "Object %d came without its id or labels, but %s does not hold it", key, box);
            }
            expiry.schedule(slot, pending.expires(report));
            size++;
        }
        apply(slot, report);
        int oldSet = labels.setOf(table.labels(slot));
        if (set == oldSet) {
            labels.release(set);
        }
        relabel(
                slot,
                pendingFields.labelsWith(set == PendingReports.SAME_LABELS ? oldSet : set, report, table.labels(slot)));
    }

    private int slotForId(int known, int report) {
        int start = pending.idStart(report);
        if (known != IntsByKey.NONE && ids.compare(known, pending.ids, start, pending.idLength(report)) == 0) {
            return known;
        }
        if (known != IntsByKey.NONE) {
            dropIfHeld(known);
            keyless.add(known);
        }
        int slot = table.allocate(pending.key(report));
        ids.set(slot, pending.ids, start, pending.idLength(report));
        slotsByKey.put(pending.key(report), slot);
        return slot;
    }

    private boolean isHeld(int slot) {
        return slot != IntsByKey.NONE && table.isPresent(slot);
    }

    private void dropIfHeld(int slot) {
        if (isHeld(slot)) {
            drop(slot);
        }
    }

    private void drop(int slot) {
        remember(slot);
        relabel(slot, LabelTable.ABSENT);
        table.setDroppedAt(slot, history.end());
        retired.addSlot(slot, history.end());
        size--;
    }

    private void remember(int slot) {
        long slotAndLabels = Packed.of(slot, table.labels(slot));
        history.add(slotAndLabels, table.place(slot), table.motion(slot));
        if (logging) {
            log.addIfNew(slotAndLabels, table.place(slot), table.motion(slot));
        }
    }

    /** An object is a user of its set and of its list of names. The caller has acquired the set, if that changes. */
    private void relabel(int slot, int after) {
        int before = table.labels(slot);
        if (after == before) {
            return;
        }
        table.setLabels(slot, after);
        if (labels.setOf(before) != labels.setOf(after)) {
            changeSet(slot, labels.setOf(before), labels.setOf(after));
        }
        if (labels.namesOf(before) != labels.namesOf(after)) {
            changeNames(labels.namesOf(before), labels.namesOf(after));
        }
        if (FieldRecords.isRecord(before)) {
            retire(before);
        }
    }

    private void changeNames(int oldNames, int names) {
        if (names != LabelTable.ABSENT) {
            labels.retain(names);
        }
        if (oldNames != LabelTable.ABSENT) {
            retire(oldNames);
        }
    }

    private void changeSet(int slot, int oldSet, int set) {
        if (logging) {
            log.restate(slot);
        }
        tagLists.onRelabeled(slot, oldSet, set);
        if (oldSet != LabelTable.ABSENT) {
            retire(oldSet);
        }
    }

    private void retire(int setOrRecord) {
        retired.addLabels(setOrRecord, history.end());
    }

    private void free(int slot) {
        slotsByKey.remove(table.key(slot), slot);
        keyless.remove(slot);
        table.free(slot);
    }
}
