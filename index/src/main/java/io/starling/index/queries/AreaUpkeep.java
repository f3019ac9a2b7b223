package io.starling.index.queries;

import io.starling.index.labels.LabelSets;
import io.starling.index.matching.Hits;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Fleet;
import io.starling.index.results.ChangeWriter;
import io.starling.index.results.PartialSink;

/** Keeps circles and areas current, by judging the old and the new state of each object that changed. */
final class AreaUpkeep {
    // Whether an object was a member, and whether it is one now.
    private static final int WAS = 1;
    private static final int IS = 2;

    /** Far more than judging one change takes, unless the edges lie in thousands of layers. */
    private static final int USUAL_EFFORT_NANOS = 20_000;

    private final Settling settling;
    private final Fleet fleet;
    private final ChangeWriter writer;
    private final Plans plans;

    AreaUpkeep(Settling settling, Plans plans) {
        this.settling = settling;
        this.plans = plans;
        fleet = settling.fleet;
        writer = settling.writer;
    }

    /** Applies the changes that hit it. Returns false if they are too long or its polygons too slow, and has said so. */
    boolean follow(AreaQuery query, Hits hits) {
        ChangeLog log = settling.log;
        AreaQuery.Unjudged unjudged = query.unjudged;
        int before = query.members;
        long effortNanos = settling.effort.nanos();
        for (int hit = hits.first(query.ticket); hit != Hits.END; hit = hits.next(hit)) {
            int change = hits.take(hit, query.ticket);
            if (change == Hits.REPEATED) {
                continue;
            }
            settling.countHit();
            if (unjudged != null && unjudged.slots.has(log.slot(change))) {
                unjudged.inside.remove(log.slot(change));
                continue;
            }
            int matches =
                    query.exact && log.labels(change) == log.oldLabels(change) ? WAS | IS : matches(query, log, change);
            if (matches != 0) {
                apply(query, log, change, matches);
                effortNanos += USUAL_EFFORT_NANOS;
                if (writer.bytes() > PartialSink.CHANGE_BYTES
                        || settling.isOverlong(query)
                        || (settling.effort.nanos() > effortNanos && isOverBudget(effortNanos))) {
                    settling.sendPutOff(query, before);
                    return false;
                }
                effortNanos = Math.max(effortNanos, settling.effort.nanos());
            } else if (log.labels(change) != LabelSets.ABSENT) {
                plans.onMismatch(query, log.labels(change));
            }
        }
        if (writer.events() > 0 || (query.countOnly && query.members != before)) {
            if (unjudged != null) {
                writer.unfinished(false);
            }
            settling.send(query, query.members, 0);
        }
        return true;
    }

    /** Only what is beyond the usual counts, so no ordinary area is ever put off. */
    private boolean isOverBudget(long usualEffortNanos) {
        settling.budget.spend(settling.effort.nanos() - usualEffortNanos);
        return settling.budget.isSpent();
    }

    /** Applies a change from any log, whether or not it hit the query. */
    void apply(AreaQuery query, ChangeLog log, int change) {
        int matches = matches(query, log, change);
        if (matches != 0) {
            apply(query, log, change, matches);
        }
    }

    void enter(AreaQuery query, int slot, long place, long motion) {
        query.members++;
        if (query.reportsMoves()) {
            fleet.table.hold(slot);
        }
        if (!query.countOnly) {
            writer.entered(slot, query.memberMeters(place, motion, settling.projection));
            writer.fetchLater(slot);
        }
    }

    private int matches(AreaQuery query, ChangeLog log, int change) {
        boolean matched = query.filter.accepts(log.oldLabels(change), fleet.labels);
        boolean matches = log.labels(change) == log.oldLabels(change)
                ? matched
                : query.filter.accepts(log.labels(change), fleet.labels);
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
                        settling.projection,
                        settling.effort);
        if (member == 0 || (member == (WAS | IS) && !query.reportsMoves()) || !query.admits(slot, fleet)) {
            return;
        }
        if (member == IS) {
            enter(query, slot, place, motion);
        } else if (member == WAS) {
            query.members--;
            if (!query.countOnly) {
                writer.left(slot);
            }
        } else {
            fleet.table.hold(slot);
            writer.moved(slot, query.memberMeters(place, motion, settling.projection));
        }
    }
}
