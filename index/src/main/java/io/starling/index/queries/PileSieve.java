package io.starling.index.queries;

import io.starling.index.cells.Cover;
import io.starling.index.cells.CoverLists;
import io.starling.index.matching.Hits;
import io.starling.index.matching.PileVisits;
import io.starling.index.matching.Tickets;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Motion;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.Packed;
import io.starling.index.store.Prefetch;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Finds the nearest queries that the changes in a pile hit. No cover can rule any out, since all are equally far. But
 * they rank by id, so a query whose guard ends in the pile need not hear of those behind its last candidate, its <i>end</i>.
 */
final class PileSieve implements PileVisits {
    private static final int NO_END = -1;
    private static final int KEPT = 1 << 10;

    private final RegionObjects fleet;
    private final ChangeLog log;
    private final QueryRows rows;
    private final Ranking ranking;
    private final CoverLists covers;
    private final Tickets tickets;

    /** Each is a leaf, and twice the change plus 1 if the object was there. */
    private final LongArrayList visits = new LongArrayList(0);

    // Of the present pile: the slots that were in it and have changed, and the changes that are behind no end, by id.
    private final IntOpenHashSet wereThere = new IntOpenHashSet(0);
    private final IntArrayList leading = new IntArrayList(0);
    // By cover.
    private final IntArrayList coverRows = new IntArrayList(0);
    private final IntArrayList ends = new IntArrayList(0);
    /** How many of the leading changes hit a query with this end. */
    private final Int2IntOpenHashMap hitsByEnd = new Int2IntOpenHashMap(0);

    PileSieve(Settlement settlement, CoverLists covers, Tickets tickets) {
        this.covers = covers;
        this.tickets = tickets;
        fleet = settlement.fleet;
        log = fleet.log;
        rows = settlement.table.rows;
        ranking = settlement.table.ranking;
    }

    @Override
    public void add(int leaf, int change, boolean wasThere) {
        visits.add(Packed.of(leaf, 2 * change + (wasThere ? 1 : 0)));
    }

    /** It comes before any cell divides or joins. */
    void sift(Hits hits) {
        visits.unstableSort(null);
        for (int from = 0, to = 0; from < visits.size(); from = to) {
            int leaf = Packed.high(visits.getLong(from));
            while (to < visits.size() && Packed.high(visits.getLong(to)) == leaf) {
                to++;
            }
            fetchRows(leaf);
            findEnds(from, to);
            countLeading(from, to);
            hitAll(leaf, from, to, hits);
        }
        visits.clear();
        visits.trim(KEPT);
    }

    private void fetchRows(int leaf) {
        coverRows.clear();
        for (int at = covers.areasEnd(leaf); at < covers.end(leaf); at += Cover.WORDS) {
            coverRows.add(tickets.row(Cover.ticket(covers.words()[at + 1])));
        }
        Prefetch.at(rows.words, coverRows.elements(), coverRows.size());
        ends.clear();
        for (int i = 0; i < coverRows.size(); i++) {
            ends.add(coverRows.getInt(i) == Tickets.NO_ROW ? 0 : ranking.end(coverRows.getInt(i)) - 1);
        }
        Prefetch.at(rows.words, ends.elements(), ends.size());
    }

    private void findEnds(int from, int to) {
        wereThere.clear();
        wereThere.trim(KEPT);
        for (int visit = from; visit < to; visit++) {
            if (wasThere(visit)) {
                wereThere.add(log.slot(change(visit)));
            }
        }
        long place = wasThere(from) ? log.oldPlace(change(from)) : log.place(change(from));
        ends.clear();
        hitsByEnd.clear();
        for (int i = 0; i < coverRows.size(); i++) {
            int end = endOf(coverRows.getInt(i), place);
            ends.add(end);
            if (end != NO_END) {
                hitsByEnd.put(end, 0);
            }
        }
    }

    private int endOf(int row, long place) {
        if (row == Tickets.NO_ROW || !ranking.endsAtGuard(row) || ranking.isByRoad(row)) {
            return NO_END;
        }
        int last = ranking.slot(row, ranking.size(row) - 1);
        boolean inPile = log.has(last)
                ? wereThere.contains(last)
                : fleet.table.place(last) == place
                        && (!ranking.heedsMotion(row) || Motion.projectedClass(fleet.table.motion(last)) == 0);
        return inPile ? last : NO_END;
    }

    private void countLeading(int from, int to) {
        int lastEnd = NO_END;
        for (int end : hitsByEnd.keySet()) {
            lastEnd = lastEnd == NO_END || fleet.ids.compare(end, lastEnd) > 0 ? end : lastEnd;
        }
        leading.clear();
        for (int visit = from; visit < to && lastEnd != NO_END; visit++) {
            if (fleet.ids.compare(log.slot(change(visit)), lastEnd) <= 0) {
                leading.add(change(visit));
            }
        }
        leading.unstableSort((one, other) -> fleet.ids.compare(log.slot(one), log.slot(other)));
        for (Int2IntMap.Entry each : hitsByEnd.int2IntEntrySet()) {
            each.setValue(leadingThrough(each.getIntKey()));
        }
    }

    private int leadingThrough(int end) {
        int low = 0;
        for (int high = leading.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (fleet.ids.compare(log.slot(leading.getInt(middle)), end) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void hitAll(int leaf, int from, int to, Hits hits) {
        for (int i = 0; i < ends.size(); i++) {
            int end = ends.getInt(i);
            int row = coverRows.getInt(i);
            int count = end == NO_END ? to - from : hitsByEnd.get(end);
            if (count == 0 || row == Tickets.NO_ROW) {
                continue;
            }
            int ticket = Cover.ticket(covers.words()[covers.areasEnd(leaf) + i * Cover.WORDS + 1]);
            if (count > NearestUpkeep.HITS_PER_CANDIDATE * ranking.room(row) || hits.isFull()) {
                hits.flood(ticket);
                continue;
            }
            for (int hit = 0; hit < count; hit++) {
                hits.add(end == NO_END ? change(from + hit) : leading.getInt(hit), ticket);
            }
        }
    }

    private int change(int visit) {
        return Packed.low(visits.getLong(visit)) / 2;
    }

    private boolean wasThere(int visit) {
        return (visits.getLong(visit) & 1) != 0;
    }
}
