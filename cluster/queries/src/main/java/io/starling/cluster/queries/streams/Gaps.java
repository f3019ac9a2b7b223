package io.starling.cluster.queries.streams;

import java.util.Arrays;
import java.util.BitSet;

/** The gaps of one stream's queries, by their numbers. A query with a gap is exact at its start, and from its end on. */
final class Gaps {
    private static final long OPEN = Long.MAX_VALUE;

    private final BitSet numbers = new BitSet(0);

    /** Nobody should wait for their ends. */
    private final BitSet prolonged = new BitSet(0);

    /** The result that was exact at the start is being replaced piece by piece. */
    private final BitSet inPieces = new BitSet(0);

    private long[] starts = {};
    private long[] ends = {};

    boolean isEmpty() {
        return numbers.isEmpty();
    }

    void open(int number, long exactAt) {
        if (number >= starts.length) {
            starts = Arrays.copyOf(starts, 2 * number + 1);
            ends = Arrays.copyOf(ends, starts.length);
        }
        numbers.set(number);
        starts[number] = exactAt;
        ends[number] = OPEN;
    }

    /** Whether the stream's progress may be waiting for it. */
    boolean isBrief(int number) {
        return numbers.get(number) && !prolonged.get(number);
    }

    void onPiece(int number) {
        inPieces.set(number, numbers.get(number));
    }

    void prolong(int number) {
        prolonged.set(number, numbers.get(number));
    }

    void close(int number, long snapshot) {
        if (numbers.get(number)) {
            ends[number] = snapshot;
            prolonged.clear(number);
        }
    }

    void remove(int number) {
        if (numbers.get(number)) {
            numbers.clear(number);
            prolonged.clear(number);
            inPieces.clear(number);
        }
    }

    /** Those that are worth waiting for. */
    BitSet brief() {
        BitSet brief = (BitSet) numbers.clone();
        brief.andNot(prolonged);
        return brief;
    }

    /** How many of these have a prolonged one. */
    int prolongedAmong(BitSet some) {
        if (prolonged.isEmpty()) {
            return 0;
        }
        BitSet both = (BitSet) prolonged.clone();
        both.and(some);
        return both.cardinality();
    }

    boolean allCover(long snapshot, BitSet some) {
        return some.stream().allMatch(number -> covers(number, snapshot));
    }

    void addNotAt(long snapshot, BitSet to) {
        for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
            if (!covers(number, snapshot)) {
                to.set(number);
            }
        }
    }

    /** The start of the oldest that has not ended, or the greatest value. */
    long oldestOpen() {
        long oldest = Long.MAX_VALUE;
        for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
            oldest = ends[number] == OPEN ? Math.min(oldest, starts[number]) : oldest;
        }
        return oldest;
    }

    void addOpenBefore(long snapshot, BitSet to) {
        for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
            if (ends[number] == OPEN && starts[number] < snapshot) {
                to.set(number);
            }
        }
    }

    /** The subscriber has been told that all but these are exact at the snapshot, so the gaps before it are past. */
    void onTold(long snapshot, BitSet left) {
        for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
            if (ends[number] <= snapshot && !left.get(number)) {
                remove(number);
            }
        }
    }

    private boolean covers(int number, long snapshot) {
        return snapshot >= ends[number] || (snapshot == starts[number] && !inPieces.get(number));
    }
}
