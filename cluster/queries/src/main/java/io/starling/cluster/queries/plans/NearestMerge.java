package io.starling.cluster.queries.plans;

import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.api.PackedMember;
import io.starling.model.Invariant;
import java.util.Arrays;

/**
 * The nearest members of all the parts of one query, in rank order, and which of them its reader holds. It keeps only
 * a few times k, however many parts there are.
 *
 * <p>Members stay encoded in one array, each at its own length: the kept report, the id and the state. All else that a change needs is
 * in one short row for each member, since each array and each line is a cache miss.
 */
final class NearestMerge {
    private static final int USUAL_SLOTS = 12;
    private static final int FETCHED_WORDS = 96;

    /** A row's columns: the distance's bits, which order as it does; the part and the key; and how it is stored. */
    private static final int METERS = 0;

    private static final int NAME = 1;
    private static final int STORED = 2;
    private static final int COLUMNS = 3;

    /** {@link #STORED} holds the offset, the encoded length, that of the id, and these flags. */
    private static final int OFFSET_SHIFT = 32;

    private static final long OFFSET_MASK = -1L << OFFSET_SHIFT;
    private static final int BYTES_SHIFT = 11;
    private static final int ID_SHIFT = 3;
    private static final long ID_MASK = 0xFFL << ID_SHIFT;
    private static final long SENT = 1;
    private static final long CHANGED = 2;
    private static final long RESTATED = 4;

    /** A member's room is a multiple of this, so that most of its reports fit where the last one was. */
    private static final int GRAIN_BYTES = 16;

    private static final int LEAST_SPARE_BYTES = 512;

    /**
     * The members' rows by rank. After them come the <em>departed</em>, which the reader holds and which have left their part,
     * perhaps for another. They keep their ids, since a key alone may come back as another object's.
     */
    private long[] rows = new long[0];

    private byte[] encoded = new byte[0];

    /** Where the next member goes in {@link #encoded}, and how much of what lies before is in use. */
    private int end;

    private int usedBytes;
    private int size;
    private int departed;

    /** Members at this distance or beyond may be missing. */
    private double horizonMeters = Double.POSITIVE_INFINITY;

    int size() {
        return size;
    }

    double horizonMeters() {
        return horizonMeters;
    }

    long bytes() {
        return encoded.length + (long) Long.BYTES * rows.length;
    }

    /** The distance of the member with this rank, from 0. */
    double meters(int rank) {
        return Double.longBitsToDouble(rows[rank * COLUMNS + METERS]);
    }

    /** Every part with members is about to start again. */
    void forgetHorizon() {
        horizonMeters = Double.POSITIVE_INFINITY;
    }

    /** The reader is about to get a reset. */
    void forgetSent() {
        while (departed > 0) {
            drop(size);
        }
        for (int rank = 0; rank < size; rank++) {
            rows[rank * COLUMNS + STORED] &= ~SENT;
        }
    }

    /** Reads a word of each line that a change will need, and returns their sum. */
    long fetch() {
        long sum = encoded.length;
        for (int word = 0;
                word < Math.min(FETCHED_WORDS, Math.min(rows.length, (size + 1) * COLUMNS));
                word += Long.BYTES) {
            sum += rows[word];
        }
        return sum;
    }

    void removePart(int part) {
        for (int rank = size - 1; rank >= 0; rank--) {
            if (rows[rank * COLUMNS + NAME] >>> Integer.SIZE == part) {
                leave(rank);
            }
        }
    }

    /**
     * Applies the change at which the reader was opened. Parts need not stand at one snapshot meanwhile.
     *
     * @param most how many members are worth keeping
     */
    void apply(int part, ChangeReader change, int most) {
        while (change.next()) {
            switch (change.step()) {
                case RESET -> removePart(part);
                case ENTERED -> {
                    if (change.member().meters < horizonMeters) {
                        enter(nameOf(part, change), change.member());
                        keepNearest(most);
                    }
                }
                case LEFT, MOVED -> update(rankOf(nameOf(part, change)), change);
            }
        }
    }

