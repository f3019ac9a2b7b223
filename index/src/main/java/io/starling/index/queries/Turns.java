package io.starling.index.queries;

import io.starling.index.matching.Hits;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Blocks;
import io.starling.index.store.Prefetch;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Gives each query that changes have hit its turn. Their rows are fetched into the cache together, a batch ahead. */
final class Turns {
    private static final int BATCH = 128;

    /** As many as the usual nearest query fills. */
    private static final int FIRST_LINES = 3;

    private final Settlement settlement;
    private final QueryTable table;
    private final QueryRows rows;
    private final QueryGrids plans;
    private final NearestUpkeep nearest;
    private final AreaUpkeep areas;
    private final Errands errands;

    // Of the present batch.
    private final int[] batchRows = new int[BATCH];
    private final IntArrayList lines = new IntArrayList();
    private final int[] choosyRows = new int[BATCH];
    private final int[] slots = new int[BATCH];

    Turns(Settlement settlement, QueryGrids plans, Errands errands, NearestUpkeep nearest, AreaUpkeep areas) {
        this.settlement = settlement;
        this.plans = plans;
        this.nearest = nearest;
        this.areas = areas;
        this.errands = errands;
        table = settlement.table;
        rows = table.rows;
    }

    /** Takes those in this range of the queries that are awake. */
    void take(Hits hits, int first, int end, PartialSink sink) {
        for (int from = first; from < end; from += BATCH) {
            int count = Math.min(end - from, BATCH);
            for (int i = 0; i < count; i++) {
                batchRows[i] = plans.tickets.row(hits.awake(from + i));
            }
            if (hits == plans.areaHits) {
                takeAreas(hits, from, count, sink);
            } else {
                takeNearest(hits, from, count, sink);
            }
        }
    }

    private void takeAreas(Hits hits, int from, int count, PartialSink sink) {
        Prefetch.at(rows.words, batchRows, count);
        fetchUnsifted(count);
        fetchFilters(count);
        for (int i = 0; i < count; i++) {
            long before = spentNanos();
            endTurn(batchRows[i], areas.follow(batchRows[i], hits.awake(from + i), hits), before, sink);
        }
    }

    private void takeNearest(Hits hits, int from, int count, PartialSink sink) {
        fetchCandidates(count);
        fetchFilters(count);
        fetchExclusions(hits, from, count);
        if (table.byRoad > 0) {
            fetchCharts(hits, from, count);
        }
        for (int i = 0; i < count; i++) {
            long before = spentNanos();
            endTurn(batchRows[i], nearest.follow(batchRows[i], hits.awake(from + i), hits), before, sink);
        }
    }

    private void endTurn(int row, boolean followed, long nanosBefore, PartialSink sink) {
        errands.afterTurn(row, followed);
        errands.charge(row, spentNanos() - nanosBefore);
        settlement.writer.flushIfFull(sink);
    }

    private long spentNanos() {
        return settlement.workedNanos() - settlement.budget.nanosLeft();
    }

    private void fetchCandidates(int count) {
        long[] words = rows.words;
        long sum = 0;
        for (int i = 0; i < count; i++) {
            int row = batchRows[i];
            sum += words[row] + words[row + Blocks.LONGS_PER_LINE] + words[row + 2 * Blocks.LONGS_PER_LINE];
        }
        Prefetch.keep(sum);
        lines.clear();
        for (int i = 0; i < count; i++) {
            int end = table.ranking.end(batchRows[i]);
            for (int at = batchRows[i] + FIRST_LINES * Blocks.LONGS_PER_LINE; at < end; at += Blocks.LONGS_PER_LINE) {
                lines.add(at);
            }
        }
        Prefetch.at(words, lines.elements(), lines.size());
    }

    /** Only of queries whose first object is no candidate, and so may be looked up there. Those objects' ids come too. */
    private void fetchExclusions(Hits hits, int from, int count) {
        int found = 0;
        for (int i = 0; i < count; i++) {
            int hit = rows.is(batchRows[i], QueryRows.CHOOSY) ? hits.peek(hits.awake(from + i)) : Hits.END;
            if (hit != Hits.END) {
                choosyRows[found] = batchRows[i];
                slots[found] = settlement.fleet.log.slot(hits.change(hit));
                found += table.ranking.find(batchRows[i], slots[found]) >>> 31;
            }
        }
        long sum = 0;
        for (int i = 0; i < found; i++) {
            sum += table.at(choosyRows[i]).ticket;
        }
        for (int i = 0; i < found; i++) {
            sum += table.at(choosyRows[i]).exclusionBytes();
        }
        Prefetch.keep(sum);
        settlement.fleet.ids.fetch(slots, found);
    }

    /** With them come the snaps of the first objects that will be measured. Only in short loops do the misses overlap. */
    private void fetchCharts(Hits hits, int from, int count) {
        lines.clear();
        for (int i = 0; i < count; i++) {
            int hit = hits.peek(hits.awake(from + i));
            if (table.ranking.isByRoad(batchRows[i]) && hit != Hits.END) {
                slots[lines.size()] = settlement.fleet.log.slot(hits.change(hit));
                lines.add(rows.number(batchRows[i]));
            }
        }
        table.charts.fetch(lines.elements(), slots, lines.size());
    }

    private void fetchUnsifted(int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += rows.is(batchRows[i], QueryRows.SIFTED) ? 0 : table.at(batchRows[i]).ticket;
        }
        Prefetch.keep(sum);
    }

    /** Fetches those that will be asked. Each pass follows one reference. */
    private void fetchFilters(int count) {
        long sum = 0;
        if (plans.areInexact() && table.filters.areMany()) {
            for (int i = 0; i < count; i++) {
                sum += table.filter(batchRows[i]).hash;
            }
            for (int i = 0; i < count; i++) {
                sum += table.filter(batchRows[i]).required.length;
            }
        }
        Prefetch.keep(sum);
    }
}
