package io.starling.cluster.queries;

import io.starling.api.ChangeReader;
import io.starling.api.v1.Change;
import io.starling.model.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The members of all the parts of one nearest query, in rank order, and which of them the subscriber holds. Members
 * stay encoded, in slots of one array: the id field, then the other fields.
 */
final class NearestMerge {
    private static final int USUAL_SLOTS = 16;
    private static final int INTS_PER_CACHE_LINE = 16;

    /** The columns of a slot's row in {@link #rows}. */
    private static final int KEY = 0;

    private static final int PART = 1;
    private static final int ID_BYTES = 2;
    private static final int BYTES = 3;
    private static final int STATE = 4;
    private static final int COLUMNS = 5;

    private static final int UNSENT = 0;
    private static final int SENT = 1;
    private static final int SENT_AND_CHANGED = 2;

    /** Keys that the subscriber holds and that have left their part, perhaps for another. */
    private final IntArrayList departed = new IntArrayList(0);

    /** The members' slots by rank, then the free slots. */
    private int[] order = new int[0];

    private int[] rows = new int[0];
    private double[] meters = new double[0];
    private byte[] encoded = new byte[0];
    private int slotBytes;
    private int size;

    int size() {
        return size;
    }

    int capacityBytes() {
        return encoded.length;
    }

    /** The distance of the member with this rank, from 0. */
    double meters(int rank) {
        return meters[order[rank]];
    }

    /** Reads once from each cache line that a change to a usual result needs. */
    long touch() {
        long read = departed.size();
        if (size > 0) {
            int slots = Math.min(order.length, USUAL_SLOTS);
            read += order[slots - 1] + (long) (meters[0] + meters[slots - 1]) + encoded.length;
            for (int at = slots * COLUMNS - 1; at >= 0; at -= INTS_PER_CACHE_LINE) {
                read += rows[at];
            }
        }
        return read;
    }

    void clear() {
        size = 0;
        departed.clear();
    }

    /** Applies the change at which the reader was opened. Parts need not stand at one snapshot meanwhile. */
    void apply(int part, ChangeReader change) {
        while (change.next()) {
            switch (change.step()) {
                case RESET -> {
                    for (int rank = size - 1; rank >= 0; rank--) {
                        if (rows[order[rank] * COLUMNS + PART] == part) {
                            leave(rank);
                        }
                    }
                }
                case LEFT -> leave(rankOf(part, change.key()));
                case ENTERED -> enter(part, change);
                case MOVED -> move(rankOf(part, change.key()), change);
            }
        }
    }

    /** Writes what turns the subscriber's members into the first k. The parts stand at one snapshot. */
    void diff(int k, ProtoBuffer change) {
        for (int rank = 0; rank < size; rank++) {
            int slot = order[rank];
            int row = slot * COLUMNS;
            int state = rows[row + STATE];
            if (rank >= k) {
                if (state != UNSENT) {
                    departed.add(rows[row + KEY]);
                    rows[row + STATE] = UNSENT;
                }
            } else if (state != SENT) {
                boolean held = state == SENT_AND_CHANGED || departed.rem(rows[row + KEY]);
                int skipped = held ? rows[row + ID_BYTES] : 0;
                int length = rows[row + BYTES] - skipped;
                change.beginField(held ? Change.MOVED_FIELD_NUMBER : Change.ENTERED_FIELD_NUMBER, length);
                change.append(encoded, slot * slotBytes + skipped, length);
                rows[row + STATE] = SENT;
            }
        }
        for (int i = 0; i < departed.size(); i++) {
            change.varintField(Change.LEFT_FIELD_NUMBER, departed.getInt(i));
        }
        departed.clear();
    }

    private void enter(int part, ChangeReader member) {
        reserve(size == order.length ? Math.max(USUAL_SLOTS, 2 * size) : order.length, member.end() - member.start());
        int slot = order[size++];
        int row = slot * COLUMNS;
        rows[row + KEY] = member.key();
        rows[row + PART] = part;
        rows[row + ID_BYTES] = member.idEnd() - member.idStart();
        rows[row + STATE] = UNSENT;
        System.arraycopy(member.bytes(), member.idStart(), encoded, slot * slotBytes, rows[row + ID_BYTES]);
        store(size - 1, member);
    }

    private void move(int rank, ChangeReader member) {
        int row = order[rank] * COLUMNS;
        reserve(order.length, rows[row + ID_BYTES] + member.end() - member.start());
        if (rows[row + STATE] == SENT) {
            rows[row + STATE] = SENT_AND_CHANGED;
        }
        store(rank, member);
    }

    private void leave(int rank) {
        int slot = order[rank];
        if (rows[slot * COLUMNS + STATE] != UNSENT) {
            departed.add(rows[slot * COLUMNS + KEY]);
        }
        System.arraycopy(order, rank + 1, order, rank, --size - rank);
        order[size] = slot;
    }

    /** Stores all but the id, and moves the member to its new rank. */
    private void store(int rank, ChangeReader member) {
        int slot = order[rank];
        int idBytes = rows[slot * COLUMNS + ID_BYTES];
        int head = member.idStart() - member.start();
        int tail = member.end() - member.idEnd();
        System.arraycopy(member.bytes(), member.start(), encoded, slot * slotBytes + idBytes, head);
        System.arraycopy(member.bytes(), member.idEnd(), encoded, slot * slotBytes + idBytes + head, tail);
        rows[slot * COLUMNS + BYTES] = idBytes + head + tail;
        meters[slot] = member.meters();
        for (; rank > 0 && precedes(slot, order[rank - 1]); rank--) {
            order[rank] = order[rank - 1];
        }
        for (; rank < size - 1 && precedes(order[rank + 1], slot); rank++) {
            order[rank] = order[rank + 1];
        }
        order[rank] = slot;
    }

    private boolean precedes(int slot, int other) {
        if (meters[slot] != meters[other]) {
            return meters[slot] < meters[other];
        }
        return Arrays.compareUnsigned(
                        encoded,
                        slot * slotBytes + ChangeReader.ID_HEADER_BYTES,
                        slot * slotBytes + rows[slot * COLUMNS + ID_BYTES],
                        encoded,
                        other * slotBytes + ChangeReader.ID_HEADER_BYTES,
                        other * slotBytes + rows[other * COLUMNS + ID_BYTES])
                < 0;
    }

    private int rankOf(int part, int key) {
        int rank = 0;
        while (rank < size
                && (rows[order[rank] * COLUMNS + KEY] != key || rows[order[rank] * COLUMNS + PART] != part)) {
            rank++;
        }
        if (rank == size) {
            Invariant.check(false, "A region changed object %d, which is no member of its result", key);
        }
        return rank;
    }

    private void reserve(int slots, int memberBytes) {
        if (slots == order.length && memberBytes <= slotBytes) {
            return;
        }
        int wider = memberBytes <= slotBytes ? slotBytes : memberBytes + 16;
        byte[] moved = new byte[slots * wider];
        for (int slot = 0; slot < order.length; slot++) {
            System.arraycopy(encoded, slot * slotBytes, moved, slot * wider, slotBytes);
        }
        encoded = moved;
        slotBytes = wider;
        int before = order.length;
        if (slots > before) {
            rows = Arrays.copyOf(rows, slots * COLUMNS);
            meters = Arrays.copyOf(meters, slots);
            order = Arrays.copyOf(order, slots);
            for (int slot = before; slot < slots; slot++) {
                order[slot] = slot;
            }
        }
    }
}
