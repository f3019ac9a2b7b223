package io.starling.api.rows;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.v1.FieldValues;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The fields of one object after another, without garbage. Names seldom change and values do, so the two are kept apart.
 *
 * <p>The <i>names</i> are a list in the order of their bytes. Each is the byte 10, its length in one byte, and its UTF-8.
 * They may lie in another's array. Each value is a {@link #cellOf cell}.
 */
public final class FieldSet {
    public static final int MOST = Columns.COUNT - Columns.FIRST_VALUE;
    public static final int MOST_NAME_BYTES = 64;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** It begins both an entry of {@link FieldValues} and that entry's name. */
    private static final byte FIRST_FIELD = 1 << 3 | WIRETYPE_LENGTH_DELIMITED;

    private static final byte VALUE_FIELD = 2 << 3 | WIRETYPE_FIXED64;
    private static final int NAME_HEAD = 2;
    private static final int ENTRY_BYTES = 3 + Long.BYTES;

    private static final long MOST_MILLIONTHS = 1L << 51;
    private static final byte[] NO_BYTES = {};

    private byte[] ownNames = NO_BYTES;
    private byte[] names = NO_BYTES;
    private int namesAt;
    private int namesLength;
    private long[] cells = {};
    private int count;

    /**
     * A finite value as a number that packs well. That is its bits, unless it is a whole number of millionths. Those are
     * counted within the bits that no finite value has, so a column of percentages takes seven bits. Minus zero becomes zero.
     */
    public static long cellOf(double value) {
        double millionths = Math.rint(value * 1e6);
        return Math.abs(millionths) < MOST_MILLIONTHS && millionths / 1e6 == value
                ? (long) millionths - MOST_MILLIONTHS
                : Double.doubleToLongBits(value);
    }

    public static double valueOf(long cell) {
        return cell < 0 && cell > -2 * MOST_MILLIONTHS ? (cell + MOST_MILLIONTHS) / 1e6 : Double.longBitsToDouble(cell);
    }

    public int count() {
        return count;
    }

    public long cell(int index) {
        return cells[index];
    }

    public void setCell(int index, long cell) {
        cells[index] = cell;
    }

    public double value(int index) {
        return valueOf(cells[index]);
    }

    /** The array that holds the names. */
    public byte[] names() {
        return names;
    }

    public int namesAt() {
        return namesAt;
    }

    public int namesLength() {
        return namesLength;
    }

    /** Every report asks at each of its stages, and for so few bytes a loop is quicker than the library's call. */
    public boolean hasNames(byte[] other, int from, int to) {
        int last = namesLength - Long.BYTES;
        if (last < 0 || to - from != namesLength) {
            return Arrays.equals(names, namesAt, namesAt + namesLength, other, from, to);
        }
        long difference = (long) LONG.get(names, namesAt + last) ^ (long) LONG.get(other, from + last);
        for (int at = 0; at < last; at += Long.BYTES) {
            difference |= (long) LONG.get(names, namesAt + at) ^ (long) LONG.get(other, from + at);
        }
        return difference == 0;
    }

    public FieldSet clear() {
        count = 0;
        namesLength = 0;
        return this;
    }

    /** Takes so many names where they lie. The caller then sets the cells. */
    @SuppressWarnings("ReferenceEquality") // Storing a reference costs a barrier, and most often it is the same one.
    public void setNames(byte[] source, int at, int length, int nameCount) {
        if (names != source) {
            names = source;
        }
        namesAt = at;
        namesLength = length;
        count = nameCount;
        if (cells.length < count) {
            cells = Arrays.copyOf(cells, Math.max(count, MOST));
        }
    }

    /** Takes a row's fields, and returns whether the row names any, or an empty list. */
    public boolean read(Sheet sheet, int row) {
        long list = sheet.get(Columns.FIELD_NAMES, row);
        if (list == Sheet.ABSENT) {
            clear();
            return false;
        }
        if (cells.length < MOST) {
            cells = new long[MOST];
        }
        int values = 0;
        for (; values < MOST && sheet.has(Columns.FIRST_VALUE + values, row); values++) {
            cells[values] = sheet.get(Columns.FIRST_VALUE + values, row);
        }
        setNames(sheet.texts(), Sheet.textStart(list), Sheet.textLength(list), values);
        return true;
    }

    /** The most that a row's fields take in a run. */
    public static int spelledBytes(Sheet sheet, int row) {
        return Sheet.textLength(sheet.get(Columns.FIELD_NAMES, row)) + Long.BYTES * countValues(sheet, row);
    }

    public static int countValues(Sheet sheet, int row) {
        int values = 0;
        while (values < MOST && sheet.has(Columns.FIRST_VALUE + values, row)) {
            values++;
        }
        return values;
    }

    public void write(Sheet sheet, int row) {
        sheet.setText(Columns.FIELD_NAMES, row, names, namesAt, namesLength);
        writeValues(sheet, row);
    }

    /** The same, but equal names share the copy of the row before. The sheet's texts then do not tell the rows' size. */
    public void writeSharing(Sheet sheet, int row) {
        long before = row == 0 ? Sheet.ABSENT : sheet.get(Columns.FIELD_NAMES, row - 1);
        int start = Sheet.textStart(before);
        if (before != Sheet.ABSENT && hasNames(sheet.texts(), start, start + Sheet.textLength(before))) {
            sheet.set(Columns.FIELD_NAMES, row, before);
            writeValues(sheet, row);
        } else {
            write(sheet, row);
        }
    }

