package io.starling.cluster.feed;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.model.ObjectState;

/**
 * The columns of a feed's rows. A row has the whole report, so that it rests on no earlier one, or only the key if the object has left.
 *
 * <p>Nearly all rows are plain moves, and share one narrow legend for a whole message. The others have legends of their own.
 *
 * <pre>
 * piece: the number of rows, and then blocks
 * block: 0 and a run of moves; or one more than the number of new sets of labels, each one's length and bytes, a legend and a run
 * </pre>
 */
final class Rows {

    /** So many stay in the nearest cache while they are read. */
    static final int BLOCK_ROWS = 256;

    /** To write or apply a row takes about as long as so many bytes of labels do. */
    static final int ROW_WEIGHT = 32;

    /** The piece's snapshot less the report's. */
    private static final int AGE_MICROS = Columns.FIRST_OWN;

    /** The number of a set among those of the piece. So objects that share labels cost here what they cost in the table. */
    static final int LABELS = AGE_MICROS + 1;

    static final long COLUMNS = Columns.mask(
            Columns.HANDLE,
            Columns.EPOCH,
            Columns.SEQ,
            Columns.LON_E7,
            Columns.LAT_E7,
            Columns.SPEED_MICROS,
            Columns.HEADING_E7,
            Columns.TTL_MICROS,
            Columns.ID,
            AGE_MICROS,
            LABELS);

    private Rows() {}

    /** Like the next method, it returns the row's number. */
    static int addLeave(Sheet sheet, int key) {
        int row = sheet.add();
        sheet.set(Columns.HANDLE, row, key);
        return row;
    }

    static int addReport(Sheet sheet, ObjectState object, long snapshot) {
        int row = addLeave(sheet, object.key);
        sheet.set(Columns.EPOCH, row, object.epoch);
        sheet.set(Columns.SEQ, row, object.seq);
        sheet.set(Columns.LON_E7, row, object.lonE7);
        sheet.set(Columns.LAT_E7, row, object.latE7);
        sheet.set(
                Columns.SPEED_MICROS,
                row,
                object.speedMicros == ObjectState.NO_SPEED ? Sheet.ABSENT : object.speedMicros);
        sheet.set(
                Columns.HEADING_E7, row, object.headingE7 == ObjectState.NO_HEADING ? Sheet.ABSENT : object.headingE7);
        sheet.set(
                Columns.TTL_MICROS,
                row,
                object.expires == ObjectState.NEVER ? Sheet.ABSENT : object.expires - object.reported);
        if (object.reported != snapshot) {
            sheet.set(AGE_MICROS, row, snapshot - object.reported);
        }
        return row;
    }

    static int key(Sheet sheet, int row) {
        return (int) sheet.get(Columns.HANDLE, row);
    }

    static boolean isLeave(Sheet sheet, int row) {
        return !sheet.has(Columns.LON_E7, row);
    }

    /** Fills in all but the id and the labels. */
    static void readReport(Sheet sheet, int row, long snapshot, ObjectState into) {
        into.key = key(sheet, row);
        into.epoch = sheet.get(Columns.EPOCH, row);
        into.seq = sheet.get(Columns.SEQ, row);
        into.lonE7 = (int) sheet.get(Columns.LON_E7, row);
        into.latE7 = (int) sheet.get(Columns.LAT_E7, row);
        into.speedMicros = (int) sheet.get(Columns.SPEED_MICROS, row, ObjectState.NO_SPEED);
        into.headingE7 = (int) sheet.get(Columns.HEADING_E7, row, ObjectState.NO_HEADING);
        into.reported = snapshot - sheet.get(AGE_MICROS, row, 0);
        into.expires = into.reported + sheet.get(Columns.TTL_MICROS, row, ObjectState.NEVER - into.reported);
    }
}
