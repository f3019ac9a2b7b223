package io.starling.roads;

import java.util.Arrays;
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

    /** Spans rise by at least this share in each ring, so that few are equal as floats. */
    private static final double LEAST_RISE = 1.0 / 256;

    // A ring's words: its bound with that cost's span, and the floats of its speed and its radius.
    private static final int RING_WORDS = 2;

    private static final int WORDS_PER_LINE = 8;
    private static final int MOST_FETCHED_WORDS = 32;
    private static final int BYTES = 200;
    private static final int LEAST_WORDS = 8;

    private final Metric metric;
    private final RoadMap map;
    private int lonE7;
    private int latE7;
    /** No degree of longitude within reach is wider. */
    private double metersPerLonE7;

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

    /** Before the first stands an empty one, which ends with the rider's own leg. */
    private long[] rings = new long[LEAST_WORDS];

    private int ringCount;
    private int known;

    // Of the ring that is growing.
    private int bound;
    private double radiusMeters;
    /** The most metres for each unit of cost, on the arcs that lead out of the last ring. */
    private double speed;

    public Tree(Metric metric, Snapper snapper, int lonE7, int latE7) {
        this.metric = metric;
        map = metric.map;
        replant(snapper, lonE7, latE7);
    }

    /** Starts again for another rider, in the same memory unless that is much. */
    public void replant(Snapper snapper, int toLonE7, int toLatE7) {
        lonE7 = toLonE7;
        latE7 = toLatE7;
        double nearestLatE7 = Math.max(0, Math.abs(latE7) - metric.mostSpan() / Sphere.METERS_PER_E7);
        metersPerLonE7 = Sphere.METERS_PER_E7 * Trig.cos(nearestLatE7);
        long[] old = labels;
        labels = Labels.empty(old, arcs);
        if (labels.length < old.length) {
            waiting = LongArrays.EMPTY_ARRAY;
            fringe = LongArrays.EMPTY_ARRAY;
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
        return (int) rings[RING_WORDS * (ring + 1)];
    }

    /** Costs up to this are known. */
    public int known() {
        return known;
    }

    /**
     * Takes a cost that is known. An object of that cost is within its ring's radius. It also gets into the ring before at no more
     * than the ring's speed, which bounds the cheaper ones more tightly.
     */
    public double span(int cost) {
        int ring = ringCount - 1;
        while (ring > 0 && bound(ring - 1) >= cost) {
            ring--;
        }
        return Spans.of(meters(ring, cost), cost);
    }

    private double meters(int ring, int cost) {
        long inner = rings[RING_WORDS * ring];
        long shape = rings[RING_WORDS * (ring + 1) + 1];
        double from = metersOf(inner);
        double beyond = Math.max(0, cost - (int) inner);
        double reached = from + beyond * Float.intBitsToFloat((int) shape);
        return (reached < metersOf(shape) ? reached : metersOf(shape)) + LEAST_RISE * from * beyond / (bound(ring) - (int) inner);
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

    /** Reads what {@link #cost} and {@link #span} will need of a small tree into the processor's cache, and returns anything. */
    public long fetch() {
        long sum = stops.length + rings[0] + rings[RING_WORDS * ringCount];
        for (int at = 0; at < labels.length && labels.length <= MOST_FETCHED_WORDS; at += WORDS_PER_LINE) {
            sum += labels[at];
        }
        return sum + labels[labels.length - 1];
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
            if (widen(fringe[i], Labels.cost(labels, (int) fringe[i]))) {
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
        return (long) Float.floatToRawIntBits(Math.nextUp((float) meters)) << Integer.SIZE | Integer.toUnsignedLong(number);
    }

    private static double metersOf(long packed) {
        return Float.intBitsToFloat((int) (packed >>> Integer.SIZE));
    }
}
