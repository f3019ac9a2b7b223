package io.starling.index;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Query;
import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Edges;
import io.starling.model.geo.Polygons;
import io.starling.model.geo.Projection;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A standing circle or area. It keeps no members: whether an object was one follows from its old state. A first result
 * too large for one settle is gathered in slot order, and changes count only for the slots gathered so far.
 */
final class AreaQuery extends StandingQuery {
    private static final int ALL_SLOTS = Integer.MAX_VALUE;

    // Whether an object was a member at the last settle, and whether it is one now.
    private static final int WAS = 1;
    private static final int IS = 2;

    private static final int PIECE_MEMBERS = 8_000;

    // A circle has neither. The usual small polygon has only its corners, which saves four cache misses in each turn.
    private final long @Nullable [] corners;
    private final @Nullable Polygons polygons;

    private final double outerMeters;
    private final double coreMeters;
    private final boolean moves;
    private final int sampleOneIn;

    /** The first result is only counted, not reported. */
    boolean quiet;

    boolean countOnly;
    boolean onRequest;

    private boolean searched;
    private int gatheredSlots;
    private int members;

    AreaQuery(Query query, @Nullable Polygons area, LabelFilter labelFilter, boolean moves) {
        this.moves = moves;
        sampleOneIn = query.getSampleOneIn();
        double innerMeters;
        if (area == null) {
            Circle circle = query.getCircle();
            corners = null;
            polygons = null;
            start(query, labelFilter, Degrees.toE7(circle.getLon()), Degrees.toE7(circle.getLat()));
            outerMeters = circle.getMeters();
            innerMeters = outerMeters - Plane.slackMeters(cosLat, outerMeters);
        } else {
            corners = area.shortRing();
            polygons = corners == null ? area : null;
            turnWords = corners == null ? turnWords : corners;
            Box box = area.bounds();
            start(query, labelFilter, (int) (((long) box.west() + box.east()) / 2), (box.south() + box.north()) / 2);
            // The straight line in longitude and latitude is no shorter than the great circle.
            double width =
                    ((double) box.east() - box.west()) * Trig.cos(Math.max(box.south(), Math.min(box.north(), 0)));
            outerMeters = Math.hypot(width, box.north() - box.south()) / 2 * Sphere.METERS_PER_E7 + 0.04;
            innerMeters = -1;
        }
        coreMeters = moves ? -1 : innerMeters;
    }

    @Override
    void settle(IntArrayList changes, Workbench bench) {
        if (!announced) {
            announced = true;
            bench.writer.reset();
        }
        int before = members;
        for (int i = 0; i < changes.size(); i++) {
            apply(changes.getInt(i), bench);
        }
        boolean wasGathered = isGathered();
        boolean wasPaused = paused;
        if (!wasGathered && !paused) {
            gather(bench);
        }
        if (!bench.writer.isEmpty() || wasGathered != isGathered() || members != before || paused != wasPaused) {
            bench.writer.end(tag, members, 0, isGathered());
        }
    }

    @Override
    boolean isGathered() {
        return gatheredSlots == ALL_SLOTS;
    }

    @Override
    long bytes() {
        return 500L + (polygons == null ? 0 : polygons.bytes());
    }

    @Override
    double coverMeters() {
        return outerMeters;
    }

    @Override
    double coreMeters() {
        return coreMeters;
    }

    @Override
    double weight() {
        return 1 + Math.min(members, 1_000) / 4.0;
    }

    boolean contains(long place, long motion, Projection projection) {
        if (isCircle()) {
            return meters(place, motion, projection) <= outerMeters;
        }
        long judged = judgedPlace(place, motion, projection);
        return corners != null
                ? Edges.holdsEach(corners, judged, judged) != 0
                : polygons != null && polygons.contains(Packed.lon(judged), Packed.lat(judged));
    }

    /** Adds {@link #WAS} if it contains the change's old state, and {@link #IS} if the new. */
    private int containsEach(ChangeLog log, int change, Projection projection) {
        if (corners != null) {
            return Edges.holdsEach(
                    corners,
                    judgedPlace(log.oldPlace(change), log.oldMotion(change), projection),
                    judgedPlace(log.place(change), log.motion(change), projection));
        }
        return (contains(log.oldPlace(change), log.oldMotion(change), projection) ? WAS : 0)
                + (contains(log.place(change), log.motion(change), projection) ? IS : 0);
    }

