package io.starling.cluster.queries.streams;

import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.cluster.changes.NetChange;
import io.starling.cluster.changes.OwedChange;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Gathers a stream's changes, and then gives one for each query. A subscriber is mostly slow when the whole machine is, so to
 * gather must cost no more than to send. Each change is only copied to the end of one log, with the position of its query's last.
 * Once the log is twice as long as it needs to be, the queries at its start are folded and go to its end.
 *
 * <p>A record holds that position (8 bytes), the snapshot (8), the query's row (4), the change's length (4) and the change.
 */
final class OwedResults {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int SNAPSHOT_AT = 8;
    private static final int ROW_AT = 16;
    private static final int LENGTH_AT = 20;
    private static final int HEADER_BYTES = 24;

    /** A position is a page's number in the high half, and an offset in the low one. */
    private static final long NONE = -1;

    private static final int FETCHED_ROWS = 64;
    private static final int FETCHED_RECORDS = 32;
    private static final int LINE_BYTES = 64;
    private static final int LEAST_PAGE_BYTES = 512;
    private static final int USUAL_PAGE_BYTES = 128 << 10;

    /** A few seconds of an ordinary query's changes, of which few would cancel out. */
    private static final int UNFOLDED_BYTES_PER_QUERY = 1024;

    /** With its share of the map, and of the spare room in both. */
    private static final int ROW_BYTES = 100;

    // The columns of a query's row. FOLDED is the length of its last reset or fold, and NAME its number and these
    // flags.
    private static final int FIRST = 0;
    private static final int LAST = 1;
    private static final int SNAPSHOT = 2;
    private static final int FOLDED = 3;
    private static final int NAME = 4;
    private static final int COLUMNS = 5;
    private static final long MOVES = 1L << Integer.SIZE;
    private static final long MORE = MOVES << 1;

    /** What one thread needs to fold any number of them. */
    static final class Folder {
        private final OwedChange.Folder folder = new OwedChange.Folder();
        private final OwedChange withMoves = new OwedChange(true, NetChange.Leavers.NAMELESS);
        private final OwedChange withoutMoves = new OwedChange(false, NetChange.Leavers.NAMELESS);
        private final LongArrayList positions = new LongArrayList();
        private final long[] fetching = new long[FETCHED_ROWS];

        /** Keeps the compiler from dropping the reads that only fill the cache. */
        long fetched;
    }

    private static final class Page {
        final byte[] bytes;
        int end;

        Page(int length) {
            bytes = new byte[length];
        }
    }

    private final Folder scratch;
    private final IntPredicate wantsMoves;
    private final Int2IntOpenHashMap rowByNumber = new Int2IntOpenHashMap();
    private final List<Page> pages = new ArrayList<>();
    private final IntArrayList freeRows = new IntArrayList(0);
    private long[] rows = {};
    private int rowsEnd;
    private int firstPage;

    /** In the first page, the oldest record that may still be needed. */
    private int oldestAt;

    private long pageBytes;
    private long foldedBytes;

    /** Once it is sealed: the rows by their snapshots, so that they leave in few frames, and how many have left. */
    private int[] order = IntArrays.EMPTY_ARRAY;

    private int taken;

    OwedResults(Folder scratch, IntPredicate wantsMoves) {
        this.scratch = scratch;
        this.wantsMoves = wantsMoves;
        rowByNumber.defaultReturnValue(-1);
    }

    boolean isEmpty() {
        return rowByNumber.size() == taken;
    }

    long bytes() {
        return pageBytes + (long) ROW_BYTES * (rowsEnd / COLUMNS);
    }

    void add(long snapshot, int number, byte[] change, int offset, int length, boolean more) {
        int row = rowByNumber.get(number);
        row = row < 0 ? newRow(number) : row;
        rows[row + SNAPSHOT] = snapshot;
        rows[row + NAME] = (rows[row + NAME] & ~MORE) | (more ? MORE : 0);
        if (ChangeReader.isReset(change, offset, length)) {
            forget(row, length);
        }
        append(row, change, offset, length);
        // No more than keeps pace with what comes, so that no turn folds a whole stream.
        for (long left = 4L * (HEADER_BYTES + length); left > 0 && isTooLong(); ) {
            left -= passOldest();
        }
    }

    void discard(int number) {
        int row = rowByNumber.remove(number);
        if (row >= 0) {
            forget(row, 0);
            freeRows.add(row);
        }
    }

    /** Nothing is added or discarded from now on. */
    void seal() {
        int[] owed = rowByNumber.values().toIntArray();
        long[] snapshots = new long[owed.length];
        Arrays.setAll(snapshots, at -> rows[owed[at] + SNAPSHOT]);
        order = new int[owed.length];
        Arrays.setAll(order, at -> at);
        LongArrays.radixSortIndirect(order, snapshots, true);
        Arrays.setAll(order, at -> owed[order[at]]);
    }

