package io.starling.cluster.ledger.table;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.rows.Columns;
import io.starling.api.rows.FieldSet;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.rows.Malformed;
import io.starling.model.Limits;
import it.unimi.dsi.fastutil.HashCommon;

/** The fields of a table's objects. Those of reports follow the rules of tags, and those of marks the rules of marks. */
final class TableFields {
    final FieldStore reported = new FieldStore(0);
    final FieldStore marked = new FieldStore(MarkFields.NOTES);
    private final FieldSet scratch = new FieldSet();

    /** The fields of a few slots, which count from 0. It shares nothing with the table. */
    record Excerpt(FieldStore.View ofReports, FieldStore.View ofMarks) {
        /** Fills a row of {@link PageRows}. The marks' fields are its payload, as a {@link StoredObject}. */
        void save(int row, Sheet sheet, FieldSet scratch) {
            if (ofReports.read(row, scratch)) {
                scratch.write(sheet, row);
            }
            if (ofMarks.read(row, scratch)) {
                var stored = StoredObject.newBuilder();
                new MarkFields(ofMarks, row).addTo(stored);
                byte[] payload = stored.build().toByteArray();
                sheet.setText(Columns.PAYLOAD, row, payload, 0, payload.length);
            }
        }
    }

    /** Both stores as they were at one moment. */
    final class Image {
        private final FieldStore.Image ofReports = reported.image();
        private final FieldStore.Image ofMarks = marked.image();

        StoredObject.Builder addTo(StoredObject.Builder stored, int slot) {
            return add(ofReports, ofMarks, stored, slot);
        }

        Excerpt excerpt(int first, int count) {
            return new Excerpt(ofReports.excerpt(first, count), ofMarks.excerpt(first, count));
        }

        /** The seed itself for an object without fields. */
        long digest(int slot, long seed) {
            return digest(ofMarks, slot, digest(ofReports, slot, seed));
        }

        void close() {
            ofReports.close();
            ofMarks.close();
        }

        private long digest(FieldStore.View store, int slot, long seed) {
            if (!store.read(slot, scratch)) {
                return seed;
            }
            long hash = IdBytes.longHash(scratch.names(), scratch.namesAt(), scratch.namesLength(), seed);
            for (int field = 0; field < scratch.count(); field++) {
                hash = HashCommon.mix(hash + scratch.cell(field));
            }
            return hash;
        }
    }

    /** Gives the fields as filters see them, in which a mark's hide a report's. Takes {@link IdIndex#ABSENT} too. */
    FieldSet read(int found, FieldSet into) {
        if (reported.isEmpty() && marked.isEmpty()) {
            into.clear();
        } else if (!reported.now.read(found, into)) {
            marked.now.read(found, into);
        } else if (marked.now.read(found, scratch)) {
            into.putAll(scratch);
        }
        return into;
    }

    /** A copy, to be changed and saved. */
    MarkFields ofMarks(int found) {
        return new MarkFields(marked.now, found);
    }

    StoredObject.Builder addTo(StoredObject.Builder stored, int slot) {
        return add(reported.now, marked.now, stored, slot);
    }

    /** Takes what {@link Excerpt#save} wrote. Throws {@link Malformed} if it is damaged. */
    void load(int slot, Sheet sheet, int row) {
        if (scratch.read(sheet, row)) {
            check(scratch);
            reported.set(slot, scratch);
        }
        long payload = sheet.get(Columns.PAYLOAD, row);
        try {
            if (payload != Sheet.ABSENT) {
                MarkFields fields = ofMarks(slot);
                fields.addAll(StoredObject.parser()
                        .parseFrom(sheet.texts(), Sheet.textStart(payload), Sheet.textLength(payload))
                        .getMarkFieldsList());
                fields.saveTo(marked, slot);
            }
        } catch (InvalidProtocolBufferException e) {
            throw new Malformed("the fields of marks cannot be read", e);
        }
    }

    /** Throws {@link Malformed} unless a report can have them. */
    static void check(FieldSet fields) {
        Malformed.unless(fields.isWellFormed() && fields.count() <= Limits.FIELDS, "a row's fields cannot be read");
    }

    void clear(int slot) {
        reported.clear(slot);
        marked.clear(slot);
    }

    /** The caller closes it. */
    Image image() {
        return new Image();
    }

    long weight() {
        return reported.weight() + marked.weight();
    }

    long bytes() {
        return reported.bytes() + marked.bytes();
    }

    long indexedBytes() {
        return reported.indexedBytes() + marked.indexedBytes();
    }

    private StoredObject.Builder add(
            FieldStore.View ofReports, FieldStore.View ofMarks, StoredObject.Builder stored, int slot) {
        if (ofReports.read(slot, scratch)) {
            stored.setFields(scratch.toMessage());
        }
        if (ofMarks.read(slot, scratch)) {
            new MarkFields(ofMarks, slot).addTo(stored);
        }
        return stored;
    }
}
