package io.starling.index.queries;

import io.starling.index.labels.LabelSets;
import io.starling.index.matching.Hits;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Fleet;
import io.starling.index.results.ChangeWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Keeps nearest queries current. It re-ranks the objects that changed, and searches only when fewer than k are left. */
final class NearestUpkeep {
    /** The subscribers have this candidate as a member. */
    private static final int SENT = 1;

    /** It has a report or labels that they have not seen. */
    private static final int CHANGED = 2;

    /** A listed cover may be this much wider than needed before the query is listed anew. */
    private static final double LOOSEST_COVER = 1.4;

    /** With more hits than this, as when a crowd appears inside the guard, a search is quicker than the rest of them. */
    private static final int HITS_PER_CANDIDATE = 3;

    private final Settling settling;
    private final Fleet fleet;
    private final ChangeLog log;
    private final ChangeWriter writer;
    private final Plans plans;
    private final NearestSearch search;

    /** The members that have dropped out of the candidates in this turn: twice the slot, plus 1 if it has come back. */
    private final IntArrayList dropped = new IntArrayList();

    NearestUpkeep(Settling settling, Plans plans) {
        this.settling = settling;
        this.plans = plans;
        fleet = settling.fleet;
        log = settling.log;
        writer = settling.writer;
        search = new NearestSearch(settling, plans.cells, plans.waste);
    }

    /** Sends its first result, or returns false if its grids are not filled yet. */
    boolean start(NearestQuery query) {
        Ranking.truncate(query.words, 0);
        if (!refill(query)) {
            return false;
        }
        plans.relist(query);
        writer.reset();
        writeChange(query);
        send(query, query);
        return true;
    }

    /** Sends the result of a live query to the subscribers of an equal one. */
    void startLike(NearestQuery query, NearestQuery live) {
        writer.reset();
        for (int rank = 0; rank < live.members; rank++) {
            writer.entered(Ranking.slot(live.words, rank), Ranking.meters(live.words, rank));
            writer.fetchLater(Ranking.slot(live.words, rank));
        }
        send(query, live);
    }

    /** Applies the changes that hit it. Returns false if it needs a search that must wait, and has said so. */
    boolean follow(NearestQuery query, Hits hits) {
        boolean flooded = hits.takeFlooded(query.ticket);
        int left = HITS_PER_CANDIDATE * query.mostCandidates();
        for (int hit = hits.first(query.ticket); hit != Hits.END && !flooded; hit = hits.next(hit)) {
            int change = hits.take(hit, query.ticket);
            if (change != Hits.REPEATED) {
                rerank(query, change);
                settling.countHit();
                flooded = --left == 0;
            }
        }
        boolean lacking = flooded || (Ranking.size(query.words) < query.k && !query.seesAll());
        if (lacking && (settling.budget.isSpent() || !refill(query))) {
            dropped.clear();
            settling.sendPutOff(query, query.members);
            return false;
        }
        int members = query.members;
        writeChange(query);
        if (settling.isOverlong(query)) {
            settling.sendPutOff(query, members);
            return false;
        }
        if (writer.events() > 0) {
            send(query, query);
        }
        double meters = query.reachMeters();
        if (meters > query.listedMeters || meters * LOOSEST_COVER < query.listedMeters) {
            plans.relist(query);
        }
        return true;
    }

    private void rerank(NearestQuery query, int change) {
        int slot = log.slot(change);
        int labels = log.labels(change);
        long[] candidates = query.words;
        int rank = Ranking.find(candidates, slot);
        // With the same labels, an object in the plan's grids has stayed there, and a candidate still matches.
        boolean matches = (labels == log.oldLabels(change) && (query.exact || rank >= 0))
                || query.filter.accepts(labels, fleet.labels);
        if (!matches && rank < 0) {
            if (labels != LabelSets.ABSENT) {
                plans.onMismatch(query, labels);
            }
            return;
        }
        double meters = matches ? query.meters(log.place(change), log.motion(change), settling.projection) : Double.NaN;
        int sent = 0;
        if (rank >= 0) {
            sent = Ranking.flags(candidates, rank) & SENT;
            if (Ranking.meters(candidates, rank) == meters) {
                Ranking.setFlags(candidates, rank, sent | CHANGED);
                fleet.table.hold(slot);
                return;
            }
            Ranking.remove(candidates, rank);
        }
        // Exactly at the guard there may be unseen objects, such as the rest of a pile, but only behind the last
        // candidate.
        boolean inside = meters < query.guardMeters
                || (meters == query.guardMeters && Ranking.beatsLast(candidates, slot, meters, fleet.ids));
        if (inside && meters <= query.limitMeters && (rank >= 0 || !query.excludes(slot, fleet.ids))) {
            admit(query, slot, meters, sent | CHANGED);
        } else if (sent != 0) {
            dropped.add(2 * slot);
        }
    }

