package io.starling.roads;

import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongHeaps;

/**
 * The cheapest ways to one rider: Dijkstra's search, backwards over arcs. An arc's <em>label</em> is the cost from its end.
 *
 * <p>It grows only when asked, a little at a time, and in <em>rings</em> of rising cost. Each ring has a radius, beyond which no
 * object can be as cheap. The rings depend only on the metric and the rider, so every tree of one query gives the same
 * {@linkplain Spans spans}.
 */
public final class Tree {
    private static final double GROWTH = 1.2;

    /** The spans of a ring's costs lie between its radius and this share more. */
    private static final double SPREAD = 1.0 / 64;

    /** Keeps the spans of two rings apart, also as floats. */
    private static final double LEAST_WIDENING = 1 + SPREAD + 1e-6;

    private static final int BYTES = 200;
    private static final int LEAST_WORDS = 8;
    private static final int MOST_REUSED_WORDS = 64;

    private final Metric metric;
    private final RoadMap map;
    private int lonE7;
    private int latE7;
    private double cosLat;
    private long[] stops = LongArrays.EMPTY_ARRAY;
    /** Has the bit for the number of each stop's edge, which spares most objects a look at the stops. */
    private long stopEdges;

    private long[] labels = LongArrays.EMPTY_ARRAY;
    private int arcs;

    /** A heap, in which each is a label and its arc. */
    private long[] waiting = LongArrays.EMPTY_ARRAY;

    private int waitingCount;

    /** The settled arcs from which a wider ring would reach farther, each with how far its end is. */
    private long[] fringe = LongArrays.EMPTY_ARRAY;

    private int fringeCount;

    /** The bound and the radius of each that is complete. */
    private long[] rings = LongArrays.EMPTY_ARRAY;

    private int ringCount;
    private int known;

    // Of the ring that is growing.
    private int bound;
    private double radiusMeters;

    public Tree(Metric metric, Snapper snapper, int lonE7, int latE7) {
        this.metric = metric;
        map = metric.map;
        replant(snapper, lonE7, latE7);
    }

    /** Starts again for another rider, in the same memory unless that is much. */
    public void replant(Snapper snapper, int toLonE7, int toLatE7) {
        lonE7 = toLonE7;
        latE7 = toLatE7;
        cosLat = Trig.cos(latE7);
        labels = Labels.empty(labels);
        waiting = reused(waiting);
        fringe = reused(fringe);
        arcs = 0;
        waitingCount = 0;
        fringeCount = 0;
        ringCount = 0;
        known = -1;
        bound = -1;
        radiusMeters = 1;
        stops = snapper.ofRider(lonE7, latE7, stops);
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

    /** How many are complete. */
    public int rings() {
        return ringCount;
    }

    /** The highest cost in the ring. */
    public int bound(int ring) {
        return (int) rings[ring];
    }

    /** No object that costs at most the ring's bound is farther from the rider, by the great circle. */
    public double radiusMeters(int ring) {
        return metersOf(rings[ring]);
    }

    /** Costs up to this are known. */
    public int known() {
        return known;
    }

    /** Takes a cost that is known. */
    public double span(int cost) {
        int ring = ringCount - 1;
        while (ring > 0 && bound(ring - 1) >= cost) {
            ring--;
        }
        int below = ring == 0 ? -1 : bound(ring - 1);
        return Spans.of(radiusMeters(ring) * (1 + SPREAD * (cost - below) / (bound(ring) - below)), cost);
    }

    /** Whether it knows the cost of every object whose span is at most this. */
    public boolean covers(double span) {
        return span <= Spans.LEAST || known == metric.most || (known >= 0 && span(known) >= span);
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
            if (label == Labels.cost(labels, arc)) {
                relax(arc, label + metric.drive(arc, map.mm(arc)));
                long end = withMeters(arc, Sphere.meters(lonE7, latE7, cosLat, map.endLonE7(arc), map.endLatE7(arc)));
                if (widen(end, label)) {
                    if (fringeCount == fringe.length) {
                        fringe = LongArrays.grow(fringe, Math.max(LEAST_WORDS, fringeCount + 1));
                    }
                    fringe[fringeCount++] = end;
                }
            }
        }
        double least = ringCount == 0 ? 0 : LEAST_WIDENING * radiusMeters(ringCount - 1);
        if (ringCount == rings.length) {
            rings = LongArrays.grow(rings, Math.max(LEAST_WORDS, ringCount + 1));
        }
        rings[ringCount++] = withMeters(bound, Math.max(least, Math.min(radiusMeters, metric.farthestMeters(bound))));
        known = bound;
        return worked;
    }

