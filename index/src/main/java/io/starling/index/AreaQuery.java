package io.starling.index;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Query;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Projection;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A standing circle or area. It keeps no members: whether an object was one follows from its old state. A first result
 * too large for one settle is gathered in slot order, and changes count only for the slots gathered so far.
 */
final class AreaQuery extends StandingQuery {

    // A circle has neither. The usual small polygon has only its corners, which saves four cache misses in each turn.
    private final int @Nullable [] corners;
    private final @Nullable Polygons polygons;

    private final double outerMeters;
    private final double coreMeters;
    private final boolean moves;
    private final int sampleOneIn;

    private final IntArrayList held = new IntArrayList();
    private int members;

    AreaQuery(Query query, LabelFilter labelFilter, boolean moves) {
        this.moves = moves;
        sampleOneIn = query.getSampleOneIn();
        double innerMeters;
        if (query.hasCircle()) {
            Circle circle = query.getCircle();
            corners = null;
            polygons = null;
            start(query, labelFilter, Degrees.toE7(circle.getLon()), Degrees.toE7(circle.getLat()));
            outerMeters = circle.getMeters();
            innerMeters = outerMeters - Plane.slackMeters(cosLat, outerMeters);
        } else {
            Polygons area = new Polygons(query.getWithin());
            corners = area.plainCorners();
            polygons = corners == null ? area : null;
            start(query, labelFilter, area.centreLonE7(), area.centreLatE7());
            outerMeters = area.outerMeters();
            innerMeters = area.innerMeters();
        }
        coreMeters = moves ? -1 : innerMeters;
    }

    @Override
    void settle(long first, Workbench bench, PartialSink sink) {
        if (!announced) {
            announced = true;
            bench.writer.reset();
        }
        bench.areaSearch.run(this);
        IntArrayList found = bench.areaSearch.found;
        for (int i = 0; i < held.size(); i++) {
            bench.marks.set(held.getInt(i));
        }
        // Keeps the bit set from looking for its new length whenever its last bit is cleared.
        int sentinel = bench.fleet.table.slots();
        bench.marks.set(sentinel);
        for (int i = 0; i < found.size(); i++) {
            int slot = found.getInt(i);
            if (!bench.marks.get(slot)) {
                bench.writer.entered(slot, memberMeters(slot, bench));
            } else if (moves && bench.fleet.table.is(slot, ObjectTable.LOGGED)) {
                bench.writer.moved(slot, memberMeters(slot, bench));
            }
            bench.marks.clear(slot);
        }
        for (int i = 0; i < held.size(); i++) {
            if (bench.marks.get(held.getInt(i))) {
                bench.writer.left(held.getInt(i));
                bench.marks.clear(held.getInt(i));
            }
        }
        bench.marks.clear(sentinel);
        held.clear();
        held.addAll(found);
        members = held.size();
        if (!bench.writer.isEmpty()) {
            bench.writer.send(sink, tag, members, 0, true);
        }
    }

    @Override
    boolean isGathered() {
        return announced;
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
    long touch() {
        return corners == null ? 0 : corners[0] ^ corners[corners.length - 1];
    }

    @Override
    double weight() {
        return 1 + Math.min(members, 1_000) / 4.0;
    }

    boolean contains(long place, long motion, Projection projection) {
        if (isCircle()) {
            return meters(place, motion, projection) <= outerMeters;
        }
        int lon = Packed.lon(place);
        int lat = Packed.lat(place);
        if (aheadSeconds > 0) {
            Motion.project(place, motion, aheadSeconds, projection);
            lon = (int) Math.round(projection.lonE7());
            lat = (int) Math.round(projection.latE7());
        }
        return corners != null
                ? Ring.locate(corners, lon, lat) != Ring.OUTSIDE
                : polygons != null && polygons.contains(lon, lat);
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

    private double memberMeters(int slot, Workbench bench) {
        ObjectTable table = bench.fleet.table;
        return isCircle() ? meters(table.place(slot), table.motion(slot), bench.projection) : 0;
    }
}
