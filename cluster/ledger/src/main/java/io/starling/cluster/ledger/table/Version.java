package io.starling.cluster.ledger.table;

import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVersion;
import io.starling.cluster.rows.Row;

/** Where a report or removal stands in the order that its sender gave it. */
record Version(long epoch, long seq) {
    /** Older than any report. */
    static final Version NONE = new Version(0, -1);

    static Version of(Row row) {
        return new Version(row.epoch, row.seq);
    }

    static Version of(StoredVersion stored) {
        return stored.hasSeq() ? new Version(stored.getEpoch(), stored.getSeq()) : NONE;
    }

    static Version ofReport(StoredObject stored) {
        return stored.hasSeq() ? new Version(stored.getEpoch(), stored.getSeq()) : NONE;
    }

    static Version ofTags(StoredObject stored) {
        return stored.hasTagsVersion() ? of(stored.getTagsVersion()) : ofReport(stored);
    }

    /** A removal has ended all fields, whether or not there were any. */
    static Version ofFields(StoredObject stored) {
        if (stored.hasFieldsVersion()) {
            return of(stored.getFieldsVersion());
        }
        return stored.hasFields() || !stored.getPlaced() ? ofReport(stored) : NONE;
    }

    static Version ofRemoval(StoredObject stored) {
        return stored.getPlaced() ? of(stored.getLastRemoval()) : ofReport(stored);
    }

    static Version ofMark(StoredObject stored, String name) {
        if (stored.containsOlderMarks(name)) {
            return of(stored.getOlderMarksOrThrow(name));
        }
        return stored.hasMarksVersion() ? of(stored.getMarksVersion()) : ofReport(stored);
    }

    boolean isAfter(Version other) {
        return epoch != other.epoch ? epoch > other.epoch : seq > other.seq;
    }

    Version max(Version other) {
        return other.isAfter(this) ? other : this;
    }

    StoredVersion stored() {
        return equals(NONE)
                ? StoredVersion.getDefaultInstance()
                : StoredVersion.newBuilder().setEpoch(epoch).setSeq(seq).build();
    }
}
