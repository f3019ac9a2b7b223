package io.starling.benchmarks.layout;

import io.starling.api.Cursor;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Columns with defaults for a whole message.
 *
 * <pre>
 * legend: a mask of the columns in use, a {@link Scale} for each, the {@link Dictionary}
 * run:    its number of rows, the length of its tail, the rows' codes at a fixed stride, the tail with ids and tags
 * </pre>
 */
final class Columns implements Layout {
    static final int MOST_ROWS = 1 << 16;

    private static final int ID_SHARED = Sheet.COLUMNS;
    private static final int ID_REST = ID_SHARED + 1;
    private static final int TAGS = ID_REST + 1;
    private static final int ALL = TAGS + 1;

    private final TagCoding tagCoding;
    private final int checkBytes;
    private final Scale[] scales = Stream.generate(Scale::new).limit(ALL).toArray(Scale[]::new);
    private final long[][] values = new long[ALL][MOST_ROWS];
    private final Dictionary dictionary = new Dictionary();
    private final Bytes codes = new Bytes();
    private final Bytes tails = new Bytes();
    private final int[] tailStarts = new int[MOST_ROWS + 1];
    private int used;
    private int stride;

    /** @param checkBytes room in each run for the check of its handles, whose time {@link Lookups} measures */
    Columns(TagCoding tagCoding, int checkBytes) {
        this.tagCoding = tagCoding;
        this.checkBytes = checkBytes;
    }

    @Override
    public void encode(Sheet sheet, Bytes out) {
        System.arraycopy(sheet.columns, 0, values, 0, Sheet.COLUMNS);
        dictionary.clear();
        tails.size = 0;
        for (int run = 0; run < sheet.runs(); run++) {
            writeTail(sheet, sheet.start(run), sheet.end(run));
            tailStarts[run + 1] = tails.size;
        }
        writeLegend(sheet, out);
        Arrays.fill(codes.array, 0, sheet.rows * stride, (byte) 0);
        for (int rest = used; rest != 0; rest &= rest - 1) {
            scales[first(rest)].pack(values[first(rest)], sheet.rows, codes.array, stride);
        }
        for (int run = 0; run < sheet.runs(); run++) {
            int rows = sheet.end(run) - sheet.start(run);
            int tailBytes = tailStarts[run + 1] - tailStarts[run];
            out.fixed(0, checkBytes);
            out.varint(rows);
            out.varint(tailBytes);
            out.add(codes.array, sheet.start(run) * stride, rows * stride);
            out.add(tails.array, tailStarts[run], tailBytes);
        }
    }

    @Override
    public void decode(Bytes message, Sheet sheet) {
        System.arraycopy(sheet.columns, 0, values, 0, Sheet.COLUMNS);
        Cursor in = message.read();
        readLegend(in);
        while (in.hasMore()) {
            in.skip(checkBytes);
            int from = sheet.rows;
            long rows = in.varint();
            in.varint();
            int offset = in.skip(rows * stride);
            sheet.rows += (int) rows;
            for (int rest = used; rest != 0; rest &= rest - 1) {
                scales[first(rest)].unpack(in.bytes(), offset, stride, values[first(rest)], from, sheet.rows);
            }
            readTail(in, sheet, from);
            sheet.endRun();
        }
    }

    private void writeLegend(Sheet sheet, Bytes out) {
        used = 0;
        for (int column = 0; column < ALL; column++) {
            used |= scales[column].fit(values[column], sheet.rows) ? 1 << column : 0;
        }
        out.varint(used);
        for (int rest = used; rest != 0; rest &= rest - 1) {
            scales[first(rest)].write(out);
        }
        dictionary.write(sheet.tags.bytes, out);
        placeColumns();
    }

    private void readLegend(Cursor in) {
        used = (int) in.varint();
        for (int rest = used; rest != 0; rest &= rest - 1) {
            scales[first(rest)].read(in);
        }
        dictionary.read(in);
        placeColumns();
    }

    private void placeColumns() {
        int bit = 0;
        for (int rest = used; rest != 0; rest &= rest - 1) {
            bit = scales[first(rest)].placeAt(bit);
        }
        stride = (bit + 7) / 8;
    }

    /** An id leaves out the beginning that it shares with the one before it in the run. */
    private void writeTail(Sheet sheet, int from, int to) {
        Texts ids = sheet.ids;
        for (int row = from, last = -1; row < to; row++) {
            values[ID_SHARED][row] = Sheet.ABSENT;
            values[ID_REST][row] = Sheet.ABSENT;
            if (ids.has(row)) {
                int shared = last < 0 ? 0 : sharedBytes(ids, last, row);
                values[ID_SHARED][row] = shared;
                values[ID_REST][row] = (long) ids.lengths[row] - shared;
                tails.add(ids.bytes, ids.starts[row] + shared, ids.lengths[row] - shared);
                last = row;
            }
            values[TAGS][row] =
                    sheet.tags.has(row) ? tagCoding.write(sheet.tags, row, dictionary, tails) : Sheet.ABSENT;
        }
    }

    private void readTail(Cursor in, Sheet sheet, int from) {
        Texts ids = sheet.ids;
        for (int row = from, lastStart = 0; row < sheet.rows; row++) {
            if (has(ID_REST, row)) {
                int rest = (int) values[ID_REST][row];
                ids.set(row, ids.bytes, lastStart, (int) values[ID_SHARED][row]);
                ids.extend(row, in.bytes(), in.skip(rest), rest);
                lastStart = ids.starts[row];
            }
            if (has(TAGS, row)) {
                tagCoding.read((int) values[TAGS][row], in, dictionary, sheet.tags, row);
            }
        }
    }

    private boolean has(int column, int row) {
        return (used & 1 << column) != 0 && values[column][row] != Sheet.ABSENT;
    }

    private static int sharedBytes(Texts ids, int one, int other) {
        int length = Math.min(ids.lengths[one], ids.lengths[other]);
        int a = ids.starts[one];
        int b = ids.starts[other];
        int differs = Arrays.mismatch(ids.bytes, a, a + length, ids.bytes, b, b + length);
        return differs < 0 ? length : differs;
    }

    private static int first(int mask) {
        return Integer.numberOfTrailingZeros(mask);
    }
}
