package io.starling.index.queries;

import io.starling.index.matching.Hits;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Motion;
import io.starling.index.objects.RegionObjects;
import io.starling.index.results.ChangeWriter;

/** Keeps nearest queries current. It re-ranks the objects that changed, and searches only when fewer than k are left. */
final class NearestUpkeep {
    /** With more hits than this, as when a crowd appears inside the guard, a search is quicker than all of them. */
    static final int HITS_PER_CANDIDATE = 3;

    /**
     * So many hits from beyond a guard cost about as much as a listing. The query that has the last is listed tightly, so
     * each is as likely to be as it has wasted. A little slack holds thousands of objects if a crowd begins at the guard.
     */
    private static final int VAIN_HITS_PER_LISTING = 24;

    private final Settlement settlement;
    private final QueryTable table;
    private final QueryRows rows;
    private final Ranking ranking;
    private final RegionObjects fleet;
    private final ChangeLog log;
    private final ChangeWriter writer;
    private final Errands errands;
    private final NearestSearch search;
    private final Roster roster;

    /** The changes that have hit the query whose turn it is. */
    private int[] changes = {};

    private int vainHits;

    NearestUpkeep(Settlement settlement, Errands errands, NearestSearch search) {
        this.settlement = settlement;
        this.errands = errands;
        this.search = search;
        table = settlement.table;
        rows = table.rows;
        ranking = settlement.ranking;
        fleet = settlement.fleet;
        log = fleet.log;
        writer = settlement.writer;
        roster = new Roster(log, writer);
    }

    /** Applies the changes that hit it. Returns false if it needs a search that must wait, and has said so. */
    boolean follow(int row, int ticket, Hits hits) {
        int members = ranking.members(row);
        float guard = ranking.guard(row);
        int count = takeChanges(ticket, hits, HITS_PER_CANDIDATE * ranking.room(row));
        if (count > 0 && ranking.isByRoad(row)) {
            settlement.countRoadHits(count);
        }
        boolean flooded = count < 0 || hits.isFlooded(ticket);
        boolean leaving = rows.is(row, QueryRows.LEAVING);
        boolean aged = rows.is(row, QueryRows.UNARMED) && !flooded && dropAged(row);
        if (count == 1 && !flooded && !leaving && !aged) {
            rerankOne(row, changes[0]);
        } else if (!flooded) {
            rerankAll(row, count);
        }
        boolean known = !flooded && !ranking.isShort(row);
        if (leaving) {
            roster.clear();
            rearm(row);
            return known;
        }
        if (ranking.mayHaveMissed(row) || (!known && !refill(row))) {
            roster.clear();
            settlement.sendPutOff(row, members);
            return false;
        }
        boolean tight = vainHits >= VAIN_HITS_PER_LISTING;
        vainHits %= VAIN_HITS_PER_LISTING;
        if ((tight || ranking.guard(row) != guard)
                && errands.refit((NearestQuery) table.at(row), tight)
                && known
                && !mayRelist()) {
            roster.clear();
            settlement.sendPutOff(row, members);
            return false;
        }
        rearm(row);
        if (count > 1 || !known || aged) {
            roster.write(row);
        }
        if (writer.events() > 0) {
            if (settlement.isOverlong(row)) {
                settlement.sendPutOff(row, members);
                return false;
            }
            settlement.send(row, ranking.members(row), ranking.lastMeters(row));
        }
        return true;
    }

    /**
     * A guard that has closed in so far is likely to go on, as its matches multiply. If that happens to more queries than
     * there is time for, one search a little later is cheaper than following each step.
     */
    private boolean mayRelist() {
        settlement.budget.spend(Settlement.SEARCH_NANOS);
        return !settlement.budget.isSpent();
    }

    /** Takes out the candidates that have got too old, and returns whether there were any. */
    private boolean dropAged(int row) {
        int before = ranking.size(row);
        int k = ranking.k(row);
        settlement.countHits(before / 4);
        for (int rank = before - 1; rank >= 0; rank--) {
            int slot = ranking.slot(row, rank);
            if (!settlement.screening.isYoung(slot, table.filter(row).lifeMicros)) {
                ranking.remove(row, rank);
                if (rank < k) {
                    roster.quit(slot);
                    if (ranking.size(row) >= k) {
                        roster.join(ranking.slot(row, k - 1));
                    }
                }
            }
        }
        return ranking.size(row) < before;
    }

    private void rearm(int row) {
        if (rows.is(row, QueryRows.UNARMED)) {
            errands.setAlarm(row);
        }
    }

    /** Returns their number, or -1 if that is over the most. */
    private int takeChanges(int ticket, Hits hits, int most) {
        if (changes.length < most) {
            changes = new int[most];
        }
        int count = 0;
        for (int hit = hits.first(ticket); hit != Hits.END; hit = hits.next(hit)) {
            if (count == most) {
                return -1;
            }
            changes[count] = settlement.takers.take(hits, hit, ticket);
            count += ~changes[count] >>> 31;
        }
        settlement.countHits(count);
        return count;
    }

