package io.starling.index.queries;

import io.starling.index.labels.LabelFilter;
import io.starling.index.matching.Hits;
import io.starling.index.matching.Takers;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.RegionObjects;
import io.starling.index.results.ChangeWriter;
import io.starling.index.store.Deadlines;

/** Keeps circles and areas current, by judging the old and the new state of each object that changed. */
final class AreaUpkeep {
    // Whether an object was a member, and whether it is one now.
    private static final int WAS = 1;
    private static final int IS = 2;

    /** Far more than judging one change takes, unless the edges lie in thousands of layers. */
    private static final int USUAL_EFFORT_NANOS = 20_000;

    private final Settlement settlement;
    private final RegionObjects fleet;
    private final ChangeWriter writer;
    private final Errands errands;
    private final QueryTable table;
    private final QueryRows rows;
    private final AreaRows areas;
    private final ChangeLog log;

    AreaUpkeep(Settlement settlement, Errands errands) {
        this.settlement = settlement;
        this.errands = errands;
        fleet = settlement.fleet;
        writer = settlement.writer;
        table = settlement.table;
        rows = table.rows;
        areas = table.areas;
        log = fleet.log;
    }

    /** Applies the changes that hit it. Returns false if they are too many or its polygons too slow, and has said so. */
    boolean follow(int row, int ticket, Hits hits) {
        if (hits.isFlooded(ticket)) {
            hits.first(ticket);
            settlement.sendPutOff(row, areas.members(row));
            return false;
        }
        if (!rows.is(row, QueryRows.SIFTED)) {
            return follow((AreaQuery) table.at(row), hits);
        }
        int gain = 0;
        int plainness = rows.flags(row, QueryRows.EXACT | QueryRows.MOVES | QueryRows.BY_RADIUS) ^ QueryRows.EXACT;
        for (int hit = hits.first(ticket); hit != Hits.END; hit = hits.next(hit)) {
            int change = settlement.takers.take(hits, hit, ticket);
            if (change == Takers.REPEATED) {
                continue;
            }
            int member = hits.note(hit) & (WAS | IS);
            if ((plainness | settlement.relabeled(row, change)) == 0) {
                writer.crossed(log.slot(change), member >> 1);
                gain += 2 * member - (WAS | IS);
            } else {
                gain += applySifted(row, change, member);
            }
        }
        settlement.countHits(1 + writer.events());
        if (rows.is(row, QueryRows.COUNTS)) {
            writer.cancel();
        }
        if (writer.bytes() > settlement.changeBytes || settlement.isOverlong(row)) {
            settlement.sendPutOff(row, areas.members(row));
            return false;
        }
        if (writer.events() > 0 || gain != 0) {
            areas.addMembers(row, gain);
            settlement.send(row, areas.members(row), 0);
        }
        return true;
    }

    /** Returns the gain in members. */
    private int applySifted(int row, int change, int inside) {
        int member = inside & matches(row, change);
        int slot = log.slot(change);
        boolean moves = rows.is(row, QueryRows.MOVES);
        if (moves && member >= IS) {
            settlement.hold(slot);
        }
        double meters = member >= IS && rows.is(row, QueryRows.BY_RADIUS) ? areas.meters(row, log.place(change)) : 0;
        if (member == WAS) {
            writer.left(slot);
        } else if (member == IS) {
            writer.entered(slot, meters);
        } else if (moves && member != 0) {
            writer.moved(slot, meters);
        }
        return (member >> 1) - (member & WAS);
    }

    /** For a change that the query has just taken from its hits. */
    private int matches(int row, int change) {
        if ((rows.is(row, QueryRows.EXACT) && settlement.relabeled(row, change) == 0)
                || settlement.takers.passes(change)) {
            return WAS | IS;
        }
        int matches = matches(table.filter(row), log, change);
        if (matches == 0) {
            errands.onMismatch(row, log.labels(change));
        }
        return matches;
    }

