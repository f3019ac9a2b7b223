package io.starling.cluster.feed;

import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * Which of one shard's objects changed in the last three seconds, and where they were before, so that a host can resume at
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

    private static final int FLAG_BITS = 3;
    private static final int CHANGE_INTS = 3;
    private static final int LEAST_CHANGES = 16;
    private static final long KEPT_MICROS = 3_000_000;

    /** A pause between cuts ages the history by this much at most, since no host could move on during it. */
    private static final long LONGEST_STEP_MICROS = 200_000;

    private final ArrayDeque<Run> runs = new ArrayDeque<>();
    private int[] ring = new int[LEAST_CHANGES * CHANGE_INTS];
    private int ringEnd;
    private long first;
    private long end;
    private long reachedEnd;
    private long start;
    private long reached;
    private long ageMicros;

    /** The changes of one snapshot, which begin with the number {@code from}. */
    private record Run(long snapshot, long from, long bornMicros) {}

    History(long snapshot) {
        start = snapshot;
        reached = snapshot;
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
        reached = snapshot;
        if (end > reachedEnd) {
            runs.addLast(new Run(snapshot, reachedEnd, ageMicros));
            reachedEnd = end;
        }
    }

    /** Forgets old changes. */
    void trim() {
        while (!runs.isEmpty() && ageMicros - runs.getFirst().bornMicros > KEPT_MICROS) {
            start = runs.removeFirst().snapshot;
            first = runs.isEmpty() ? reachedEnd : runs.getFirst().from;
        }
        if (ring.length / CHANGE_INTS > 4 * (end - first + LEAST_CHANGES)) {
            resize();
        }
    }

    /** The number of the first change after this snapshot, or {@link #end}. */
    long firstAfter(long snapshot) {
        long number = end;
        for (Iterator<Run> older = runs.descendingIterator(); older.hasNext(); ) {
            Run run = older.next();
            if (run.snapshot <= snapshot) {
                break;
            }
            number = run.from;
        }
        return number;
    }

    /** Whether the change with this number applied before the reached snapshot. */
    boolean isEarlier(long number) {
        return number < end && (number < runs.getLast().from || runs.getLast().snapshot < reached);
    }

    int slot(long number) {
        return ring[at(number)] >>> FLAG_BITS;
    }

    boolean has(long number, int flag) {
        return (ring[at(number)] & flag) != 0;
    }

    /** Whether the object was present before, and has kept its labels. */
    boolean isOnlyMove(long number) {
        return (ring[at(number)] & (WAS_PRESENT | LABELS_CHANGED)) == WAS_PRESENT;
    }

    int oldLonE7(long number) {
        return ring[at(number) + 1];
    }

    int oldLatE7(long number) {
        return ring[at(number) + 2];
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
