package io.starling.api.rows;

import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static io.starling.api.rows.Sheet.ABSENT;
import static io.starling.api.rows.Sheet.textLength;
import static io.starling.api.rows.Sheet.textStart;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.Fields;
import io.starling.api.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes one sheet after another. No row rests on another, so any of them can then be written as a run, in any order and
 * as often as needed, for the cost of a copy.
 *
 * <pre>
 * run:  the number of rows, the tail's length, each row's codes, the tail
 * tail: for each row the rest of its id, each of its lists unless the dictionary has that whole,
 *       the values that have no column, and its payload
 * list: the number of items, and for each its number in the dictionary, or 0 with its length and bytes
 * </pre>
 */
public final class RunWriter {
    static final int MOST_LENGTH_BYTES = 5;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int SAMPLED_IDS = 16;

    private final TextDictionary dictionary = new TextDictionary();
    private final Fields items = new Fields();
    private final List<Scale> scales = new ArrayList<>();

    /** The numbers that stand for the sheet's texts, and as its own texts the rows' tails. */
    private final Sheet tails = new Sheet();

    private int[] tailStarts = {0};
    private byte[] list = {};
    private byte[] legend = {};
    private int legendBytes;
    private byte[] codes = {};
    private long[] words = {};
    private int stride;
    private int rows;
    private int stemStart;
    private int stemLength;

    // Rows often share one copy of their field names, which then needs no look into the dictionary.
    private long lastNames;
    private int codeOfNames;

    /** Few rows have a value from this column on. Those go into the tail, so that the other rows do not pay for them. */
    private int firstSpelled;

    /** The sheet is free again afterwards. All other methods are about the last one that was encoded. */
    public RunWriter encode(Sheet sheet) {
        rows = sheet.rows();
        firstSpelled = sheet.uses(Columns.FIELD_NAMES) ? firstSparse(sheet) : Columns.COUNT;
        encodeTexts(sheet);
        scales.clear();
        long columns = 0;
        int bits = 0;
        for (long rest = sheet.used() | tails.used(); rest != 0; rest &= rest - 1) {
            int column = Long.numberOfTrailingZeros(rest);
            Scale scale = column >= firstSpelled ? null : Scale.fitting(column, cells(sheet, column), rows, bits);
            if (scale != null) {
                scales.add(scale);
                columns |= 1L << column;
                bits = scale.endBit();
            }
        }
        stride = (bits + Byte.SIZE - 1) / Byte.SIZE;
        codes = withRoom(codes, Math.multiplyExact(rows, stride) + Long.BYTES);
        encodeCodes(sheet);
        encodeLegend(sheet, columns);
        return this;
    }

    public int legendBytes() {
        return legendBytes;
    }

    /** Like the other methods that write, it returns where it has ended. */
    public int writeLegend(byte[] out, int at) {
        return put(legend, 0, legendBytes, out, at);
    }

    /** The size of the run of those rows whose numbers are in this range of the array. */
    public int runBytes(int[] picked, int from, int to) {
        return runBytes(to - from, tailBytes(picked, from, to));
    }

    public int writeRun(int[] picked, int from, int to, byte[] out, int start) {
        int tailBytes = tailBytes(picked, from, to);
        int at = Varints.put(out, Varints.put(out, start, (long) to - from), tailBytes);
        at = putCodes(picked, from, to, out, at);
        for (int i = from, end = at + tailBytes; at < end; i++) {
            int tailStart = tailStarts[picked[i]];
            int length = tailStarts[picked[i] + 1] - tailStart;
            at = length == 0 ? at : put(tails.texts(), tailStart, length, out, at);
        }
        return at;
    }

    /** A row is a few words, for which a call to copy an array takes far longer than to move them. */
    private int putCodes(int[] picked, int from, int to, byte[] out, int start) {
        int width = stride;
        int at = start;
        if (width < Long.BYTES || width > 3 * Long.BYTES) {
            for (int i = from; i < to; i++) {
                at = put(codes, picked[i] * width, width, out, at);
            }
            return at;
        }
        byte[] all = codes;
        int last = width - Long.BYTES;
        int middle = last / 2;
        for (int i = from; i < to; i++, at += width) {
            int row = picked[i] * width;
            WORD.set(out, at, (long) WORD.get(all, row));
            WORD.set(out, at + middle, (long) WORD.get(all, row + middle));
            WORD.set(out, at + last, (long) WORD.get(all, row + last));
        }
        return at;
    }

    /** The size of the legend and one run of all rows. */
    public int wholeBytes() {
        return legendBytes + runBytes(rows, tails.textBytes());
    }

