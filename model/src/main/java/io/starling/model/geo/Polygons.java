package io.starling.model.geo;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.v1.Area;
import io.starling.api.v1.Ring;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The union of polygons with holes, boundaries included, prepared for quick and exact tests. It never changes, so any
 * thread may make or use it. A pole is one place, and the 180th meridian one line.
 */
public final class Polygons {
    /** How much of a box is inside. */
    public enum Overlap {
        NONE,
        /** Perhaps all or none after all. */
        SOME,
        ALL
    }

    /**
     * Two circles around one centre. The outer holds every place that is inside, even before it is rounded. Every place
     * in the inner one is inside, and its radius is 0 if none was found.
     */
    public record Circles(int lonE7, int latE7, double innerMeters, double outerMeters) {}

    private static final int NORTH_POLE = 1;
    private static final int SOUTH_POLE = 2;
    private static final int MOST_CORNERS_FOR_CIRCLES = 1_024;
    private static final int MOST_CORNERS_FOR_SECTORS = 10_000;
    private static final int SAMPLED_TESTS = 64;
    private static final double ROUNDING_METERS = 0.02;
    private static final Box NOWHERE = new Box(0, 0, 0, 0);

    private final EdgeTree edges;

    /** The poles that an outer ring reaches. */
    private final int poles;

    private Polygons(EdgeTree edges, int poles) {
        this.edges = edges;
        this.poles = poles;
    }

    /** Prepares a valid area. With n corners that takes time in n log n, and memory in n. */
    public static Polygons of(Area area) {
        List<List<long[]>> polygons = area.getPolygonsList().stream()
                .map(polygon ->
                        polygon.getRingsList().stream().map(Polygons::rounded).toList())
                .toList();
        int poles = 0;
        for (List<long[]> polygon : polygons) {
            poles |= polesOf(Box.around(polygon.get(0)));
        }
        return new Polygons(EdgeTreeBuilder.build(polygons), poles);
    }

    /** Reads what {@link #toBytes} wrote, for the cost of a copy. */
    public static Polygons fromBytes(ByteString bytes) {
        LongBuffer words =
                bytes.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        int poles = (int) words.get();
        long[] nodes = new long[(int) words.get()];
        long[] corners = new long[words.get(nodes).remaining()];
        words.get(corners);
        return new Polygons(new EdgeTree(nodes, corners), poles);
    }

