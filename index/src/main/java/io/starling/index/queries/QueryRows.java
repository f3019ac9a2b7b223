package io.starling.index.queries;

import io.starling.index.QueryCost;
import io.starling.index.store.Blocks;
import io.starling.index.store.Packed;
import io.starling.index.store.Slab;
import io.starling.model.Includes;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * What a query's usual turn reads and writes, in a row of a few cache lines. All rows are in one array, and a query is
 * known by where its row starts. This class has the words that every row starts with. {@link Ranking} and
 * {@link AreaRows} have the rest.
 */
final class QueryRows extends Slab {
    /** Every object in its plan's grids matches its filter. */
    static final int EXACT = 1;

    /** It is a nearest query that leaves out some ids. */
    static final int CHOOSY = 2;

    /** It is an area that reports only its count. */
    static final int COUNTS = CHOOSY;

    /** It has several subscribers. */
    static final int SHARED = 4;

    // It is an area that can be judged without a look at its object, by one of these.
    static final int BY_RING = 8;
    static final int BY_RADIUS = 16;
    static final int BY_SECTORS = 32;
    static final int SIFTED = BY_RING | BY_RADIUS | BY_SECTORS;

    /** It is an area that reports its members' moves. */
    static final int MOVES = 64;

    /** It is a nearest query that keeps its candidates current, in silence, until it starts again at another place. */
    static final int LEAVING = 128;

    /** Its filter has ranges, or its members have some of the {@link Includes}. */
    static final int VALUES = 256;

    /** It is a nearest query with {@code maxAgeSeconds}. */
    static final int AGED = BY_RING;

    /** It is such a one, and its {@link Alarms alarm} has rung or may be too late. */
    static final int UNARMED = BY_RADIUS;

    /** It is a nearest query with an area. */
    static final int CONFINED = BY_SECTORS;

    static final int HEAD_WORDS = 3;

    private static final int TAG = 0;
    private static final int COST_AND_PERIOD = 1;
    private static final int NUMBER_FILTER_AND_FLAGS = 2;
    private static final int FLAG_BITS = 9;

    /** A cost loses half its weight in each such period of snapshot time, about half a second. */
    private static final int COST_PERIOD_BITS = 19;

    /** The faded cost of a dear query is at least this. */
    private static final long DEAR_COST = (QueryCost.DEAR_NANOS_PER_SECOND << COST_PERIOD_BITS) / 1_000_000;

    /** The numbers of the queries whose cost has passed that. Some have become cheap again, or have ended. */
    final IntSet perhapsDear = new IntOpenHashSet(0);

    /** Like a row's word, for all rows together. */
    private long totalCost;

    /** Returns the block of a new row, which has room for this many words. */
    int add(int length, int number, int filter) {
        int block = take(length);
        int row = Blocks.firstLong(block);
        words[row + COST_AND_PERIOD] = 0;
        words[row + NUMBER_FILTER_AND_FLAGS] = Packed.of(number, filter << FLAG_BITS | EXACT);
        return block;
    }

    long tag(int row) {
        return words[row + TAG];
    }

    void setTag(int row, long tag) {
        words[row + TAG] = tag;
    }

    int number(int row) {
        return Packed.high(words[row + NUMBER_FILTER_AND_FLAGS]);
    }

    int filter(int row) {
        return Packed.low(words[row + NUMBER_FILTER_AND_FLAGS]) >>> FLAG_BITS;
    }

    /** Returns those of the flags that it has. */
    int flags(int row, int flags) {
        return (int) words[row + NUMBER_FILTER_AND_FLAGS] & flags;
    }

    boolean is(int row, int flag) {
        return flags(row, flag) != 0;
    }

    void set(int row, int flag, boolean on) {
        words[row + NUMBER_FILTER_AND_FLAGS] = (words[row + NUMBER_FILTER_AND_FLAGS] & ~(long) flag) | (on ? flag : 0);
    }

    /** Estimates the time that it has lately taken. */
    long nanosPerSecond(int row, long snapshot) {
        return rate(words[row + COST_AND_PERIOD], snapshot);
    }

    long totalNanosPerSecond(long snapshot) {
        return rate(totalCost, snapshot);
    }

    boolean mayBeDear(int row, long snapshot) {
        return faded(words[row + COST_AND_PERIOD], snapshot) >= DEAR_COST;
    }

    /** Returns whether the query must now be among those that are {@link #perhapsDear}. */
    boolean charge(int row, long nanos, long snapshot) {
        long before = faded(words[row + COST_AND_PERIOD], snapshot);
        words[row + COST_AND_PERIOD] = costWord(before + nanos, snapshot);
        return before + nanos >= DEAR_COST && before < DEAR_COST;
    }

    /** Takes the sum of what rows have been charged. */
    void chargeAll(long nanos, long snapshot) {
        totalCost = costWord(faded(totalCost, snapshot) + nanos, snapshot);
    }

    private static long costWord(long cost, long snapshot) {
        return Packed.of((int) Math.min(Integer.MAX_VALUE, cost), (int) (snapshot >> COST_PERIOD_BITS));
    }

    private static long rate(long costWord, long snapshot) {
        double periods = 1 + (double) (snapshot & ((1 << COST_PERIOD_BITS) - 1)) / (1 << COST_PERIOD_BITS);
        return (long) ((double) faded(costWord, snapshot) / (periods * (1 << COST_PERIOD_BITS) / 1e6));
    }

    private static long faded(long costWord, long snapshot) {
        return Packed.high(costWord)
                >> Math.min(31, ((int) (snapshot >> COST_PERIOD_BITS) - Packed.low(costWord)) & Integer.MAX_VALUE);
    }
}
