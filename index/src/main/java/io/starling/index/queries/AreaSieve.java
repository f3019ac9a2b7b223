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

    private final Settlement settlement;
    private final QueryTable table;
    private final QueryRows rows;
    private final AreaRows areas;
    private final Tickets tickets;
    private final ChangeLog log;
    private final Effort effort;

    // By hit of the batch.
    private int[] hitRows = {};
    private int[] notes = {};

    // The places that are still to be judged by sectors: twice the hit, plus 1 for a new place; and how far each has
    // come.
    private int[] places = {};
    private int[] starts = {};
    private long[] located = {};
    private int[] found = {};

    private int[] lines = {};

    AreaSieve(Settlement settlement, Tickets tickets) {
        this.settlement = settlement;
        this.tickets = tickets;
        table = settlement.table;
        rows = table.rows;
        areas = table.areas;
        log = settlement.fleet.log;
        effort = settlement.effort;
    }

    void sift(Hits hits, int first) {
        if (hitRows.length < Math.min(BATCH, hits.size())) {
            grow(Math.min(BATCH, 2 * hits.size()));
        }
        int kept = first;
        for (int from = first; from < hits.size(); from += BATCH) {
            int count = Math.min(hits.size() - from, BATCH);
            fetchRows(hits, from, count);
            int waiting = judge(hits, from, count);
            if (waiting > 0) {
                locate(hits, from, waiting);
                waiting = judgeByRaster(waiting);
                findEdges(waiting);
                judgeByEdges(hits, from, waiting);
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

    /** Returns how many places are left for their sectors. */
    private int judge(Hits hits, int from, int count) {
        int waiting = 0;
        for (int i = 0; i < count; i++) {
            int row = hitRows[i];
            int change = hits.change(from + i);
            if (rows.is(row, QueryRows.BY_RING)) {
                notes[i] = areas.ringHoldsEach(row, log.oldPlace(change), log.place(change));
            } else if (rows.is(row, QueryRows.BY_RADIUS)) {
                notes[i] = areas.circleHoldsEach(row, log.oldPlace(change), log.place(change));
            } else if (rows.is(row, QueryRows.BY_SECTORS)) {
                notes[i] = 0;
                starts[waiting] = areas.sectors(row);
                places[waiting++] = 2 * i;
                starts[waiting] = areas.sectors(row);
                places[waiting++] = 2 * i + 1;
            } else {
                notes[i] = 1;
            }
        }
        return waiting;
    }

    private void locate(Hits hits, int from, int count) {
        long[] words = rows.words;
        Prefetch.at(words, starts, count);
        for (int i = 0; i < count; i += 2) {
            int change = hits.change(from + (places[i] >> 1));
            located[i] = Sectors.locate(words, starts[i], log.oldPlace(change));
            located[i + 1] = Sectors.locate(words, starts[i], log.place(change));
            lines[i >> 1] = Sectors.rasterWord(starts[i], located[i]);
        }
        Prefetch.at(words, lines, count / 2);
    }

    /** Returns how many are left in doubt. */
    private int judgeByRaster(int count) {
        int left = 0;
        for (int i = 0; i < count; i++) {
            int verdict = Sectors.judgeRoughly(rows.words, starts[i], located[i]);
            notes[places[i] >> 1] |= (verdict & Sectors.INSIDE) << (places[i] & 1);
            places[left] = places[i];
            starts[left] = starts[i];
            located[left] = located[i];
            left += verdict / Sectors.DOUBTFUL;
        }
        return left;
    }

    private void findEdges(int count) {
        long[] words = rows.words;
        for (int i = 0; i < count; i++) {
            found[i] = Sectors.sector(words, starts[i], located[i]);
            lines[i] = Sectors.indexWord(starts[i], found[i]);
        }
        Prefetch.at(words, lines, count);
        for (int i = 0; i < count; i++) {
            found[i] = Sectors.edges(words, starts[i], found[i]);
            lines[2 * i] = Sectors.firstWord(starts[i], found[i]);
            lines[2 * i + 1] = lines[2 * i] + 3;
        }
        Prefetch.at(words, lines, 2 * count);
    }

    private void judgeByEdges(Hits hits, int from, int count) {
        for (int i = 0; i < count; i++) {
            int hit = places[i] >> 1;
            int verdict = Sectors.judge(rows.words, starts[i], found[i], located[i]);
            if (verdict == Sectors.DOUBTFUL) {
                int change = hits.change(from + hit);
                long place = places[i] % 2 == 0 ? log.oldPlace(change) : log.place(change);
                verdict = ((AreaQuery) table.at(hitRows[hit])).holds(place, effort) ? Sectors.INSIDE : Sectors.OUTSIDE;
            }
            notes[hit] |= verdict << (places[i] & 1);
        }
    }

    private int keep(Hits hits, int from, int count, int keptSoFar) {
        int kept = keptSoFar;
        for (int i = 0; i < count; i++) {
            int always =
                    (settlement.relabeled(hitRows[i], hits.change(from + i)) & ~(hits.note(from + i) / Hits.PASSES))
                            | -rows.flags(hitRows[i], QueryRows.MOVES) >>> 31;
            hits.keep(from + i, kept, notes[i]);
            kept += ((notes[i] ^ notes[i] >> 1) | (notes[i] & always)) & 1;
        }
        return kept;
    }

    private void grow(int hits) {
        hitRows = new int[hits];
        notes = new int[hits];
        places = new int[2 * hits];
        starts = new int[2 * hits];
        located = new long[2 * hits];
        found = new int[2 * hits];
        lines = new int[4 * hits];
    }
}
