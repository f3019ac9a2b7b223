package io.starling.cluster.ledger.table;

import static io.starling.api.rows.Sheet.textLength;
import static io.starling.api.rows.Sheet.textStart;

import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.api.rows.Columns;
import io.starling.api.rows.RunReader;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Write;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowRule;
import io.starling.model.ClockGap;
import org.jspecify.annotations.Nullable;

/**
 * Takes a step's rows to their records. Reads that do not depend on each other wait for memory together, so entries go in
 * groups: first the index cells of all their ids are read, then all their records, then their tags.
 */
public final class Applier {
    /** A group ends with the entry that reaches so many rows. */
    private static final int GROUP_ROWS = 256;

    private static final int KEPT_BYTES = 256 << 10;

    /** After so many rows in a row that were not steady, the rest of an entry is not tried. */
    private static final int MOST_DECLINED = 4;

    private static final int ROWS_PER_UNSTEADY = 16;

    public final @Nullable ShardWatcher watcher;

    private final Effects effects;
    private final SteadyReports steady;
    private final EarlierEntries earlier;
    private final Row row = new Row();
    private final RunReader reader = BatchLegend.newReader();
    private final Cursor in = new Cursor();
    private RowGroup group = new RowGroup();

    // For each of the group's entries: which it is, the row at which it ends, and its check.
    private final int[] members = new int[GROUP_ROWS];
    private final int[] ends = new int[GROUP_ROWS];
    private final long[] checks = new long[GROUP_ROWS];
    private int memberCount;

    private int applied;
    private int unsteadyRows;

    /** Whether nearly all rows of the last group were. */
    private boolean wasSteady;

    /** As it was when the slots were guessed. */
    private int shrinks;

    public Applier(@Nullable ShardWatcher watcher) {
        this.watcher = watcher;
        effects = new Effects(watcher);
        steady = new SteadyReports(watcher);
        earlier = new EarlierEntries(effects);
    }

    /**
     * Applies the table's next entries and returns their number of rows. An entry that cannot be read is skipped, since to
     * stop would stop every copy for ever.
     */
    public int apply(Table table, Entries entries, long snapshot) {
        applied = 0;
        boolean begun = false;
        for (int entry = 0; entry < entries.count(); entry++) {
            if (entries.rows(entry).isEmpty()) {
                continue;
            } else if (!begun) {
                begun = true;
                table.beginEntries(snapshot, watcher);
            }
            if (entries.format(entry) < BatchLegend.FIRST_FORMAT) {
                applyGroup(table, entries);
                applied += earlier.apply(table, entries, entry);
                endEntry(table, entries, entry);
            } else if (!join(entries, entry)) {
                applyGroup(table, entries);
                effects.exceptions.unreadable(BatchLegend.rows(entries.rows(entry)));
                endEntry(table, entries, entry);
            } else if (group.sheet.rows() >= GROUP_ROWS || memberCount == GROUP_ROWS) {
                applyGroup(table, entries);
            }
        }
        applyGroup(table, entries);
        return applied;
    }

    void erase(Table table, int slot) {
        effects.erase(table, slot);
    }

    /** Adds the entry to the group, and returns whether it could be read. */
    private boolean join(Entries entries, int entry) {
        try {
            entries.legend(entry).read(reader, in.open(Bytes.of(entries.rows(entry))), group.sheet);
        } catch (Cursor.Broken broken) {
            return false;
        }
        members[memberCount] = entry;
        ends[memberCount] = group.sheet.rows();
        checks[memberCount++] = in.remaining() == Long.BYTES ? in.fixed64() : 0;
        return true;
    }

    private void applyGroup(Table table, Entries entries) {
        if (memberCount == 0) {
            return;
        }
        shrinks = table.pages.shrinks();
        group.fetch(table, wasSteady);
        unsteadyRows = 0;
        for (int member = 0, from = 0; member < memberCount; from = ends[member++]) {
            int entry = members[member];
            row.format = entries.format(entry);
            row.limit = entries.limit(entry);
            table.horizon.begin(table.applied > 0, table.snapshot);
            table.unnoted.begin(row, table);
            // Only now, since the entry before it may have freed a slot.
            if (group.passes(table, from, ends[member], entries.legend(entry), checks[member])) {
                applyRows(table, from, ends[member]);
            } else {
                effects.exceptions.stale(ends[member] - from);
            }
            endEntry(table, entries, entry);
        }
        wasSteady = unsteadyRows * ROWS_PER_UNSTEADY < group.sheet.rows();
        applied += group.sheet.rows();
        memberCount = 0;
        group.sheet.clear();
        group = group.sheet.capacityBytes() > KEPT_BYTES ? new RowGroup() : group;
    }