    /** Hands over the result with the oldest snapshot. It is sealed, and not empty. */
    void takeOne(HeldResults to) {
        if (taken % FETCHED_ROWS == 0) {
            fetch(taken, Math.min(order.length, taken + FETCHED_ROWS));
        }
        int row = order[taken++];
        ChangeBuffer change = fold(row);
        long name = rows[row + NAME];
        to.add(rows[row + SNAPSHOT], (int) name, change.array(), 0, change.size(), (name & MORE) != 0);
    }

    /** Walks the newest records of several queries side by side, so that their cache misses overlap. */
    private void fetch(int from, int to) {
        long[] next = scratch.fetching;
        int count = to - from;
        Arrays.setAll(next, at -> from + at < to ? rows[order[from + at] + LAST] : NONE);
        for (int depth = 0; depth < FETCHED_RECORDS && count > 0; depth++) {
            for (int at = 0; at < count; at++) {
                byte[] bytes = pageOf(next[at]);
                scratch.fetched += bytes[Math.min(bytes.length - 1, (int) next[at] + LINE_BYTES - 1)];
                next[at] = (long) LONGS.get(bytes, (int) next[at]);
            }
            int going = 0;
            for (int at = 0; at < count; at++) {
                next[going] = next[at];
                going += next[at] == NONE ? 0 : 1;
            }
            count = going;
        }
    }

    private int newRow(int number) {
        int row = freeRows.isEmpty() ? rowsEnd : freeRows.popInt();
        rowsEnd = Math.max(rowsEnd, row + COLUMNS);
        rows = LongArrays.grow(rows, rowsEnd);
        rows[row + NAME] = number | (wantsMoves.test(number) ? MOVES : 0);
        forget(row, 0);
        rowByNumber.put(number, row);
        return row;
    }

    /** Its records so far are needless, since one of this length will sum them up. */
    private void forget(int row, int length) {
        foldedBytes += length - rows[row + FOLDED];
        rows[row + FOLDED] = length;
        rows[row + FIRST] = NONE;
        rows[row + LAST] = NONE;
    }

    private void append(int row, byte[] change, int offset, int length) {
        Page page = pageWithRoom(HEADER_BYTES + length);
        long position = (long) (firstPage + pages.size() - 1) << Integer.SIZE | page.end;
        LONGS.set(page.bytes, page.end, rows[row + LAST]);
        LONGS.set(page.bytes, page.end + SNAPSHOT_AT, rows[row + SNAPSHOT]);
        INTS.set(page.bytes, page.end + ROW_AT, row);
        INTS.set(page.bytes, page.end + LENGTH_AT, length);
        System.arraycopy(change, offset, page.bytes, page.end + HEADER_BYTES, length);
        page.end += HEADER_BYTES + length;
        rows[row + FIRST] = rows[row + LAST] == NONE ? position : rows[row + FIRST];
        rows[row + LAST] = position;
    }

    private Page pageWithRoom(int bytes) {
        Page last = pages.isEmpty() ? null : pages.get(pages.size() - 1);
        if (last == null || last.bytes.length - last.end < bytes) {
            last = new Page(Math.max(bytes, (int) Math.min(USUAL_PAGE_BYTES, LEAST_PAGE_BYTES + pageBytes / 4)));
            pages.add(last);
            pageBytes += last.bytes.length;
        }
        return last;
    }

    private boolean isTooLong() {
        return pages.size() > 1 && pageBytes > 2 * foldedBytes + (long) UNFOLDED_BYTES_PER_QUERY * rowByNumber.size();
    }

    /** Makes the oldest record needless, and returns its size. */
    private int passOldest() {
        Page page = pages.get(0);
        int row = (int) INTS.get(page.bytes, oldestAt + ROW_AT);
        if (rows[row + FIRST] == ((long) firstPage << Integer.SIZE | oldestAt)) {
            ChangeBuffer change = fold(row);
            forget(row, change.size());
            append(row, change.array(), 0, change.size());
        }
        int bytes = HEADER_BYTES + (int) INTS.get(page.bytes, oldestAt + LENGTH_AT);
        oldestAt += bytes;
        if (oldestAt == page.end) {
            pageBytes -= pages.remove(0).bytes.length;
            firstPage++;
            oldestAt = 0;
        }
        return bytes;
    }

    private ChangeBuffer fold(int row) {
        LongArrayList positions = scratch.positions;
        for (long at = rows[row + LAST]; at != NONE; at = (long) LONGS.get(pageOf(at), (int) at)) {
            positions.add(at);
        }
        OwedChange owed = (rows[row + NAME] & MOVES) != 0 ? scratch.withMoves : scratch.withoutMoves;
        while (!positions.isEmpty()) {
            byte[] bytes = pageOf(positions.topLong());
            int at = (int) positions.popLong();
            owed.append(bytes, at + HEADER_BYTES, (int) INTS.get(bytes, at + LENGTH_AT), (long)
                    LONGS.get(bytes, at + SNAPSHOT_AT));
        }
        ChangeBuffer change = owed.fold(rows[row + SNAPSHOT], scratch.folder);
        owed.clear();
        return change;
    }

    private byte[] pageOf(long position) {
        return pages.get((int) (position >>> Integer.SIZE) - firstPage).bytes;
    }
}
