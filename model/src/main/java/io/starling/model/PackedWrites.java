package io.starling.model;

import static io.starling.api.rows.Sheet.textLength;
import static io.starling.api.rows.Sheet.textStart;

import io.starling.api.Cursor;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Write;

/**
 * Recognizes the valid reports and removals of a packed request. Any other row is spelled out and left to
 * {@link WriteRules}, so a write gets the same error however it was sent.
 */
public final class PackedWrites {
    private static final int HALF_TURN_E7 = 1_800_000_000;

    private static final int[] OF_REPORTS = {
        Columns.LON_E7,
        Columns.LAT_E7,
        Columns.SPEED_MICROS,
        Columns.HEADING_E7,
        Columns.TTL_MICROS,
        Columns.FIX_MILLIS,
        Columns.LIST
    };

    private final TagFields tags = new TagFields();

    /** Whether it is one, and all its numbers can be stored as they are. Its fix time has yet to be compared with the clock. */
    public boolean isPlain(Sheet sheet, int row) {
        long id = sheet.get(Columns.ID, row);
        long kind = sheet.get(Columns.KIND, row, Write.Op.UPDATE_VALUE);
        return isWithin(textLength(id), 1, Limits.ID_BYTES)
                && Utf8.isValid(sheet.texts(), textStart(id), textStart(id) + textLength(id))
                && (sheet.get(Columns.SEQ, row) | sheet.get(Columns.EPOCH, row, 0)) >= 0
                && !sheet.has(Columns.PAYLOAD, row)
                && (kind == Write.Op.UPDATE_VALUE
                        ? isReport(sheet, row)
                        : kind == Write.Op.REMOVE_VALUE && isRemoval(sheet, row));
    }

    /** Those of the last plain row that had any. */
    public TagFields tags() {
        return tags;
    }

    private boolean isReport(Sheet sheet, int row) {
        return isWithin(sheet.get(Columns.LON_E7, row), -HALF_TURN_E7, HALF_TURN_E7)
                && isWithin(sheet.get(Columns.LAT_E7, row), -HALF_TURN_E7 / 2, HALF_TURN_E7 / 2)
                && isWithin(sheet.get(Columns.SPEED_MICROS, row, 0), 0, Limits.STORED_SPEED * 1_000_000L)
                && isWithin(sheet.get(Columns.HEADING_E7, row, 0), -HALF_TURN_E7, HALF_TURN_E7)
                && isWithin(sheet.get(Columns.TTL_MICROS, row, 1), 1, Limits.TTL_SECONDS * 1_000_000L)
                && WriteRules.isMillis(sheet.get(Columns.FIX_MILLIS, row, 0))
                && (!sheet.has(Columns.LIST, row) || areTags(sheet.texts(), sheet.get(Columns.LIST, row)));
    }

    private static boolean isRemoval(Sheet sheet, int row) {
        for (int column : OF_REPORTS) {
            if (sheet.has(column, row)) {
                return false;
            }
        }
        return true;
    }

    private boolean areTags(byte[] texts, long list) {
        try {
            tags.read(texts, textStart(list), textStart(list) + textLength(list));
            return tags.isWithinLimits();
        } catch (Cursor.Broken broken) {
            return false;
        }
    }

    private static boolean isWithin(long value, long least, long most) {
        return value >= least && value <= most;
    }
}