    private void applyRows(Table table, int from, int to) {
        int declined = SteadyReports.suit(table, row) ? 0 : MOST_DECLINED;
        for (int i = from; i < to; i++) {
            if (declined < MOST_DECLINED) {
                int next = steady.apply(table, group.sheet, i, to);
                declined = next > i ? 0 : declined + 1;
                i = next;
            }
            if (i < to) {
                unsteadyRows++;
                applyRow(table, i, i - from);
            }
        }
    }

    private void applyRow(Table table, int i, int number) {
        Sheet sheet = group.sheet;
        row.read(sheet, i);
        row.sentFixTime = row.fixTime;
        row.fixTime = inSnapshotTime(row.fixTime, table);
        int slot = group.slot(i);
        if (slot == IdIndex.ABSENT
                || sheet.has(BatchLegend.AFTER_SEQ, i)
                || table.pages.shrinks() != shrinks
                || table.spaces.hasEnded(slot, row)
                || !effects.applyUsual(table, slot, row, sheet.texts())) {
            slot = applyUnusual(table, i, number);
        }
        if (!row.byHandle && row.op == Write.Op.UPDATE_VALUE) {
            effects.exceptions.tellHandle(slot);
        }
    }

    /** Returns the slot, if the row is a report with an id and was simply applied. */
    private int applyUnusual(Table table, int i, int number) {
        Sheet sheet = group.sheet;
        if (row.byHandle) {
            int slot = (int) sheet.get(Columns.HANDLE, i);
            sheet.setText(
                    Columns.ID, i, table.pages.idBytes(slot), table.pages.idOffset(slot), table.pages.idLength(slot));
            row.idOffset = textStart(sheet.get(Columns.ID, i));
            row.idLength = textLength(sheet.get(Columns.ID, i));
        }
        row.followsNewer = sheet.has(BatchLegend.AFTER_SEQ, i) && awaitedBy(i).isAfter(Version.of(row));
        if (sheet.has(BatchLegend.AFTER_SEQ, i) && wouldOvertake(table, i)) {
            effects.exceptions.beginRow(number);
            effects.exceptions.refuseToOvertake();
        } else if (row.byHandle) {
            effects.apply(table, number, row, sheet.texts(), (int) sheet.get(Columns.HANDLE, i));
        } else {
            effects.apply(table, number, row, sheet.texts());
        }
        return row.byHandle || row.op != Write.Op.UPDATE_VALUE || effects.exceptions.isException()
                ? IdIndex.ABSENT
                : table.index.find(sheet.texts(), row.idOffset, row.idLength);
    }

    /** A report from behind the horizon is invalid whatever came before it, and holds up none that comes after it. */
    private boolean wouldOvertake(Table table, int i) {
        Sheet sheet = group.sheet;
        int slot = table.index.find(sheet.texts(), row.idOffset, row.idLength);
        Version earlier = awaitedBy(i);
        if (row.follows(RowRule.HORIZON_OF_REUSED_IDS) && sheet.has(BatchLegend.AFTER_FIX_MILLIS, i)) {
            long fixTime = inSnapshotTime(sheet.get(BatchLegend.AFTER_FIX_MILLIS, i), table);
            if (ReportEffects.isBehindHorizon(table, row, sheet.texts(), fixTime, earlier)) {
                if (!sheet.has(BatchLegend.ELSE_AFTER_SEQ, i)) {
                    return false;
                }
                earlier = new Version(
                        sheet.get(BatchLegend.ELSE_AFTER_EPOCH, i, 0), sheet.get(BatchLegend.ELSE_AFTER_SEQ, i));
            }
        }
        return slot == IdIndex.ABSENT
                ? !ReportEffects.isBehindHorizon(table, row, sheet.texts())
                : table.pages.record(slot).compareTo(earlier.epoch(), earlier.seq()) > 0
                        && !earlier.equals(table.versions.ofInvalid(slot));
    }

    private Version awaitedBy(int i) {
        return new Version(group.sheet.get(BatchLegend.AFTER_EPOCH, i, 0), group.sheet.get(BatchLegend.AFTER_SEQ, i));
    }

    private static long inSnapshotTime(long fixTime, Table table) {
        return table.clockGapMicros == 0 || fixTime == Row.NO_FIX_TIME
                ? fixTime
                : fixTime + ClockGap.shiftMillis(fixTime, table.snapshot, table.clockGapMicros);
    }

    private void endEntry(Table table, Entries entries, int entry) {
        row.format = entries.format(entry);
        table.endEntry(row);
        entries.onApplied(entry, effects.exceptions.take(table));
    }
}
