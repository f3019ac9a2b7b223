package io.starling.index.queries;

import io.starling.index.matching.Hits;
import io.starling.index.matching.Tickets;
import io.starling.index.objects.ChangeLog;
import io.starling.index.store.Blocks;
import io.starling.index.store.Prefetch;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Sectors;

/**
 * Judges the hits of the areas whose rows can, before any has its turn, and drops those that change nothing. A hit that is
 * kept has a note: 1 if its object was inside, plus 2 if it is.
 */
final class AreaSieve {
    private static final int BATCH = 256;

    private final QueryTable table;
    private final QueryRows rows;
    private final AreaRows areas;
    private final Tickets tickets;
    private final ChangeLog log;
    private final Effort effort;

    // By hit of the batch.
    private int[] hitRows = {};
    private int[] notes = {};

    // The hits that are judged by sectors, and for both places of each how far it has come.
    private int[] bySectors = {};
    private long[] located = {};
    private int[] found = {};

    private int[] lines = {};

    AreaSieve(Settling settling, Tickets tickets) {
        this.tickets = tickets;
        table = settling.table;
        rows = table.rows;
        areas = table.areas;
        log = settling.fleet.log;
        effort = settling.effort;
    }

    void sift(Hits hits) {
        if (hitRows.length < Math.min(BATCH, hits.size())) {
            grow(Math.min(BATCH, 2 * hits.size()));
        }
        int kept = 0;
        for (int from = 0; from < hits.size(); from += BATCH) {
            int count = Math.min(hits.size() - from, BATCH);
            fetchRows(hits, from, count);
            int waiting = judge(hits, from, count);
            if (waiting > 0) {
                findEdges(hits, from, waiting);
                judgeBySectors(hits, from, waiting);
            }
            kept = keep(hits, from, count, kept);
        }
        hits.setSize(kept);
    }

    private void fetchRows(Hits hits, int from, int count) {
        for (int i = 0; i < count; i++) {
            hitRows[i] = tickets.row(hits.ticket(from + i));
            lines[2 * i] = hitRows[i];
            lines[2 * i + 1] = hitRows[i] + Blocks.LONGS_PER_LINE;
        }
        Prefetch.at(rows.words, lines, 2 * count);
    }

    /** Returns how many are left for their sectors. */
    private int judge(Hits hits, int from, int count) {
        int waiting = 0;
        for (int i = 0; i < count; i++) {
            int row = hitRows[i];
            int change = hits.change(from + i);
            if (rows.is(row, QueryRows.BY_RING)) {
                notes[i] = areas.ringHoldsEach(row, log.oldPlace(change), log.place(change));
            } else if (rows.is(row, QueryRows.BY_RADIUS)) {
                notes[i] = areas.circleHoldsEach(row, log.oldPlace(change), log.place(change));
            } else {
                notes[i] = 1;
                bySectors[waiting] = i;
                waiting += -rows.flags(row, QueryRows.BY_SECTORS) >>> 31;
            }
        }
        return waiting;
    }

    private void findEdges(Hits hits, int from, int count) {
        long[] words = rows.words;
        for (int i = 0; i < count; i++) {
            lines[i] = areas.sectors(hitRows[bySectors[i]]);
        }
        Prefetch.at(words, lines, count);
        for (int i = 0; i < 2 * count; i++) {
            int start = areas.sectors(hitRows[bySectors[i >> 1]]);
            located[i] = Sectors.locate(words, start, place(hits.change(from + bySectors[i >> 1]), i));
            found[i] = Sectors.sector(words, start, located[i]);
            lines[i] = Sectors.indexWord(start, found[i]);
        }
        Prefetch.at(words, lines, 2 * count);
        for (int i = 0; i < 2 * count; i++) {
            int start = areas.sectors(hitRows[bySectors[i >> 1]]);
            found[i] = Sectors.edges(words, start, found[i]);
            lines[2 * i] = Sectors.firstWord(start, found[i]);
            lines[2 * i + 1] = lines[2 * i] + 3;
        }
        Prefetch.at(words, lines, 4 * count);
    }

    private void judgeBySectors(Hits hits, int from, int count) {
        for (int i = 0; i < 2 * count; i++) {
            int hit = bySectors[i >> 1];
            int inside = Sectors.judge(rows.words, areas.sectors(hitRows[hit]), found[i], located[i]);
            if (inside == Sectors.DOUBTFUL) {
                inside = ((AreaQuery) table.at(hitRows[hit])).holds(place(hits.change(from + hit), i), effort) ? 1 : 0;
            }
            notes[hit] = (notes[hit] & (i & 1)) | inside << (i & 1);
        }
    }

    private int keep(Hits hits, int from, int count, int keptSoFar) {
        int kept = keptSoFar;
        for (int i = 0; i < count; i++) {
            int always = log.relabeled(hits.change(from + i)) | -rows.flags(hitRows[i], QueryRows.MOVES) >>> 31;
            hits.keep(from + i, kept, notes[i]);
            kept += ((notes[i] ^ notes[i] >> 1) | (notes[i] & always)) & 1;
        }
        return kept;
    }

    /** Even numbers are for old places. */
    private long place(int change, int number) {
        return number % 2 == 0 ? log.oldPlace(change) : log.place(change);
    }

    private void grow(int hits) {
        hitRows = new int[hits];
        notes = new int[hits];
        bySectors = new int[hits];
        located = new long[2 * hits];
        found = new int[2 * hits];
        lines = new int[4 * hits];
    }
}
