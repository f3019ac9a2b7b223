package io.starling.index.objects;

import io.starling.api.rows.FieldSet;
import io.starling.index.labels.FieldRecords;
import io.starling.index.labels.LabelTable;
import io.starling.index.store.Packed;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The fields of the {@link PendingReports} that have any. */
final class PendingFields {
    private static final int NONE = 0;

    private final LabelTable labels;

    /** For each such report, the number of its names and their count, and then the values. */
    private long[] words = {};

    private int size;

    /** By report, where its values begin. */
    private int[] starts = {};

    /** The lists of names that it is a user of. */
    private final IntArrayList lists = new IntArrayList(0);

    PendingFields(LabelTable labels) {
        this.labels = labels;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void add(int report, FieldSet fields) {
        if (lists.isEmpty() || !labels.areNamesOf(lists.topInt(), fields)) {
            lists.add(labels.acquireNames(fields));
        }
        if (report >= starts.length) {
            starts = Arrays.copyOf(starts, 2 * report + 1);
        }
        int start = size + 1;
        size = start + fields.count();
        words = size <= words.length ? words : Arrays.copyOf(words, 2 * size);
        words[start - 1] = Packed.of(lists.topInt(), fields.count());
        starts[report] = start;
        for (int index = 0; index != fields.count(); index++) {
            words[start + index] = Double.doubleToRawLongBits(fields.value(index));
        }
    }

    /** Returns labels with this set and the report's fields. If the object's present labels are such, it returns those. */
    int labelsWith(int set, int report, int present) {
        int start = report < starts.length ? starts[report] : NONE;
        if (start == NONE) {
            return set;
        }

        int names = Packed.high(words[start - 1]);
        int count = Packed.low(words[start - 1]);
        return FieldRecords.isRecord(present) && labels.records.has(present, set, names, words, start, count)
                ? present
                : labels.records.add(set, names, words, start, count);
    }

    void clear() {
        while (!lists.isEmpty()) {
            labels.release(lists.popInt());
        }
        Arrays.fill(starts, NONE);
        size = 0;
    }
}
