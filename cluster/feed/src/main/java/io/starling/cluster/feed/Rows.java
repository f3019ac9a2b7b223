package io.starling.cluster.feed;

import static io.starling.api.rows.Sheet.ABSENT;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.model.ObjectState;

/**
 * A sheet of a feed's rows. A row has the whole report and all fields, so that it rests on no earlier one, or only the key if the object has left.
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
                    LABELS)
            | Columns.FIELDS;

    final Sheet sheet = new Sheet();

    // The sheet's columns. To look each up for every row takes longer than to fill it.
    private long[] keys = {};
    private long[] epochs = {};
    private long[] seqs = {};
    private long[] lons = {};
    private long[] lats = {};
    private long[] speeds = {};
    private long[] headings = {};
    private long[] lives = {};
    private long[] ages = {};

    /** Like the next method, it returns the row's number. */
    int addLeave(int key) {
        int row = sheet.add();
        if (row == 0 || row == keys.length) {
            findColumns();
        }
        keys[row] = key;
        return row;
    }

    int addReport(ObjectState object, long snapshot) {
        int row = addLeave(object.key);
        epochs[row] = object.epoch;
        seqs[row] = object.seq;
        lons[row] = object.lonE7;
        lats[row] = object.latE7;
        speeds[row] = object.speedMicros == ObjectState.NO_SPEED ? ABSENT : object.speedMicros;
        headings[row] = object.headingE7 == ObjectState.NO_HEADING ? ABSENT : object.headingE7;
        lives[row] = object.expires == ObjectState.NEVER ? ABSENT : object.expires - object.reported;
        ages[row] = snapshot - object.reported;
        if (object.fields.count() > 0) {
            object.fields.writeSharing(sheet, row);
        }
        return row;
    }

    /** Comes between filling the sheet from a run and the methods below. */
    void findColumns() {
        keys = sheet.writable(Columns.HANDLE);
        epochs = sheet.writable(Columns.EPOCH);
        seqs = sheet.writable(Columns.SEQ);
        lons = sheet.writable(Columns.LON_E7);
        lats = sheet.writable(Columns.LAT_E7);
        speeds = sheet.writable(Columns.SPEED_MICROS);
        headings = sheet.writable(Columns.HEADING_E7);
        lives = sheet.writable(Columns.TTL_MICROS);
        ages = sheet.writable(AGE_MICROS);
    }

    int key(int row) {
        return (int) keys[row];
    }

    boolean isLeave(int row) {
        return lons[row] == ABSENT;
    }

    /** Fills in all but the id and the labels. */
    void readReport(int row, long snapshot, ObjectState into) {
        into.key = key(row);
        into.epoch = epochs[row];
        into.seq = seqs[row];
        into.lonE7 = (int) lons[row];
        into.latE7 = (int) lats[row];
        into.speedMicros = speeds[row] == ABSENT ? ObjectState.NO_SPEED : (int) speeds[row];
        into.headingE7 = headings[row] == ABSENT ? ObjectState.NO_HEADING : (int) headings[row];
        into.reported = snapshot - ages[row];
        into.expires = lives[row] == ABSENT ? ObjectState.NEVER : into.reported + lives[row];
        into.fields.read(sheet, row);
    }
}
