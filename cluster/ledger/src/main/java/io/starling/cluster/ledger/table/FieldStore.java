package io.starling.cluster.ledger.table;

import io.starling.api.rows.FieldSet;
import io.starling.model.ByteShelf;
import io.starling.model.IndexBytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Fields by slot, apart from the records, so that an object without any takes no memory here. A slot's entry has the number
 * of its list of names, and then for each field its cell and perhaps some <i>notes</i>. New values overwrite the old.
 */
final class FieldStore {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int HEAD = Integer.BYTES;

    /** An entry's head, its spare room and its place on the shelf. */
    private static final int OVERHEAD_BYTES = 28;

    private final int fieldBytes;
    private final ByteShelf entries = new ByteShelf();
    private final BitSet slots = new BitSet(0);
    private final NameLists names = new NameLists();
    private final List<Image> images = new ArrayList<>(0);
    private int objects;
    private long values;

    /** The fields at one moment. */
    interface View {
        /** Returns whether the slot has any. */
        boolean read(int slot, FieldSet into);

        long note(int slot, int field, int note);
    }

    /** The store as it was. Like {@link KeptRecords}, it copies an entry just before that first changes. */
    final class Image implements View {
        private final byte[][] lists = names.all().clone();
        private final BitSet had = (BitSet) slots.clone();
        private final BitSet changed = new BitSet(0);
        private final ByteShelf kept = new ByteShelf();

        @Override
        public boolean read(int slot, FieldSet into) {
            into.clear();
            return had.get(slot) && readEntry(shelfOf(slot), lists, slot, into);
        }

        @Override
        public long note(int slot, int field, int note) {
            return readNote(shelfOf(slot), slot, field, note);
        }

        /** A copy of so many slots' fields that any one thread may read. In it they count from 0. */
        View excerpt(int first, int count) {
            BitSet own = had.get(first, first + count);
            var shelf = new ByteShelf();
            own.stream().forEach(row -> copy(shelfOf(first + row), first + row, shelf, row));
            return new View() {
                @Override
                public boolean read(int row, FieldSet into) {
                    into.clear();
                    return own.get(row) && readEntry(shelf, lists, row, into);
                }

                @Override
                public long note(int row, int field, int note) {
                    return readNote(shelf, row, field, note);
                }
            };
        }

        void close() {
            images.remove(this);
        }

        private ByteShelf shelfOf(int slot) {
            return changed.get(slot) ? kept : entries;
        }

        private void keep(int slot) {
            if (had.get(slot) && !changed.get(slot)) {
                changed.set(slot);
                copy(entries, slot, kept, slot);
            }
        }
    }

    /** The store as it is. */
    final View now = new View() {
        @Override
        public boolean read(int slot, FieldSet into) {
            into.clear();
            return has(slot) && readEntry(entries, names.all(), slot, into);
        }

        @Override
        public long note(int slot, int field, int note) {
            return readNote(entries, slot, field, note);
        }
    };

    FieldStore(int notesPerField) {
        fieldBytes = (1 + notesPerField) * Long.BYTES;
    }

    boolean isEmpty() {
        return objects == 0;
    }

    /** This and the other questions also take {@link IdIndex#ABSENT}. */
    boolean has(int found) {
        return found != IdIndex.ABSENT && slots.get(found);
    }

    boolean hasNamesOf(int found, FieldSet fields) {
        if (!has(found)) {
            return fields.count() == 0;
        }
        byte[] list = names.all()[listOf(entries, found)];
        return entries.length(found) == HEAD + fields.count() * fieldBytes && fields.hasNames(list, 0, list.length);
    }

    boolean hasJust(int found, FieldSet fields) {
        boolean same = hasNamesOf(found, fields);
        for (int field = 0; same && field < fields.count(); field++) {
            same = (long) LONG.get(entries.page(found), cellAt(entries, found, field)) == fields.cell(field);
        }
        return same;
    }

