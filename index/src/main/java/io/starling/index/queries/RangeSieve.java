package io.starling.index.queries;

import io.starling.index.labels.Condition;
import io.starling.index.labels.LabelFilter;
import io.starling.index.labels.LabelTable;
import io.starling.index.matching.Hits;
import io.starling.index.objects.ChangeLog;
import io.starling.index.store.Bits;
import io.starling.index.store.Prefetch;
import java.util.Arrays;

/**
 * Tests the hits of queries with ranges before any has its turn. It drops those whose object failed the ranges and still
 * does, and notes those that {@link Hits#PASSES pass}. Each query has other bounds, so it keeps them flat, by ticket.
 */
final class RangeSieve {
    private static final int BATCH = 256;
    private static final int MOST_RANGES = 3;

    // A ticket's words: four ints, which are a head and the fields, and then each range's bounds.
    private static final int BOUNDS = 2;
    private static final int WORDS = BOUNDS + 2 * MOST_RANGES;

    /** The head has the count of ranges, and {@link Hits#PASSES} if whatever passes those in the query's grids is a match. */
    private static final int COUNT = 3;

    private final ChangeLog log;
    private final Bits onlyFields;
    private final LabelTable sets;
    private final QueryGrids plans;
    private final Bits ranged = new Bits();
    private int queries;
    private long[] words = {};

    // Of the batch's hits that have ranges: each one's number, and where its ticket's words begin and end.
    private int[] chosen = {};
    private int[] lines = {};

    RangeSieve(Settlement settlement, QueryGrids plans) {
        this.plans = plans;
        log = settlement.fleet.log;
        onlyFields = settlement.onlyFields;
        sets = settlement.fleet.labels;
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

    void sift(Hits hits, int first) {
        if (queries == 0) {
            return;
        } else if (chosen.length == 0) {
            chosen = new int[BATCH];
            lines = new int[2 * BATCH];
        }
        int kept = first;
        for (int from = first; from < hits.size(); from += BATCH) {
            int to = Math.min(hits.size(), from + BATCH);
            judge(hits, choose(hits, from, to));
            for (int hit = from; hit < to; hit++) {
                hits.keep(hit, kept, 0);
                kept += ~hits.note(hit) & 1;
            }
        }
        hits.setSize(kept);
    }

    private int choose(Hits hits, int from, int to) {
        int count = 0;
        for (int hit = from; hit < to; hit++) {
            chosen[count] = hit;
            lines[2 * count] = hits.ticket(hit) * WORDS;
            lines[2 * count + 1] = lines[2 * count] + BOUNDS + 3;
            count += ranged.has(hits.ticket(hit)) ? 1 : 0;
        }
        Prefetch.at(words, lines, 2 * count);
        return count;
    }

    /** The note 1 says that a hit is to be dropped. */
    private void judge(Hits hits, int count) {
        for (int i = 0; i < count; i++) {
            int change = hits.change(chosen[i]);
            int passes = passEach(lines[2 * i], log.oldLabels(change), log.labels(change));
            int fails = (passes - 1) >>> 31;
            int sameTags = log.relabeled(change) - onlyFields.count(change) - 1;
            hits.keep(
                    chosen[i], chosen[i], fails | ((passes + 1) & (int) words[lines[2 * i]] & sameTags & Hits.PASSES));
            if (plans.isTimeToLook(fails)) {
                plans.lookInto(plans.tickets.row(hits.ticket(chosen[i])), log.labels(change));
            }
        }
    }

    /** Adds 1 if the first labels pass the ranges, and 2 if the second do. No branch depends on a value. */
    private int passEach(int at, int before, int after) {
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
