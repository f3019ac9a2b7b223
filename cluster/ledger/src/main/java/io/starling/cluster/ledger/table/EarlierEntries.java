package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.Cursor;
import io.starling.cluster.rows.EarlierRows;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowDictionary;
import io.starling.cluster.rows.RowResult;

/** Applies the entries of formats 2 to 4, which a log holds only until the first checkpoints after an upgrade. */
final class EarlierEntries {
    private final Effects effects;
    private final Row row = new Row();
    private final RowDictionary.Expander expander = new RowDictionary.Expander();

    EarlierEntries(Effects effects) {
        this.effects = effects;
    }

    /** Returns the number of rows. One that cannot be read is skipped with all after it. */
    int apply(Table table, Entries entries, int entry) {
        RowDictionary dictionary = entries.dictionary(entry);
        ByteString rows = entries.rows(entry);
        byte[] bytes = (dictionary == null ? rows : expander.expand(rows, dictionary)).toByteArray();
        row.format = entries.format(entry);
        row.limit = entries.limit(entry);
        int count = 0;
        try {
            for (Cursor in = new Cursor().open(bytes, 0, bytes.length); in.hasMore(); count++) {
                if (entries.format(entry) < Row.FIRST_FORMAT) {
                    EarlierRows.read(in, row);
                } else {
                    row.read(bytes, in.skip((long) Row.end(bytes, in.position(), bytes.length) - in.position()));
                }
                effects.apply(table, count, row, bytes);
            }
        } catch (Cursor.Broken broken) {
            effects.exceptions.beginRow(count);
            effects.exceptions.invalid(RowResult.Fault.UNREADABLE);
        }
        return count;
    }
}
