package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Legend;
import io.starling.api.rows.RunReader;
import io.starling.api.rows.Sheet;
import io.starling.model.ObjectState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rows that wait in a region's queue, laid out as {@link Rows} describes. They are read block by block. */
final class Piece {
    enum Kind {
        /** Those of its rows count that belong to its shards. */
        CHANGES,
        /** The objects in a run of one shard's slots. */
        CONTENTS,
        /** It has no rows. The objects of its shards are void. */
        GAP
    }

    Kind kind = Kind.CHANGES;
    long snapshot;
    long shards;

    /** Its place in the order of arrival. */
    long number;

    long wholeWeight;

    @Nullable
    Legend moves;

    // Of contents.
    int firstSlot;
    int endSlot;
    float share;
    boolean begun;

    private final Buffer bytes = new Buffer();
    private final Cursor in = new Cursor();
    private final List<ByteString> sets = new ArrayList<>();
    private long rowsLeft;

    /** Copies the bytes. */
    void fill(Bytes rows) {
        bytes.add(rows.array(), rows.from(), rows.to() - rows.from());
        rowsLeft = in.open(bytes.bytes, 0, bytes.size).hasMore() ? in.varint() : 0;
        wholeWeight = weight();
    }

    void clear() {
        bytes.clear();
        in.open(bytes.bytes, 0, 0);
        sets.clear();
        begun = false;
    }

    int size() {
        return bytes.size;
    }

    int readBytes() {
        return in.position();
    }

    int capacityBytes() {
        return bytes.bytes.length;
    }

    boolean hasRows() {
        return rowsLeft > 0;
    }

    void skipRows() {
        rowsLeft = 0;
    }

    /** The work that is left, in the units of {@link Rows#ROW_WEIGHT}. */
    long weight() {
        return Rows.ROW_WEIGHT * rowsLeft + size() - readBytes();
    }

    /** Puts the next block in place of the sheet's rows. */
    void readBlock(RunReader reader, Sheet sheet) {
        long head = in.varint();
        for (long set = 1; set < head; set++) {
            int length = (int) in.varint();
            sets.add(ByteString.copyFrom(bytes.bytes, in.skip(length), length));
        }
        sheet.clear();
        rowsLeft -= reader.read(head == 0 ? Objects.requireNonNull(moves) : Legend.read(in, Rows.COLUMNS), in, sheet);
    }

    /** Fills in the id and the labels of one of that block's rows. */
    void readNames(Sheet sheet, int row, ObjectState into) {
        long id = sheet.get(Columns.ID, row, 0);
        into.idBytes = sheet.texts();
        into.idOffset = Sheet.textStart(id);
        into.idLength = Sheet.textLength(id);
        into.labels = sheet.has(Rows.LABELS, row) ? sets.get((int) sheet.get(Rows.LABELS, row)) : null;
    }
}