    public int writeWhole(byte[] out, int start) {
        int at = Varints.put(out, Varints.put(out, writeLegend(out, start), rows), tails.textBytes());
        return put(tails.texts(), 0, tails.textBytes(), out, put(codes, 0, rows * stride, out, at));
    }

    public ByteString whole() {
        byte[] out = new byte[wholeBytes()];
        writeWhole(out, 0);
        return UnsafeByteOperations.unsafeWrap(out);
    }

    /** The memory that it holds for sheets as large as its largest. */
    public int capacityBytes() {
        return tails.capacityBytes() + codes.length + legend.length + tailStarts.length * (Integer.BYTES + Long.BYTES);
    }

    static int putSized(byte[] source, int from, int length, byte[] out, int at) {
        return put(source, from, length, out, Varints.put(out, at, length));
    }

    private static int put(byte[] source, int from, int length, byte[] out, int at) {
        System.arraycopy(source, from, out, at, length);
        return at + length;
    }

    private static byte[] withRoom(byte[] scratch, int bytes) {
        return scratch.length >= bytes ? scratch : new byte[Math.max(bytes, bytes + scratch.length / 2)];
    }

    private int firstSparse(Sheet sheet) {
        int column = Columns.COUNT;
        while (column > Columns.FIRST_VALUE && !(sheet.uses(column - 1) && isDense(sheet.column(column - 1)))) {
            column--;
        }
        return column;
    }

    private boolean isDense(long[] cells) {
        int needed = (rows + 3) / 4;
        for (int row = 0; row < rows && needed > 0; row++) {
            needed -= cells[row] == ABSENT ? 0 : 1;
        }
        return needed == 0;
    }

    private long[] cells(Sheet sheet, int column) {
        return (tails.uses(column) ? tails : sheet).column(column);
    }

    private int runBytes(int count, int tailBytes) {
        return computeUInt32SizeNoTag(count) + computeUInt32SizeNoTag(tailBytes) + count * stride + tailBytes;
    }

    private int tailBytes(int[] picked, int from, int to) {
        int bytes = 0;
        for (int i = tails.textBytes() == 0 ? to : from; i < to; i++) {
            bytes += tailStarts[picked[i] + 1] - tailStarts[picked[i]];
        }
        return bytes;
    }

    /** Columns that fit one word of a row are put together first, so that each row is written only a few times. */
    private void encodeCodes(Sheet sheet) {
        words = words.length >= rows ? words : new long[rows + rows / 2];
        Arrays.fill(codes, 0, rows * stride, (byte) 0);
        for (int next = 0; next < scales.size(); ) {
            if (scales.get(next).bits() == 0) {
                next++;
                continue;
            }
            int firstByte = scales.get(next).firstBit() / Byte.SIZE;
            Arrays.fill(words, 0, rows, 0);
            for (; next < scales.size() && scales.get(next).endBit() <= firstByte * Byte.SIZE + Long.SIZE; next++) {
                scales.get(next).pack(cells(sheet, scales.get(next).column()), rows, words, firstByte);
            }
            Scale.scatter(words, rows, codes, firstByte, stride);
        }
    }

    private void encodeLegend(Sheet sheet, long columns) {
        legend = withRoom(legend, (scales.size() + 2) * Scale.MOST_BYTES + stemLength + dictionary.mostBytes());
        int at = Varints.put(legend, 0, columns);
        for (Scale scale : scales) {
            at = scale.write(legend, at);
        }
        at = Columns.has(columns, Columns.ID) ? putSized(sheet.texts(), stemStart, stemLength, legend, at) : at;
        legendBytes = (columns & Columns.LISTS) != 0 ? dictionary.write(sheet.texts(), legend, at) : at;
    }

    private void encodeTexts(Sheet sheet) {
        dictionary.clear();
        lastNames = ABSENT;
        tails.clear();
        if (!sheet.usesAny(Columns.TEXTS)) {
            return;
        }
        tails.add(rows);
        tailStarts = tailStarts.length > rows ? tailStarts : new int[rows + 1 + rows / 2];
        findStem(sheet);
        byte[] texts = sheet.texts();
        long[] ids = sheet.column(Columns.ID);
        long[] lists = sheet.column(Columns.LIST);
        long[] names = sheet.column(Columns.FIELD_NAMES);
        long[] payloads = sheet.column(Columns.PAYLOAD);
        long[] shared = tails.column(Columns.ID_SHARED);
        // Ids that follow each other in the sheet are copied together.
        int from = 0;
        int to = 0;
        for (int row = 0; row < rows; row++) {
            if (ids[row] != ABSENT) {
                int rest = textStart(ids[row]) + (int) shared[row];
                if (rest != to) {
                    tails.appendText(texts, from, to - from);
                    from = rest;
                }
                to = textStart(ids[row]) + textLength(ids[row]);
            }
            if (lists[row] != ABSENT || names[row] != ABSENT || payloads[row] != ABSENT) {
                tails.appendText(texts, from, to - from);
                from = to;
                encodeRest(sheet, row, lists[row], names[row], payloads[row]);
            }
            tailStarts[row + 1] = tails.textBytes() + to - from;
        }
        tails.appendText(texts, from, to - from);
    }

