package io.starling.model.geo;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The edges of polygons in a binary tree, whose root is node 0. The upper nodes group polygons, or the holes of one, that
 * lie near each other. The lower ones halve a ring into runs of consecutive edges.
 *
 * <p>A node is bounded by a box and by a strip that runs along its longest extent, so the long slanted spikes of a star
 * have thin bounds too. From outside its bounds a run is crossed as often, odd or even, as the one edge between its ends.
 * So a test reads only the runs near its place, and a run far from a region can be replaced by that edge.
 */
final class EdgeTree {
    static final int OUTSIDE = 0;
    static final int ON_EDGE = 1;
    static final int INSIDE = 2;

    // A node's words. Its first child, if it has any, follows it.
    static final int SOUTH_WEST = 0;
    static final int NORTH_EAST = 1;
    /** A vector across the strip, and the least and most product of a corner with it. */
    static final int ACROSS = 2;

    static final int LEAST = 3;
    static final int MOST = 4;
    static final int FIRST_AND_LAST_CORNER = 5;
    static final int KIND_AND_SECOND_CHILD = 6;
    static final int WORDS = 7;

    /** Holds what either child holds. */
    static final int GROUP = 0;

    /** Its first child is an outer ring, and its second has the holes. */
    static final int HOLED = 1;

    /** A ring or a part of one. */
    static final int RUN = 2;

    /** In place of a child. */
    static final int NONE = 0;

    final long[] nodes;
    final long[] corners;

    EdgeTree(long[] nodes, long[] corners) {
        this.nodes = nodes;
        this.corners = corners;
    }

    boolean isEmpty() {
        return nodes.length == 0;
    }

    /** Whether it is one ring, too short to be divided. */
    boolean isOneRun() {
        return nodes.length == WORDS;
    }

    /** The tree is not empty. */
    Box bounds() {
        long low = nodes[SOUTH_WEST];
        long high = nodes[NORTH_EAST];
        return new Box(Place.lon(low), Place.lat(low), Place.lon(high), Place.lat(high));
    }

    boolean contains(long place, Effort effort) {
        return !isEmpty() && locate(0, place, effort) != OUTSIDE;
    }

    boolean hasEdgeIn(Box box, Effort effort) {
        return !isEmpty() && hasEdgeIn(0, box, effort);
    }

    /** Returns polygons, each its outer ring and then its holes, that hold the same places within the boxes. */
    List<List<long[]>> simplifiedFor(List<Box> boxes) {
        List<List<long[]>> polygons = new ArrayList<>();
        if (!isEmpty()) {
            addPolygons(0, boxes, polygons);
        }
        return polygons;
    }

    List<List<long[]>> polygons() {
        return simplifiedFor(List.of(Box.GLOBE));
    }

    private int locate(int node, long place, Effort effort) {
        effort.steps++;
        if (!mayHold(node, place)) {
            return OUTSIDE;
        }
        if (kind(node) == RUN) {
            long crossings = crossings(node, place, effort);
            return crossings >= Edges.TOUCH ? ON_EDGE : (int) (crossings & 1) * INSIDE;
        }
        int first = locate(node + WORDS, place, effort);
        if (kind(node) == GROUP) {
            return first == INSIDE ? INSIDE : Math.max(first, locate(secondChild(node), place, effort));
        }
        return first == OUTSIDE || locate(secondChild(node), place, effort) == INSIDE ? OUTSIDE : first;
    }

    private long crossings(int run, long place, Effort effort) {
        effort.steps++;
        if (!mayHold(run, place)) {
            return Edges.crossing(corners[firstCorner(run)], corners[lastCorner(run)], place);
        }
        if (secondChild(run) != NONE) {
            return crossings(run + WORDS, place, effort) + crossings(secondChild(run), place, effort);
        }
        effort.steps += lastCorner(run) - firstCorner(run);
        long crossings = 0;
        for (int corner = firstCorner(run); corner < lastCorner(run); corner++) {
            crossings += Edges.crossing(corners[corner], corners[corner + 1], place);
        }
        return crossings;
    }

