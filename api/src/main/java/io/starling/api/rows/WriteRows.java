package io.starling.api.rows;

import static io.starling.api.rows.Columns.EPOCH;
import static io.starling.api.rows.Columns.FIX_MILLIS;
import static io.starling.api.rows.Columns.HEADING_E7;
import static io.starling.api.rows.Columns.ID;
import static io.starling.api.rows.Columns.KIND;
import static io.starling.api.rows.Columns.LAT_E7;
import static io.starling.api.rows.Columns.LIST;
import static io.starling.api.rows.Columns.LON_E7;
import static io.starling.api.rows.Columns.PAYLOAD;
import static io.starling.api.rows.Columns.SEQ;
import static io.starling.api.rows.Columns.SPEED_MICROS;
import static io.starling.api.rows.Columns.TTL_MICROS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import java.util.function.LongConsumer;

/**
 * Writes as the rows of a packed request. A row's kind is its {@link Write.Op}, or absent for a report. Its list is an
 * encoded {@link Tags}, and its fields are as {@link FieldSet} writes them.
 *
 * <p>Clients and gateways round with the same code. Else a retry in another form would not count as a duplicate.
 */
public final class WriteRows {
    /** A gateway whose replies name this {@code packing} or a higher one reads such requests. */
    public static final int PACKING = 1;

    /** The kind of a row that has nothing but an encoded {@link Write} as its payload. */
    public static final int OTHER = 15;

    public static final long COLUMNS = Columns.mask(
                    KIND,
                    EPOCH,
                    SEQ,
                    LON_E7,
                    LAT_E7,
                    SPEED_MICROS,
                    HEADING_E7,
                    TTL_MICROS,
                    FIX_MILLIS,
                    ID,
                    LIST,
                    PAYLOAD)
            | Columns.FIELDS;

    // The bounds of one request, as a RunReader counts them.
    public static final int MOST_ROWS = 8192;
    public static final int MOST_TEXT_BYTES = 6 << 20;

    private static final long TURN_E7 = 3_600_000_000L;

    /** No message is encoded so. */
    private static final ByteString NO_MESSAGE = ByteString.copyFrom(new byte[1]);

    private WriteRows() {}

    /** The argument lies within 180 degrees of zero. */
    public static int degreesE7(double degrees) {
        return (int) Math.round(degrees * 1e7);
    }

    /** Turns a heading of 0 to 360 degrees into one of -180 to 180. A branch would be guessed wrong for every other. */
    public static int headingE7(double degrees) {
        int pastHalfTurn = (int) (Double.doubleToRawLongBits(180 - degrees) >>> (Long.SIZE - 1));
        return degreesE7(degrees - 360 * pastHalfTurn);
    }

    /** The other way round, to below 360 degrees. */
    public static double heading(int e7) {
        return Math.floorMod(e7, TURN_E7) / 1e7;
    }

    /** Rounds the millionths of a number that is not negative. */
    public static long micros(double units) {
        return (long) (units * 1e6 + 0.5);
    }

    public static long ttlMicros(double seconds) {
        return Math.max(1, micros(seconds));
    }

    /** The encoded {@link Write} that a row stands for, which is valid only if the row is. This is the slow way to read one. */
    public static ByteString spell(Sheet sheet, int row) {
        long kind = sheet.get(KIND, row, Write.Op.UPDATE_VALUE);
        if (kind == OTHER) {
            return text(sheet, PAYLOAD, row);
        }
        var write = Write.newBuilder().setOpValue(kind == (int) kind && !sheet.has(PAYLOAD, row) ? (int) kind : OTHER);
        ifPresent(sheet.get(EPOCH, row), write::setEpoch);
        ifPresent(sheet.get(SEQ, row), write::setSeq);
        ifPresent(sheet.get(LON_E7, row), e7 -> write.setLon(e7 / 1e7));
        ifPresent(sheet.get(LAT_E7, row), e7 -> write.setLat(e7 / 1e7));
        ifPresent(sheet.get(SPEED_MICROS, row), micros -> write.setSpeed(micros / 1e6));
        ifPresent(
                sheet.get(HEADING_E7, row),
                e7 -> write.setHeading((e7 < 0 && e7 >= -TURN_E7 / 2 ? e7 + TURN_E7 : e7) / 1e7));
        ifPresent(sheet.get(TTL_MICROS, row), micros -> write.setTtlSeconds(micros / 1e6));
        ifPresent(sheet.get(FIX_MILLIS, row), write::setFixTime);
        // As unknown fields the texts stay as they are, even if they are no UTF-8.
        var texts = UnknownFieldSet.newBuilder();
        addText(sheet, ID, row, texts, Write.ID_FIELD_NUMBER);
        addText(sheet, LIST, row, texts, Write.TAGS_FIELD_NUMBER);
        if (sheet.has(Columns.FIELD_NAMES, row)) {
            var fields = new FieldSet();
            fields.read(sheet, row);
            texts.mergeLengthDelimitedField(
                    Write.FIELDS_FIELD_NUMBER, fields.isWellFormed() ? fields.encoded() : NO_MESSAGE);
        }
        return write.setUnknownFields(texts.build()).build().toByteString();
    }

    private static void ifPresent(long cell, LongConsumer setter) {
        if (cell != Sheet.ABSENT) {
            setter.accept(cell);
        }
    }

    private static void addText(Sheet sheet, int column, int row, UnknownFieldSet.Builder texts, int field) {
        if (sheet.has(column, row)) {
            texts.mergeLengthDelimitedField(field, text(sheet, column, row));
        }
    }

    public static ByteString text(Sheet sheet, int column, int row) {
        long cell = sheet.get(column, row, 0);
        return ByteString.copyFrom(sheet.texts(), Sheet.textStart(cell), Sheet.textLength(cell));
    }
}
