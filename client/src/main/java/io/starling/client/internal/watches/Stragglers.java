package io.starling.client.internal.watches;

import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * Bounds from below the snapshots of a stream's queries that no recent progress speaks for. When a gateway is late those may be
 * nearly all, and each look is a cache miss. Snapshots only rise, so an old bound still holds, and is renewed as a budget allows.
 */
final class Stragglers {
    static final int LOOKS_PER_CALL = 128;

    /** The bound holds for these. */
    private final BitSet seen = new BitSet();

    private long bound = Long.MAX_VALUE;
    private long savedLooks;

    /** The number may come to stand for another query, with an older snapshot. */
    void forget(int number) {
        seen.clear(number);
    }

    /** None of these queries has an older snapshot. It uses up the set. */
    long bound(BitSet numbers, IntToLongFunction snapshotOf) {
        savedLooks += LOOKS_PER_CALL;
        if (savedLooks >= numbers.cardinality()) {
            savedLooks = 0;
            seen.clear();
            bound = Long.MAX_VALUE;
        }
        numbers.andNot(seen);
        seen.or(numbers);
        for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
            bound = Math.min(bound, snapshotOf.applyAsLong(number));
        }
        return bound;
    }
}