    private long judgedPlace(long place, long motion, Projection projection) {
        if (aheadSeconds == 0) {
            return place;
        }
        Motion.project(place, motion, aheadSeconds, projection);
        return Packed.of((int) Math.round(projection.lonE7()), (int) Math.round(projection.latE7()));
    }

    private boolean isCircle() {
        return corners == null && polygons == null;
    }

    /** Whether the object can be a member at all, wherever it is. */
    boolean admits(int slot, Fleet fleet) {
        boolean sampled = sampleOneIn == 0
                || Integer.remainderUnsigned(HashCommon.murmurHash3(fleet.table.key(slot)), sampleOneIn) == 0;
        return sampled && !excludes(slot, fleet.ids);
    }

    private void apply(int change, Workbench bench) {
        Fleet fleet = bench.fleet;
        ChangeLog log = fleet.log;
        int slot = log.slot(change);
        if (slot >= gatheredSlots || !admits(slot, fleet)) {
            return;
        }
        int accepted =
                (accepts(log.oldLabels(change), fleet) ? WAS : 0) + (accepts(log.labels(change), fleet) ? IS : 0);
        int member = accepted & containsEach(log, change, bench.projection);
        if (member == WAS) {
            members--;
            if (!countOnly && (isGathered() || !quiet)) {
                bench.writer.left(slot);
            }
        } else if (member == IS) {
            enter(slot, bench);
        } else if (moves && member != 0 && !countOnly) {
            fleet.table.raise(slot, ObjectTable.HELD);
            bench.writer.moved(slot, memberMeters(slot, bench));
        }
    }

    private void gather(Workbench bench) {
        if (!searched && bench.searchBudget > 0) {
            searched = true;
            boolean foundAll = bench.areaSearch.run(this);
            bench.searchBudget -= Workbench.SEARCH_COST + bench.areaSearch.offers();
            if (foundAll) {
                enterAll(bench.areaSearch.found, bench);
                return;
            }
        }
        if (searched && bench.scanBudget > 0) {
            scan(bench);
        }
    }

    private void enterAll(IntArrayList slots, Workbench bench) {
        for (int i = 0; i < slots.size(); i++) {
            enter(slots.getInt(i), bench);
        }
        bench.searchBudget -= Workbench.MEMBER_COST * slots.size();
        gatheredSlots = ALL_SLOTS;
    }

    private void scan(Workbench bench) {
        int slots = bench.fleet.table.slots();
        int most = onRequest ? members + PIECE_MEMBERS : Integer.MAX_VALUE;
        for (; gatheredSlots < slots && bench.scanBudget > 0 && members < most; gatheredSlots++) {
            bench.scanBudget--;
            if (admits(gatheredSlots, bench.fleet) && holds(gatheredSlots, bench)) {
                enter(gatheredSlots, bench);
                bench.scanBudget -= Workbench.MEMBER_COST;
            }
        }
        if (gatheredSlots == slots) {
            gatheredSlots = ALL_SLOTS;
        }
        paused = onRequest && !quiet && !countOnly && !isGathered();
    }

    private boolean holds(int slot, Workbench bench) {
        Fleet fleet = bench.fleet;
        return accepts(fleet.labelsOf(slot), fleet)
                && contains(fleet.table.place(slot), fleet.table.motion(slot), bench.projection);
    }

    private void enter(int slot, Workbench bench) {
        members++;
        if (moves) {
            bench.fleet.table.raise(slot, ObjectTable.HELD);
        }
        if (!countOnly && (isGathered() || !quiet)) {
            bench.writer.entered(slot, memberMeters(slot, bench));
        }
    }

    private double memberMeters(int slot, Workbench bench) {
        ObjectTable table = bench.fleet.table;
        return isCircle() ? meters(table.place(slot), table.motion(slot), bench.projection) : 0;
    }
}