    public ByteString toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(bytes()).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asLongBuffer().put(poles).put(edges.nodes.length).put(edges.nodes).put(edges.corners);
        return UnsafeByteOperations.unsafeWrap(bytes.array());
    }

    /** Its size when written, and nearly that in memory. */
    public int bytes() {
        return Long.BYTES * (2 + edges.nodes.length + edges.corners.length);
    }

    private Box bounds() {
        return edges.isEmpty() ? NOWHERE : edges.bounds();
    }

    public boolean contains(int lonE7, int latE7, Effort effort) {
        if (Math.abs(latE7) == Box.GLOBE.north()) {
            return (poles & (latE7 > 0 ? NORTH_POLE : SOUTH_POLE)) != 0;
        }
        return edges.contains(Place.of(lonE7, latE7), effort)
                || (Math.abs(lonE7) == Box.GLOBE.east() && edges.contains(Place.of(-lonE7, latE7), effort));
    }

    /** Returns boxes that hold every place that is inside, under any of its longitudes. */
    public List<Box> boxes() {
        return isInland() ? List.of(bounds()) : bounds().widenedBy(0);
    }

    /** About how long {@link #contains} takes, on average over the places within its bounds. */
    public long testNanos() {
        var effort = new Effort();
        var random = new SplittableRandom(0);
        Box box = bounds();
        for (int i = 0; i < SAMPLED_TESTS; i++) {
            contains(random.nextInt(box.west(), box.east() + 1), random.nextInt(box.south(), box.north() + 1), effort);
        }
        return effort.nanos() / SAMPLED_TESTS;
    }

    /** Whether an edge has a point on the course. */
    public boolean hasEdgeAcross(Course course) {
        for (Course trace : course.traces()) {
            if (!edges.isEmpty()
                    && edges.hasEdgeAcross(0, course, Box.around(new long[] {trace.start(), trace.end()}))) {
                return true;
            }
        }
        return false;
    }

    public Overlap overlap(Box box) {
        return overlap(box, new Effort());
    }

    public Overlap overlap(Box box, Effort effort) {
        if ((poles & polesOf(box)) != 0 || edges.hasEdgeIn(box, effort)) {
            return Overlap.SOME;
        }
        if (edges.contains(Place.of(box.west(), box.south()), effort)) {
            return Overlap.ALL;
        }
        boolean acrossMeridian = (box.west() == Box.GLOBE.west() && hasEdgeOn(Box.GLOBE.east(), box, effort))
                || (box.east() == Box.GLOBE.east() && hasEdgeOn(Box.GLOBE.west(), box, effort));
        return acrossMeridian ? Overlap.SOME : Overlap.NONE;
    }

    /** Whether an object that is reported in the box can be inside that much later. It is sometimes true in vain. */
    public boolean touches(Box box, double aheadSeconds) {
        return touches(box, aheadSeconds, new Effort());
    }

    public boolean touches(Box box, double aheadSeconds, Effort effort) {
        for (Box each : reachable(box, aheadSeconds)) {
            if (overlap(each, effort) != Overlap.NONE) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns polygons that give the same answer for every object reported in the box. They have the edges that pass
     * within such an object's reach, and a few more for each doubling of the others.
     */
    public Polygons piece(Box box, double aheadSeconds) {
        List<Box> boxes = reachable(box, aheadSeconds);
        if (!boxes.isEmpty() && boxes.get(0).contains(bounds())) {
            return this;
        }
        return new Polygons(EdgeTreeBuilder.build(edges.simplifiedFor(boxes)), poles);
    }

    /**
     * Returns its corners if it is one short ring that is clear of the poles and the 180th meridian, so that
     * {@link Edges#holdsEach} can judge it. Else null.
     */
    public long @Nullable [] shortRing() {
        return edges.isOneRun() && isInland() ? edges.corners.clone() : null;
    }

    /** Returns the words of its {@link Sectors}, or null if it has too many corners or rings, or too tangled edges. */
    public long @Nullable [] sectors() {
        return corners() <= MOST_CORNERS_FOR_SECTORS && isInland() ? SectorsBuilder.build(edges) : null;
    }

    public int corners() {
        return edges.corners.length;
    }

    /** With many corners it goes by their box alone, so it is always quick. */
    public Circles circles() {
        Box box = bounds();
        int lon = (int) (((long) box.west() + box.east()) / 2);
        int lat = (box.south() + box.north()) / 2;
        boolean few = edges.corners.length <= MOST_CORNERS_FOR_CIRCLES;
        long[] corners =
                few ? edges.corners : new long[] {Place.of(box.west(), box.south()), Place.of(box.east(), box.north())};
        // The straight line in longitude and latitude is no shorter than the great circle.
        double widest = Trig.cos(Math.max(box.south(), Math.min(box.north(), 0)));
        double outerE7 = Edges.farthest(corners, Place.of(lon, lat), widest);
        // Within the box a great circle is shorter than that line, at its narrowest, by less than this.
        double narrowest = Trig.cos(Math.max(-box.south(), box.north()));
        double span = ((double) box.east() - box.west() + box.north() - box.south()) * Trig.RADIANS_PER_E7;
        double innerE7 = few && contains(lon, lat, new Effort())
                ? Edges.nearest(corners, Place.of(lon, lat), narrowest) * (1 - span * span)
                : 0;
        return new Circles(
                lon,
                lat,
                Math.max(0, innerE7 * Sphere.METERS_PER_E7 - ROUNDING_METERS),
                poles != 0 ? Double.POSITIVE_INFINITY : outerE7 * Sphere.METERS_PER_E7 + ROUNDING_METERS);
    }

    /** Returns the angle from east, in radians, of the line through a place along which its corners spread the most. */
    public double mainAxis(long centre) {
        return Edges.mainAxis(edges.corners, centre);
    }

    /** Returns the most by which any of its places lies off the centre, each unit east or north counted with a factor. */
    public double extent(long centre, double byEast, double byNorth) {
        return isInland() ? Edges.extent(edges.corners, centre, byEast, byNorth) : Double.POSITIVE_INFINITY;
    }

    private boolean isInland() {
        Box globe = Box.GLOBE;
        return poles == 0
                && new Box(globe.west() + 1, globe.south() + 1, globe.east() - 1, globe.north() - 1).contains(bounds());
    }

    private boolean hasEdgeOn(int lonE7, Box box, Effort effort) {
        return edges.hasEdgeIn(new Box(lonE7, box.south(), lonE7, box.north()), effort);
    }

    /** Returns boxes with every place that matters of those that the box's objects can reach. */
    private List<Box> reachable(Box box, double aheadSeconds) {
        // Only the latitudes near the polygons count. From a pole, a trip would reach every longitude.
        double meters = Sphere.TOP_SPEED * aheadSeconds;
        double reachE7 = Sphere.latReachE7(meters) + 1;
        int south = (int) Math.max(box.south(), bounds().south() - reachE7);
        int north = (int) Math.min(box.north(), bounds().north() + reachE7);
        if (poles != 0) {
            return box.widenedBy(meters);
        }
        return south > north ? List.of() : new Box(box.west(), south, box.east(), north).widenedBy(meters);
    }

    private static int polesOf(Box box) {
        return (box.north() == Box.GLOBE.north() ? NORTH_POLE : 0)
                | (box.south() == Box.GLOBE.south() ? SOUTH_POLE : 0);
    }

    private static long[] rounded(Ring ring) {
        long[] corners = new long[ring.getLonLatCount() / 2];
        Arrays.setAll(
                corners, i -> Place.of(Degrees.toE7(ring.getLonLat(2 * i)), Degrees.toE7(ring.getLonLat(2 * i + 1))));
        return corners;
    }
}