    private void encodeRest(Sheet sheet, int row, long listCell, long names, long payload) {
        byte[] texts = sheet.texts();
        if (listCell != ABSENT) {
            tails.set(Columns.LIST, row, encodeList(texts, textStart(listCell), textLength(listCell)));
        }
        if (names != ABSENT) {
            if (names != lastNames || codeOfNames == TextDictionary.UNLISTED) {
                lastNames = names;
                codeOfNames = encodeList(texts, textStart(names), textLength(names));
            }
            tails.set(Columns.FIELD_NAMES, row, codeOfNames);
            for (int column = firstSpelled; column < Columns.COUNT && sheet.has(column, row); column++) {
                tails.set(Columns.SPELLED_VALUES, row, column + 1L - firstSpelled);
                tails.appendWord(sheet.get(column, row));
            }
        }
        if (payload != ABSENT) {
            tails.set(Columns.PAYLOAD, row, textLength(payload));
            tails.appendText(texts, textStart(payload), textLength(payload));
        }
    }

    /** Fills the columns of the ids. The stem is as much of the first id as any other begins with. */
    private void findStem(Sheet sheet) {
        long[] ids = sheet.column(Columns.ID);
        int first = 0;
        while (first < rows && ids[first] == ABSENT) {
            first++;
        }
        stemLength = 0;
        if (first == rows) {
            return;
        }
        long[] shared = tails.writable(Columns.ID_SHARED);
        long[] lengths = tails.writable(Columns.ID);
        boolean stemmed = beginAlike(sheet.texts(), ids, first);
        for (int row = first; row < rows; row++) {
            if (ids[row] != ABSENT) {
                int bytes = stemmed && row > first ? sharedBytes(sheet.texts(), ids[first], ids[row]) : 0;
                shared[row] = bytes;
                lengths[row] = textLength(ids[row]);
                stemLength = Math.max(stemLength, bytes);
            }
        }
        stemStart = textStart(ids[first]);
        shared[first] = stemLength;
    }

    /** Whether a stem would save the next few ids a byte each. Without one, both ends copy all ids at once. */
    private boolean beginAlike(byte[] texts, long[] ids, int first) {
        int saved = 0;
        for (int row = first + 1, tried = 0; row < rows && tried < SAMPLED_IDS; row++) {
            if (ids[row] != ABSENT) {
                saved += sharedBytes(texts, ids[first], ids[row]) - 1;
                tried++;
            }
        }
        return saved >= 0;
    }

    private static int sharedBytes(byte[] texts, long one, long other) {
        int most = Math.min(textLength(one), textLength(other));
        for (int at = 0; at < most; at += Long.BYTES) {
            long differing = Varints.word(texts, textStart(one) + at) ^ Varints.word(texts, textStart(other) + at);
            if (differing != 0) {
                return Math.min(most, at + Long.numberOfTrailingZeros(differing) / Byte.SIZE);
            }
        }
        return most;
    }

    /** Returns its code. */
    private int encodeList(byte[] texts, int start, int length) {
        int whole = dictionary.numberOf(texts, start, length);
        if (whole != TextDictionary.UNLISTED) {
            return whole;
        }
        // An item has two bytes at least, so its number and length can no more than double it.
        list = withRoom(list, 2 * length + MOST_LENGTH_BYTES);
        int end = MOST_LENGTH_BYTES;
        int count = 0;
        for (items.open(texts, start, start + length); items.next(); count++) {
            int itemLength = items.end() - items.fieldStart();
            int number = itemLength == length ? whole : dictionary.numberOf(texts, items.fieldStart(), itemLength);
            list[end++] = (byte) number;
            if (number == TextDictionary.UNLISTED) {
                end = putSized(texts, items.fieldStart(), itemLength, list, end);
            }
        }
        int from = MOST_LENGTH_BYTES - computeUInt32SizeNoTag(count);
        Varints.put(list, from, count);
        tails.appendText(list, from, end - from);
        return TextDictionary.UNLISTED;
    }
}
