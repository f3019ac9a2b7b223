package io.starling.roads;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * What a {@link Tree} has found out, from which objects get their costs and spans. A small one can be kept as one array, and be read
 * there by a chart that is opened on it.
 */
public class Chart {
    /** A ring's words: its bound with that cost's span, and its speed with its radius. */
    static final int RING_WORDS = 2;

    /** Spans rise by at least this share in each ring, so that few are equal as floats. */
    private static final double LEAST_RISE = 1.0 / 256;

    // A kept chart begins with a word of counts, and one with the stops' edges. Its stops, its rings and its labels
    // follow.
    private static final int HEAD_WORDS = 2;

    /** The cells within a rider's reach list under a million segments, and a tree has some thirty rings. */
    private static final int STOP_BITS = 24;

    Metric metric;

    /** The rider's {@link Snap}s. */
    long[] stops = LongArrays.EMPTY_ARRAY;

    int stopCount;

    /** A bit for the edge of each stop, by the edge's lowest bits. So few objects need the stops looked up in the map. */
    long stopEdges;

    /** Before the first stands an empty one, which ends with the rider's own leg. */
    long[] rings = LongArrays.EMPTY_ARRAY;

    int ringCount;

    /** By arc, the cost from its end. */
    long[] labels = LongArrays.EMPTY_ARRAY;

    int labelMask;
    int known;

    private int stopsAt;
    private int ringsAt;
    private int labelsAt;

    public Chart(Metric metric) {
        this.metric = metric;
    }

    /** Reads what {@link #keep} has given. It is not for a tree. */
    public final Chart open(Metric own, long[] kept) {
        metric = own;
        stops = kept;
        rings = kept;
        labels = kept;
        stopCount = (int) kept[0] & ((1 << STOP_BITS) - 1);
        ringCount = (int) kept[0] >>> STOP_BITS;
        labelMask = (int) (kept[0] >> Integer.SIZE);
        stopEdges = kept[1];
        stopsAt = HEAD_WORDS;
        ringsAt = stopsAt + stopCount;
        labelsAt = ringsAt + RING_WORDS * (ringCount + 1);
        known = bound(ringCount - 1);
        return this;
    }

    /** A tree's first so many rings as one array, which is the spare one if that is about the right size. */
    public final long[] keep(int keptRings, long[] spare) {
        int most = bound(keptRings - 1);
        int arcs = 0;
        for (long word : labels) {
            arcs += Labels.costOf(word) <= most ? 1 : 0;
        }
        int mask = 2 * Integer.highestOneBit(arcs + arcs / 4 + 1) - 1;
        int start = HEAD_WORDS + stopCount + RING_WORDS * (keptRings + 1);
        int length = start + mask + 1;
        long[] kept = spare.length >= length && spare.length <= 2 * length ? spare : new long[length];
        kept[0] = stopCount | (long) keptRings << STOP_BITS | (long) mask << Integer.SIZE;
        kept[1] = stopEdges;
        System.arraycopy(stops, 0, kept, HEAD_WORDS, stopCount);
        System.arraycopy(rings, 0, kept, HEAD_WORDS + stopCount, RING_WORDS * (keptRings + 1));
        Arrays.fill(kept, start, length, 0);
        Labels.copy(labels, most, kept, start, mask);
        return kept;
    }

    /** How many are complete. */
    public final int rings() {
        return ringCount;
    }

    /** The highest cost in the ring. */
    public final int bound(int ring) {
        return (int) rings[ringsAt + RING_WORDS * (ring + 1)];
    }

    /** Costs up to this are known. */
    public final int known() {
        return known;
    }

    /** The cost of an object's {@link Snap}, or {@link Metric#FAR} if that is above what is {@link #known}. */
    public final int cost(long snap) {
        int edge = metric.map.edgeOf(Snap.segment(snap));
        long least = Metric.FAR;
        for (int way = 0; way < 2; way++) {
            if (Snap.goes(snap, way)) {
                least = Math.min(least, costOn(2 * edge + way, snap));
            }
        }
        least += metric.leg(snap);
        return least <= known ? (int) least : Metric.FAR;
    }

    /**
     * Takes a cost that is known. An object of that cost is within its ring's radius. It also gets into the ring before at no more
     * than the ring's speed, which bounds the cheaper ones more tightly.
     */
    public final double span(int cost) {
        int ring = ringCount - 1;
        while (ring > 0 && bound(ring - 1) >= cost) {
            ring--;
        }
        return Spans.of(meters(ring, cost), cost);
    }

    final double meters(int ring, int cost) {
        long inner = rings[ringsAt + RING_WORDS * ring];
        long shape = rings[ringsAt + RING_WORDS * (ring + 1) + 1];
        double from = metersOf(inner);
        double beyond = Math.max(0, cost - (int) inner);
        double reached = from + beyond * Float.intBitsToFloat((int) shape);
        return (reached < metersOf(shape) ? reached : metersOf(shape))
                + LEAST_RISE * from * beyond / (bound(ring) - (int) inner);
    }

    final int label(int arc) {
        return Labels.costOf(labels[Labels.find(labels, labelsAt, labelMask, arc)]);
    }

    final int arcOf(long snap, int way) {
        return 2 * metric.map.edgeOf(Snap.segment(snap)) + way;
    }

    /** Packs a number with a distance, which it rounds up. */
    static long withMeters(int number, double meters) {
        return (long) Float.floatToRawIntBits(Math.nextUp((float) meters)) << Integer.SIZE
                | Integer.toUnsignedLong(number);
    }

    static double metersOf(long packed) {
        return Float.intBitsToFloat((int) (packed >>> Integer.SIZE));
    }

    private long costOn(int arc, long snap) {
        RoadMap map = metric.map;
        long least = label(arc);
        if (least <= known) {
            least += metric.drive(arc, map.mm(arc) - Snap.mmAlong(snap, arc, map));
        }
        for (int i = 0; (stopEdges >> (arc >> 1) & 1) != 0 && i < stopCount; i++) {
            long stop = stops[stopsAt + i];
            if (arcOf(stop, arc & 1) == arc) {
                int ahead = Snap.mmAlong(stop, arc, map) - Snap.mmAlong(snap, arc, map);
                least = ahead < 0 ? least : Math.min(least, metric.leg(stop) + metric.drive(arc, ahead));
            }
        }
        return least;
    }
}
