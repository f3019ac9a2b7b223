package io.starling.cluster.queries.plans;

import com.google.protobuf.ByteString;
import io.starling.cluster.memory.Share;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.queries.limits.Commons;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The entries that wait until all their plan's hosts have reached their snapshot. They are copies, since one that waits
 * long must not keep a whole frame alive. Most wait for a part of one cut, so all plans' go one after another into one
 * log, and each plan's form a list through it, by their snapshots. When the log is full, the lists are copied into a new one.
 *
 * <p>A record holds the position of the next in its list (4 bytes), the snapshot (8), and the entry.
 */
final class Backlogs {
    static final int NONE = -1;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int HEADER_BYTES = 12;
    private static final int LINE_BYTES = 64;
    private static final int USUAL_LOG_BYTES = 1 << 20;

    private static final int SMALL_BYTES = 4096;

    /** The log is up to twice as long as what it holds, and one array. */
    private static final int HEAP_PARTS = 32;

    /** More than the pieces of first results that one audience may have asked for. */
    private static final long LEAST_BYTES = 4 << 20;

    private static final long MOST_BYTES = 256 << 20;

    // The columns of a list's row.
    private static final int FIRST = 0;
    private static final int LAST = 1;
    private static final int BYTES = 2;
    private static final int OLDEST = 3;
    private static final int NEWEST = 4;
    private static final int COLUMNS = 5;

    private final PartialEntries.Reader cursor = new PartialEntries.Reader();
    private final IntArrayList freeRows = new IntArrayList();
    private final Share share;
    private long[] rows = {};
    private int rowsEnd;
    private byte[] log = {};
    private byte[] spare = {};
    private int end;
    private long liveBytes;

    Backlogs(Commons commons) {
        share = commons.share(Commons.Buffer.BACKLOGS, Math.min(MOST_BYTES, commons.heapBytes / HEAP_PARTS));
    }

    void settle() {
        share.settle(liveBytes);
    }

    /** The array that all entries lie in, until the next is added. A part's lie in the order in which they came. */
    byte[] bytes() {
        return log;
    }

    /** The greatest value if it has no entries. */
    long oldest(Plan plan) {
        return plan.backlog == NONE ? Long.MAX_VALUE : rows[plan.backlog + OLDEST];
    }

    /** Whether a plan with entries should stop waiting for its last host, now that another has reached the snapshot. */
    boolean isTooLong(Plan plan, long snapshot) {
        boolean small = rows[plan.backlog + BYTES] <= SMALL_BYTES;
        // A nearest query's k members must come together, whatever they take. An area can start again in pieces.
        boolean alone = plan.search.isNearest() && liveBytes == rows[plan.backlog + BYTES];
        boolean resetIsLess = !small && plan.merge != null && rows[plan.backlog + BYTES] > plan.merge.bytes();
        return !small && ((resetIsLess && snapshot > oldest(plan)) || (liveBytes > mostBytes() && !alone));
    }

    void add(Plan plan, long snapshot, PartialEntries.Reader entry) {
        int length = HEADER_BYTES + entry.size();
        if (length > log.length - end) {
            compact(length);
        }
        if (plan.backlog == NONE) {
            plan.backlog = newRow();
        }
        LONGS.set(log, end + Integer.BYTES, snapshot);
        System.arraycopy(entry.bytes(), entry.position(), log, end + HEADER_BYTES, entry.size());
        link(plan.backlog, end, length);
        end += length;
    }

    /** Reads the first lines of its first entry and of its last, and returns their sum. */
    long fetch(Plan plan) {
        if (plan.backlog == NONE) {
            return 0;
        }
        int first = (int) rows[plan.backlog + FIRST];
        return (long) log[first] + log[Math.min(first + LINE_BYTES, end - 1)] + log[(int) rows[plan.backlog + LAST]];
    }

    /** The position of its first entry, or {@link #NONE}. */
    int first(Plan plan) {
        return plan.backlog == NONE ? NONE : (int) rows[plan.backlog + FIRST];
    }

    int next(int position) {
        return (int) INTS.get(log, position);
    }

    /** Moves the reader onto the entry at a position, and returns its snapshot. */
    long read(int position, PartialEntries.Reader entry) {
        entry.at(log, position + HEADER_BYTES);
        return snapshotAt(position);
    }

