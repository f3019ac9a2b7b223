package io.starling.index.queries;

import io.starling.index.cells.Cover;
import io.starling.index.cells.Zone;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Past;
import io.starling.index.objects.RegionObjects;
import io.starling.model.geo.Box;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Starts a circle or area whose subscriber has its result from an earlier snapshot. Only an object that has changed since
 * can have entered or left. Those that were near it come from the {@link Past}, and those that are near it from its cells.
 */
final class CatchUp {
    /** What a large polygon may take for each change. Past that it is gathered afresh, which can be done in steps. */
    private static final int USUAL_EFFORT_NANOS = 1_000;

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

    /** Sends what has changed. Returns false, and sends nothing, if that is too long or too slow. */
    boolean send(AreaQuery query, Past past) {
        logChangesNear(query, past);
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

    private void logChangesNear(AreaQuery query, Past past) {
        double travelMeters = Sphere.TOP_SPEED * query.aheadSeconds;
        query.describe(zone);
        long shape = zone.shape(travelMeters);
        Box centre = new Box(query.lonE7, query.latE7, query.lonE7, query.latE7);
        for (Box box : centre.widenedBy(zone.meters + travelMeters)) {
            past.addThoseIn(
                    box,
                    place -> Cover.reach(Cover.point(query.place()), shape, Cover.point(place)) < Cover.rim(shape),
                    log);
        }
        search.collectNear(query, near);
        if (query.reportsMoves()) {
            fleet.table.fetch(near.elements(), near.size());
            near.forEach((int slot) -> settlement.hold(slot));
        }
        past.keepChanged(near);
        log.fetch(near.elements(), near.size());
        // One that is not in the log yet was too far away to be a member, which is as good as absent.
        near.forEach((int slot) -> log.addAsNew(slot));
        log.complete();
    }
}
