package io.starling.model;

import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.Fields;
import io.starling.api.rows.FieldSet;
import io.starling.api.v1.FieldValues;

/** Reads one encoded {@link FieldValues} after another, and makes no objects. */
public final class FieldParser {
    private static final int NAME = 1;
    private static final int VALUE = 2;

    private final Fields entries = new Fields();
    private final Fields entry = new Fields();

    /** Returns false if they do not all fit a set. Throws {@link Cursor.Broken} if the bytes are no such message. */
    public boolean read(byte[] bytes, int from, int to, FieldSet into) {
        into.clear();
        boolean fit = true;
        for (entries.open(bytes, from, to); fit && entries.next(); ) {
            expect(entries, FieldValues.VALUES_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            int nameStart = from;
            int nameEnd = from;
            double value = 0;
            for (entries.inside(entry); entry.next(); ) {
                if (entry.number() == VALUE && entry.type() == WireFormat.WIRETYPE_FIXED64) {
                    value = entry.doubleValue();
                } else {
                    expect(entry, NAME, WireFormat.WIRETYPE_LENGTH_DELIMITED);
                    nameStart = entry.start();
                    nameEnd = entry.end();
                }
            }
            fit = into.put(bytes, nameStart, nameEnd, FieldSet.cellOf(value));
        }
        return fit;
    }

    private static void expect(Fields field, int number, int type) {
        if (field.number() != number || field.type() != type) {
            throw new Cursor.Broken("its fields are no map from names to doubles");
        }
    }
}
