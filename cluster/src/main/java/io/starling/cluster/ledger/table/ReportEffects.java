package io.starling.cluster.ledger.table;

import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.rows.Row;
import io.starling.cluster.ledger.rows.RowResult;
import io.starling.cluster.ledger.rows.RowRule;
import io.starling.cluster.ledger.table.Versions.Part;
import io.starling.cluster.wire.LabelRecord;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What updates and removals mean. Each method takes the slot of the row's id, or {@link IdIndex#ABSENT}. */
final class ReportEffects {
    /** What a removal left of the labels before they had versions. */
    private static final LabelSet UNVERSIONED_REMOVAL = LabelSet.of(
            LabelRecord.newBuilder().setDrops(LabelRecord.Drops.ALL).build().toByteString());

    private static final double TURN_E7 = 3.6e9;

    /** A device's clock may be this far ahead. It is half of the least time for which a forgotten id has been gone. */
    private static final long CLOCK_LEAD_MICROS = TimeUnit.SECONDS.toMicros(Limits.LEAST_GONE_SECONDS) / 2;

    private final Exceptions exceptions;
    private final @Nullable ShardWatcher watcher;

    ReportEffects(Exceptions exceptions, @Nullable ShardWatcher watcher) {
        this.exceptions = exceptions;
        this.watcher = watcher;
    }

    /**
     * Applies the usual update: a newer one of the present object in this slot, with the tags and the names of fields that it has. Returns false
     * for any other. It is {@link #update} with one look at the record.
     */
    boolean move(Table table, int slot, Row row, byte[] bytes) {
        byte[] page = table.pages.chunk(slot);
        int at = table.pages.at(slot);
        long snapshot = table.snapshot;
        long expires = expiry(row, snapshot);
        if (!ObjectRecord.isMovedBy(page, at, row, bytes, snapshot)
                || expires <= snapshot
                || changesTags(table, ObjectRecord.labels(page, at), row, bytes)
                || (row.hasFields && !table.fields.reported.hasNamesOf(slot, row.fields))
                || table.fences.isCrowded()
                || table.fences.mayHoldUp(slot, row.lonE7, row.latE7)) {
            return false;
        }
        boolean judged = table.fences.concerns(slot, row.lonE7, row.latE7);
        if (judged) {
            table.fences.beforeChange(slot);
        }
        deriveSpeed(page, at, row, snapshot);
        int oldLonE7 = ObjectRecord.lonE7(page, at);
        int oldLatE7 = ObjectRecord.latE7(page, at);
        store(table, slot, page, at, row, snapshot, expires);
        if (row.hasFields) {
            table.fields.reported.setValues(slot, row.fields);
        }
        if (judged) {
            table.fences.afterChange(slot, row.sentFixTime);
        }
        if (watcher != null) {
            watcher.placed(table.key(slot), false, true, oldLonE7, oldLatE7);
        }
        return true;
    }

    void update(Table table, int found, Row row, byte[] bytes) {
        if (!isNewer(table, found, row)) {
            updateLate(table, found, row, bytes);
            return;
        }
        boolean returns = found == IdIndex.ABSENT || table.pages.record(found).state() != ObjectRecord.PLACED;
        if (returns && isBehindHorizon(table, row, bytes)) {
            exceptions.invalid(RowResult.Fault.FORGOTTEN);
            return;
        }
        boolean retags = found == IdIndex.ABSENT || changesTags(table, table.labelsNumber(found), row, bytes);
        int slot = !Growth.allowsPlace(table, found, row)
                ? IdIndex.ABSENT
                : makeRoom(table, found, row, bytes, retags, row.hasFields);
        if (slot == IdIndex.ABSENT) {
            exceptions.refuse();
            return;
        }
        if (row.hasFields) {
            table.fields.reported.set(slot, row.fields);
        }
        long expires = expiry(row, table.snapshot);
        deriveSpeed(table.pages.chunk(slot), table.pages.at(slot), row, table.snapshot);
        place(table, slot, row, table.snapshot, expires, retags && row.hasPayload);
        if (expires <= table.snapshot) {
            exceptions.expired(table.snapshot);
        }
    }

