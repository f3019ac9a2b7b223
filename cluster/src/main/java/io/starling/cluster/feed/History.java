package io.starling.cluster.feed;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Which of one shard's objects have lately changed, and where they were before, so that a host can resume at
 * any copy. What they became is in the table.
 *
 * <p>Changes are numbered from 0, and lie in a ring of three ints each, so that the collector has nothing to copy.
 */
final class History {
    /** The regions of the old place may hold the object. */
    static final int HAD_PLACE = 1;

    /** They do hold it, and so know its id. */
    static final int WAS_PRESENT = 2;

    static final int LABELS_CHANGED = 4;

    static final int FLAG_BITS = 3;
    static final int FLAGS = (1 << FLAG_BITS) - 1;

    private static final int CHANGE_INTS = 3;
    private static final int RUN_LONGS = 3;
    private static final int FROM = 1;
    private static final int BORN = 2;
    private static final int LEAST_CHANGES = 16;
    private static final long KEPT_MICROS = 3_000_000;

    /** Longer than the cluster waits for a silent host. One that it has kept should go on with the regions that it has. */
    private static final long LONGEST_KEPT_MICROS = 10_000_000;

    /** A pause between cuts ages the history by this much at most, since no host could move on during it. */
    private static final long LONGEST_STEP_MICROS = 200_000;

    /** For each snapshot with changes, three longs: the snapshot, the number of its first change, and the age then. */
    private final LongArrayList runs = new LongArrayList();

    private int firstRun;
    private int[] ring = new int[LEAST_CHANGES * CHANGE_INTS];
    private int ringEnd;
    private long first;
    private long end;
    private long reachedEnd;
    private long start;
    private long reached;
    private long ageMicros;

    /** The snapshot before the reached one, and the number of the first change after it. Most hosts are there. */
    private long previous;

    private long previousEnd;

    /** Some changes that follow each other. */
    static final class Batch {
        private final int[] ints;
        private int size;

        Batch(int most) {
            ints = new int[most * CHANGE_INTS];
        }

        int size() {
            return size;
        }

        int slot(int index) {
            return ints[index * CHANGE_INTS] >>> FLAG_BITS;
        }

        int flags(int index) {
            return ints[index * CHANGE_INTS] & FLAGS;
        }

        boolean has(int index, int flag) {
            return (ints[index * CHANGE_INTS] & flag) != 0;
        }

        int oldLonE7(int index) {
            return ints[index * CHANGE_INTS + 1];
        }

        int oldLatE7(int index) {
            return ints[index * CHANGE_INTS + 2];
        }
    }

    History(long snapshot) {
        start = snapshot;
        previous = snapshot;
        reached = snapshot;
    }

    /** Whether the object was present before, and has kept its labels. */
    static boolean isOnlyMove(int flags) {
        return (flags & (WAS_PRESENT | LABELS_CHANGED)) == WAS_PRESENT;
    }

    /** Every change after this snapshot is held. */
    long start() {
        return start;
    }

    /** Every change up to this snapshot has been added. */
    long reached() {
        return reached;
    }

    /** The number that the next change will get. */
    long end() {
        return end;
    }

    void add(int slot, int flags, int oldLonE7, int oldLatE7) {
        if ((end - first) * CHANGE_INTS == ring.length) {
            resize();
        }
        int at = ringEnd;
        ring[at] = slot << FLAG_BITS | flags;
        ring[at + 1] = oldLonE7;
        ring[at + 2] = oldLatE7;
        ringEnd = at + CHANGE_INTS == ring.length ? 0 : at + CHANGE_INTS;
        end++;
    }

    /** The changes that were added since the last call applied at this snapshot, which is a later one. */
    void reach(long snapshot) {
        ageMicros += Math.min(snapshot - reached, LONGEST_STEP_MICROS);
        previous = reached;
        previousEnd = reachedEnd;
        reached = snapshot;
        if (end > reachedEnd) {
            runs.add(snapshot);
            runs.add(reachedEnd);
            runs.add(ageMicros);
            reachedEnd = end;
        }
    }

    /** Forgets old changes: after three seconds while it holds more than these, and else after ten. */
    void trim(long ampleChanges) {
        while (firstRun < runs.size()
                && ageMicros - runs.getLong(firstRun + BORN)
                        > (end - first > ampleChanges ? KEPT_MICROS : LONGEST_KEPT_MICROS)) {
            start = runs.getLong(firstRun);
            firstRun += RUN_LONGS;
            first = firstRun < runs.size() ? runs.getLong(firstRun + FROM) : reachedEnd;
        }
        if (firstRun > runs.size() / 2) {
            runs.removeElements(0, firstRun);
            firstRun = 0;
        }
        if (ring.length / CHANGE_INTS > 4 * (end - first + LEAST_CHANGES)) {
            resize();
        }
    }

    /** The number of the first change after this snapshot, or {@link #end}. */
    long firstAfter(long snapshot) {
        if (snapshot == previous) {
            return previousEnd;
        }
        int run = runAfter(snapshot);
        return run < runs.size() ? runs.getLong(run + FROM) : end;
    }

    /** For how long the changes after this snapshot have gathered. Snapshots do not tell, since they jump over outages. */
    long microsOfChangesAfter(long snapshot) {
        int run = runAfter(snapshot);
        return run < runs.size() ? ageMicros - runs.getLong(run + BORN) : 0;
    }

    /** Whether the change with this number applied before the reached snapshot. */
    boolean isEarlier(long number) {
        return number < previousEnd;
    }

    /** Fills the batch with changes from this number on, and at least with that one. */
    void read(long number, Batch batch) {
        int at = at(number);
        int ints = (int) Math.min((end - number) * CHANGE_INTS, Math.min(batch.ints.length, ring.length - at));
        System.arraycopy(ring, at, batch.ints, 0, ints);
        batch.size = ints / CHANGE_INTS;
    }

    private int runAfter(long snapshot) {
        int run = runs.size();
        while (run > firstRun && runs.getLong(run - RUN_LONGS) > snapshot) {
            run -= RUN_LONGS;
        }
        return run;
    }

    private int at(long number) {
        int at = ringEnd - (int) (end - number) * CHANGE_INTS;
        return at < 0 ? at + ring.length : at;
    }

    private void resize() {
        int held = (int) (end - first);
        int[] resized = new int[(held + held / 4 + LEAST_CHANGES) * CHANGE_INTS];
        int from = at(first);
        int beforeWrap = Math.min(held * CHANGE_INTS, ring.length - from);
        System.arraycopy(ring, from, resized, 0, beforeWrap);
        System.arraycopy(ring, 0, resized, beforeWrap, held * CHANGE_INTS - beforeWrap);
        ring = resized;
        ringEnd = held * CHANGE_INTS;
    }
}
