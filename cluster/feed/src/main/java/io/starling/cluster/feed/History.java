package io.starling.cluster.feed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;

/**
 * Which of one shard's objects have lately changed, and where they were before, so that a host can resume at
 * any copy. What they became is in the table.
 *
 * <p>Changes are numbered from 0, and take three ints each. They lie in a ring of chunks that are used again, so that
 * neither growth nor the collector copies any.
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
    private static final int CHUNK_CHANGES = 1024;
    private static final int MOST_SPARES = 4;
    private static final int[] NO_CHANGES = {};
    private static final long KEPT_MICROS = 3_000_000;

    /** Longer than the cluster waits for a silent host. One that it has kept should go on with the regions that it has. */
    private static final long LONGEST_KEPT_MICROS = 10_000_000;

    /** A pause between cuts ages the history by this much at most, since no host could move on during it. */
    private static final long LONGEST_STEP_MICROS = 200_000;

    /** For each snapshot with changes, three longs: the snapshot, the number of its first change, and the age then. */
    private final LongArrayList runs = new LongArrayList();

    private int firstRun;
    private final ArrayDeque<int[]> spares = new ArrayDeque<>(MOST_SPARES);
    private int[][] chunks = {NO_CHANGES};
    private int[] last = NO_CHANGES;
    private long firstChunk;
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

    /** How many changes applied at the reached snapshot. */
    long newest() {
        return reachedEnd - previousEnd;
    }

    /** The number that the next change will get. */
    long end() {
        return end;
    }

    void add(int slot, int flags, int oldLonE7, int oldLatE7) {
        int at = (int) (end % CHUNK_CHANGES) * CHANGE_INTS;
        if (at == 0) {
            beginChunk();
        }
        last[at] = slot << FLAG_BITS | flags;
        last[at + 1] = oldLonE7;
        last[at + 2] = oldLatE7;
        end++;
    }

    /** Takes them as {@link ShardWatcher#moved} does. */
    void addMoves(int[] moves, int count) {
        for (int from = 0; from < count * CHANGE_INTS; ) {
            int at = (int) (end % CHUNK_CHANGES) * CHANGE_INTS;
            if (at == 0) {
                beginChunk();
            }
            int[] chunk = last;
            int ints = Math.min(count * CHANGE_INTS - from, chunk.length - at);
            // A chunk was last used seconds ago, and a copy waits for all its memory at once.
            System.arraycopy(moves, from, chunk, at, ints);
            for (int i = at; i < at + ints; i += CHANGE_INTS) {
                chunk[i] = chunk[i] << FLAG_BITS | HAD_PLACE | WAS_PRESENT;
            }
            from += ints;
            end += ints / CHANGE_INTS;
        }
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
        for (; firstChunk < first / CHUNK_CHANGES; firstChunk++) {
            if (spares.size() < MOST_SPARES) {
                spares.add(chunks[placeOf(firstChunk)]);
            }
            chunks[placeOf(firstChunk)] = NO_CHANGES;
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
        int[] chunk = chunks[placeOf(number / CHUNK_CHANGES)];
        int at = (int) (number % CHUNK_CHANGES) * CHANGE_INTS;
        int ints = (int) Math.min((end - number) * CHANGE_INTS, Math.min(batch.ints.length, chunk.length - at));
        System.arraycopy(chunk, at, batch.ints, 0, ints);
        batch.size = ints / CHANGE_INTS;
    }

    private int runAfter(long snapshot) {
        int run = runs.size();
        while (run > firstRun && runs.getLong(run - RUN_LONGS) > snapshot) {
            run -= RUN_LONGS;
        }
        return run;
    }

    private int placeOf(long chunk) {
        return (int) chunk & (chunks.length - 1);
    }

    private void beginChunk() {
        long chunk = end / CHUNK_CHANGES;
        if (chunk - firstChunk == chunks.length) {
            int[][] before = chunks;
            chunks = new int[2 * before.length][];
            for (long each = firstChunk; each < chunk; each++) {
                chunks[placeOf(each)] = before[(int) each & (before.length - 1)];
            }
        }
        last = spares.isEmpty() ? new int[CHUNK_CHANGES * CHANGE_INTS] : spares.removeLast();
        chunks[placeOf(chunk)] = last;
    }
}