    /** The usual turn. What one change does to the result follows from the object's old and new rank. */
    private void rerankOne(int row, int change) {
        int slot = log.slot(change);
        if (!mayMatter(row, change)) {
            return;
        }
        double meters = metersIfMatching(row, change);
        int from = ranking.find(row, slot);
        int to = from;
        if (from == Ranking.NONE || meters < 0 || !staysPut(row, change)) {
            if (from != Ranking.NONE) {
                ranking.remove(row, from);
            }
            to = offer(row, slot, meters, from != Ranking.NONE);
        } else {
            settlement.hold(slot);
        }
        int k = ranking.k(row);
        if (isMember(from, k)) {
            if (isMember(to, k)) {
                writer.moved(slot, meters);
            } else if (ranking.isShort(row)) {
                roster.quit(slot);
            } else {
                writer.left(slot);
                if (ranking.size(row) >= k) {
                    writer.entered(ranking.slot(row, k - 1), 0);
                    writer.measureLater(row);
                }
            }
        } else if (isMember(to, k)) {
            writer.entered(slot, meters);
            if (ranking.size(row) > k) {
                writer.left(ranking.slot(row, k));
            }
        }
    }

    /** All that changed are taken out before any is put in, so that no tie is broken by a record that has moved on. */
    private void rerankAll(int row, int count) {
        int k = ranking.k(row);
        int offered = 0;
        for (int i = 0; i < count; i++) {
            int size = ranking.size(row);
            if (mayMatter(row, changes[i]) && withdraw(row, changes[i], k)) {
                changes[offered++] = 2 * changes[i] + size - ranking.size(row);
            }
        }
        for (int i = 0; i < offered; i++) {
            int change = changes[i] / 2;
            boolean wasCandidate = changes[i] % 2 == 1;
            int slot = log.slot(change);
            if (isMember(offer(row, slot, metersIfMatching(row, change), wasCandidate), k)) {
                roster.join(slot);
                if (ranking.size(row) > k) {
                    roster.quit(ranking.slot(row, k));
                }
            }
        }
    }

    /** Returns false if the object is a candidate that keeps its rank. */
    private boolean withdraw(int row, int change, int k) {
        int slot = log.slot(change);
        int rank = ranking.find(row, slot);
        boolean unmoved = staysPut(row, change);
        if (rank == Ranking.NONE) {
            return !unmoved || mayMatchOtherwise(row, change) || rows.is(row, QueryRows.AGED);
        }
        boolean stays = unmoved && matches(row, change);
        if (stays) {
            settlement.hold(slot);
        } else {
            ranking.remove(row, rank);
        }
        if (rank < k) {
            roster.quit(slot);
            if (stays || ranking.size(row) >= k) {
                roster.join(stays ? slot : ranking.slot(row, k - 1));
            }
        }
        return !stays;
    }

    /** Returns the rank that the object has been given, or {@link Ranking#NONE}. */
    private int offer(int row, int slot, double meters, boolean wasCandidate) {
        int rank = meters < 0 ? Ranking.NONE : ranking.rankFor(row, slot, meters);
        vainHits += wasCandidate ? 0 : rank >>> 31;
        if (rank == Ranking.NONE
                || (rows.is(row, QueryRows.CHOOSY)
                        && !wasCandidate
                        && table.at(row).excludes(slot, fleet.ids))) {
            return Ranking.NONE;
        }
        ranking.insert(row, rank, slot, meters);
        settlement.hold(slot);
        if (ranking.size(row) == ranking.room(row)) {
            ranking.trim(row, NearestQuery.wanted(ranking.k(row)));
        }
        return rank;
    }

    /** Returns false if the object fails the filter, and did so before. */
    private boolean mayMatter(int row, int change) {
        if (rows.is(row, QueryRows.EXACT)
                || settlement.takers.passes(change)
                || log.relabeled(change) > settlement.onlyFields.count(change)
                || table.filter(row).accepts(log.labels(change), fleet.labels)
                || (settlement.relabeled(row, change) != 0
                        && table.filter(row).accepts(log.oldLabels(change), fleet.labels))) {
            return true;
        }
        errands.onMismatch(row, log.labels(change));
        return false;
    }

    /** For an object that {@link #mayMatter}: its distance, or -1 if it fails the filter. */
    private double metersIfMatching(int row, int change) {
        return matches(row, change) ? ranking.meters(row, log.slot(change), log.place(change), log.motion(change)) : -1;
    }

    private boolean mayMatchOtherwise(int row, int change) {
        return settlement.relabeled(row, change) != 0 && !settlement.takers.passes(change);
    }

    private boolean matches(int row, int change) {
        return (!mayMatchOtherwise(row, change) || table.filter(row).accepts(log.labels(change), fleet.labels))
                && (!rows.is(row, QueryRows.AGED | QueryRows.CONFINED)
                        || settlement.screening.admitsChanged(row, log.slot(change)));
    }

    private boolean staysPut(int row, int change) {
        return log.place(change) == log.oldPlace(change)
                && (!ranking.heedsMotion(row) || Motion.areAlike(log.oldMotion(change), log.motion(change)));
    }

    private boolean refill(int row) {
        if (settlement.budget.isSpent()) {
            return false;
        }
        for (int rank = 0; rank < ranking.members(row); rank++) {
            roster.quit(ranking.slot(row, rank));
        }
        NearestQuery query = (NearestQuery) table.at(row);
        query.wantMore(ranking.isShort(row));
        if (!search.fill(query)) {
            return false;
        }
        for (int rank = 0; rank < ranking.members(row); rank++) {
            roster.join(ranking.slot(row, rank));
        }
        return true;
    }

    private static boolean isMember(int rank, int k) {
        return (~rank & (rank - k)) < 0;
    }
}
