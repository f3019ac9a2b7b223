package io.starling.roads;

import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;

/**
 * The cheapest ways to one rider: Dijkstra's search, backwards over arcs. An arc's <em>label</em> is the cost from its end.
 *
 * <p>It grows only when asked, a little at a time, and in <em>rings</em> of rising cost. Each ring has a radius, beyond which no
 * object can be as cheap.
 */
public final class Tree {
    /** Each ring has about twice the arcs of the one before. */
    private static final double GROWTH = 1.35;

    private static final int BYTES = 500;
    private static final int BYTES_PER_ARC = 32;

    private final Metric metric;
    private final RoadMap map;
    private final int lonE7;
    private final int latE7;
    private final double cosLat;
    private final long[] stops;

    private final Int2IntOpenHashMap labels = new Int2IntOpenHashMap();
    /** Each is a label and its arc. */
    private final LongHeapPriorityQueue waiting = new LongHeapPriorityQueue();
    /** The settled arcs from which a wider ring would reach farther. */
    private final IntArrayList fringe = new IntArrayList();

    private final IntArrayList bounds = new IntArrayList();
    private final DoubleArrayList radii = new DoubleArrayList();

    // Of the ring that is growing.
    private int bound = -1;
    private double radiusMeters;

    public Tree(Metric metric, Snapper snapper, int lonE7, int latE7) {
        this.metric = metric;
        this.lonE7 = lonE7;
        this.latE7 = latE7;
        map = metric.map;
        cosLat = Trig.cos(latE7);
        labels.defaultReturnValue(Metric.FAR);
        stops = snapper.ofRider(lonE7, latE7);
        for (long stop : stops) {
            for (int way = 0; way < 2; way++) {
                int arc = arcOf(stop, way);
                if (Snap.goes(stop, way)) {
                    relax(arc, metric.leg(stop) + metric.drive(arc, Snap.mmAlong(stop, arc, map)));
                }
            }
        }
    }

    /** How many are complete. */
    public int rings() {
        return bounds.size();
    }

    /** The highest cost in the ring. */
    public int bound(int ring) {
        return bounds.getInt(ring);
    }

    /** No object that costs at most the ring's bound is farther from the rider, by the great circle. */
    public double radiusMeters(int ring) {
        return radii.getDouble(ring);
    }

    /** Costs up to this are known. */
    public int known() {
        return bounds.isEmpty() ? -1 : bounds.topInt();
    }

    /** How many it has reached. */
    public int arcs() {
        return labels.size();
    }

    public long bytes() {
        return BYTES + (long) BYTES_PER_ARC * labels.size();
    }

    /** Works on the next ring, and returns on how many arcs. That is about the most, unless the ring is then complete. */
    public int grow(int mostArcs) {
        int worked = bound == known() ? beginRing() : 0;
        for (int settled = 0; !waiting.isEmpty() && waiting.firstLong() >> Integer.SIZE <= bound; settled++, worked++) {
            if (settled == mostArcs) {
                return worked;
            }
            long next = waiting.dequeueLong();
            int arc = (int) next;
            int label = (int) (next >> Integer.SIZE);
            if (label == labels.get(arc)) {
                relax(arc, label + metric.drive(arc, map.mm(arc)));
                if (widen(arc, label)) {
                    fringe.add(arc);
                }
            }
        }
        bounds.add(bound);
        radii.add(Math.min(radiusMeters, metric.span(bound)));
        return worked;
    }

    /** The cost of an object's {@link Snap}, or {@link Metric#FAR} if that is above what is {@link #known}. */
    public int cost(long snap) {
        long least = Metric.FAR;
        for (int way = 0; way < 2; way++) {
            if (Snap.goes(snap, way)) {
                least = Math.min(least, costOn(arcOf(snap, way), snap));
            }
        }
        least += metric.leg(snap);
        return least <= known() ? (int) least : Metric.FAR;
    }

    private long costOn(int arc, long snap) {
        int along = Snap.mmAlong(snap, arc, map);
        long least = labels.get(arc) + metric.drive(arc, map.mm(arc) - along);
        for (long stop : stops) {
            if (arcOf(stop, arc & 1) == arc && Snap.mmAlong(stop, arc, map) >= along) {
                least = Math.min(least, metric.leg(stop) + metric.drive(arc, Snap.mmAlong(stop, arc, map) - along));
            }
        }
        return least;
    }

    private int beginRing() {
        bound = (int) Math.min(metric.most, GROWTH * Math.max(0, bound) + metric.step());
        for (long stop : stops) {
            for (int way = 0; way < 2; way++) {
                int arc = arcOf(stop, way);
                if (Snap.goes(stop, way) && metric.leg(stop) <= bound) {
                    double beyond = metric.reachMeters(arc, Snap.mmAlong(stop, arc, map), bound - metric.leg(stop));
                    radiusMeters = Math.max(radiusMeters, Snap.legMm(stop) / 990.0 + beyond);
                }
            }
        }
        int worked = fringe.size();
        fringe.removeIf((int arc) -> !widen(arc, labels.get(arc)));
        return worked;
    }

    /** Makes the radius hold the arc's objects, and returns whether those of a later ring may be farther. */
    private boolean widen(int arc, int label) {
        double beyond = metric.reachMeters(arc, map.mm(arc), bound - label);
        double meters = Sphere.meters(lonE7, latE7, cosLat, map.endLonE7(arc), map.endLatE7(arc));
        radiusMeters = Math.max(radiusMeters, meters + beyond);
        return beyond < metric.reachMeters(arc, map.mm(arc), Metric.FAR);
    }

    /** Takes the cost from the beginning of the arc. */
    private void relax(int arc, long cost) {
        for (int turn = map.firstTurn(arc), end = map.firstTurn(arc + 1); turn < end; turn++) {
            int before = map.arcBefore(turn);
            long label = cost + (before == (arc ^ 1) ? metric.uTurn() : 0);
            if (label <= metric.most && label < labels.get(before)) {
                labels.put(before, (int) label);
                waiting.enqueue(label << Integer.SIZE | before);
            }
        }
    }

    private int arcOf(long snap, int way) {
        return 2 * map.edgeOf(Snap.segment(snap)) + way;
    }
}
