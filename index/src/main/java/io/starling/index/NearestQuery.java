package io.starling.index;

import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.model.geo.Degrees;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * A standing nearest query. Its candidates are always a prefix of the true ranking that holds every object nearer than
 * the guard, so the first k are the result. It searches the grids only when fewer than k are left.
 */
final class NearestQuery extends StandingQuery {
    /** The subscriber has this candidate as a member. */
    private static final int SENT = 1;

    /** It has a report or labels that the subscriber has not seen. */
    private static final int CHANGED = 2;

    /** Enough for the usual k, and the size up to which a query is worth using again. */
    static final int USUAL_CANDIDATES = 16;

    int k;
    double limitMeters;

    private final Ranking candidates = new Ranking(USUAL_CANDIDATES);
    private double guardMeters;

    /** How many candidates a search looks for. Their number then drifts by about its square root. */
    private int wanted;

    private int heldFlags;

    void start(Query query, LabelFilter labelFilter, double reachMeters) {
        Nearest nearest = query.getNearest();
        start(query, labelFilter, Degrees.toE7(nearest.getLon()), Degrees.toE7(nearest.getLat()));
        k = nearest.getK();
        limitMeters = nearest.hasMaxMeters() ? Math.min(reachMeters, nearest.getMaxMeters()) : reachMeters;
        wanted = k + (int) Math.sqrt(k) + 2;
        heldFlags = ObjectTable.heldAhead(aheadSeconds);
        candidates.truncate(0);
        guardMeters = 0;
    }

    boolean isSmall() {
        return candidates.capacity() <= 2 * USUAL_CANDIDATES;
    }

    @Override
    void settle(IntArrayList changes, Workbench bench, PartialSink sink) {
        for (int i = 0; i < changes.size(); i++) {
            rerank(changes.getInt(i), bench);
        }
        if (!announced || (candidates.size() < k && !seesAll())) {
            refill(bench);
        }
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

    /** Whether every object within the limit is a candidate. */
    private boolean seesAll() {
        return guardMeters > limitMeters || guardMeters == Double.POSITIVE_INFINITY;
    }

    private void rerank(int change, Workbench bench) {
        Fleet fleet = bench.fleet;
        ChangeLog log = fleet.log;
        int slot = log.slot(change);
        double meters = accepts(log.labels(change), fleet)
                ? meters(log.place(change), log.motion(change), bench.projection)
                : Double.NaN;
        int rank = candidates.find(slot);
        int sent = rank < 0 ? 0 : candidates.flags(rank) & SENT;
        if (rank >= 0) {
            if (candidates.meters(rank) == meters) {
                candidates.setFlags(rank, sent | CHANGED);
                fleet.table.raise(slot, heldFlags);
                return;
            }
            candidates.remove(rank);
        }
        // Exactly at the guard there may be unseen objects, such as the rest of a pile, but only behind the last
        // candidate.
        boolean inside =
                meters < guardMeters || (meters == guardMeters && candidates.beatsLast(slot, meters, fleet.ids));
        if (inside && meters <= limitMeters && !excludes(slot, fleet.ids)) {
            candidates.insert(slot, meters, sent | CHANGED, fleet.ids);
            fleet.table.raise(slot, heldFlags);
            if (candidates.size() >= wanted + wanted / 2 + 2) {
                tighten(bench);
            }
        } else if (sent != 0) {
            bench.dropped.add(slot);
        }
    }

    private void tighten(Workbench bench) {
        for (int rank = wanted; rank < candidates.size(); rank++) {
            if ((candidates.flags(rank) & SENT) != 0) {
                bench.dropped.add(candidates.slot(rank));
            }
        }
        candidates.truncate(wanted);
        guardMeters = candidates.meters(wanted - 1);
    }

    private void refill(Workbench bench) {
        guardMeters = bench.nearestSearch.run(this, wanted);
        Ranking found = bench.nearestSearch.found;
        // The candidates are a prefix of the same ranking, and keep their flags.
        for (int rank = candidates.size(); rank < found.size(); rank++) {
            candidates.insert(found.slot(rank), found.meters(rank), 0, bench.fleet.ids);
            bench.fleet.table.raise(found.slot(rank), heldFlags);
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
