package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.api.rows.Columns;
import io.starling.api.rows.FieldSet;
import io.starling.api.rows.Legend;
import io.starling.api.rows.RunReader;
import io.starling.api.rows.RunWriter;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.cluster.rows.Malformed;
import io.starling.model.SpacePrefix;
import java.util.stream.IntStream;

/**
 * A page of an image, as a legend and one run with a row for each slot. A free slot's row is empty. Any other has the
 * columns that {@link ObjectRecord#save}, {@link Versions#save} and {@link TableFields.Excerpt#save} give it.
 */
final class PageRows {
    /** The snapshot that applied the report or removal. */
    static final int APPLIED = Columns.FIRST_OWN;

    /** The number of its set among the image's labels. */
    static final int LABELS = APPLIED + 1;

    static final int FIRST_VERSION = LABELS + 1;

    private static final long COLUMNS = (WriteRows.COLUMNS & ~Columns.mask(Columns.LIST))
            | Columns.mask(
                    IntStream.range(APPLIED, FIRST_VERSION + Versions.COLUMNS).toArray());

    /** More than an id and all fields take. */
    private static final int MOST_ROW_TEXT_BYTES = 8 << 10;

    private final Sheet sheet = new Sheet();
    private final RunWriter writer = new RunWriter();
    private final RunReader reader = new RunReader(Pages.PAGE_SLOTS, Pages.PAGE_SLOTS * MOST_ROW_TEXT_BYTES);

    private final FieldSet scratch = new FieldSet();

    ByteString save(PageCopy page, Versions versions) {
        sheet.clear();
        sheet.add(page.slots());
        for (int row = 0; row < sheet.rows(); row++) {
            ObjectRecord record = page.record(row);
            if (record.state() != ObjectRecord.FREE) {
                record.save(sheet, row);
                versions.save(page.firstSlot() + row, record.epoch(), sheet, row);
                page.fields().save(row, sheet, scratch);
            }
        }
        return writer.encode(sheet).whole();
    }

    /** Best the last page first, which sizes its chunk. Throws {@link Malformed} if it is damaged. */
    void load(int page, ByteString rows, Table table) {
        sheet.clear();
        try {
            Cursor in = new Cursor().open(Bytes.of(rows));
            reader.read(Legend.read(in, COLUMNS), in, sheet);
        } catch (Cursor.Broken broken) {
            throw new Malformed("a page cannot be read", broken);
        }
        for (int row = sheet.rows() - 1; row >= 0; row--) {
            long id = sheet.get(Columns.ID, row);
            if (id != Sheet.ABSENT) {
                int slot = page * Pages.PAGE_SLOTS + row;
                int length = Sheet.textLength(id);
                Malformed.unless(length >= 1 && length <= SpacePrefix.ID_BYTES, "an id is out of range");
                table.pages.occupy(slot, sheet.texts(), Sheet.textStart(id), length);
                table.pages.record(slot).load(sheet, row);
                table.versions.load(slot, sheet, row);
                table.fields.load(slot, sheet, row);
            }
        }
    }
}