    private void writeValues(Sheet sheet, int row) {
        for (int index = 0; index < count; index++) {
            sheet.set(Columns.FIRST_VALUE + index, row, cells[index]);
        }
    }

    /** Whether the names are a list as described above, with one value each. The methods below rely on that. */
    public boolean isWellFormed() {
        int end = namesAt + namesLength;
        int found = 0;
        for (int at = namesAt, previous = at; at < end; previous = at, at = next(at), found++) {
            if (end - at < NAME_HEAD
                    || names[at] != FIRST_FIELD
                    || Byte.toUnsignedInt(names[at + 1]) > MOST_NAME_BYTES
                    || next(at) > end
                    || (found > 0 && compare(previous, names, at + NAME_HEAD, next(at)) >= 0)) {
                return false;
            }
        }
        return found == count;
    }

    /** Returns -1 if it has no field of that name. */
    public int indexOf(byte[] name) {
        for (int index = 0, at = namesAt; index < count; index++, at = next(at)) {
            if (compare(at, name, 0, name.length) == 0) {
                return index;
            }
        }
        return -1;
    }

    /** Adds or replaces a field. Returns false, and does not, if the name is too long or there would be too many. */
    public boolean put(byte[] name, int from, int to, long cell) {
        int index = 0;
        int at = namesAt;
        for (; index < count; index++, at = next(at)) {
            int order = compare(at, name, from, to);
            if (order == 0) {
                cells[index] = cell;
                return true;
            } else if (order > 0) {
                break;
            }
        }
        if (count == MOST || to - from > MOST_NAME_BYTES) {
            return false;
        }
        insertName(at - namesAt, name, from, to - from);
        System.arraycopy(cells, index, cells, index + 1, count - 1 - index);
        cells[index] = cell;
        return true;
    }

    public boolean put(String name, double value) {
        byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
        return put(utf8, 0, utf8.length, cellOf(value));
    }

    /** The two have no more than {@link #MOST} together. */
    public void putAll(FieldSet other) {
        for (int index = 0, at = other.namesAt; index < other.count; index++, at = other.next(at)) {
            put(other.names, at + NAME_HEAD, other.next(at), other.cells[index]);
        }
    }

    /** For values that are valid. */
    public static FieldSet of(FieldValues values) {
        var fields = new FieldSet();
        values.getValuesMap().forEach(fields::put);
        return fields;
    }

    /** Its length as a {@link FieldValues}. */
    public int encodedBytes() {
        return encodedBytes(namesLength, count);
    }

    public static int encodedBytes(int namesLength, int count) {
        return namesLength + ENTRY_BYTES * count;
    }

    /** Writes it so, and returns where it ends. */
    public int encode(byte[] out, int start) {
        int end = start;
        for (int index = 0, at = namesAt; index < count; index++, at = next(at)) {
            int length = next(at) - at;
            out[end] = FIRST_FIELD;
            out[end + 1] = (byte) (length + 1 + Long.BYTES);
            System.arraycopy(names, at, out, end + 2, length);
            end += length + ENTRY_BYTES;
            out[end - 1 - Long.BYTES] = VALUE_FIELD;
            LONG.set(out, end - Long.BYTES, Double.doubleToRawLongBits(value(index)));
        }
        return end;
    }

    /** Becomes what {@link #encode} wrote to that range. */
    public void decode(byte[] in, int from, int to) {
        clear();
        for (int at = from; at < to; ) {
            int name = at + 2;
            at = name + NAME_HEAD + in[name + 1] + 1 + Long.BYTES;
            double value = Double.longBitsToDouble((long) LONG.get(in, at - Long.BYTES));
            put(in, name + NAME_HEAD, at - 1 - Long.BYTES, cellOf(value));
        }
    }

    public ByteString encoded() {
        byte[] out = new byte[encodedBytes()];
        encode(out, 0);
        return UnsafeByteOperations.unsafeWrap(out);
    }

    /** In the order of the names. */
    public FieldValues toMessage() {
        var message = FieldValues.newBuilder();
        for (int index = 0, at = namesAt; index < count; index++, at = next(at)) {
            message.putValues(new String(names, at + NAME_HEAD, names[at + 1], StandardCharsets.UTF_8), value(index));
        }
        return message.build();
    }

    private int next(int name) {
        return name + NAME_HEAD + names[name + 1];
    }

    private int compare(int name, byte[] other, int from, int to) {
        return Arrays.compareUnsigned(names, name + NAME_HEAD, next(name), other, from, to);
    }

    private void insertName(int offset, byte[] name, int from, int length) {
        int added = NAME_HEAD + length;
        ownNames = ownNames.length >= namesLength + added ? ownNames : new byte[2 * (namesLength + added)];
        System.arraycopy(names, namesAt + offset, ownNames, offset + added, namesLength - offset);
        System.arraycopy(names, namesAt, ownNames, 0, offset);
        ownNames[offset] = FIRST_FIELD;
        ownNames[offset + 1] = (byte) length;
        System.arraycopy(name, from, ownNames, offset + NAME_HEAD, length);
        setNames(ownNames, 0, namesLength + added, count + 1);
    }
}
