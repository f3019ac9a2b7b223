package io.starling.cluster.ledger.table;

import io.starling.api.rows.Sheet;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.ledger.table.UsedVersions.Use;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowRule;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * How new each object's tags and marks are, and when it was last removed. With those, a report or removal that comes
 * late does what it would have done in time.
 *
 * <p>A part is as new as the stored report, unless a bit in the record says that it is <i>behind</i>. Only then is its
 * version kept here. So a fleet that always or never sends tags needs no memory for them, and of a run of reports
 * without tags only the first looks beyond the record. Records of earlier formats have no such bits.
 */
final class Versions {
    /** What an object has besides its place, and a later report may leave as it is. */
    enum Part {
        /** Its version is that of the last report with tags, or of the last removal. */
        TAGS(ObjectRecord.TAGS_BEHIND, 0),

        /** A mark has the version of the report that was stored when it was last added or renewed. Older marks keep theirs in the {@link LabelSet}. */
        MARKS(ObjectRecord.MARKS_BEHIND, 2);

        private final int bit;
        private final int column;

        Part(int bit, int column) {
            this.bit = bit;
            this.column = column;
        }
    }

    static final int COLUMNS = 13;

    private static final int REMOVAL_COLUMN = 4;
    private static final int FIELDS_COLUMN = 6;
    private static final int INVALID_COLUMN = 8;

    /** From here on each is a plain number, and no part of a version. */
    private static final int EARLIER_LIVES_COLUMN = 10;

    /** With {@link ObjectRecord#IN_A_ROW}: every higher seq up to the record's has applied. So a fleet that counts from 1 has only zeros. */
    private static final int ROW_AFTER_COLUMN = 11;

    /** With {@link ObjectRecord#SHIFTED}: the fix time as it was sent, or 0 if that is not known. */
    private static final int SENT_FIX_COLUMN = 12;

    final TableTies ties;
    final Trails trails;

    /** Refilled for each use. */
    private final Trail trail = new Trail();

    /**
     * A version takes two: how far its epoch is below the record's, which is seldom anything, and its seq plus one. Their order
     * is part of the disk format.
     */
    private final SlotColumn[] columns = new SlotColumn[COLUMNS];

    private final IntFunction<ObjectRecord> records;

    Versions(IntFunction<ObjectRecord> records) {
        this(records, new TableTies(), new Trails());
    }

    private Versions(IntFunction<ObjectRecord> records, TableTies ties, Trails trails) {
        this.records = records;
        this.ties = ties;
        this.trails = trails;
        Arrays.setAll(columns, column -> new SlotColumn());
    }

    Version of(Part part, int found) {
        if (found == IdIndex.ABSENT) {
            return Version.NONE;
        }
        ObjectRecord record = records.apply(found);
        return record.isBehind(part.bit) ? read(part.column, found) : record.version();
    }

    /** For a slot whose change has been announced. The version is no newer than the stored report. */
    void set(Part part, int slot, Version version) {
        ObjectRecord record = records.apply(slot);
        boolean behind = record.version().isAfter(version);
        record.setBehind(part.bit, behind);
        if (behind) {
            write(part.column, slot, version);
        }
    }

    Version ofLastRemoval(int found) {
        if (found == IdIndex.ABSENT) {
            return Version.NONE;
        }
        ObjectRecord record = records.apply(found);
        return record.state() == ObjectRecord.REMOVED ? record.version() : read(REMOVAL_COLUMN, found);
    }

    /** That of the last report with fields, or of the last removal. A fleet that never sends fields has none kept. */
    Version ofFields(int found) {
        return found == IdIndex.ABSENT ? Version.NONE : ofLastFields(found).max(ofLastRemoval(found));
    }

    /** As {@link #set}. */
    void setFields(int slot, Version version) {
        ObjectRecord record = records.apply(slot);
        boolean behind = record.version().isAfter(version);
        record.setWithFields(!behind);
        if (behind) {
            write(FIELDS_COLUMN, slot, version);
        }
    }

    /** Comes before a report with fields gives way to a write without. */
    void keepFields(int slot) {
        write(FIELDS_COLUMN, slot, ofLastFields(slot));
    }

    private Version ofLastFields(int slot) {
        ObjectRecord record = records.apply(slot);
        return ObjectRecord.cameWithFields(record.page, record.at) ? record.version() : read(FIELDS_COLUMN, slot);
    }

    /** For the newest removal of an object that is back, or about to be. */
    void keepRemoval(int slot, Version version) {
        write(REMOVAL_COLUMN, slot, version);
    }

    /** That of the last report that came in its turn, but had too many crossings. No write waits for it. */
    Version ofInvalid(int slot) {
        return read(INVALID_COLUMN, slot);
    }

    void setInvalid(int slot, Version version) {
        write(INVALID_COLUMN, slot, version);
    }

    /** What {@link Horizon#earlierLivesEnd} said when the id got its slot. Whatever was forgotten since was another id. */
    long earlierLivesEnd(int slot) {
        return columns[EARLIER_LIVES_COLUMN].get(slot);
    }

    void setEarlierLivesEnd(int slot, long snapshot) {
        columns[EARLIER_LIVES_COLUMN].set(slot, snapshot);
    }

