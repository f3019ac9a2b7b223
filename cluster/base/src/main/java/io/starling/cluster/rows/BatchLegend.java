package io.starling.cluster.rows;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.api.Varints;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Legend;
import io.starling.api.rows.RunReader;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import org.jspecify.annotations.Nullable;

/**
 * What it takes to read the entries of one batch, from format 5 on.
 *
 * <pre>
 * this:  a {@link Legend}, and if any row has a handle the seed of the prints and, from level 6, {@link #confirmedSince}
 * entry: a run of rows as {@link RowWriter} makes them, and their check if any of them has a handle
 * </pre>
 */
public final class BatchLegend {
    /** The first format whose batches have one. */
    public static final int FIRST_FORMAT = 5;

    // A row that has these is refused unless its object has reached this version.
    public static final int AFTER_EPOCH = Columns.FIRST_OWN;
    public static final int AFTER_SEQ = AFTER_EPOCH + 1;

    /** From level 6: the fix time of the report with that version, which tells whether it was invalid. */
    public static final int AFTER_FIX_MILLIS = AFTER_SEQ + 1;

    // If it was, the object must have reached this version instead.
    public static final int ELSE_AFTER_EPOCH = AFTER_FIX_MILLIS + 1;
    public static final int ELSE_AFTER_SEQ = ELSE_AFTER_EPOCH + 1;

    public static final long COLUMNS = WriteRows.COLUMNS
            | Columns.mask(ELSE_AFTER_EPOCH, ELSE_AFTER_SEQ)
            | Columns.mask(AFTER_EPOCH, AFTER_SEQ, AFTER_FIX_MILLIS, Columns.HANDLE, Columns.MOST_IDS);

    // Far above what a gateway sends, so that its bounds can change without a new format.
    private static final int MOST_ENTRY_ROWS = 1 << 20;
    private static final int MOST_ENTRY_TEXT_BYTES = 64 << 20;

    private static final SecretHash NO_PRINTS = new SecretHash(0);

    private final ByteString encoded;
    private @Nullable Legend legend;
    private SecretHash prints = NO_PRINTS;
    private long confirmedSince = Long.MAX_VALUE;

    /** If it is damaged, no entry can be read with it. */
    public BatchLegend(ByteString encoded) {
        this.encoded = encoded;
        try {
            Cursor in = new Cursor().open(Bytes.of(encoded));
            Legend read = encoded.isEmpty() ? null : Legend.read(in, COLUMNS);
            if (read != null && read.has(Columns.HANDLE)) {
                prints = new SecretHash(in.fixed64());
                confirmedSince = in.remaining() == Long.BYTES ? in.fixed64() : confirmedSince;
            }
            legend = in.hasMore() ? null : read;
        } catch (Cursor.Broken broken) {
            legend = null;
        }
    }

    public static RunReader newReader() {
        return new RunReader(MOST_ENTRY_ROWS, MOST_ENTRY_TEXT_BYTES);
    }

    /** How many rows an entry says that it has, or 1 if that cannot be. */
    public static int rows(ByteString entry) {
        long word = 0;
        for (int i = 0; i < Math.min(Integer.BYTES, entry.size()); i++) {
            word |= Byte.toUnsignedLong(entry.byteAt(i)) << (Byte.SIZE * i);
        }
        long rows = Varints.value(word);
        return entry.isEmpty() || (rows > 0 && rows <= MOST_ENTRY_ROWS) ? (int) rows : 1;
    }

    public ByteString encoded() {
        return encoded;
    }

    /** See {@link Handles}. */
    public SecretHash prints() {
        return prints;
    }

    /** A report has applied under each of the batch's handles at this snapshot or later. */
    public long confirmedSince() {
        return confirmedSince;
    }

    /** Adds an entry's rows to the sheet, and leaves the cursor before the check. Throws {@link Cursor.Broken}. */
    public void read(RunReader reader, Cursor entry, Sheet sheet) {
        if (legend == null) {
            throw new Cursor.Broken("its legend is damaged");
        }
        reader.read(legend, entry, sheet);
    }
}