    /** A report that is no newer than the stored one moves nothing, but its tags or its fields may be the newest. */
    private void updateLate(Table table, int slot, Row row, byte[] bytes) {
        Version ofTags = table.versions.of(Part.TAGS, slot);
        boolean retags = row.hasPayload
                && row.follows(RowRule.VERSIONED_LABELS)
                && Version.of(row).isAfter(ofTags);
        boolean otherTags = changesTags(table, table.labelsNumber(slot), row, bytes);
        boolean setsFields = hasNewerFields(table, slot, row);
        boolean otherFields = changesFields(table, slot, row);
        boolean mayBeForgotten = (retags && ofTags.equals(Version.NONE))
                || (setsFields && table.versions.ofFields(slot).equals(Version.NONE));
        if (mayBeForgotten && isBehindHorizon(table, row, bytes)) {
            exceptions.invalid(RowResult.Fault.FORGOTTEN);
            return;
        } else if (makeRoom(table, slot, row, bytes, retags && otherTags, setsFields) == IdIndex.ABSENT) {
            exceptions.refuse();
            return;
        }
        if (retags) {
            table.beforeChange(slot);
            table.versions.set(Part.TAGS, slot, Version.of(row));
        }
        if (setsFields) {
            table.beforeChange(slot);
            table.fields.reported.set(slot, row.fields);
            table.versions.setFields(slot, Version.of(row));
        }
        if ((retags && otherTags) || (setsFields && otherFields)) {
            table.tellLabels(slot, table.snapshot, watcher);
        }
        ObjectRecord record = table.pages.record(slot);
        boolean repeats = record.compareTo(row.epoch, row.seq) == 0
                && record.isPlacedAt(row.lonE7, row.latE7)
                && !otherTags
                && !otherFields;
        exceptions.passOver(repeats, record, table.snapshot);
    }

    void remove(Table table, int found, Row row, byte[] bytes) {
        if (!isNewer(table, found, row)) {
            removeLate(table, found, row);
            return;
        }
        LabelSet left = row.follows(RowRule.VERSIONED_LABELS)
                ? withoutMarks(table.labels(found).withoutTags())
                : UNVERSIONED_REMOVAL;
        if (found == IdIndex.ABSENT && !Growth.allows(table, found, row, left, 0)) {
            exceptions.refuse();
            return;
        }
        int slot = table.slotFor(found, row, bytes);
        table.setLabels(slot, left);
        table.fields.clear(slot);
        unplace(table, slot, row, table.snapshot);
    }

    /** A removal that a newer report has overtaken still ends the tags, marks and fields that are older than it. */
    private void removeLate(Table table, int slot, Row row) {
        ObjectRecord record = table.pages.record(slot);
        Version removal = Version.of(row);
        boolean overtaken = record.version().isAfter(removal);
        if (overtaken && row.follows(RowRule.VERSIONED_LABELS) && removal.isAfter(table.versions.ofLastRemoval(slot))) {
            table.beforeChange(slot);
            boolean endsFields = endFieldsBefore(table, slot, removal);
            table.versions.keepRemoval(slot, removal);
            LabelSet left = table.labels(slot);
            if (removal.isAfter(table.versions.of(Part.TAGS, slot))) {
                table.versions.set(Part.TAGS, slot, removal);
                left = left.withoutTags();
            }
            var draft = new LabelDraft(left);
            if (draft.eraseBefore(removal, table.versions.of(Part.MARKS, slot)) || endsFields) {
                draft.keepFrom(table.isPresent(slot) ? 0 : table.snapshot);
                left = draft.build();
            }
            if (table.setLabels(slot, left) || endsFields) {
                table.tellLabels(slot, table.snapshot, watcher);
            }
        }
        exceptions.passOver(!overtaken && record.state() == ObjectRecord.REMOVED, record, table.snapshot);
    }

    /** Returns whether there were any. */
    private static boolean endFieldsBefore(Table table, int slot, Version removal) {
        boolean ofReports = removal.isAfter(table.versions.ofFields(slot)) && table.fields.reported.clear(slot);
        MarkFields ofMarks = table.fields.ofMarks(slot);
        return (ofMarks.eraseBefore(removal) && ofMarks.saveTo(table.fields.marked, slot)) || ofReports;
    }

    private static LabelSet withoutMarks(LabelSet labels) {
        if (!labels.hasMarks()) {
            return labels;
        }
        var draft = new LabelDraft(labels);
        draft.eraseAll();
        draft.keepFrom(0);
        return draft.build();
    }

    void place(Table table, int slot, Row row, long applied, long expires, boolean labelsChanged) {
        ObjectRecord record = table.pages.record(slot);
        boolean wasPresent = record.isPresent(table.snapshot);
        int oldLonE7 = record.lonE7();
        int oldLatE7 = record.latE7();
        if (record.state() == ObjectRecord.REMOVED && row.follows(RowRule.VERSIONED_LABELS)) {
            table.versions.keepRemoval(slot, record.version());
        }
        store(table, slot, record.page, record.at, row, applied, expires);
        if (watcher == null) {
            return;
        }
        if (expires > table.snapshot) {
            watcher.placed(table.key(slot), labelsChanged, wasPresent, oldLonE7, oldLatE7);
        } else if (wasPresent) {
            watcher.removed(table.key(slot), oldLonE7, oldLatE7);
        }
    }

    void unplace(Table table, int slot, Row row, long applied) {
        ObjectRecord record = table.pages.record(slot);
        boolean wasPlaced = record.state() == ObjectRecord.PLACED;
        table.beforeChange(slot);
        table.versions.keepFields(slot);
        table.versions.beforeEpoch(slot, row.epoch - record.epoch());
        record.unplace(row, applied);
        if (wasPlaced && watcher != null) {
            watcher.removed(table.key(slot), record.lonE7(), record.latE7());
        }
    }

