package io.starling.index.objects;

import io.starling.api.rows.FieldSet;
import io.starling.index.labels.FieldRecords;
import io.starling.index.labels.LabelTable;
import io.starling.index.store.Packed;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The fields of the {@link PendingReports} that have any. */
final class PendingFields {
    private static final int NONE = 0;

    private final LabelTable labels;

    /** For each such report, the number of its names and their count, and then the cells. */
    private final LongArrayList words = new LongArrayList(0);

    /** By report, where its cells begin. */
    private int[] starts = {};

    /** The lists of names that it is a user of. */
    private final IntArrayList lists = new IntArrayList(0);

    PendingFields(LabelTable labels) {
        this.labels = labels;
    }

    boolean isEmpty() {
        return words.isEmpty();
    }

    void add(int report, FieldSet fields) {
        if (lists.isEmpty() || !labels.areNamesOf(lists.topInt(), fields)) {
            lists.add(labels.acquireNames(fields));
        }
        if (report >= starts.length) {
            starts = Arrays.copyOf(starts, 2 * report + 1);
        }
        words.add(Packed.of(lists.topInt(), fields.count()));
        starts[report] = words.size();
        for (int index = 0; index < fields.count(); index++) {
            words.add(fields.cell(index));
        }
    }

    /** Returns labels with this set and the report's fields. If the object's present labels are such, it returns those. */
    int labelsWith(int set, int report, int present) {
        int start = report < starts.length ? starts[report] : NONE;
        if (start == NONE) {
            return set;
        }
        long[] cells = words.elements();
        int names = Packed.high(cells[start - 1]);
        int count = Packed.low(cells[start - 1]);
        return FieldRecords.isRecord(present) && labels.records.has(present, set, names, cells, start, count)
                ? present
                : labels.records.add(set, names, cells, start, count);
    }

    void clear() {
        while (!lists.isEmpty()) {
            labels.release(lists.popInt());
        }
        Arrays.fill(starts, NONE);
        words.clear();
    }
}