    /** The cost of an object's {@link Snap}, or {@link Metric#FAR} if that is above what is {@link #known}. */
    public int cost(long snap) {
        int edge = map.edgeOf(Snap.segment(snap));
        long least = Metric.FAR;
        for (int way = 0; way < 2; way++) {
            if (Snap.goes(snap, way)) {
                least = Math.min(least, costOn(2 * edge + way, snap));
            }
        }
        least += metric.leg(snap);
        return least <= known ? (int) least : Metric.FAR;
    }

    private long costOn(int arc, long snap) {
        long least = Labels.cost(labels, arc);
        boolean mayStop = (stopEdges >>> (arc >> 1) & 1) != 0;
        if (least > known && !mayStop) {
            return Metric.FAR;
        }
        int along = Snap.mmAlong(snap, arc, map);
        least += metric.drive(arc, map.mm(arc) - along);
        for (int i = 0; mayStop && i < stops.length; i++) {
            long stop = stops[i];
            if (arcOf(stop, arc & 1) == arc && Snap.mmAlong(stop, arc, map) >= along) {
                least = Math.min(least, metric.leg(stop) + metric.drive(arc, Snap.mmAlong(stop, arc, map) - along));
            }
        }
        return least;
    }

    /** The first ring begins where the rider's own leg ends, since nothing costs less. */
    private int beginRing() {
        long leg = stops.length == 0 ? metric.most : metric.leg(stops[0]);
        bound = (int) Math.min(metric.most, leg + GROWTH * Math.max(0, bound - leg) + metric.step());
        for (long stop : stops) {
            for (int way = 0; way < 2; way++) {
                int arc = arcOf(stop, way);
                if (Snap.goes(stop, way) && leg <= bound) {
                    double beyond = metric.reachMeters(arc, Snap.mmAlong(stop, arc, map), bound - leg);
                    radiusMeters = Math.max(radiusMeters, Snap.legMm(stop) / 990.0 + beyond);
                }
            }
        }
        int worked = fringeCount;
        fringeCount = 0;
        for (int i = 0; i < worked; i++) {
            if (widen(fringe[i], Labels.cost(labels, (int) fringe[i]))) {
                fringe[fringeCount++] = fringe[i];
            }
        }
        return worked;
    }

    /** Makes the radius hold the arc's objects, and returns whether those of a later ring may be farther. */
    private boolean widen(long end, int label) {
        int arc = (int) end;
        double beyond = metric.reachMeters(arc, map.mm(arc), bound - label);
        radiusMeters = Math.max(radiusMeters, metersOf(end) + beyond);
        return beyond < metric.reachMeters(arc, map.mm(arc), Metric.FAR);
    }

    /** Takes the cost from the beginning of the arc. */
    private void relax(int arc, long cost) {
        for (int turn = map.firstTurn(arc), end = map.firstTurn(arc + 1); turn < end; turn++) {
            int before = map.arcBefore(turn);
            long label = cost + (before == (arc ^ 1) ? metric.uTurn() : 0);
            int slot = Labels.find(labels, before);
            int old = Labels.costAt(labels, slot);
            if (label <= metric.most && label < old) {
                Labels.set(labels, slot, before, (int) label);
                if (old == Metric.FAR && 4L * ++arcs > 3L * labels.length) {
                    labels = Labels.doubled(labels);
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

    private int arcOf(long snap, int way) {
        return 2 * map.edgeOf(Snap.segment(snap)) + way;
    }

    /** Packs a number with a distance, which it rounds up. */
    private static long withMeters(int number, double meters) {
        return (long) Float.floatToRawIntBits(Math.nextUp((float) meters)) << Integer.SIZE | number;
    }

    private static double metersOf(long packed) {
        return Float.intBitsToFloat((int) (packed >>> Integer.SIZE));
    }

    private static long[] reused(long[] old) {
        return old.length > MOST_REUSED_WORDS ? LongArrays.EMPTY_ARRAY : old;
    }
}