    void removeThrough(Plan plan, long snapshot) {
        int row = plan.backlog;
        if (row == NONE) {
            return;
        }
        if (rows[row + NEWEST] > snapshot) {
            int at = (int) rows[row + FIRST];
            for (; snapshotAt(at) <= snapshot; at = next(at)) {
                count(row, -lengthAt(log, at));
            }
            rows[row + FIRST] = at;
            rows[row + OLDEST] = snapshotAt(at);
            return;
        }
        unlinkAll(row);
        freeRows.add(row);
        plan.backlog = NONE;
        if (liveBytes == 0) {
            // The next round's then lie one after another.
            end = 0;
            rowsEnd = 0;
            freeRows.clear();
        }
    }

    void clear(Plan plan) {
        removeThrough(plan, Long.MAX_VALUE);
    }

    /** Gives back the memory that a flood has taken. */
    void tidy() {
        int mostLength = Math.max(log.length, spare.length);
        if (mostLength > USUAL_LOG_BYTES && liveBytes < mostLength / 8) {
            spare = new byte[0];
            compact(0);
            spare = new byte[0];
        }
    }

    private long mostBytes() {
        return Math.max(LEAST_BYTES, share.most());
    }

    private int newRow() {
        int row = freeRows.isEmpty() ? rowsEnd : freeRows.popInt();
        if (row == rows.length) {
            rows = Arrays.copyOf(rows, 2 * row + COLUMNS);
        }
        rowsEnd = Math.max(rowsEnd, row + COLUMNS);
        // Known already, so that nothing waits for the row to come into the cache.
        rows[row + FIRST] = NONE;
        rows[row + BYTES] = 0;
        return row;
    }

    private void link(int row, int position, int length) {
        long snapshot = snapshotAt(position);
        int before = NONE;
        int after = (int) rows[row + FIRST];
        if (after != NONE && snapshot >= rows[row + NEWEST]) {
            before = (int) rows[row + LAST];
            after = NONE;
        }
        for (; after != NONE && snapshotAt(after) <= snapshot; after = next(after)) {
            before = after;
        }
        INTS.set(log, position, after);
        if (before == NONE) {
            rows[row + FIRST] = position;
            rows[row + OLDEST] = snapshot;
        } else {
            INTS.set(log, before, position);
        }
        if (after == NONE) {
            rows[row + LAST] = position;
            rows[row + NEWEST] = snapshot;
        }
        count(row, length);
    }

    private void count(int row, int bytes) {
        rows[row + BYTES] += bytes;
        liveBytes += bytes;
    }

    /** Empties the row, and returns where its list began. */
    private int unlinkAll(int row) {
        int first = (int) rows[row + FIRST];
        liveBytes -= rows[row + BYTES];
        rows[row + FIRST] = NONE;
        rows[row + BYTES] = 0;
        return first;
    }

    private void compact(int moreBytes) {
        byte[] old = log;
        long neededBytes = liveBytes + moreBytes;
        long leastBytes = Math.max(
                neededBytes + Math.min(neededBytes, mostBytes() / 2 + neededBytes / 8),
                Math.min(USUAL_LOG_BYTES, 2L * old.length));
        // A flood fills the log many times a second, so the two arrays take turns until it is over.
        boolean fits = spare.length >= (leastBytes > USUAL_LOG_BYTES ? neededBytes + neededBytes / 4 : leastBytes);
        log = fits ? spare : new byte[Math.toIntExact(leastBytes)];
        spare = old;
        end = 0;
        for (int row = 0; row < rowsEnd; row += COLUMNS) {
            for (int at = unlinkAll(row); at != NONE; at = (int) INTS.get(old, at)) {
                int length = lengthAt(old, at);
                System.arraycopy(old, at, log, end, length);
                link(row, end, length);
                end += length;
            }
        }
        cursor.open(ByteString.EMPTY); // It would keep the old log from the collector.
    }

    private long snapshotAt(int position) {
        return (long) LONGS.get(log, position + Integer.BYTES);
    }

    private int lengthAt(byte[] bytes, int position) {
        return HEADER_BYTES + cursor.at(bytes, position + HEADER_BYTES).size();
    }
}