    private static void store(Table table, int slot, byte[] page, int at, Row row, long applied, long expires) {
        table.beforeChange(slot);
        int behind = row.follows(RowRule.VERSIONED_LABELS)
                ? ObjectRecord.MARKS_BEHIND | (row.hasPayload ? 0 : ObjectRecord.TAGS_BEHIND)
                : 0;
        if (!ObjectRecord.areBehind(page, at, behind)) {
            table.versions.beforeReport(
                    slot, page, at, !row.hasPayload, table.labelSets.hasMarks(table.labelsNumber(slot)));
        }
        if (ObjectRecord.cameWithFields(page, at) && !row.hasFields) {
            table.versions.keepFields(slot);
        }
        table.versions.beforeEpoch(slot, row.epoch - ObjectRecord.epoch(page, at));
        ObjectRecord.place(page, at, row, applied, expires, behind | (row.hasFields ? ObjectRecord.WITH_FIELDS : 0));
    }

    private static long taken(Row row, long snapshot) {
        return Math.min(row.fixTime * 1000, snapshot);
    }

    private static long expiry(Row row, long snapshot) {
        return row.ttlMicros == 0 ? ObjectState.NEVER : taken(row, snapshot) + row.ttlMicros;
    }

    private static void deriveSpeed(byte[] page, int at, Row row, long snapshot) {
        if (row.speedMicros == ObjectState.NO_SPEED) {
            row.speedMicros = ObjectRecord.isPresent(page, at, snapshot)
                    ? ~derivedSpeed(page, at, row, taken(row, snapshot))
                    : ~0;
        }
    }

    static boolean changesTags(Table table, int labels, Row row, byte[] bytes) {
        return row.hasPayload && !table.labelSets.hasTags(labels, bytes, row.payloadOffset, row.payloadLength);
    }

    static boolean changesFields(Table table, int found, Row row) {
        return row.hasFields && !table.fields.reported.hasJust(found, row.fields);
    }

    static boolean hasNewerFields(Table table, int found, Row row) {
        return row.hasFields && Version.of(row).isAfter(table.versions.ofFields(found));
    }

    static boolean isNewer(Table table, int found, Row row) {
        return found == IdIndex.ABSENT || table.pages.record(found).compareTo(row.epoch, row.seq) > 0;
    }

    /** A report without a fix time never is, since it looks just like the first of a new object. */
    static boolean isBehindHorizon(Table table, Row row, byte[] bytes) {
        return row.follows(RowRule.HORIZON)
                && row.fixTime != Row.NO_FIX_TIME
                && table.horizon.hides(
                        row, bytes, Horizon.Of.REPORT, row.fixTime * 1000 - CLOCK_LEAD_MICROS, Version.of(row));
    }

    /** The labels that the row would leave, or null if there is no room for those and for its fields. */
    static @Nullable LabelSet labelsIfRoom(
            Table table, int found, Row row, byte[] bytes, boolean retags, boolean setsFields) {
        if (found == IdIndex.ABSENT && !Growth.allowsId(row)) {
            return null;
        }
        LabelSet labels = retags
                ? table.labels(found).withTags(bytes, row.payloadOffset, row.payloadLength)
                : table.labels(found);
        long fieldsWeight = setsFields ? table.fields.reported.weightOfChange(found, row.fields) : 0;
        return Growth.allows(table, found, row, labels, fieldsWeight) ? labels : null;
    }

    /** Stores a new id or new tags, and returns the slot, or {@link IdIndex#ABSENT} if there is no room for the row. */
    private static int makeRoom(Table table, int found, Row row, byte[] bytes, boolean retags, boolean setsFields) {
        if (!retags && !setsFields) {
            return found;
        }
        LabelSet labels = labelsIfRoom(table, found, row, bytes, retags, setsFields);
        if (labels == null) {
            return IdIndex.ABSENT;
        }
        int slot = table.slotFor(found, row, bytes);
        table.setLabels(slot, labels);
        return slot;
    }

    /** Micrometres a second from the stored place to the row's. Every JVM gives the same. */
    private static int derivedSpeed(byte[] page, int at, Row row, long taken) {
        long micros = taken - ObjectRecord.taken(page, at);
        if (micros <= 0) {
            int last = ObjectRecord.speedMicros(page, at);
            return Math.max(last, ~last);
        }
        double apartE7 = Math.abs((double) row.lonE7 - ObjectRecord.lonE7(page, at));
        double east = Math.min(apartE7, TURN_E7 - apartE7) * Trig.cos(row.latE7);
        double north = (double) row.latE7 - ObjectRecord.latE7(page, at);
        double meters = Math.sqrt(east * east + north * north) * Sphere.METERS_PER_E7;
        return (int) Math.min(meters * 1e12 / (double) micros, Limits.STORED_SPEED * 1e6);
    }
}