    /** Whether another report or removal has had the row's version. Below level 7 that is guessed where it is not known. */
    Use useOf(int slot, Row row) {
        Version version = Version.of(row);
        if (version.equals(records.apply(slot).version())
                || version.equals(of(Part.TAGS, slot))
                || version.equals(ofFields(slot))
                || isInItsRow(slot, version)) {
            return Use.USED;
        } else if (!row.follows(RowRule.PROVED_FIRST)) {
            return ties.of(slot).has(version) ? Use.USED : Use.UNUSED;
        }
        return ties.of(slot).versions().contains(version)
                ? Use.USED
                : used(slot).useOf(version);
    }

    UsedVersions used(int found) {
        if (found == IdIndex.ABSENT || records.apply(found).state() == ObjectRecord.UNREPORTED) {
            return UsedVersions.NONE;
        }
        ObjectRecord record = records.apply(found);
        return UsedVersions.read(
                new UsedVersions.Run(record.epoch(), firstInARow(found, record.page, record.at), record.seq()),
                trails.get(found, trail));
    }

    /** As {@link #set}. The newest of them is that of the stored report or removal, if there is one. */
    void setUsed(int slot, UsedVersions used) {
        if (used.runs().isEmpty()) {
            return;
        }
        UsedVersions.Run newest = used.runs().get(0);
        if (newest.first() < newest.last()) {
            setInARowFrom(slot, newest.first());
        }
        Trail earlier = used.trail();
        trails.set(slot, earlier.low, earlier.high);
    }

    /** A row from below level 7 notes no version, so it leaves only the newest run known. */
    void forgetUsed(int slot) {
        trails.set(slot, 0, 0);
    }

    /** Of all that {@link #used} follows from, besides the record's version. */
    long hashOfUsed(int slot) {
        ObjectRecord record = records.apply(slot);
        trails.get(slot, trail);
        return HashCommon.mix(HashCommon.mix(trail.low) + trail.high) + firstInARow(slot, record.page, record.at);
    }

    private long firstInARow(int slot, byte[] page, int at) {
        return ObjectRecord.areBehind(page, at, ObjectRecord.IN_A_ROW)
                ? columns[ROW_AFTER_COLUMN].get(slot) + 1
                : ObjectRecord.reportedSeq(page, at);
    }

    boolean isInItsRow(int slot, Version version) {
        ObjectRecord record = records.apply(slot);
        return record.isBehind(ObjectRecord.IN_A_ROW)
                && version.epoch() == record.epoch()
                && version.seq() <= record.seq()
                && version.seq() > columns[ROW_AFTER_COLUMN].get(slot);
    }

    /** Comes before a newer report or removal is stored, and notes what tells it from another with its version. Returns the record's bits for that. */
    int noteWrite(int slot, byte[] page, int at, Row row, boolean shifted) {
        if (!row.follows(RowRule.PROVED_FIRST)) {
            forgetUsed(slot);
        }
        if (!row.follows(RowRule.FIRST_STAYS)) {
            return 0;
        }
        if (shifted || ObjectRecord.areBehind(page, at, ObjectRecord.SHIFTED)) {
            columns[SENT_FIX_COLUMN].set(slot, shifted && row.sentFixTime != Row.NO_FIX_TIME ? row.sentFixTime : 0);
        }
        long last = ObjectRecord.reportedSeq(page, at);
        boolean inARow = row.seq == last + 1
                && last >= 0
                && row.epoch == ObjectRecord.epoch(page, at)
                && row.op != Write.Op.RESTORE_VALUE;
        if (inARow && !ObjectRecord.areBehind(page, at, ObjectRecord.IN_A_ROW)) {
            columns[ROW_AFTER_COLUMN].set(slot, last - 1);
        } else if (!inARow && row.follows(RowRule.PROVED_FIRST) && row.op != Write.Op.RESTORE_VALUE) {
            endRun(slot, page, at, row, last);
        }
        return (shifted ? ObjectRecord.SHIFTED : 0) | (inARow ? ObjectRecord.IN_A_ROW : 0);
    }

    private void endRun(int slot, byte[] page, int at, Row row, long last) {
        if (last < 0) {
            trail.set(UsedVersions.NOTHING_EARLIER, 0);
        } else {
            trails.get(slot, trail);
            UsedVersions.push(
                    trail, ObjectRecord.epoch(page, at), firstInARow(slot, page, at), last, row.epoch, row.seq);
        }
        trails.set(slot, trail.low, trail.high);
    }

    long sentFixTime(int slot) {
        return columns[SENT_FIX_COLUMN].get(slot);
    }

    /** Takes over from the stored report the versions that its successor will not stand for. */
    void beforeReport(int slot, byte[] page, int at, boolean keepsTags, boolean hasMarks) {
        if (keepsTags && !ObjectRecord.areBehind(page, at, Part.TAGS.bit)) {
            write(Part.TAGS.column, slot, 0, ObjectRecord.reportedSeq(page, at));
        }
        if (hasMarks && !ObjectRecord.areBehind(page, at, Part.MARKS.bit)) {
            write(Part.MARKS.column, slot, 0, ObjectRecord.reportedSeq(page, at));
        }
    }

