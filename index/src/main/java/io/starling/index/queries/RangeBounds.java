package io.starling.index.queries;

import io.starling.index.labels.Condition;
import io.starling.index.labels.LabelFilter;
import io.starling.index.labels.LabelTable;
import io.starling.index.matching.Hits;
import io.starling.index.store.Bits;
import java.util.Arrays;

/** The ranges of the listed queries. Each query has other bounds, so they are kept flat, by ticket. */
final class RangeBounds {
    private static final int MOST_RANGES = 3;

    // A ticket's words: four ints, which are a head and the fields, and then each range's bounds.
    private static final int BOUNDS = 2;
    private static final int WORDS = BOUNDS + 2 * MOST_RANGES;

    /** The head has the count of ranges, and {@link Hits#PASSES} if whatever passes those in the query's grids is a match. */
    private static final int COUNT = 3;

    private final LabelTable sets;
    private final Bits ranged = new Bits();
    private int queries;
    private long[] words = {};

    RangeBounds(LabelTable sets) {
        this.sets = sets;
    }

    /** @param tagsMatch whether all objects in its grids have the tags and marks that it wants */
    void add(int ticket, LabelFilter filter, boolean tagsMatch) {
        int at = ticket * WORDS;
        words = at < words.length ? words : Arrays.copyOf(words, (ticket + ticket / 2 + 1) * WORDS);
        words[at] = 0;
        words[at + 1] = 0;
        int count = 0;
        for (int condition : filter.required) {
            if (Condition.isRange(condition) && ++count <= MOST_RANGES) {
                words[at + count / 2] |= (long) sets.ranges.field(condition) << (Integer.SIZE * (count % 2));
                words[at + 2 * count] = Double.doubleToRawLongBits(sets.ranges.min(condition));
                words[at + 2 * count + 1] = Double.doubleToRawLongBits(sets.ranges.max(condition));
            }
        }
        words[at] |= Math.min(count, MOST_RANGES) | (tagsMatch && count <= MOST_RANGES ? Hits.PASSES : 0);
        queries += ranged.add(ticket) ? 1 : 0;
    }

    /** The ticket need not be one of its own. */
    void remove(int ticket) {
        queries -= ranged.remove(ticket);
    }

    boolean isEmpty() {
        return queries == 0;
    }

    /** Returns 1 if the ticket's query has ranges, or else 0. */
    int count(int ticket) {
        return ranged.count(ticket);
    }

    /** Reads the lines of its first bounds. */
    long touch(int ticket) {
        return words[ticket * WORDS] + words[ticket * WORDS + BOUNDS + 3];
    }

    /** Returns {@link Hits#PASSES} if whatever passes its ranges in its grids is a match, or else 0. */
    int suffice(int ticket) {
        return (int) words[ticket * WORDS] & Hits.PASSES;
    }

    /** Adds 1 if the first labels pass the ranges, and 2 if the second do. No branch depends on a value. */
    int passEach(int ticket, int before, int after) {
        int at = ticket * WORDS;
        int passes = 3;
        for (int range = (int) words[at] & COUNT; range != 0; range--) {
            int field = (int) (words[at + range / 2] >>> (Integer.SIZE * (range % 2)));
            double min = Double.longBitsToDouble(words[at + 2 * range]);
            double max = Double.longBitsToDouble(words[at + 2 * range + 1]);
            passes &= within(sets.value(before, field), min, max) | within(sets.value(after, field), min, max) << 1;
        }
        return passes;
    }

    /** The difference of two doubles is 0 only if they are equal. */
    private static int within(double value, double min, double max) {
        long signs = Double.doubleToRawLongBits(value - min) | Double.doubleToRawLongBits(max - value + 0.0);
        return Double.isNaN(value) ? 0 : (int) (~signs >>> 63);
    }
}
