package io.starling.cluster.queries;

import io.starling.cluster.env.Boxes;
import io.starling.model.geo.Box;
import io.starling.model.geo.Footprint;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The serving regions of one view, in a tree that cuts the globe along their edges. A place with none is a hole. */
final class RegionMap {
    /** A leaf has no halves. It lies within each of its mirrors, and is a hole if it has none. */
    private record Node(
            Box box, @Nullable Node low, @Nullable Node high, List<Route> mirrors) {}

    /** The first longitude or latitude of the high half. */
    private record Line(boolean byLongitude, int firstE7, int imbalance) {}

    private final Map<Box, List<Route>> mirrors = new LinkedHashMap<>();
    private final Node root;

    RegionMap(Collection<Route> serving) {
        serving.forEach(route ->
                mirrors.computeIfAbsent(route.box, box -> new ArrayList<>()).add(route));
        root = build(Box.GLOBE, new ArrayList<>(mirrors.keySet()));
    }

    /**
     * Returns regions that hold every place of the footprint exactly once, or none if it touches a hole.
     *
     * @param salt chooses among mirrors
     */
    List<Route> tile(Footprint footprint, double reachMeters, int salt) {
        List<Route> routes = new ArrayList<>(2);
        if (!collect(root, footprint, reachMeters, salt, routes)) {
            return List.of();
        }
        if (routes.isEmpty()) {
            // No object can match, but only a region can say at which snapshot.
            mirrors.values().stream().findFirst().ifPresent(any -> routes.add(any.get(0)));
        }
        return routes;
    }

    /** Whether a query with this salt belongs in this region, rather than in one of its mirrors. */
    boolean chooses(Route route, int salt) {
        List<Route> equals = mirrors.get(route.box);
        return equals != null && choose(equals, salt).region == route.region;
    }

    private static boolean collect(Node node, Footprint footprint, double reachMeters, int salt, List<Route> routes) {
        if (!footprint.touches(node.box, reachMeters)) {
            return true;
        }
        if (node.low != null && node.high != null) {
            return collect(node.low, footprint, reachMeters, salt, routes)
                    && collect(node.high, footprint, reachMeters, salt, routes);
        }
        if (node.mirrors.isEmpty()) {
            return false;
        }
        Route route = choose(node.mirrors, salt);
        // Only a region that a line has cut can be reached twice.
        if (route.box.equals(node.box) || !routes.contains(route)) {
            routes.add(route);
        }
        return true;
    }

    /** Rendezvous hashing: a new mirror takes its share from the others, and nothing else moves. */
    private static Route choose(List<Route> mirrors, int salt) {
        Route best = mirrors.get(0);
        for (int i = 1; i < mirrors.size(); i++) {
            if (score(mirrors.get(i), salt) > score(best, salt)) {
                best = mirrors.get(i);
            }
        }
        return best;
    }

    private static long score(Route route, int salt) {
        return HashCommon.murmurHash3(route.region << 32 ^ salt);
    }

    private Node build(Box box, List<Box> inside) {
        Line line = cleanLine(inside, true, Box::west, Box::east);
        Line other = cleanLine(inside, false, Box::south, Box::north);
        if (line == null || (other != null && other.imbalance < line.imbalance)) {
            line = other;
        }
        if (line == null) {
            line = anyEdge(box, inside);
        }
        if (line == null) {
            // Different boxes that both hold this one would count its objects twice.
            return new Node(
                    box, null, null, inside.size() == 1 ? mirrors.getOrDefault(inside.get(0), List.of()) : List.of());
        }
        Box low = Boxes.below(box, line.byLongitude, line.firstE7);
        Box high = Boxes.from(box, line.byLongitude, line.firstE7);
        return new Node(box, build(low, overlapping(low, inside)), build(high, overlapping(high, inside)), List.of());
    }

    private static List<Box> overlapping(Box box, List<Box> boxes) {
        List<Box> found = new ArrayList<>(boxes);
        found.removeIf(other -> !other.overlaps(box));
        return found;
    }

    /** The line that divides the boxes most evenly and cuts none. */
    private static @Nullable Line cleanLine(
            List<Box> boxes, boolean byLongitude, ToIntFunction<Box> first, ToIntFunction<Box> last) {
        boxes.sort(Comparator.comparingInt(first));
        Line best = null;
        int reached = Integer.MIN_VALUE;
        for (int i = 0; i < boxes.size(); i++) {
            int start = first.applyAsInt(boxes.get(i));
            int imbalance = Math.abs(2 * i - boxes.size());
            if (i > 0 && start > reached && (best == null || imbalance < best.imbalance)) {
                best = new Line(byLongitude, start, imbalance);
            }
            reached = Math.max(reached, last.applyAsInt(boxes.get(i)));
        }
        return best;
    }

    private static @Nullable Line anyEdge(Box box, List<Box> inside) {
        for (Box other : inside) {
            if (other.west() > box.west() || other.east() < box.east()) {
                return new Line(true, other.west() > box.west() ? other.west() : other.east() + 1, 0);
            }
            if (other.south() > box.south() || other.north() < box.north()) {
                return new Line(false, other.south() > box.south() ? other.south() : other.north() + 1, 0);
            }
        }
        return null;
    }
}
