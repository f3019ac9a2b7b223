package io.starling.index.queries;

import io.starling.index.matching.Hits;
import io.starling.index.matching.Tickets;
import io.starling.index.objects.ChangeLog;
import io.starling.index.store.Bits;
import io.starling.index.store.Prefetch;

/**
 * Tests the hits of queries with ranges before any has its turn. It drops those whose object failed the ranges and still
 * does, and notes those that {@link Hits#PASSES pass}.
 */
final class RangeSieve {
    private static final int BATCH = 256;

    private final ChangeLog log;
    private final Bits onlyFields;
    private final RangeBounds bounds;
    private final Tickets tickets;
    private final Errands errands;

    /** The numbers of the batch's hits that have ranges. */
    private int[] chosen = {};

    private int mismatches;

    RangeSieve(Settlement settlement, QueryGrids plans, Errands errands) {
        this.errands = errands;
        bounds = plans.ranges;
        tickets = plans.tickets;
        log = settlement.fleet.log;
        onlyFields = settlement.onlyFields;
    }

    void sift(Hits hits, int first) {
        if (bounds.isEmpty()) {
            return;
        } else if (chosen.length == 0) {
            chosen = new int[BATCH];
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
            count += bounds.count(hits.ticket(hit));
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += bounds.touch(hits.ticket(chosen[i]));
        }
        Prefetch.keep(sum);
        return count;
    }

    /** The note 1 says that a hit is to be dropped. */
    private void judge(Hits hits, int count) {
        for (int i = 0; i < count; i++) {
            int ticket = hits.ticket(chosen[i]);
            int change = hits.change(chosen[i]);
            int passes = bounds.passEach(ticket, log.oldLabels(change), log.labels(change));
            int fails = (passes - 1) >>> 31;
            int sameTags = log.relabeled(change) - onlyFields.count(change) - 1;
            hits.keep(chosen[i], chosen[i], fails | ((passes + 1) & bounds.suffice(ticket) & sameTags));
            mismatches += fails;
            if (mismatches == QueryGrids.MISMATCHES_PER_LOOK) {
                mismatches = 0;
                errands.lookInto(tickets.row(ticket), log.labels(change));
            }
        }
    }
}