    /** Writes what turns the reader's members into the first k. The parts stand at one snapshot. */
    void diff(int k, ChangeBuffer change, PackedMember scratch) {
        for (int row = 0; row < Math.min(k, size) * COLUMNS && departed > 0; row += COLUMNS) {
            if ((rows[row + STORED] & SENT) == 0) {
                takeBack(row, change);
            }
        }
        for (int rank = 0; rank < size; rank++) {
            int row = rank * COLUMNS;
            long stored = rows[row + STORED];
            if (rank >= k && (stored & SENT) != 0) {
                change.left((int) rows[row + NAME]);
                rows[row + STORED] = stored & ~SENT;
            } else if (rank < k && (stored & (SENT | CHANGED)) != SENT) {
                write(row, (stored & SENT) != 0, change, scratch);
                rows[row + STORED] = (stored & ~(CHANGED | RESTATED)) | SENT;
            }
        }
        while (departed > 0) {
            change.left((int) rows[size * COLUMNS + NAME]);
            drop(size);
        }
        if (encoded.length / 4 > usedBytes + LEAST_SPARE_BYTES) {
            compact(0);
        }
    }

    /** If this very object has departed, the reader still holds it. If another with its key has, that one is replaced. */
    private void takeBack(int row, ChangeBuffer change) {
        int key = (int) rows[row + NAME];
        for (int rank = size; rank < size + departed; rank++) {
            if ((int) rows[rank * COLUMNS + NAME] == key) {
                if (compareIds(row, rank * COLUMNS) == 0) {
                    rows[row + STORED] |= SENT;
                } else {
                    change.left(key, true);
                }
                drop(rank);
                return;
            }
        }
    }

    private void write(int row, boolean held, ChangeBuffer change, PackedMember member) {
        member.lieIn(encoded);
        member.key = (int) rows[row + NAME];
        member.readKeptReport(encoded, offset(row));
        member.idAt = idAt(row);
        member.idBytes = held ? 0 : idBytes(row);
        member.stateAt = idAt(row) + idBytes(row);
        member.stateBytes =
                held && (rows[row + STORED] & RESTATED) == 0 ? 0 : offset(row) + length(row) - member.stateAt;
        change.add(member);
    }

    private void update(int rank, ChangeReader change) {
        boolean left = change.step() == ChangeReader.Step.LEFT;
        if (rank < size && left) {
            leave(rank);
        } else if (rank < size) {
            store(rank, change.member());
        } else if (horizonMeters == Double.POSITIVE_INFINITY) {
            Invariant.check(false, "A region changed object %d, which is no member of its result", change.key());
        } else if (!left) {
            horizonMeters = Math.min(horizonMeters, change.member().meters); // Its id was not kept.
        }
    }

    /** Members at one distance stay or go together, or a result that ends among them could never be certified. */
    private void keepNearest(int most) {
        int kept = most;
        while (kept < size && meters(kept) == meters(kept - 1)) {
            kept++;
        }
        while (size > kept) {
            horizonMeters = Math.min(horizonMeters, meters(size - 1));
            leave(size - 1);
        }
    }

    private void enter(long name, PackedMember member) {
        if ((size + departed) * COLUMNS == rows.length) {
            rows = Arrays.copyOf(rows, Math.max(USUAL_SLOTS * COLUMNS, 2 * rows.length));
        }
        int length = PackedMember.KEPT_REPORT_BYTES + member.idBytes + member.stateBytes;
        long offset = allocate(length);
        copyRow(size, size + departed);
        int row = size++ * COLUMNS;
        rows[row + NAME] = name;
        rows[row + STORED] = offset << OFFSET_SHIFT | (long) length << BYTES_SHIFT | (long) member.idBytes << ID_SHIFT;
        System.arraycopy(member.bytes(), member.idAt, encoded, idAt(row), idBytes(row));
        store(size - 1, member);
    }

    private void leave(int rank) {
        moveRow(rank, --size);
        departed++;
        if ((rows[size * COLUMNS + STORED] & SENT) == 0) {
            drop(size);
        }
    }

    /** Takes one of the departed. */
    private void drop(int rank) {
        usedBytes -= room(length(rank * COLUMNS));
        copyRow(size + --departed, rank);
    }

    private void copyRow(int from, int to) {
        for (int column = 0; column < COLUMNS; column++) {
            rows[to * COLUMNS + column] = rows[from * COLUMNS + column];
        }
    }

