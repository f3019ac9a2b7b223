package io.starling.index.objects;

import io.starling.index.labels.FieldRecords;
import io.starling.index.labels.LabelFetcher;
import io.starling.index.labels.LabelTable;
import io.starling.index.store.Packed;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.function.IntConsumer;

/** The sets, records of fields and slots that objects have given up, and that the history or the log still needs. */
final class Retired {
    static final int ENTRY_BYTES = 2 * Long.BYTES;

    private static final int BATCH = 256;

    private final ObjectTable table;
    private final LabelTable labels;
    private final LabelFetcher fetcher;
    private final IntConsumer freeSlot;
    private final IntArrayList batch = new IntArrayList(0);

    /** Pairs: the last position in the history that needs it, and its bytes with the set, record or slot's complement. */
    private final LongArrayFIFOQueue queue = new LongArrayFIFOQueue();

    private long bytes;

    Retired(ObjectTable table, LabelTable labels, IntConsumer freeSlot) {
        this.table = table;
        this.labels = labels;
        this.freeSlot = freeSlot;
        fetcher = new LabelFetcher(labels);
    }

    /** About what they all take. */
    long bytes() {
        return bytes;
    }

    void addLabels(int setOrRecord, long position) {
        add(setOrRecord, ENTRY_BYTES + labels.bytesPerUser(setOrRecord), position);
    }

    void addSlot(int slot, long position) {
        add(~slot, ENTRY_BYTES, position);
    }

    /** Frees what no later position needs. */
    void freeThrough(long last) {
        while (!queue.isEmpty() && queue.firstLong() <= last) {
            long position = queue.dequeueLong();
            free(take(), position);
        }
        releaseBatch();
    }

    /** Once the history is forgotten, frees the labels that have come and gone since the last settle. No query saw them. */
    void keepOnlyFor(ChangeLog log, long end) {
        int entries = queue.size() / 2;
        IntOpenHashSet kept = new IntOpenHashSet(0);
        for (int change = 0; change < log.size(); change++) {
            int old = log.oldLabels(change);
            keep(labels.setOf(old), end, kept);
            keep(labels.namesOf(old), end, kept);
            kept.add(old);
        }
        for (; entries > 0; entries--) {
            long position = queue.dequeueLong();
            int item = take();
            if (item < 0 && table.wasDroppedAt(~item, position)) {
                addSlot(~item, position);
            } else if (FieldRecords.isRecord(item) && kept.contains(item)) {
                addLabels(item, end);
            } else {
                free(item, position);
            }
        }
        releaseBatch();
    }

    private void keep(int set, long position, IntOpenHashSet kept) {
        if (set != LabelTable.ABSENT && kept.add(set)) {
            labels.retain(set);
            addLabels(set, position);
        }
    }

    private void add(int item, int itemBytes, long position) {
        queue.enqueue(position);
        queue.enqueue(Packed.of(itemBytes, item));
        bytes += itemBytes;
    }

    private int take() {
        long entry = queue.dequeueLong();
        bytes -= Packed.high(entry);
        return Packed.low(entry);
    }

    private void free(int item, long position) {
        if (FieldRecords.isRecord(item)) {
            labels.records.free(item);
        } else if (item >= 0) {
            batch.add(item);
        } else if (table.wasDroppedAt(~item, position)) {
            freeSlot.accept(~item);
        }
        if (batch.size() == BATCH) {
            releaseBatch();
        }
    }

    private void releaseBatch() {
        if (labels.areManySets()) {
            for (int i = 0; i < batch.size(); i++) {
                fetcher.add(batch.getInt(i));
            }
            fetcher.fetchForRelease();
        }
        while (!batch.isEmpty()) {
            labels.release(batch.popInt());
        }
    }
}
