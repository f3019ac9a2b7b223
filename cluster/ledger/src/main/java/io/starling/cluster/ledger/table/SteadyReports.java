package io.starling.cluster.ledger.table;

import static io.starling.api.rows.Sheet.ABSENT;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowRule;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import org.jspecify.annotations.Nullable;

/**
 * A short way for the reports that change nothing but the numbers in their record: by handle, with the next seq, a speed, no
 * fields and no new tags. It only ever declines what it is unsure of. {@link ReportEffects} says what a report means, and a test
 * holds the two together.
 */
final class SteadyReports {
    private static final int STATE = ObjectRecord.PLACED | ObjectRecord.MARKS_BEHIND | ObjectRecord.IN_A_ROW;
    private static final long HALF_TURN_E7 = 1_800_000_000;
    private static final long MOST_SPEED_MICROS = Limits.STORED_SPEED * 1_000_000L;
    private static final long MOST_TTL_MICROS = Limits.TTL_SECONDS * 1_000_000L;

    private static final int TOGETHER = 256;

    private final @Nullable ShardWatcher watcher;
    private final int[] moves = new int[3 * TOGETHER];

    SteadyReports(@Nullable ShardWatcher watcher) {
        this.watcher = watcher;
    }

    /** Whether nothing but the records and the watcher need hear of such reports. The row gives their format. */
    static boolean suit(Table table, Row row) {
        return row.follows(RowRule.PROVED_FIRST)
                && table.clockGapMicros == 0
                && !table.fences.isActive()
                && !table.fences.isBusy()
                && !table.spaces.mayHaveDeleted();
    }

    /** Applies rows, whose handles have passed their check, for as long as they are steady. Returns the first that is not. */
    int apply(Table table, Sheet sheet, int from, int to) {
        int row = from;
        for (int end = from; row == end && row < to; ) {
            int first = row;
            end = Math.min(to, first + TOGETHER);
            row = applySome(table, sheet, first, end);
            if (watcher != null && row > first) {
                watcher.moved(table.shard, moves, row - first);
            }
        }
        return row;
    }

    private int applySome(Table table, Sheet sheet, int from, int to) {
        long[] handles = sheet.column(Columns.HANDLE);
        long[] epochs = sheet.column(Columns.EPOCH);
        long[] seqs = sheet.column(Columns.SEQ);
        long[] lons = sheet.column(Columns.LON_E7);
        long[] lats = sheet.column(Columns.LAT_E7);
        long[] speeds = sheet.column(Columns.SPEED_MICROS);
        long[] headings = sheet.column(Columns.HEADING_E7);
        long[] lives = sheet.column(Columns.TTL_MICROS);
        long[] fixes = sheet.column(Columns.FIX_MILLIS);
        long[] lists = sheet.column(Columns.LIST);
        boolean mayBeOther = sheet.usesAny(Columns.mask(Columns.KIND, Columns.FIELD_NAMES, BatchLegend.AFTER_SEQ));
        long snapshot = table.snapshot;
        Pages pages = table.pages;
        boolean announces = table.announcesChanges();
        for (int row = from; row < to; row++) {
            if (handles[row] == ABSENT || (mayBeOther && isOther(sheet, row))) {
                return row;
            }
            int slot = (int) handles[row];
            byte[] page = pages.chunk(slot);
            int at = pages.at(slot);
            long list = lists[row];
            int state = list == ABSENT ? STATE | ObjectRecord.TAGS_BEHIND : STATE;
            long epoch = epochs[row] == ABSENT ? 0 : epochs[row];
            long heading = headings[row];
            long life = lives[row];
            long fix = fixes[row];
            long taken = fix == ABSENT ? snapshot : fix * 1000;
            long outside = (seqs[row] - 1)
                    | seqs[row]
                    | beyond(lons[row], -HALF_TURN_E7, HALF_TURN_E7)
                    | beyond(lats[row], -HALF_TURN_E7 / 2, HALF_TURN_E7 / 2)
                    | beyond(speeds[row], 0, MOST_SPEED_MICROS)
                    | (heading == ABSENT ? 0 : beyond(heading, -HALF_TURN_E7, HALF_TURN_E7))
                    | (life == ABSENT ? 0 : beyond(life, 1, MOST_TTL_MICROS) | (taken + life - snapshot - 1))
                    | (fix == ABSENT
                            ? 0
                            : beyond(fix, 0, (snapshot - 1) / 1000) | (taken - ObjectRecord.taken(page, at)));
            if (outside < 0
                    || !ObjectRecord.isJustBefore(
                            page, at, epoch, seqs[row], state, ~state & ObjectRecord.TAGS_BEHIND, snapshot)
                    || (list != ABSENT && !hasTags(table, page, at, sheet.texts(), list))) {
                return row;
            }
            if (announces) {
                table.beforeChange(slot);
            }
            moves[3 * (row - from)] = slot;
            moves[3 * (row - from) + 1] = ObjectRecord.lonE7(page, at);
            moves[3 * (row - from) + 2] = ObjectRecord.latE7(page, at);
            ObjectRecord.advance(
                    page,
                    at,
                    state,
                    snapshot,
                    fix == ABSENT ? -1 : fix,
                    life == ABSENT ? ObjectState.NEVER : taken + life,
                    ObjectRecord.pair((int) lons[row], (int) lats[row]),
                    ObjectRecord.pair((int) speeds[row], heading == ABSENT ? ObjectState.NO_HEADING : (int) heading));
        }
        return to;
    }

    private static boolean isOther(Sheet sheet, int row) {
        return sheet.has(Columns.KIND, row)
                || sheet.has(Columns.FIELD_NAMES, row)
                || sheet.has(BatchLegend.AFTER_SEQ, row);
    }

    private static boolean hasTags(Table table, byte[] page, int at, byte[] texts, long list) {
        return table.labelSets.hasTags(
                ObjectRecord.labels(page, at), texts, Sheet.textStart(list), Sheet.textLength(list));
    }

    /** Negative if the value is out of the range. */
    private static long beyond(long value, long least, long most) {
        return (value - least) | (most - least - (value - least));
    }
}