    /** Stores all but the id, and moves the member to its new rank. */
    private void store(int rank, PackedMember member) {
        int row = rank * COLUMNS;
        if (member.stateBytes > 0) {
            storeState(row, member);
        }
        member.keepReport(encoded, offset(row));
        rows[row + STORED] |= CHANGED;
        rows[row + METERS] = Double.doubleToRawLongBits(Math.abs(member.meters));
        int to = rank;
        while (to > 0 && precedes(row, (to - 1) * COLUMNS)) {
            to--;
        }
        while (to >= rank && to < size - 1 && precedes((to + 1) * COLUMNS, row)) {
            to++;
        }
        moveRow(rank, to);
    }

    private void storeState(int row, PackedMember member) {
        int before = PackedMember.KEPT_REPORT_BYTES + idBytes(row);
        int length = before + member.stateBytes;
        if (room(length) != room(length(row))) {
            int offset = allocate(length);
            System.arraycopy(encoded, offset(row), encoded, offset, before);
            usedBytes -= room(length(row));
            setOffset(row, offset);
        }
        System.arraycopy(member.bytes(), member.stateAt, encoded, offset(row) + before, member.stateBytes);
        long kept = rows[row + STORED] & (OFFSET_MASK | ID_MASK | SENT);
        rows[row + STORED] = kept | (long) length << BYTES_SHIFT | RESTATED;
    }

    private void moveRow(int from, int to) {
        long meters = rows[from * COLUMNS + METERS];
        long name = rows[from * COLUMNS + NAME];
        long stored = rows[from * COLUMNS + STORED];
        if (to < from) {
            System.arraycopy(rows, to * COLUMNS, rows, (to + 1) * COLUMNS, (from - to) * COLUMNS);
        } else {
            System.arraycopy(rows, (from + 1) * COLUMNS, rows, from * COLUMNS, (to - from) * COLUMNS);
        }
        rows[to * COLUMNS + METERS] = meters;
        rows[to * COLUMNS + NAME] = name;
        rows[to * COLUMNS + STORED] = stored;
    }

    private boolean precedes(int row, int other) {
        if (rows[row + METERS] != rows[other + METERS]) {
            return rows[row + METERS] < rows[other + METERS];
        }
        return compareIds(row, other) < 0;
    }

    private int compareIds(int row, int other) {
        return Arrays.compareUnsigned(
                encoded,
                idAt(row) + 1,
                idAt(row) + idBytes(row),
                encoded,
                idAt(other) + 1,
                idAt(other) + idBytes(other));
    }

    private static long nameOf(int part, ChangeReader member) {
        return (long) part << Integer.SIZE | Integer.toUnsignedLong(member.key());
    }

    /** Returns the size if there is no such member. */
    private int rankOf(long name) {
        int rank = 0;
        while (rank < size && rows[rank * COLUMNS + NAME] != name) {
            rank++;
        }
        return rank;
    }

    private int offset(int row) {
        return (int) (rows[row + STORED] >>> OFFSET_SHIFT);
    }

    private void setOffset(int row, int offset) {
        rows[row + STORED] = (rows[row + STORED] & ~OFFSET_MASK) | (long) offset << OFFSET_SHIFT;
    }

    private int length(int row) {
        return (int) rows[row + STORED] >>> BYTES_SHIFT;
    }

    private int idAt(int row) {
        return offset(row) + PackedMember.KEPT_REPORT_BYTES;
    }

    private int idBytes(int row) {
        return (int) (rows[row + STORED] & ID_MASK) >>> ID_SHIFT;
    }

    private static int room(int length) {
        return (length + GRAIN_BYTES - 1) & -GRAIN_BYTES;
    }

    /** Returns the offset of room for a member. It may move all others. */
    private int allocate(int length) {
        int bytes = room(length);
        if (bytes > encoded.length - end) {
            compact(bytes);
        }
        usedBytes += bytes;
        end += bytes;
        return end - bytes;
    }

    private void compact(int moreBytes) {
        int neededBytes = Math.addExact(usedBytes, moreBytes);
        byte[] moved = new byte[Math.addExact(neededBytes, Math.max(LEAST_SPARE_BYTES, neededBytes / 2))];
        end = 0;
        for (int row = 0; row < (size + departed) * COLUMNS; row += COLUMNS) {
            System.arraycopy(encoded, offset(row), moved, end, length(row));
            setOffset(row, end);
            end += room(length(row));
        }
        // A new array would live on, and lengthen the collector's next pause.
        if (encoded.length >= neededBytes + neededBytes / 4 && encoded.length / 2 < moved.length) {
            System.arraycopy(moved, 0, encoded, 0, end);
        } else {
            encoded = moved;
        }
    }
}
