package io.starling.model.geo;

import static io.starling.model.geo.EdgeTree.WORDS;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/** Builds an {@link EdgeTree}. Each level reads every corner twice, so n corners take time in n log n. */
final class EdgeTreeBuilder {
    private static final int MOST_RUN_EDGES = 16;

    /** A vector's parts have this many bits, so that its products with places fit in a long. */
    private static final int VECTOR_BITS = 29;

    private final long[] corners;
    private int cornerCount;
    private long[] nodes = new long[WORDS];
    private int words;

    private EdgeTreeBuilder(int corners) {
        this.corners = new long[corners];
    }

    /** Each polygon is its outer ring and then its holes. A ring's last corner repeats its first. */
    static EdgeTree build(List<List<long[]>> polygons) {
        int corners = 0;
        for (List<long[]> polygon : polygons) {
            for (long[] ring : polygon) {
                corners += ring.length;
            }
        }
        var builder = new EdgeTreeBuilder(corners);
        if (!polygons.isEmpty()) {
            builder.addGroup(
                    polygons.stream().map(polygon -> polygon.get(0)).toList(),
                    index -> builder.addPolygon(polygons.get(index)));
        }
        return new EdgeTree(Arrays.copyOf(builder.nodes, builder.words), builder.corners);
    }

    private void addPolygon(List<long[]> rings) {
        if (rings.size() == 1) {
            addRing(rings.get(0));
            return;
        }
        List<long[]> holes = rings.subList(1, rings.size());
        addParent(
                EdgeTree.HOLED, () -> addRing(rings.get(0)), () -> addGroup(holes, index -> addRing(holes.get(index))));
    }

    /** Groups things by where these rings are. */
    private void addGroup(List<long[]> rings, IntConsumer addOne) {
        addGroup(rings.size() == 1 ? new long[1] : zOrder(rings), 0, rings.size(), addOne);
    }

    private void addGroup(long[] order, int from, int to, IntConsumer addOne) {
        if (to - from == 1) {
            addOne.accept((int) order[from]);
            return;
        }
        // The first bit in which the keys differ is a line through the group, or else divides rings at one place.
        long bit = Long.highestOneBit(order[from] ^ order[to - 1]);
        int found = Arrays.binarySearch(order, from, to, order[to - 1] & -bit);
        int middle = found < 0 ? ~found : found;
        addParent(
                EdgeTree.GROUP, () -> addGroup(order, from, middle, addOne), () -> addGroup(order, middle, to, addOne));
    }

    private void addParent(int kind, Runnable addFirst, Runnable addSecond) {
        int node = allocate();
        int firstCorner = cornerCount;
        addFirst.run();
        int secondChild = words;
        addSecond.run();
        describe(node, kind, secondChild, firstCorner, cornerCount - 1);
    }

    private void addRing(long[] ring) {
        System.arraycopy(ring, 0, corners, cornerCount, ring.length);
        cornerCount += ring.length;
        addRun(cornerCount - ring.length, cornerCount - 1);
    }

    private void addRun(int first, int last) {
        int node = allocate();
        int secondChild = EdgeTree.NONE;
        if (last - first > MOST_RUN_EDGES) {
            addRun(first, (first + last) / 2);
            secondChild = words;
            addRun((first + last) / 2, last);
        }
        describe(node, EdgeTree.RUN, secondChild, first, last);
    }

    private int allocate() {
        if (words == nodes.length) {
            nodes = Arrays.copyOf(nodes, 2 * words);
        }
        words += WORDS;
        return words - WORDS;
    }

    private void describe(int node, int kind, int secondChild, int first, int last) {
        long across = acrossLongestExtent(first, last);
        int west = Integer.MAX_VALUE;
        int south = Integer.MAX_VALUE;
        int east = Integer.MIN_VALUE;
        int north = Integer.MIN_VALUE;
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int corner = first; corner <= last; corner++) {
            int lon = Place.lon(corners[corner]);
            int lat = Place.lat(corners[corner]);
            west = Math.min(west, lon);
            south = Math.min(south, lat);
            east = Math.max(east, lon);
            north = Math.max(north, lat);
            long product = (long) lon * Place.lon(across) + (long) lat * Place.lat(across);
            least = Math.min(least, product);
            most = Math.max(most, product);
        }
        nodes[node + EdgeTree.SOUTH_WEST] = Place.of(west, south);
        nodes[node + EdgeTree.NORTH_EAST] = Place.of(east, north);
        nodes[node + EdgeTree.ACROSS] = across;
        nodes[node + EdgeTree.LEAST] = least;
        nodes[node + EdgeTree.MOST] = most;
        nodes[node + EdgeTree.FIRST_AND_LAST_CORNER] = (long) first << 32 | last;
        nodes[node + EdgeTree.KIND_AND_SECOND_CHILD] = (long) kind << 32 | secondChild;
    }

    /** Returns a vector at right angles to the line from the first corner to the farthest one. */
    private long acrossLongestExtent(int first, int last) {
        long x = 0;
        long y = 0;
        long longest = 0;
        for (int corner = first; corner <= last; corner++) {
            long dx = (long) Place.lon(corners[corner]) - Place.lon(corners[first]);
            long dy = (long) Place.lat(corners[corner]) - Place.lat(corners[first]);
            if (Math.abs(dx) + Math.abs(dy) > longest) {
                longest = Math.abs(dx) + Math.abs(dy);
                x = dx;
                y = dy;
            }
        }
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(longest) - VECTOR_BITS);
        return Place.of((int) (-y >> shift), (int) (x >> shift));
    }

    /** Returns, sorted, a key for each ring: the bits of its middle's coordinates in turn, and then its index. */
    private static long[] zOrder(List<long[]> rings) {
        List<Box> boxes = rings.stream().map(Box::around).toList();
        Box all = boxes.stream().reduce(Box::joinedWith).orElseThrow();
        double scale = 0x7FFF / Math.max((double) all.east() - all.west(), 1.0 + all.north() - all.south());
        long[] order = new long[boxes.size()];
        for (int index = 0; index < order.length; index++) {
            Box box = boxes.get(index);
            long x = (long) ((((double) box.west() + box.east()) / 2 - all.west()) * scale);
            long y = (long) ((((double) box.south() + box.north()) / 2 - all.south()) * scale);
            order[index] = (spread(x) << 1 | spread(y)) << 32 | index;
        }
        Arrays.sort(order);
        return order;
    }

    /** Puts a zero before each of 16 bits. */
    private static long spread(long value) {
        long bits = (value | value << 8) & 0x00FF00FF;
        bits = (bits | bits << 4) & 0x0F0F0F0F;
        bits = (bits | bits << 2) & 0x33333333;
        return (bits | bits << 1) & 0x55555555;
    }
}