    /** At least how much the weight would rise. It never does for new values of the same names. */
    long weightOfChange(int found, FieldSet fields) {
        if (fields.count() == 0 || hasNamesOf(found, fields)) {
            return 0;
        }
        long before = has(found) ? Growth.weightOfFields(1, countOf(entries, found)) : 0;
        return Math.max(0, names.weightOfHolding(fields) + Growth.weightOfFields(1, fields.count()) - before);
    }

    /** The caller then sets any notes. */
    void set(int slot, FieldSet fields) {
        if (!hasNamesOf(slot, fields)) {
            clear(slot);
            if (fields.count() > 0) {
                entries.add(slot, HEAD + fields.count() * fieldBytes);
                INT.set(entries.page(slot), entries.offset(slot), names.hold(fields));
                slots.set(slot);
                objects++;
                values += fields.count();
            }
        }
        setValues(slot, fields);
    }

    /** For fields whose names the slot has. */
    void setValues(int slot, FieldSet fields) {
        if (fields.count() > 0) {
            beforeChange(slot);
            byte[] page = entries.page(slot);
            for (int field = 0, at = cellAt(entries, slot, 0); field < fields.count(); field++, at += fieldBytes) {
                LONG.set(page, at, fields.cell(field));
            }
        }
    }

    void setNote(int slot, int field, int note, long value) {
        LONG.set(entries.page(slot), noteAt(entries, slot, field, note), value);
    }

    /** Returns whether it had any. */
    boolean clear(int slot) {
        if (!has(slot)) {
            return false;
        }
        beforeChange(slot);
        objects--;
        values -= countOf(entries, slot);
        names.release(listOf(entries, slot), countOf(entries, slot));
        entries.remove(slot);
        slots.clear(slot);
        return true;
    }

    /** Fetches the entries of some slots into the cache, and spoils the array. The result means nothing. */
    int touch(int[] some, int count) {
        int held = 0;
        for (int i = 0; i < count; i++) {
            some[held] = some[i];
            held += slots.get(some[i]) ? 1 : 0;
        }
        return entries.touch(some, held);
    }

    /** The caller closes it. */
    Image image() {
        var image = new Image();
        images.add(image);
        return image;
    }

    long weight() {
        return Growth.weightOfFields(objects, values) + names.weight();
    }

    long bytes() {
        return (long) OVERHEAD_BYTES * objects + fieldBytes * values + names.weight() / 4;
    }

    long indexedBytes() {
        return IndexBytes.ofFields(objects, values) + names.weight() * 3 / 4;
    }

    private void beforeChange(int slot) {
        for (int i = 0; i < images.size(); i++) {
            images.get(i).keep(slot);
        }
    }

    private boolean readEntry(ByteShelf shelf, byte[][] lists, int slot, FieldSet into) {
        byte[] list = lists[listOf(shelf, slot)];
        into.setNames(list, 0, list.length, countOf(shelf, slot));
        byte[] page = shelf.page(slot);
        for (int field = 0, at = cellAt(shelf, slot, 0); field < into.count(); field++, at += fieldBytes) {
            into.setCell(field, (long) LONG.get(page, at));
        }
        return true;
    }

    private long readNote(ByteShelf shelf, int slot, int field, int note) {
        return (long) LONG.get(shelf.page(slot), noteAt(shelf, slot, field, note));
    }

    private static void copy(ByteShelf from, int slot, ByteShelf to, int number) {
        to.add(number, from.length(slot));
        System.arraycopy(from.page(slot), from.offset(slot), to.page(number), to.offset(number), from.length(slot));
    }

    private static int listOf(ByteShelf shelf, int slot) {
        return (int) INT.get(shelf.page(slot), shelf.offset(slot));
    }

    private int countOf(ByteShelf shelf, int slot) {
        return shelf.length(slot) / fieldBytes;
    }

    private int cellAt(ByteShelf shelf, int slot, int field) {
        return shelf.offset(slot) + HEAD + field * fieldBytes;
    }

    private int noteAt(ByteShelf shelf, int slot, int field, int note) {
        return cellAt(shelf, slot, field) + (1 + note) * Long.BYTES;
    }
}
