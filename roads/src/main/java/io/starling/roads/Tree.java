package io.starling.roads;

import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongHeaps;
import java.util.Arrays;

/**
 * The cheapest ways to one rider: Dijkstra's search, backwards over arcs. An arc's <em>label</em> is the cost from its end.
 *
 * <p>It grows only when asked, a little at a time, and in <em>rings</em> of rising cost. Each ring has a radius, beyond which no
 * object can be as cheap. The rings depend only on the metric and the rider, so every tree of one query gives the same
 * {@linkplain Spans spans}.
 */
public final class Tree extends Chart {
    private static final double GROWTH = 1.2;

    private static final int BYTES = 200;
    private static final int LEAST_WORDS = 16;
    private static final int LEAST_LABELS = 64;

    private RoadMap map;
    private int lonE7;
    private int latE7;
    /** No degree of longitude within reach is wider. */
    private double metersPerLonE7;

    private int arcs;

    /** A heap, in which each is a label and its arc. */
    private long[] waiting = LongArrays.EMPTY_ARRAY;

    private int waitingCount;

    /** The settled arcs from which a wider ring would reach farther, each with how far its end is. */
    private long[] fringe = LongArrays.EMPTY_ARRAY;

    private int fringeCount;

    // Of the ring that is growing.
    private int bound;
    private double radiusMeters;
    /** The most metres for each unit of cost, on the arcs that lead out of the last ring. */
    private double speed;

    public Tree(Metric metric, Snapper snapper, int lonE7, int latE7) {
        super(metric);
        map = metric.map;
        rings = new long[LEAST_WORDS];
        replant(metric, snapper, lonE7, latE7);
    }

    private Tree(Tree other) {
        super(other.metric);
        map = other.map;
        lonE7 = other.lonE7;
        latE7 = other.latE7;
        metersPerLonE7 = other.metersPerLonE7;
        stops = other.stops.clone();
        stopCount = other.stopCount;
        stopEdges = other.stopEdges;
        rings = other.rings.clone();
        ringCount = other.ringCount;
        labels = other.labels.clone();
        labelMask = other.labelMask;
        known = other.known;
        arcs = other.arcs;
        waiting = other.waiting.clone();
        waitingCount = other.waitingCount;
        fringe = other.fringe.clone();
        fringeCount = other.fringeCount;
        bound = other.bound;
        radiusMeters = other.radiusMeters;
        speed = other.speed;
    }

    /** It takes a fraction of the time that growing it again would. */
    public Tree copy() {
        return new Tree(this);
    }

    /** Whether it has grown further than another of the same rider. */
    public boolean isBeyond(Tree other) {
        return ringCount > other.ringCount || (ringCount == other.ringCount && arcs > other.arcs);
    }

    long rider() {
        return Place.of(lonE7, latE7);
    }

    /** Starts again for another rider, in the same memory unless that was far too much for the last. */
    public void replant(Metric other, Snapper snapper, int toLonE7, int toLatE7) {
        metric = other;
        map = other.map;
        lonE7 = toLonE7;
        latE7 = toLatE7;
        double nearestLatE7 = Math.max(0, Math.abs(latE7) - metric.mostSpan() / Sphere.METERS_PER_E7);
        metersPerLonE7 = Sphere.METERS_PER_E7 * Trig.cos(nearestLatE7);
        if (labels.length == 0 || labels.length > 4 * arcs + LEAST_LABELS) {
            labels = new long[LEAST_LABELS];
            labelMask = LEAST_LABELS - 1;
        } else {
            Arrays.fill(labels, 0);
        }
        arcs = 0;
        waitingCount = 0;
        fringeCount = 0;
        ringCount = 0;
        known = -1;
        bound = -1;
        stops = snapper.ofRider(lonE7, latE7, stops);
        int leg = stops.length == 0 ? metric.most : (int) Math.min(metric.most, metric.leg(stops[0]));
        radiusMeters = Math.min(metric.farthestMeters(leg), 1 + (stops.length == 0 ? 0 : Snap.legMm(stops[0]) / 990.0));
        rings[0] = withMeters(leg - 1, radiusMeters);
        stopCount = stops.length;
        stopEdges = 0;
        for (long stop : stops) {
            stopEdges |= 1L << map.edgeOf(Snap.segment(stop));
            for (int way = 0; way < 2; way++) {
                int arc = arcOf(stop, way);
                if (Snap.goes(stop, way)) {
                    relax(arc, metric.leg(stop) + metric.drive(arc, Snap.mmAlong(stop, arc, map)));
                }
            }
        }
    }

    /** How many it has reached. */
    public int arcs() {
        return arcs;
    }

    public long bytes() {
        return BYTES + (long) Long.BYTES * (labels.length + waiting.length + fringe.length + rings.length);
    }

