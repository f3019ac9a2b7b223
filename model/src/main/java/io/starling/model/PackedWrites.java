package io.starling.model;

import static io.starling.api.rows.Sheet.textLength;
import static io.starling.api.rows.Sheet.textStart;

import io.starling.api.Cursor;
import io.starling.api.rows.Columns;
import io.starling.api.rows.FieldSet;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Write;
import java.util.Arrays;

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
        Columns.LIST,
        Columns.FIELD_NAMES
    };

    private record Range(int column, long least, long most, boolean optional) {
        boolean holds(long[] cells, int from, int to) {
            long outside = 0;
            long excused = optional ? Sheet.ABSENT : least;
            for (int row = from; row < to; row++) {
                long value = cells[row] == excused ? least : cells[row];
                // The first difference overflows for the lowest numbers, but then the second is negative.
                outside |= (value - least) | (most - least - (value - least));
            }
            return outside >= 0;
        }
    }

    /** Those of a report's numbers. */
    private static final Range[] RANGES = {
        new Range(Columns.SEQ, 0, Long.MAX_VALUE, false),
        new Range(Columns.EPOCH, 0, Long.MAX_VALUE, true),
        new Range(Columns.LON_E7, -HALF_TURN_E7, HALF_TURN_E7, false),
        new Range(Columns.LAT_E7, -HALF_TURN_E7 / 2, HALF_TURN_E7 / 2, false),
        new Range(Columns.SPEED_MICROS, 0, Limits.STORED_SPEED * 1_000_000L, true),
        new Range(Columns.HEADING_E7, -HALF_TURN_E7, HALF_TURN_E7, true),
        new Range(Columns.TTL_MICROS, 1, Limits.TTL_SECONDS * 1_000_000L, true)
    };

    private final TagFields tags = new TagFields();
    private final FieldSet fields = new FieldSet();

    /** Most rows have the names of the last valid one, which then need no second look. */
    private byte[] validNames = {};

    private int validCount;

    /**
     * Whether the ids and the numbers of all rows are those of valid reports. That is far quicker to find column by column,
     * and spares {@link #isPlain} the look at them.
     */
    public static boolean hasOnlyReports(Sheet sheet) {
        if (sheet.usesAny(Columns.mask(Columns.KIND, Columns.PAYLOAD))) {
            return false;
        }
        for (Range range : RANGES) {
            if (!range.holds(sheet.column(range.column), 0, sheet.rows())) {
                return false;
            }
        }
        long[] ids = sheet.column(Columns.ID);
        int outside = 0;
        for (int row = 0; row < sheet.rows(); row++) {
            outside |= (textLength(ids[row]) - 1) | (Limits.ID_BYTES - textLength(ids[row]));
        }
        return outside >= 0 && hasAsciiIds(sheet.texts(), ids, sheet.rows());
    }

    /** Ids that follow each other are looked at together. */
    private static boolean hasAsciiIds(byte[] texts, long[] ids, int rows) {
        int from = 0;
        int to = 0;
        for (int row = 0; row < rows; row++) {
            if (textStart(ids[row]) != to) {
                if (!Utf8.isAscii(texts, from, to)) {
                    return false;
                }
                from = textStart(ids[row]);
            }
            to = textStart(ids[row]) + textLength(ids[row]);
        }
        return Utf8.isAscii(texts, from, to);
    }

    /**
     * Whether it is one, and all its numbers can be stored as they are. Its fix time has yet to be compared with the clock.
     *
     * @param onlyReports what {@link #hasOnlyReports} has said of the sheet
     */
    public boolean isPlain(Sheet sheet, int row, boolean onlyReports) {
        return (onlyReports || isReportOrRemoval(sheet, row))
                && (!sheet.usesAny(Columns.FIELDS) || hasValidFields(sheet, row))
                && WriteRules.isMillis(sheet.get(Columns.FIX_MILLIS, row, 0))
                && (!sheet.has(Columns.LIST, row) || areTags(sheet.texts(), sheet.get(Columns.LIST, row)));
    }

    private static boolean isReportOrRemoval(Sheet sheet, int row) {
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

    private static boolean isReport(Sheet sheet, int row) {
        for (Range range : RANGES) {
            if (!range.holds(sheet.column(range.column), row, row + 1)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isRemoval(Sheet sheet, int row) {
        for (int column : OF_REPORTS) {
            if (sheet.has(column, row)) {
                return false;
            }
        }
        return true;
    }

    /** Each value must also be in the one form that a gateway would give it, and none may lack a name. */
    private boolean hasValidFields(Sheet sheet, int row) {
        boolean named = fields.read(sheet, row);
        for (int index = 0; index < fields.count(); index++) {
            double value = fields.value(index);
            if (!Double.isFinite(value) || FieldSet.cellOf(value) != fields.cell(index)) {
                return false;
            }
        }
        for (int column = Columns.FIRST_VALUE + fields.count();
                column < Columns.COUNT && sheet.usesAny(-1L << column);
                column++) {
            if (sheet.has(column, row)) {
                return false;
            }
        }
        if (!named || (fields.count() == validCount && fields.hasNames(validNames, 0, validNames.length))) {
            return true;
        } else if (!fields.isWellFormed() || !FieldRules.areValid(fields)) {
            return false;
        }
        validNames = Arrays.copyOfRange(fields.names(), fields.namesAt(), fields.namesAt() + fields.namesLength());
        validCount = fields.count();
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
