package io.starling.index;

import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.model.geo.Degrees;

/**
 * A standing nearest query. Its candidates are always a prefix of the true ranking that holds every object nearer than
 * the guard, so the first k are the result. It searches the grids only when fewer than k are left.
 */
final class NearestQuery extends StandingQuery {
    /** The subscriber has this candidate as a member. */
    private static final int SENT = 1;

    /** Enough for the usual k, and the size up to which a query is worth using again. */
    static final int USUAL_CANDIDATES = 16;

    int k;
    double limitMeters;

    private final Ranking candidates = new Ranking(USUAL_CANDIDATES);
    private double guardMeters;

    /** How many candidates a search looks for. Their number then drifts by about its square root. */
    private int wanted;

    void start(Query query, LabelFilter labelFilter, double reachMeters) {
        Nearest nearest = query.getNearest();
        start(query, labelFilter, Degrees.toE7(nearest.getLon()), Degrees.toE7(nearest.getLat()));
        k = nearest.getK();
        limitMeters = nearest.hasMaxMeters() ? Math.min(reachMeters, nearest.getMaxMeters()) : reachMeters;
        wanted = k;
        candidates.truncate(0);
        guardMeters = 0;
    }

    boolean isSmall() {
        return candidates.capacity() <= 2 * USUAL_CANDIDATES;
    }

    @Override
    void settle(long first, Workbench bench, PartialSink sink) {
        for (int rank = 0; rank < candidates.size(); rank++) {
            bench.dropped.add(candidates.slot(rank));
        }
        candidates.truncate(0);
        refill(bench);
        report(bench, sink);
    }

    @Override
    boolean isGathered() {
        return announced;
    }

    @Override
    double coverMeters() {
        return Math.min(guardMeters, limitMeters);
    }

    @Override
    double coreMeters() {
        return -1;
    }

    @Override
    long touch() {
        return candidates.touch();
    }

    @Override
    double weight() {
        return 4 + Math.min(k, candidates.size());
    }

    private void refill(Workbench bench) {
        guardMeters = bench.nearestSearch.run(this, wanted);
        Ranking found = bench.nearestSearch.found;
        // The candidates are a prefix of the same ranking, and keep their flags.
        for (int rank = candidates.size(); rank < found.size(); rank++) {
            candidates.insert(found.slot(rank), found.meters(rank), 0, bench.fleet.ids);
        }
    }

    private void report(Workbench bench, PartialSink sink) {
        ChangeWriter writer = bench.writer;
        if (!announced) {
            announced = true;
            writer.reset();
        }
        int members = Math.min(k, candidates.size());
        for (int rank = 0; rank < members; rank++) {
            int flags = candidates.flags(rank);
            if (flags != SENT) {
                reportMember(rank, flags, bench);
                candidates.setFlags(rank, SENT);
            }
        }
        for (int rank = members; rank < candidates.size(); rank++) {
            if ((candidates.flags(rank) & SENT) != 0) {
                writer.left(candidates.slot(rank));
            }
            candidates.setFlags(rank, 0);
        }
        while (!bench.dropped.isEmpty()) {
            writer.left(bench.dropped.popInt());
        }
        if (!writer.isEmpty()) {
            writer.send(sink, tag, members, members == 0 ? 0 : candidates.meters(members - 1), true);
        }
    }

    private void reportMember(int rank, int flags, Workbench bench) {
        int slot = candidates.slot(rank);
        if ((flags & SENT) == 0 && !bench.dropped.rem(slot)) {
            bench.writer.entered(slot, candidates.meters(rank));
        } else if (bench.fleet.table.is(slot, ObjectTable.LOGGED)) {
            bench.writer.moved(slot, candidates.meters(rank));
        }
    }
}