    /** Works on the next ring, and returns on how many arcs. That is about the most, unless the ring is then complete. */
    public int grow(int mostArcs) {
        int worked = bound == known ? beginRing() : 0;
        for (int settled = 0; waitingCount > 0 && waiting[0] >> Integer.SIZE <= bound; settled++, worked++) {
            if (settled == mostArcs) {
                return worked;
            }
            long next = takeCheapest();
            int arc = (int) next;
            int label = (int) (next >> Integer.SIZE);
            if (label == label(arc)) {
                relax(arc, label + metric.drive(arc, map.mm(arc)));
                long end = withMeters(arc, metersToEnd(arc));
                if (widen(end, label)) {
                    if (fringeCount == fringe.length) {
                        fringe = LongArrays.grow(fringe, Math.max(LEAST_WORDS, fringeCount + 1));
                    }
                    fringe[fringeCount++] = end;
                }
            }
        }
        endRing();
        known = bound;
        return worked;
    }

    private int beginRing() {
        int leg = bound(-1) + 1;
        bound = (int) Math.min(metric.most, leg + GROWTH * Math.max(0, bound - leg) + metric.step());
        speed = 0;
        for (long stop : stops) {
            for (int way = 0; way < 2; way++) {
                int arc = arcOf(stop, way);
                if (Snap.goes(stop, way)) {
                    widen(arc, Snap.legMm(stop) / 990.0, Snap.mmAlong(stop, arc, map), leg);
                }
            }
        }
        int worked = fringeCount;
        fringeCount = 0;
        for (int i = 0; i < worked; i++) {
            if (widen(fringe[i], label((int) fringe[i]))) {
                fringe[fringeCount++] = fringe[i];
            }
        }
        return worked;
    }

    private void endRing() {
        int at = RING_WORDS * (ringCount + 1);
        if (at == rings.length) {
            rings = Arrays.copyOf(rings, 2 * at);
        }
        double radius = Math.max(innerMeters(), Math.min(radiusMeters, metric.farthestMeters(bound)));
        rings[at] = bound;
        rings[at + 1] = withMeters(Float.floatToRawIntBits(Math.nextUp((float) speed)), radius);
        rings[at] = withMeters(bound, meters(ringCount, bound));
        ringCount++;
    }

    /** How far the rings reach that are complete. */
    private double innerMeters() {
        return metersOf(rings[RING_WORDS * ringCount]);
    }

    private boolean widen(long end, int label) {
        return widen((int) end, metersOf(end), map.mm((int) end), label);
    }

    /**
     * Makes the ring hold the objects on so much of an arc, before a spot that is so far and so dear. Returns whether those of a
     * later ring may be farther.
     */
    private boolean widen(int arc, double spotMeters, int mm, int label) {
        if (spotMeters + Metric.reachMeters(mm) <= innerMeters()) {
            return false;
        }
        double own = metric.metersPerCost(arc);
        double beyond = metric.reachMeters(own, mm, bound - label);
        speed = own > speed ? own : speed;
        radiusMeters = spotMeters + beyond > radiusMeters ? spotMeters + beyond : radiusMeters;
        return beyond < Metric.reachMeters(mm);
    }

    /** At least the great circle. No map crosses the 180th meridian. */
    private double metersToEnd(int arc) {
        double east = ((long) map.endLonE7(arc) - lonE7) * metersPerLonE7;
        double north = ((long) map.endLatE7(arc) - latE7) * Sphere.METERS_PER_E7;
        return Math.sqrt(east * east + north * north);
    }

    /** Takes the cost from the beginning of the arc. */
    private void relax(int arc, long cost) {
        for (int turn = map.firstTurn(arc), end = map.firstTurn(arc + 1); turn < end; turn++) {
            int before = map.arcBefore(turn);
            long label = cost + (before == (arc ^ 1) ? metric.uTurn() : 0);
            int at = Labels.find(labels, 0, labelMask, before);
            int old = Labels.costOf(labels[at]);
            if (label <= metric.most && label < old) {
                labels[at] = Labels.word(before, (int) label);
                if (old == Metric.FAR && 8L * ++arcs > 5L * labels.length) {
                    long[] full = labels;
                    labels = new long[2 * full.length];
                    labelMask = labels.length - 1;
                    Labels.copy(full, metric.most, labels, 0, labelMask);
                }
                if (waitingCount == waiting.length) {
                    waiting = LongArrays.grow(waiting, Math.max(2 * LEAST_WORDS, waitingCount + 1));
                }
                waiting[waitingCount++] = label << Integer.SIZE | before;
                LongHeaps.upHeap(waiting, waitingCount, waitingCount - 1, null);
            }
        }
    }

    private long takeCheapest() {
        long cheapest = waiting[0];
        waiting[0] = waiting[--waitingCount];
        if (waitingCount > 0) {
            LongHeaps.downHeap(waiting, waitingCount, 0, null);
        }
        return cheapest;
    }
}
