package io.starling.cluster.ledger.table;

import io.starling.api.v1.Write;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.table.UsedVersions.Use;
import io.starling.cluster.ledger.table.Versions.Part;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowResult;
import io.starling.cluster.rows.RowRule;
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
    static final long CLOCK_LEAD_MICROS = TimeUnit.SECONDS.toMicros(Limits.LEAST_GONE_SECONDS) / 2;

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
                || mayBeOfAnEarlierLife(table, page, at, row)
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
        if (isForgotten(table, found, row, bytes)) {
            exceptions.invalid(RowResult.Fault.FORGOTTEN);
            return;
        }
        boolean retags = found == IdIndex.ABSENT || changesTags(table, table.labelsNumber(found), row, bytes);
        int slot = !Growth.allowsPlace(table, found, row)
                ? IdIndex.ABSENT
                : makeRoom(table, found, row, bytes, retags, row.hasFields);
        if (slot == IdIndex.ABSENT) {
            exceptions.refuse(table, found, row);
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
        boolean repeats = repeats(table, slot, row, bytes);
        var join = new Join(table, slot);
        if (row.hasPayload && row.follows(RowRule.VERSIONED_LABELS)) {
            join.takeTags(Version.of(row), labels -> labels.withTags(bytes, row.payloadOffset, row.payloadLength));
        }
        if (row.hasFields) {
            join.takeFields(Version.of(row), row.fields);
        }
        Use use = useOf(table, slot, row, join);
        boolean mayApply = join.hasTaken() && use != Use.USED;
        if (mayApply
                && (row.follows(RowRule.HORIZON_OF_REUSED_IDS) || bringsAFirstPart(table, slot, row))
                && isBehindHorizon(table, row, bytes)) {
            exceptions.invalid(RowResult.Fault.FORGOTTEN);
        } else if (mayApply && use == Use.UNUSED && !join.fits(row)) {
            exceptions.refuse(table, slot, row);
        } else {
            settleLate(table, slot, row, join, use, repeats);
        }
    }

    private static boolean repeats(Table table, int slot, Row row, byte[] bytes) {
        ObjectRecord record = table.pages.record(slot);
        boolean early = row.follows(RowRule.EARLY_REPEATS) && record.applied() < table.horizon.untracedUntil();
        return record.compareTo(row.epoch, row.seq) == 0
                && (row.follows(RowRule.FIRST_STAYS)
                        ? record.holdsReport(row, early) && hasFixTimeOf(table, slot, row)
                        : record.isPlacedAt(row.lonE7, row.latE7))
                && !changesTags(table, table.labelsNumber(slot), row, bytes)
                && !changesFields(table, slot, row);
    }

    /** What was sent is not known of a restored report, nor of one that was ahead of the cluster below level 6. */
    private static boolean hasFixTimeOf(Table table, int slot, Row row) {
        ObjectRecord record = table.pages.record(slot);
        boolean shifted = record.isBehind(ObjectRecord.SHIFTED);
        if (shifted && table.versions.sentFixTime(slot) != 0) {
            return table.versions.sentFixTime(slot) == row.sentFixTime;
        }
        boolean ahead = row.sentFixTime != Row.NO_FIX_TIME && row.sentFixTime * 1000 >= record.applied();
        return Math.min((shifted ? row.fixTime : row.sentFixTime) * 1000, record.applied())
                        == ObjectRecord.taken(record.page, record.at)
                && (!ahead || shifted || record.applied() < table.unnoted.until());
    }

    /** Whether another write has had the version of a late one that would change something, if only a part's version. */
    private static Use useOf(Table table, int slot, Row row, Join join) {
        return join.hasTaken() && row.follows(RowRule.FIRST_STAYS) ? table.versions.useOf(slot, row) : Use.UNUSED;
    }

    /** Only the first write with its version may change anything, and none is silently left out that might be the first. */
    private void settleLate(Table table, int slot, Row row, Join join, Use use, boolean repeats) {
        Version version = Version.of(row);
        if (use == Use.UNKNOWN) {
            exceptions.invalid(RowResult.Fault.UNPROVED);
            return;
        } else if (use == Use.UNUSED && join.hasTaken()) {
            save(table, slot, join);
        }
        if (!row.follows(RowRule.PROVED_FIRST)) {
            if (use == Use.USED) {
                table.versions.ties.add(slot, Ties.NONE.with(version), row.limit);
            }
        } else if (!table.versions.isInItsRow(slot, version)) {
            noteUse(table, slot, version);
        }
        exceptions.passOver(repeats, table.pages.record(slot), table.snapshot);
    }

    private static void noteUse(Table table, int slot, Version version) {
        UsedVersions used = table.versions.used(slot);
        if (used.useOf(version) == Use.UNUSED) {
            table.pages.beforeChange(slot);
            table.versions.setUsed(slot, used.with(UsedVersions.only(version)));
        }
    }

    private void save(Table table, int slot, Join join) {
        boolean shows = join.saveParts(slot);
        join.saveVersions(slot);
        table.pages.record(slot).setRestored(false);
        table.noteOwnWrite(slot);
        if (shows) {
            table.tellLabels(slot, table.snapshot, watcher);
        }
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
        var join = new Join(table, slot);
        join.takeRemoval(removal);
        boolean repeats = !overtaken && record.state() == ObjectRecord.REMOVED;
        if (row.follows(RowRule.FIRST_STAYS) || (overtaken && row.follows(RowRule.VERSIONED_LABELS))) {
            settleLate(table, slot, row, join, useOf(table, slot, row, join), repeats);
        } else {
            exceptions.passOver(repeats, record, table.snapshot);
        }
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
        record.unplace(row, applied, table.versions.noteWrite(slot, record.page, record.at, row, false));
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
        boolean ahead = row.fixTime != Row.NO_FIX_TIME && row.fixTime * 1000 >= applied;
        int noted = table.versions.noteWrite(
                slot, page, at, row, ahead || row.fixTime != row.sentFixTime || row.op == Write.Op.RESTORE_VALUE);
        ObjectRecord.place(
                page, at, row, applied, expires, behind | noted | (row.hasFields ? ObjectRecord.WITH_FIELDS : 0));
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

    /** Whether a report that is newer by its version is from before its id was forgotten. */
    static boolean isForgotten(Table table, int found, Row row, byte[] bytes) {
        return (found == IdIndex.ABSENT
                        || table.pages.record(found).state() != ObjectRecord.PLACED
                        || mayBeOfAnEarlierLife(table, table.pages.chunk(found), table.pages.at(found), row))
                && isBehindHorizon(table, row, bytes);
    }

    /** Whether a newer report may be of an earlier object with this id. It was then taken before the stored one. */
    private static boolean mayBeOfAnEarlierLife(Table table, byte[] page, int at, Row row) {
        return row.fixTime * 1000 - CLOCK_LEAD_MICROS <= table.horizon.goneBy()
                && row.fixTime * 1000 < ObjectRecord.taken(page, at)
                && row.follows(RowRule.HORIZON_OF_REUSED_IDS);
    }

    static boolean isBehindHorizon(Table table, Row row, byte[] bytes) {
        return isBehindHorizon(table, row, bytes, row.fixTime, Version.of(row));
    }

    /** For any report of the row's id. One without a fix time never is, since it looks just like the first of a new object. */
    static boolean isBehindHorizon(Table table, Row row, byte[] bytes, long fixTime, Version version) {
        if (!row.follows(RowRule.HORIZON) || fixTime == Row.NO_FIX_TIME) {
            return false;
        }
        long micros = fixTime * 1000 - CLOCK_LEAD_MICROS;
        return table.horizon.hides(row, bytes, Horizon.Of.REPORT, micros, version)
                && (!isAfterEarlierLives(table, row, bytes, micros)
                        || table.horizon.hidesByName(row, bytes, micros, version));
    }

    /** Whether the table has the row's id, and knows of no earlier object with it that lasted until then. */
    private static boolean isAfterEarlierLives(Table table, Row row, byte[] bytes, long micros) {
        int found = table.index.find(bytes, row.idOffset, row.idLength);
        return row.follows(RowRule.HORIZON_OF_REUSED_IDS)
                && found != IdIndex.ABSENT
                && micros > table.versions.earlierLivesEnd(found)
                && (micros > table.horizon.goneBelowSixBy() || hasVersionsFor(table, found, row));
    }

    /** Whether the object has a place, and a version for each part of the row. Level 5 then never asks the horizon. */
    private static boolean hasVersionsFor(Table table, int slot, Row row) {
        return table.pages.record(slot).state() == ObjectRecord.PLACED && !bringsAFirstPart(table, slot, row);
    }

    private static boolean bringsAFirstPart(Table table, int slot, Row row) {
        return (row.hasPayload && table.versions.of(Part.TAGS, slot).equals(Version.NONE))
                || (row.hasFields && table.versions.ofFields(slot).equals(Version.NONE));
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
