package io.starling.client.internal.writes;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.rows.FieldSet;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Write;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The memory of a {@code WriteBuffer}, which it lends to its submissions in place of a copy. */
public final class WritePage {
    /** For a write that has no version, and so would come out of order if only it were refused and sent again. */
    public static final long ALONE = 1;

    /** About what a report's numbers take when it is spelled out. */
    private static final int ROW_BYTES = 56;

    private static final int VALUE_BYTES = FieldSet.encodedBytes(0, 1);

    /** As {@link WriteRows} describes. */
    public final Sheet sheet = new Sheet();

    /** The size of all writes before each one if they were spelled out, and then the size of all. */
    int[] starts;

    /** For each write, the hash of its id above the bit {@link #ALONE}. */
    long[] idHashes;

    /** Those of all its writes' fields. */
    private int values;

    /** The bytes that {@link #starts} counts, and that its sheet lacks since it is a copy. */
    private int uncopiedBytes;

    /** Its buffer, and the submissions that still read it. */
    private final AtomicInteger readers = new AtomicInteger(1);

    private final Consumer<WritePage> whenUnread;

    /** The caller is its one reader. */
    public WritePage(int writes, Consumer<WritePage> whenUnread) {
        this.whenUnread = whenUnread;
        starts = new int[writes + 1];
        idHashes = new long[writes + 1];
        sheet.add(writes);
        sheet.clear();
    }

    /** Whether it has a reader besides the caller, and so must not change. */
    public boolean isShared() {
        return readers.get() > 1;
    }

    void hold() {
        readers.incrementAndGet();
    }

    public void release() {
        if (readers.decrementAndGet() == 0) {
            whenUnread.accept(this);
        }
    }

    /** Adds an empty row, and returns its number. */
    public int add(long idHash) {
        if (sheet.rows() + 1 == starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
            idHashes = Arrays.copyOf(idHashes, starts.length);
        }
        idHashes[sheet.rows()] = idHash;
        return sheet.add();
    }

    /** The last row has all its cells. */
    public void complete() {
        int row = sheet.rows() - 1;
        values = (row == 0 ? 0 : values) + FieldSet.countValues(sheet, row);
        uncopiedBytes = row == 0 ? 0 : uncopiedBytes;
        starts[sheet.rows()] = uncopiedBytes + sheet.textBytes() + ROW_BYTES * sheet.rows() + VALUE_BYTES * values;
    }

    /** Whether a copy would take far less memory. */
    public boolean isSparse() {
        return memoryBytes() > 4L * starts[sheet.rows()];
    }

    public WritePage copy() {
        var copy = new WritePage(sheet.rows(), page -> {});
        copy.sheet.addAll(sheet);
        copy.values = values;
        copy.uncopiedBytes = uncopiedBytes + sheet.textBytes() - copy.sheet.textBytes();
        System.arraycopy(starts, 0, copy.starts, 0, sheet.rows() + 1);
        System.arraycopy(idHashes, 0, copy.idHashes, 0, sheet.rows());
        return copy;
    }

    long memoryBytes() {
        return sheet.capacityBytes() + (long) starts.length * (Integer.BYTES + Long.BYTES);
    }

    static Write spelled(Sheet rows, int row) {
        try {
            return Write.parseFrom(WriteRows.spell(rows, row));
        } catch (InvalidProtocolBufferException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