    /** Comes before a record's epoch changes by so much. */
    void beforeEpoch(int slot, long rise) {
        for (int column = 0; column < EARLIER_LIVES_COLUMN && rise != 0; column += 2) {
            if (columns[column + 1].get(slot) != 0) {
                columns[column].set(slot, columns[column].get(slot) + rise);
            }
        }
    }

    boolean hasTagsBehind() {
        return columns[Part.TAGS.column + 1].bytes() > 0;
    }

    /** Fetches the versions of these slots' tags into the cache. */
    int touchTags(int[] slots, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += columns[Part.TAGS.column].get(slots[i]) + columns[Part.TAGS.column + 1].get(slots[i]);
        }
        return (int) sum;
    }

    void free(int slot) {
        ties.set(slot, Ties.NONE);
        forgetUsed(slot);
        for (SlotColumn column : columns) {
            column.set(slot, 0);
        }
    }

    /** The slot's record, with those versions that are not its report's. */
    StoredObject.Builder stored(int slot, boolean hasMarks) {
        ObjectRecord record = records.apply(slot);
        StoredObject.Builder stored = record.stored();
        if (record.isBehind(Part.TAGS.bit)) {
            stored.setTagsVersion(of(Part.TAGS, slot).stored());
        }
        if (!ofLastFields(slot).equals(Version.NONE)) {
            stored.setFieldsVersion(ofFields(slot).stored());
        }
        if (hasMarks && record.isBehind(Part.MARKS.bit)) {
            stored.setMarksVersion(of(Part.MARKS, slot).stored());
        }
        return stored;
    }

    /** Adds what only a backup has. */
    void addEndsTo(StoredObject.Builder stored, int slot) {
        if (stored.getPlaced() && !ofLastRemoval(slot).equals(Version.NONE)) {
            stored.setLastRemoval(ofLastRemoval(slot).stored());
        }
        if (!ties.of(slot).equals(Ties.NONE)) {
            stored.setTies(ties.of(slot).stored());
        }
        if (records.apply(slot).isBehind(ObjectRecord.IN_A_ROW)) {
            stored.getTiesBuilder().setInARowFrom(columns[ROW_AFTER_COLUMN].get(slot) + 1);
        }
        if (trails.get(slot, trail).low != 0) {
            stored.getTiesBuilder().setTrailLow(trail.low).setTrailHigh(trail.high);
        }
    }

    /** As {@link #set}. */
    void setInARowFrom(int slot, long seq) {
        records.apply(slot).setBehind(ObjectRecord.IN_A_ROW, true);
        columns[ROW_AFTER_COLUMN].set(slot, seq - 1);
    }

    long bytes() {
        long bytes = ties.weight() + trails.bytes();
        for (SlotColumn column : columns) {
            bytes += column.bytes();
        }
        return bytes;
    }

    /** The versions as they are now, for these records of the same moment. */
    Versions frozen(IntFunction<ObjectRecord> kept) {
        var copy = new Versions(kept, ties.frozen(), trails.frozen());
        Arrays.setAll(copy.columns, column -> columns[column].frozen());
        return copy;
    }

    /** Adds to the slot's row of {@link PageRows} the epoch and the seq of each version that is kept. */
    void save(int slot, long epoch, Sheet sheet, int row) {
        for (int column = EARLIER_LIVES_COLUMN; column < COLUMNS; column++) {
            if (columns[column].get(slot) != 0) {
                sheet.set(PageRows.FIRST_VERSION + column, row, columns[column].get(slot));
            }
        }
        for (int column = 0; column < EARLIER_LIVES_COLUMN; column += 2) {
            long seq = columns[column + 1].get(slot) - 1;
            if (seq >= 0) {
                sheet.set(PageRows.FIRST_VERSION + column, row, epoch - columns[column].get(slot));
                sheet.set(PageRows.FIRST_VERSION + column + 1, row, seq);
            }
        }
    }

    void load(int slot, Sheet sheet, int row) {
        for (int column = EARLIER_LIVES_COLUMN; column < COLUMNS; column++) {
            columns[column].set(slot, sheet.get(PageRows.FIRST_VERSION + column, row, 0));
        }
        for (int column = 0; column < EARLIER_LIVES_COLUMN; column += 2) {
            int epochs = PageRows.FIRST_VERSION + column;
            if (sheet.has(epochs, row)) {
                write(column, slot, new Version(sheet.get(epochs, row), sheet.get(epochs + 1, row)));
            }
        }
    }

    private Version read(int column, int slot) {
        long seq = columns[column + 1].get(slot) - 1;
        return seq < 0 ? Version.NONE : new Version(records.apply(slot).epoch() - columns[column].get(slot), seq);
    }

    private void write(int column, int slot, Version version) {
        write(column, slot, version.seq() < 0 ? 0 : records.apply(slot).epoch() - version.epoch(), version.seq());
    }

    private void write(int column, int slot, long epochsBelow, long seq) {
        columns[column].set(slot, epochsBelow);
        columns[column + 1].set(slot, seq + 1);
    }
}