    private void admit(NearestQuery query, int slot, double meters, int flags) {
        makeRoom(query, Ranking.size(query.words) + 1);
        Ranking.insert(query.words, slot, meters, flags, fleet.ids);
        fleet.table.hold(slot);
        if (Ranking.size(query.words) >= query.mostCandidates()) {
            dropFrom(query, query.wanted);
            query.guardMeters = Ranking.meters(query.words, query.wanted - 1);
        }
    }

    /** Replaces the candidates. */
    private boolean refill(NearestQuery query) {
        do {
            if (!plans.replan(query)) {
                return false;
            }
        } while (!search.run(query));
        dropFrom(query, 0);
        long[] found = search.found;
        makeRoom(query, Ranking.size(found));
        System.arraycopy(found, 0, query.words, 0, 1 + 2 * Ranking.size(found));
        for (int rank = 0; rank < Ranking.size(found); rank++) {
            fleet.table.hold(Ranking.slot(found, rank));
        }
        query.guardMeters = search.guardMeters;
        return true;
    }

    private static void makeRoom(NearestQuery query, int candidates) {
        long[] roomy = Ranking.withRoom(query.words, candidates);
        if (roomy != query.words) {
            query.words = roomy;
        }
    }

    private void dropFrom(NearestQuery query, int firstRank) {
        for (int rank = firstRank; rank < Ranking.size(query.words); rank++) {
            if ((Ranking.flags(query.words, rank) & SENT) != 0) {
                dropped.add(2 * Ranking.slot(query.words, rank));
            }
        }
        Ranking.truncate(query.words, firstRank);
    }

    /** Writes what turns the members that were sent into the first k candidates. */
    private void writeChange(NearestQuery query) {
        if (dropped.size() > 1) {
            Arrays.sort(dropped.elements(), 0, dropped.size());
        }
        long[] candidates = query.words;
        int members = Math.min(query.k, Ranking.size(candidates));
        for (int rank = 0; rank < members; rank++) {
            int flags = Ranking.flags(candidates, rank);
            if (flags != SENT) {
                writeMember(Ranking.slot(candidates, rank), Ranking.meters(candidates, rank), flags);
                Ranking.setFlags(candidates, rank, SENT);
            }
        }
        for (int rank = members; rank < Ranking.size(candidates); rank++) {
            if ((Ranking.flags(candidates, rank) & SENT) != 0) {
                writer.left(Ranking.slot(candidates, rank));
                writer.fetchLater(Ranking.slot(candidates, rank));
                Ranking.setFlags(candidates, rank, 0);
            }
        }
        while (!dropped.isEmpty()) {
            int entry = dropped.popInt();
            if (entry % 2 == 0) {
                writer.left(entry / 2);
            }
        }
        query.members = members;
    }

    private void writeMember(int slot, double meters, int flags) {
        if ((flags & SENT) == 0 && !isBack(slot)) {
            writer.entered(slot, meters);
            writer.fetchLater(slot);
        } else if ((flags & CHANGED) != 0 || fleet.table.isLogged(slot)) {
            writer.moved(slot, meters);
        }
    }

    /** Returns whether it is among the dropped, and notes that it has not left after all. */
    private boolean isBack(int slot) {
        int at = Arrays.binarySearch(dropped.elements(), 0, dropped.size(), 2 * slot);
        if (at >= 0) {
            dropped.set(at, 2 * slot + 1);
        }
        return at >= 0;
    }

    private void send(NearestQuery to, NearestQuery of) {
        settling.send(to, of.members, of.members == 0 ? 0 : Ranking.meters(of.words, of.members - 1));
    }
}