    private boolean follow(AreaQuery query, Hits hits) {
        AreaQuery.Unjudged unjudged = query.unjudged();
        int before = query.members();
        long effortNanos = settlement.effort.nanos();
        for (int hit = hits.first(query.ticket); hit != Hits.END; hit = hits.next(hit)) {
            int change = settlement.takers.take(hits, hit, query.ticket);
            if (change == Takers.REPEATED) {
                continue;
            }
            settlement.countHits(1);
            if (unjudged != null && unjudged.slots.has(log.slot(change))) {
                continue;
            }
            int matches = matches(query.row, change);
            if (matches != 0) {
                apply(query, log, change, matches);
                effortNanos += USUAL_EFFORT_NANOS;
                if (writer.bytes() > settlement.changeBytes
                        || settlement.isOverlong(query.row)
                        || (settlement.effort.nanos() > effortNanos && isOverBudget(effortNanos))) {
                    settlement.sendPutOff(query.row, before);
                    return false;
                }
                effortNanos = Math.max(effortNanos, settlement.effort.nanos());
            }
        }
        if (query.lives != null && !dropAged(query, query.lives)) {
            settlement.sendPutOff(query.row, before);
            return false;
        }
        if (writer.events() > 0 || (query.isCountOnly() && query.members() != before)) {
            if (unjudged != null) {
                writer.unfinished(false);
            }
            settlement.send(query.row, query.members(), 0);
        }
        return true;
    }

    /** Comes after the changes, which have all been judged at this snapshot. Returns false if that is too much to send. */
    private boolean dropAged(AreaQuery query, Deadlines lives) {
        lives.takeDue(settlement.snapshot, slot -> {
            settlement.countHits(1);
            if (!isAlive(query, lives, slot)) {
                leave(query, slot);
            }
        });
        errands.setAlarm(query.row);
        return writer.bytes() <= settlement.changeBytes && !settlement.isOverlong(query.row);
    }

    /** For an object that is a member but for its age. Any report may change that, so it is held either way. */
    private boolean isAlive(AreaQuery query, Deadlines lives, int slot) {
        settlement.hold(slot);
        boolean young = settlement.screening.isYoung(slot, query.filter.lifeMicros);
        if (young) {
            lives.setBy(slot, fleet.table.reported(slot) + query.filter.lifeMicros);
        }
        return young;
    }

    /** Takes and returns whether the object was and is a member, first without its age and then with it. */
    private int withAges(AreaQuery query, Deadlines lives, int slot, int member) {
        int was = lives.has(slot) ? WAS : 0;
        if (member >= IS && query.admits(slot, fleet) && isAlive(query, lives, slot)) {
            return was | IS;
        }
        lives.remove(slot);
        return was;
    }

    private void leave(AreaQuery query, int slot) {
        query.addMembers(-1);
        if (!query.isCountOnly()) {
            writer.left(slot);
        }
    }

    /** Only what is beyond the usual counts, so no ordinary area is ever put off. */
    private boolean isOverBudget(long usualEffortNanos) {
        settlement.budget.spend(settlement.effort.nanos() - usualEffortNanos);
        return settlement.budget.isSpent();
    }

    /** Applies a change from any log, whether or not it hit the query. */
    void apply(AreaQuery query, ChangeLog log, int change) {
        int matches = matches(query.filter, log, change);
        if (matches != 0) {
            apply(query, log, change, matches);
        }
    }

    void enter(AreaQuery query, int slot, long place, long motion) {
        if (query.lives != null && !isAlive(query, query.lives, slot)) {
            return;
        }
        query.addMembers(1);
        if (query.reportsMoves()) {
            settlement.hold(slot);
        }
        if (!query.isCountOnly()) {
            writer.entered(slot, query.memberMeters(place, motion, settlement.projection));
        }
    }

    private int matches(LabelFilter filter, ChangeLog log, int change) {
        boolean matched = filter.accepts(log.oldLabels(change), fleet.labels);
        boolean matches = log.labels(change) == log.oldLabels(change)
                ? matched
                : filter.accepts(log.labels(change), fleet.labels);
        return (matched ? WAS : 0) | (matches ? IS : 0);
    }

    private void apply(AreaQuery query, ChangeLog log, int change, int matches) {
        int slot = log.slot(change);
        long place = log.place(change);
        long motion = log.motion(change);
        int member = matches
                & query.containsEach(
                        log.oldPlace(change),
                        log.oldMotion(change),
                        place,
                        motion,
                        settlement.projection,
                        settlement.effort);
        member = query.lives == null ? member : withAges(query, query.lives, slot, member);
        if (member == 0 || (member == (WAS | IS) && !query.reportsMoves()) || !query.admits(slot, fleet)) {
            return;
        }
        if (member == IS) {
            enter(query, slot, place, motion);
        } else if (member == WAS) {
            leave(query, slot);
        } else {
            settlement.hold(slot);
            writer.moved(slot, query.memberMeters(place, motion, settlement.projection));
        }
    }
}
