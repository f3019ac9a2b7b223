package io.starling.index.queries;

import io.starling.index.cells.Cover;
import io.starling.index.cells.Zone;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Past;
import io.starling.index.objects.RegionObjects;
import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Starts a circle or area whose subscriber has its result from an earlier snapshot. Only an object that has changed since
 * can have entered or left. Those that were near it come from the {@link Past}, and those that are near it from its cells.
 */
final class CatchUp {
    /** What a large polygon may take for each change. Past that it is gathered afresh, which can be done in steps. */
    private static final int USUAL_EFFORT_NANOS = 1_000;

    /** A whole result costs about so many reads of the past for each object in its leaves, and a few objects more. */
    private static final int READS_PER_OBJECT = 4;

    private static final int OBJECTS_PER_RESET = 16;
    private static final int READ_NANOS = 10;

    private final Settlement settlement;
    private final RegionObjects fleet;
    private final AreaSearch search;
    private final AreaUpkeep upkeep;
    private final ChangeLog log;
    private final Zone zone = new Zone();
    private final IntArrayList near = new IntArrayList();

    CatchUp(Settlement settlement, AreaSearch search, AreaUpkeep upkeep) {
        this.settlement = settlement;
        this.search = search;
        this.upkeep = upkeep;
        fleet = settlement.fleet;
        log = new ChangeLog(fleet.table);
    }

    /** Sends what has changed. Returns false, and sends nothing, if that is too long, or dearer than a whole result. */
    boolean send(AreaQuery query, Past past) {
        search.collectNear(query, near);
        if (!logFormerMembers(query, past)) {
            return false;
        }
        logNewcomers(query, past);
        settlement.budget.spend((long) Settlement.HIT_NANOS * log.size());
        long mostEffortNanos = settlement.effort.nanos() + Settlement.STEP_NANOS;
        int change = 0;
        for (;
                change < log.size()
                        && settlement.effort.nanos() < mostEffortNanos
                        && settlement.writer.bytes() < settlement.changeBytes;
                change++) {
            upkeep.apply(query, log, change);
            mostEffortNanos += USUAL_EFFORT_NANOS;
        }
        boolean done = change == log.size();
        log.clear();
        if (done) {
            settlement.writer.wholeMoves();
            settlement.send(query.row, query.members(), 0);
        } else {
            settlement.writer.cancel();
        }
        return done;
    }

    void trim() {
        near.clear();
        near.trim(AreaSearch.PIECE_MEMBERS);
    }

    /** The past has the objects of all tags in all of the disc, which may be far more than the query's leaves have. */
    private boolean logFormerMembers(AreaQuery query, Past past) {
        double travelMeters = Sphere.TOP_SPEED * query.aheadSeconds;
        query.describe(zone);
        List<Box> boxes =
                new Box(query.lonE7, query.latE7, query.lonE7, query.latE7).widenedBy(zone.meters + travelMeters);
        long most = (long) READS_PER_OBJECT * (OBJECTS_PER_RESET + near.size());
        long reads = 0;
        for (Box box : boxes) {
            reads += past.reads(box, most);
        }
        if (reads > most) {
            return false;
        }
        settlement.budget.spend(READ_NANOS * reads);
        long centre = Cover.point(query.place());
        long shape = zone.narrowedShape(travelMeters);
        Past.Wanted wanted = (place, labels) ->
                Cover.holds(centre, shape, Cover.point(place)) && query.filter.accepts(labels, fleet.labels);
        boxes.forEach(box -> past.addThoseIn(box, wanted, log));
        return true;
    }

    private void logNewcomers(AreaQuery query, Past past) {
        if (query.reportsMoves()) {
            fleet.table.fetch(near.elements(), near.size());
            near.forEach((int slot) -> settlement.hold(slot));
        }
        past.keepChanged(near);
        // One that is not in the log yet was no member, which is as good as absent.
        near.forEach((int slot) -> log.addAsNew(slot));
        log.fetch();
        log.complete();
    }
}
