package io.starling.api.rows;

import static io.starling.api.rows.Sheet.ABSENT;

import io.starling.api.Cursor;
import java.util.Arrays;

/**
 * Reads the runs that a {@link RunWriter} wrote, and trusts none. It checks their shape and size, and leaves it to the
 * caller to check what the values and the texts mean.
 */
public final class RunReader {
    private final int mostRows;
    private final int mostTextBytes;
    private final Cursor tail = new Cursor();
    private byte[] padded = {};

    /** The length that the sheet's texts must not pass. */
    private long textLimit;

    /** Takes bounds for one run. Its own size is none, since equal rows take no bytes. Lists and payloads may count twice. */
    public RunReader(int mostRows, int mostTextBytes) {
        this.mostRows = mostRows;
        this.mostTextBytes = mostTextBytes;
    }

    /**
     * Adds the next run's rows to the sheet, and returns how many they are.
     *
     * @throws Cursor.Broken if the run is damaged or too large, in which case the sheet is as it was
     */
    public int read(Legend legend, Cursor in, Sheet sheet) {
        long count = in.varint();
        if (count < 0 || count > mostRows) {
            throw new Cursor.Broken("it has " + Long.toUnsignedString(count) + " rows, and the limit is " + mostRows);
        }
        long tailBytes = in.varint();
        int offset = in.skip(count * legend.stride);
        int end = in.skip(tailBytes);
        byte[] codes = in.bytes();
        tail.open(codes, end, in.position());
        if (codes.length - end < Long.BYTES) {
            codes = pad(codes, offset, end);
            offset = 0;
        }
        int first = sheet.add((int) count);
        for (Scale scale : legend.scales) {
            scale.unpack(codes, offset, legend.stride, sheet.writable(scale.column()), first, sheet.rows());
        }
        int textBytes = sheet.textBytes();
        textLimit = (long) textBytes + mostTextBytes;
        try {
            readTail(legend, sheet, first);
        } catch (Cursor.Broken broken) {
            sheet.cutBack(first, textBytes);
            throw broken;
        }
        return (int) count;
    }

    private byte[] pad(byte[] codes, int from, int to) {
        if (padded.length < to - from + Long.BYTES) {
            padded = new byte[to - from + Long.BYTES + padded.length / 2];
        }
        System.arraycopy(codes, from, padded, 0, to - from);
        return padded;
    }

    /** Turns the codes in the columns of texts into the texts. Successive rows share one copy of their field names. */
    private void readTail(Legend legend, Sheet sheet, int first) {
        long[] shared = sheet.column(Columns.ID_SHARED);
        long[] ids = sheet.column(Columns.ID);
        long[] lists = sheet.column(Columns.LIST);
        long[] names = sheet.column(Columns.FIELD_NAMES);
        long[] payloads = sheet.column(Columns.PAYLOAD);
        int end = (legend.columns & Columns.TEXTS) == 0 ? first : sheet.rows();
        boolean whole = legend.has(Columns.ID) && legend.textLengths[Legend.STEM] == 0;
        long shift = whole ? copyTail(sheet) : 0;
        boolean spellsValues = legend.has(Columns.SPELLED_VALUES);
        long namesCell = ABSENT;
        long lastNames = TextDictionary.UNLISTED;
        for (int row = first; row < end; row++) {
            if (ids[row] != ABSENT) {
                ids[row] = whole && shared[row] == 0
                        ? (tail.skip(ids[row]) + shift) << Integer.SIZE | ids[row]
                        : readId(legend, shared[row], ids[row], sheet);
            }
            if (lists[row] != ABSENT) {
                lists[row] = readList(legend, lists[row], sheet);
            }
            if (names[row] != ABSENT) {
                if (names[row] != lastNames || lastNames == TextDictionary.UNLISTED) {
                    lastNames = names[row];
                    namesCell = readList(legend, lastNames, sheet);
                } else {
                    checkRoom(Sheet.textLength(namesCell), sheet);
                    textLimit -= Sheet.textLength(namesCell);
                }
                names[row] = namesCell;
                if (spellsValues) {
                    readValues(legend, sheet, row);
                }
            }
            if (payloads[row] != ABSENT) {
                int start = sheet.textBytes();
                appendFromTail(payloads[row], sheet);
                payloads[row] = sheet.textFrom(start);
            }
        }
        if (tail.hasMore()) {
            throw new Cursor.Broken("its tail is longer than its rows need");
        }
        if (legend.has(Columns.ID_SHARED)) {
            Arrays.fill(shared, first, end, ABSENT);
        }
        if (legend.has(Columns.SPELLED_VALUES)) {
            Arrays.fill(sheet.writable(Columns.SPELLED_VALUES), first, end, ABSENT);
        }
    }

    /** Those in the tail belong to the columns after the legend's last. */
    private void readValues(Legend legend, Sheet sheet, int row) {
        int column = Math.max(Columns.FIRST_VALUE, Long.SIZE - Long.numberOfLeadingZeros(legend.columns));
        for (long left = sheet.get(Columns.SPELLED_VALUES, row, 0); left != 0; left--) {
            if (column == Columns.COUNT) {
                throw new Cursor.Broken("a row has too many values");
            }
            sheet.set(column++, row, tail.fixed64());
        }
    }

    /** Ids without a stem lie whole in the tail, so one copy serves them all. Returns how far it has moved them. */
    private long copyTail(Sheet sheet) {
        long shift = (long) sheet.textBytes() - tail.position();
        append(tail.bytes(), tail.position(), tail.remaining(), sheet);
        return shift;
    }

    private long readId(Legend legend, long shared, long length, Sheet sheet) {
        if (shared < 0 || shared > Math.min(length, legend.textLengths[Legend.STEM])) {
            throw new Cursor.Broken("an id does not fit the stem");
        }
        int start = sheet.textBytes();
        if (shared > 0) {
            append(legend.texts, 0, (int) shared, sheet);
        }
        appendFromTail(length - shared, sheet);
        return sheet.textFrom(start);
    }

    private long readList(Legend legend, long code, Sheet sheet) {
        int start = sheet.textBytes();
        if (code != TextDictionary.UNLISTED) {
            appendListed(legend, code, sheet);
            return sheet.textFrom(start);
        }
        for (long items = tail.varint(); items != 0; items--) {
            int number = Byte.toUnsignedInt(tail.oneByte());
            if (number == TextDictionary.UNLISTED) {
                appendFromTail(tail.varint(), sheet);
            } else {
                appendListed(legend, number, sheet);
            }
        }
        return sheet.textFrom(start);
    }

    private void appendListed(Legend legend, long number, Sheet sheet) {
        if (number < 0 || number >= legend.textStarts.length) {
            throw new Cursor.Broken("its dictionary has no text " + number);
        }
        int length = legend.textLengths[(int) number];
        checkRoom(length, sheet);
        sheet.appendPadded(legend.texts, legend.textStarts[(int) number], length);
    }

    private void appendFromTail(long length, Sheet sheet) {
        append(tail.bytes(), tail.skip(length), (int) length, sheet);
    }

    private void append(byte[] bytes, int from, int length, Sheet sheet) {
        checkRoom(length, sheet);
        sheet.appendText(bytes, from, length);
    }

    private void checkRoom(int length, Sheet sheet) {
        if (length > textLimit - sheet.textBytes()) {
            throw new Cursor.Broken("spelled out, its texts pass the limit of " + mostTextBytes + " bytes");
        }
    }
}
