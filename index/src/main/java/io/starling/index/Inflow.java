package io.starling.index;

import io.starling.model.ObjectState;
import java.util.Arrays;

/** Reports and removals that wait for others, in their order, so that their cache misses can overlap. */
final class Inflow {
    /** In place of a label set: the object is removed. */
    static final int REMOVED = -2;

    private ObjectState[] reports = {};
    private int[] labelSets = {};
    private int size;

    int size() {
        return size;
    }

    /** Its labels are not set. */
    ObjectState report(int index) {
        return reports[index];
    }

    /** Returns the new label set, {@link Labels#ABSENT} if it has not changed, or {@link #REMOVED}. */
    int labelSet(int index) {
        return labelSets[index];
    }

    void addReport(ObjectState report, int labelSet) {
        ObjectState copy = add(report.key, labelSet);
        copy.lonE7 = report.lonE7;
        copy.latE7 = report.latE7;
        copy.speedMicros = report.speedMicros;
        copy.headingE7 = report.headingE7;
        copy.epoch = report.epoch;
        copy.seq = report.seq;
        copy.reported = report.reported;
        copy.expires = report.expires;
        copy.idLength = report.idLength;
        if (report.idLength > 0) {
            if (copy.idBytes.length < report.idLength) {
                copy.idBytes = new byte[report.idLength];
            }
            System.arraycopy(report.idBytes, report.idOffset, copy.idBytes, 0, report.idLength);
        }
    }

    void addRemoval(int key) {
        add(key, REMOVED);
    }

    void clear() {
        size = 0;
    }

    private ObjectState add(int key, int labelSet) {
        if (size == reports.length) {
            reports = Arrays.copyOf(reports, Math.max(1, 2 * size));
            Arrays.setAll(reports, i -> i < size ? reports[i] : new ObjectState());
            labelSets = Arrays.copyOf(labelSets, reports.length);
        }
        labelSets[size] = labelSet;
        reports[size].key = key;
        return reports[size++];
    }
}
