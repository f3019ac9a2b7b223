package io.starling.client.internal.writes;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Write;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The live writes that were given up unsent in an overload, and that no later write has made good. No node has seen them, so
 * only the client can say for how long results lack them. Like a node's debts, they lapse when nobody tries them again.
 */
final class DroppedWrites {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A write lapses after so many, which is just over the 10 s that its sender has for a retry. */
    private static final int PERIODS = 41;

    private static final int LEAST_SLOTS = 1024;
    private static final int SLOT_BYTES = 2 * Long.BYTES + Integer.BYTES;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    // A write makes good the older ones to its object that have its own rank, or a lower one.
    private static final int REPORT = 0;
    private static final int REPORT_WITH_TAGS = 1;
    private static final int REMOVAL = 2;

    private final int mostSlots;
    private final long startNanos;

    /** For each slot a key and the highest seq that was dropped under it. Probing is linear. */
    private long[] entries = {};

    /** For each slot the period of its last drop. It is 0 if the slot is free, and 1 once the write is made good. */
    private int[] droppedIn = {};

    private int used;

    /** How many are missing from each of the last periods, as a ring, and from all. */
    private final int[] missingFrom = new int[PERIODS];

    private long missing;
    private long missingSinceNanos;
    private int period = PERIODS + 1;

    DroppedWrites(int mostBytes, long nowNanos) {
        mostSlots = Math.max(LEAST_SLOTS, Integer.highestOneBit(mostBytes / SLOT_BYTES));
        startNanos = nowNanos;
    }

    /** No missing write was dropped longer ago than this. It is 0 only if none is missing. */
    long ageNanos(long nowNanos) {
        lapse(nowNanos);
        if (missing == 0 && used > 0) {
            allocate(0);
        }
        return missing == 0 ? 0 : Math.min(nowNanos - missingSinceNanos + PERIOD_NANOS, PERIODS * PERIOD_NANOS);
    }

    void add(Submission submission, int index, long nowNanos) {
        lapse(nowNanos);
        missingSinceNanos = missing == 0 ? nowNanos : missingSinceNanos;
        if (4L * used >= 3L * droppedIn.length) {
            makeRoom();
        }
        long key = key(submission, index, rank(submission.sheet(), index));
        long seq = submission.sheet().get(Columns.SEQ, index, 0);
        int slot = find(key);
        if (isMissing(droppedIn[slot])) {
            seq = Math.max(seq, entries[2 * slot + 1]);
            count(droppedIn[slot], -1);
        }
        put(slot, key, seq, period);
        count(period, 1);
    }

    /** The ledger has these writes, or newer ones. */
    void onSettled(Submission submission, int from, int to) {
        Sheet sheet = submission.sheet();
        for (int index = from; index < to && missing > 0; index++) {
            for (int rank = rank(sheet, index); rank >= REPORT; rank--) {
                int slot = find(key(submission, index, rank));
                if (isMissing(droppedIn[slot]) && entries[2 * slot + 1] <= sheet.get(Columns.SEQ, index, 0)) {
                    count(droppedIn[slot], -1);
                    droppedIn[slot] = 1;
                }
            }
        }
    }

    private static int rank(Sheet sheet, int row) {
        if (sheet.get(Columns.KIND, row) == Write.Op.REMOVE_VALUE) {
            return REMOVAL;
        }
        return sheet.has(Columns.LIST, row) ? REPORT_WITH_TAGS : REPORT;
    }

    /** Only the same write again makes good a mark, and only one of the same epoch any other. */
    private static long key(Submission submission, int index, int rank) {
        Sheet sheet = submission.sheet();
        long variant = sheet.get(Columns.KIND, index) == WriteRows.OTHER
                ? ~Integer.toUnsignedLong(WriteRows.spell(sheet, index).hashCode())
                : sheet.get(Columns.EPOCH, index, 0);
        return (submission.idHash(index) << 2 | rank) + variant * MIXER;
    }

    private boolean isMissing(int droppedPeriod) {
        return droppedPeriod > period - PERIODS;
    }

    private void count(int droppedPeriod, int writes) {
        missingFrom[droppedPeriod % PERIODS] += writes;
        missing += writes;
    }

    private void lapse(long nowNanos) {
        int current = PERIODS + 1 + (int) ((nowNanos - startNanos) / PERIOD_NANOS);
        while (period < current) {
            period++;
            count(period, -missingFrom[period % PERIODS]);
        }
    }

    /** If too many are missing, it forgets which. They still count, until they lapse. */
    private void makeRoom() {
        long[] oldEntries = entries;
        int[] oldPeriods = droppedIn;
        long kept = Arrays.stream(oldPeriods).filter(this::isMissing).count();
        allocate((int) Math.min(mostSlots, Math.max(LEAST_SLOTS, 4 * Long.highestOneBit(kept))));
        for (int old = 0; old < oldPeriods.length && 2 * kept <= droppedIn.length; old++) {
            if (isMissing(oldPeriods[old])) {
                put(find(oldEntries[2 * old]), oldEntries[2 * old], oldEntries[2 * old + 1], oldPeriods[old]);
            }
        }
    }

    private void allocate(int slots) {
        entries = new long[2 * slots];
        droppedIn = new int[slots];
        used = 0;
    }

    private void put(int slot, long key, long seq, int droppedPeriod) {
        used += droppedIn[slot] == 0 ? 1 : 0;
        entries[2 * slot] = key;
        entries[2 * slot + 1] = seq;
        droppedIn[slot] = droppedPeriod;
    }

    private int find(long key) {
        int slot = (int) ((key * MIXER) >>> Long.numberOfLeadingZeros(droppedIn.length - 1L));
        while (droppedIn[slot] != 0 && entries[2 * slot] != key) {
            slot = (slot + 1) & (droppedIn.length - 1);
        }
        return slot;
    }
}
