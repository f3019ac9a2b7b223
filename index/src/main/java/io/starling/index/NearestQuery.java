package io.starling.index;

import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Trig;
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
    private double maxMeters;

    private long[] candidates = Ranking.create(USUAL_CANDIDATES);
    private double guardMeters;

    /** How many candidates a search looks for. Their number then drifts by about its square root. */
    private int wanted;

    private int heldFlags;

    void start(Query query, LabelFilter labelFilter, double reachMeters) {
        Nearest nearest = query.getNearest();
        start(query, labelFilter, Degrees.toE7(nearest.getLon()), Degrees.toE7(nearest.getLat()));
        k = nearest.getK();
        maxMeters = nearest.hasMaxMeters() ? nearest.getMaxMeters() : Double.POSITIVE_INFINITY;
        wanted = k + (int) Math.sqrt(k) + 2;
        heldFlags = ObjectTable.heldAhead(aheadSeconds);
        move(lonE7, latE7, reachMeters);
    }

    @Override
    long bytes() {
        return 400 + 8L * candidates.length;
    }

    void move(int toLonE7, int toLatE7, double reachMeters) {
        lonE7 = toLonE7;
        latE7 = toLatE7;
        cosLat = Trig.cos(toLatE7);
        announced = false;
        limitMeters = Math.min(reachMeters, maxMeters);
        Ranking.truncate(candidates, 0);
        turnWords = candidates;
        guardMeters = 0;
    }

    boolean isSmall() {
        return Ranking.capacity(candidates) <= 2 * USUAL_CANDIDATES;
    }

    @Override
    void settle(IntArrayList changes, Workbench bench) {
        for (int i = 0; i < changes.size(); i++) {
            rerank(changes.getInt(i), bench);
        }
        if (!announced || (Ranking.size(candidates) < k && !seesAll())) {
            refill(bench);
        }
        report(bench);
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
    double weight() {
        return 4 + Math.min(k, Ranking.size(candidates));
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
        int rank = Ranking.find(candidates, slot);
        int sent = rank < 0 ? 0 : Ranking.flags(candidates, rank) & SENT;
        if (rank >= 0) {
            if (Ranking.meters(candidates, rank) == meters) {
                Ranking.setFlags(candidates, rank, sent | CHANGED);
                fleet.table.raise(slot, heldFlags);
                return;
            }
            Ranking.remove(candidates, rank);
        }
        // Exactly at the guard there may be unseen objects, such as the rest of a pile, but only behind the last
        // candidate.
        boolean inside = meters < guardMeters
                || (meters == guardMeters && Ranking.beatsLast(candidates, slot, meters, fleet.ids));
        if (inside && meters <= limitMeters && !excludes(slot, fleet.ids)) {
            makeRoom(Ranking.size(candidates) + 1);
            Ranking.insert(candidates, slot, meters, sent | CHANGED, fleet.ids);
            fleet.table.raise(slot, heldFlags);
            if (Ranking.size(candidates) >= wanted + wanted / 2 + 2) {
                tighten(bench);
            }
        } else if (sent != 0) {
            bench.dropped.add(slot);
        }
    }

    private void makeRoom(int objects) {
        if (objects > Ranking.capacity(candidates)) {
            candidates = Ranking.withRoom(candidates, objects);
            turnWords = candidates;
        }
    }

    private void tighten(Workbench bench) {
        for (int rank = wanted; rank < Ranking.size(candidates); rank++) {
            if ((Ranking.flags(candidates, rank) & SENT) != 0) {
                bench.dropped.add(Ranking.slot(candidates, rank));
            }
        }
        Ranking.truncate(candidates, wanted);
        guardMeters = Ranking.meters(candidates, wanted - 1);
    }

    private void refill(Workbench bench) {
        guardMeters = bench.nearestSearch.run(this, wanted);
        long[] found = bench.nearestSearch.found;
        makeRoom(Ranking.size(found));
        // The candidates are a prefix of the same ranking, and keep their flags.
        for (int rank = Ranking.size(candidates); rank < Ranking.size(found); rank++) {
            Ranking.insert(candidates, Ranking.slot(found, rank), Ranking.meters(found, rank), 0, bench.fleet.ids);
            bench.fleet.table.raise(Ranking.slot(found, rank), heldFlags);
        }
    }

    private void report(Workbench bench) {
        ChangeWriter writer = bench.writer;
        if (!announced) {
            announced = true;
            writer.reset();
        }
        int members = Math.min(k, Ranking.size(candidates));
        for (int rank = 0; rank < members; rank++) {
            int flags = Ranking.flags(candidates, rank);
            if (flags != SENT) {
                reportMember(rank, flags, bench);
                Ranking.setFlags(candidates, rank, SENT);
            }
        }
        for (int rank = members; rank < Ranking.size(candidates); rank++) {
            if ((Ranking.flags(candidates, rank) & SENT) != 0) {
                writer.left(Ranking.slot(candidates, rank));
            }
            Ranking.setFlags(candidates, rank, 0);
        }
        while (!bench.dropped.isEmpty()) {
            writer.left(bench.dropped.popInt());
        }
        if (!writer.isEmpty()) {
            writer.end(tag, members, members == 0 ? 0 : Ranking.meters(candidates, members - 1), true);
        }
    }

    private void reportMember(int rank, int flags, Workbench bench) {
        int slot = Ranking.slot(candidates, rank);
        if ((flags & SENT) == 0 && !bench.dropped.rem(slot)) {
            bench.writer.entered(slot, Ranking.meters(candidates, rank));
        } else if (bench.fleet.table.is(slot, ObjectTable.LOGGED)) {
            bench.writer.moved(slot, Ranking.meters(candidates, rank));
        }
    }
}
