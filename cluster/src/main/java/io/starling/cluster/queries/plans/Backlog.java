package io.starling.cluster.queries.plans;

import io.starling.cluster.region.PartialEntries;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A plan's entries that wait until all its hosts have reached their snapshot, in the order in which they came. Each
 * follows its snapshot. They are copies, since one that waits long must not keep a whole frame alive.
 */
final class Backlog {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] EMPTY = new byte[0];
    private static final int KEPT_BYTES = 1024;
    private static final int SMALL_BYTES = 4096;
    private static final long LONGEST_MICROS = 1_500_000;
    private static final long LONGEST_IF_SMALL_MICROS = 10_000_000;

    private byte[] bytes = EMPTY;
    private int size;
    private long oldest = Long.MAX_VALUE;

    boolean isEmpty() {
        return size == 0;
    }

    int size() {
        return size;
    }

    byte[] bytes() {
        return bytes;
    }

    /** The greatest value if it is empty. */
    long oldest() {
        return oldest;
    }

    /** Whether its plan should stop waiting for its last host, now that another has reached the snapshot. */
    boolean isTooLong(long snapshot) {
        return snapshot - oldest > (size > SMALL_BYTES ? LONGEST_MICROS : LONGEST_IF_SMALL_MICROS);
    }

    void add(long snapshot, PartialEntries.Reader entry) {
        int end = size + Long.BYTES + entry.size();
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, 2 * size));
        }
        LONGS.set(bytes, size, snapshot);
        System.arraycopy(entry.bytes(), entry.position(), bytes, size + Long.BYTES, entry.size());
        size = end;
        oldest = Math.min(oldest, snapshot);
    }

    /** Moves the cursor onto the entry at a position, from 0 to the size, and returns its snapshot. */
    long read(int position, PartialEntries.Reader entry) {
        entry.at(bytes, position + Long.BYTES);
        return (long) LONGS.get(bytes, position);
    }

    /** The position after the entry that has just been read. */
    static int after(PartialEntries.Reader entry) {
        return entry.position() + entry.size();
    }

    /** @param entry a cursor to use */
    void removeThrough(long snapshot, PartialEntries.Reader entry) {
        int kept = 0;
        oldest = Long.MAX_VALUE;
        for (int from = 0, to; from < size; from = to) {
            long own = read(from, entry);
            to = after(entry);
            if (own > snapshot) {
                System.arraycopy(bytes, from, bytes, kept, to - from);
                kept += to - from;
                oldest = Math.min(oldest, own);
            }
        }
        size = kept;
        if (bytes.length > KEPT_BYTES && bytes.length > 4 * size) {
            bytes = size == 0 ? EMPTY : Arrays.copyOf(bytes, size);
        }
    }

    /** @param keep whether it is likely to be used again soon */
    void clear(boolean keep) {
        size = 0;
        oldest = Long.MAX_VALUE;
        if (bytes.length > (keep ? KEPT_BYTES : 0)) {
            bytes = EMPTY;
        }
    }
}
