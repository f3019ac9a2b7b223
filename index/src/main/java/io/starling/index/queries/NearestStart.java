package io.starling.index.queries;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Finds and sends the first result of a nearest query that is new, or that has moved. */
final class NearestStart {
    private final Settlement settlement;
    private final Ranking ranking;
    private final Errands errands;
    private final NearestSearch search;
    private final IntArrayList kept = new IntArrayList();

    NearestStart(Settlement settlement, Errands errands, NearestSearch search) {
        this.settlement = settlement;
        this.errands = errands;
        this.search = search;
        ranking = settlement.ranking;
    }

    /** Whether a live query that has been aimed elsewhere is likely to find its result among its candidates. */
    boolean mayKeepCandidates(NearestQuery query) {
        double known = ranking.knownMeters(query.row) - shiftMeters(query);
        return query.road == null
                && (known >= query.limitMeters
                        || (ranking.size(query.row) >= query.k && known > ranking.lastMeters(query.row)));
    }

    /** Returns false if its grids are not filled yet. */
    boolean start(NearestQuery query) {
        if (!(query.live && keepCandidates(query)) && !search.fill(query)) {
            return false;
        }
        errands.refit(query, false);
        send(query, query);
        return true;
    }

    /** No object of the region matches, and it has no plan. */
    void startEmpty(NearestQuery query) {
        ranking.aim(query);
        settlement.countHits(1);
        send(query, query);
    }

    /** Sends the result of a live query to the subscribers of an equal one, or to its own. */
    void send(NearestQuery to, NearestQuery of) {
        settlement.writer.reset();
        for (int rank = 0; rank < ranking.members(of.row); rank++) {
            settlement.writer.entered(ranking.slot(of.row, rank), 0);
            settlement.writer.measureLater(of.row);
        }
        settlement.send(to.row, ranking.members(of.row), ranking.lastMeters(of.row));
    }

    /** Its guard shrinks by as far as it has moved. Returns whether that leaves it a result. */
    private boolean keepCandidates(NearestQuery query) {
        int row = query.row;
        double known = ranking.knownMeters(row) - shiftMeters(query);
        kept.clear();
        for (int rank = 0; rank < ranking.size(row); rank++) {
            kept.add(ranking.slot(row, rank));
        }
        settlement.fleet.table.fetch(kept.elements(), kept.size());
        settlement.countHits(kept.size());
        ranking.aim(query);
        ranking.setKnownMeters(row, known);
        for (int i = 0; i < kept.size(); i++) {
            double meters = ranking.meters(row, kept.getInt(i));
            int rank =
                    (float) meters < ranking.guard(row) ? ranking.rankFor(row, kept.getInt(i), meters) : Ranking.NONE;
            if (rank != Ranking.NONE) {
                ranking.insert(row, rank, kept.getInt(i), meters);
            }
        }
        return !ranking.isShort(row);
    }

    private double shiftMeters(NearestQuery query) {
        long from = ranking.centre(query.row);
        return from == query.place() ? 0 : query.metersTo(from) + Ranking.ROUNDING_METERS;
    }
}
