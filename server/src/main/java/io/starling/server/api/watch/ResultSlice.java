package io.starling.server.api.watch;

import io.starling.api.ChangeReader;
import io.starling.api.PackedResults;
import org.jspecify.annotations.Nullable;

/**
 * A few of a frame's results, found but not yet applied. Each is four cache misses from its member, and those
 * overlap only in a loop that does little else.
 */
final class ResultSlice {
    private static final int MOST_RESULTS = 32;

    private final int[] numbers = new int[MOST_RESULTS];
    private final int[] starts = new int[MOST_RESULTS];
    private final int[] ends = new int[MOST_RESULTS];
    private final int[] firstKeys = new int[MOST_RESULTS];
    private int moreBits;
    private int size;

    @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
    private int fetched;

    int size() {
        return size;
    }

    boolean isFull() {
        return size == MOST_RESULTS;
    }

    void clear() {
        size = 0;
        moreBits = 0;
    }

    void add(PackedResults result, byte[] frame) {
        numbers[size] = result.number();
        starts[size] = result.changeAt();
        ends[size] = result.end();
        moreBits |= (result.more() ? 1 : 0) << size;
        firstKeys[size++] = ChangeReader.firstKey(frame, result.changeAt(), result.end());
    }

    /** Reads what applying them will touch. The results are by number. */
    void prefetch(@Nullable HeldResult[] results) {
        int sum = 0;
        for (int step = 0; step < HeldResult.FETCH_STEPS; step++) {
            for (int i = 0; i < size; i++) {
                HeldResult held = numbers[i] < results.length ? results[numbers[i]] : null;
                sum += held == null ? 0 : held.fetch(step, firstKeys[i]);
            }
        }
        fetched = sum;
    }

    int number(int index) {
        return numbers[index];
    }

    /** Whether further pieces of that result are to come. */
    boolean hasMore(int index) {
        return (moreBits & 1 << index) != 0;
    }

    void open(int index, byte[] frame, long snapshot, ChangeReader change) {
        change.open(frame, starts[index], ends[index], snapshot);
    }
}