    private boolean hasEdgeIn(int node, Box box, Effort effort) {
        effort.steps++;
        if (!mayMeet(node, box)) {
            return false;
        }
        if (secondChild(node) != NONE) {
            return hasEdgeIn(node + WORDS, box, effort) || hasEdgeIn(secondChild(node), box, effort);
        }
        effort.steps += lastCorner(node) - firstCorner(node);
        for (int corner = firstCorner(node); corner < lastCorner(node); corner++) {
            if (Edges.meets(corners[corner], corners[corner + 1], box)) {
                return true;
            }
        }
        return false;
    }

    /** Looks only at the edges near the box. */
    boolean hasEdgeAcross(int node, Course course, Box box) {
        if (!mayMeet(node, box)) {
            return false;
        }
        if (secondChild(node) != NONE) {
            return hasEdgeAcross(node + WORDS, course, box) || hasEdgeAcross(secondChild(node), course, box);
        }
        for (int corner = firstCorner(node); corner < lastCorner(node); corner++) {
            if (course.meets(corners[corner], corners[corner + 1])) {
                return true;
            }
        }
        return false;
    }

    private void addPolygons(int node, List<Box> boxes, List<List<long[]>> polygons) {
        if (!mayMeetAny(node, boxes)) {
            return;
        }
        if (kind(node) == GROUP) {
            addPolygons(node + WORDS, boxes, polygons);
            addPolygons(secondChild(node), boxes, polygons);
        } else if (kind(node) == RUN || mayMeetAny(node + WORDS, boxes)) {
            List<long[]> rings = new ArrayList<>(1);
            addRings(node, boxes, rings);
            polygons.add(rings);
        }
    }

    private void addRings(int node, List<Box> boxes, List<long[]> rings) {
        if (!mayMeetAny(node, boxes)) {
            return;
        }
        if (kind(node) == RUN) {
            LongStream.Builder ring = LongStream.builder().add(corners[firstCorner(node)]);
            addCorners(node, boxes, ring);
            rings.add(ring.build().toArray());
        } else {
            addRings(node + WORDS, boxes, rings);
            addRings(secondChild(node), boxes, rings);
        }
    }

    /** Adds those after the run's first. */
    private void addCorners(int run, List<Box> boxes, LongStream.Builder ring) {
        if (!mayMeetAny(run, boxes)) {
            ring.add(corners[lastCorner(run)]);
        } else if (secondChild(run) != NONE) {
            addCorners(run + WORDS, boxes, ring);
            addCorners(secondChild(run), boxes, ring);
        } else {
            for (int corner = firstCorner(run) + 1; corner <= lastCorner(run); corner++) {
                ring.add(corners[corner]);
            }
        }
    }

    private boolean mayHold(int node, long place) {
        return mayMeet(node, Place.lon(place), Place.lat(place), Place.lon(place), Place.lat(place));
    }

    private boolean mayMeetAny(int node, List<Box> boxes) {
        for (Box box : boxes) {
            if (mayMeet(node, box)) {
                return true;
            }
        }
        return false;
    }

    private boolean mayMeet(int node, Box box) {
        return mayMeet(node, box.west(), box.south(), box.east(), box.north());
    }

    private boolean mayMeet(int node, long west, long south, long east, long north) {
        long low = nodes[node + SOUTH_WEST];
        long high = nodes[node + NORTH_EAST];
        if (((east - Place.lon(low)) | (north - Place.lat(low)) | (Place.lon(high) - west) | (Place.lat(high) - south))
                < 0) {
            return false;
        }
        long x = Place.lon(nodes[node + ACROSS]);
        long y = Place.lat(nodes[node + ACROSS]);
        return Math.max(x * west, x * east) + Math.max(y * south, y * north) >= nodes[node + LEAST]
                && Math.min(x * west, x * east) + Math.min(y * south, y * north) <= nodes[node + MOST];
    }

    private int firstCorner(int node) {
        return (int) (nodes[node + FIRST_AND_LAST_CORNER] >>> 32);
    }

    private int lastCorner(int node) {
        return (int) nodes[node + FIRST_AND_LAST_CORNER];
    }

    private int kind(int node) {
        return (int) (nodes[node + KIND_AND_SECOND_CHILD] >>> 32);
    }

    private int secondChild(int node) {
        return (int) nodes[node + KIND_AND_SECOND_CHILD];
    }
}
