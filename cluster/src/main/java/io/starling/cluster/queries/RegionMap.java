package io.starling.cluster.queries;

import io.starling.cluster.env.BoxTree;
import io.starling.model.geo.Box;
import io.starling.model.geo.Footprint;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The serving regions of one view, in a tree that cuts the globe along their edges. A place with none is a hole. */
final class RegionMap {
    private final Map<Box, List<Route>> mirrors = new LinkedHashMap<>();
    private final BoxTree<List<Route>> tree;

    RegionMap(Collection<Route> serving) {
        serving.forEach(route ->
                mirrors.computeIfAbsent(route.box, box -> new ArrayList<>()).add(route));
        tree = new BoxTree<>(List.copyOf(mirrors.values()), equals -> equals.get(0).box);
    }

    /**
     * Returns regions that hold every place of the footprint exactly once, or none if it touches a hole.
     *
     * @param salt chooses among mirrors
     */
    List<Route> tile(Footprint footprint, double reachMeters, int salt) {
        List<Route> routes = new ArrayList<>(2);
        if (!tree.allMatch(cell -> footprint.touches(cell, reachMeters), leaf -> collect(leaf, salt, routes))) {
            return List.of();
        }
        if (routes.isEmpty()) {
            // No object can match, but only a region can say at which snapshot.
            mirrors.values().stream().findFirst().ifPresent(any -> routes.add(choose(any, salt)));
        }
        return routes;
    }

    /** Whether a query with this salt belongs in this region, rather than in one of its mirrors. */
    boolean chooses(Route route, int salt) {
        List<Route> equals = mirrors.get(route.box);
        return equals != null && choose(equals, salt).region == route.region;
    }

    /** Adds the region that holds a leaf. Returns false for a hole. */
    private static boolean collect(BoxTree.Leaf<List<Route>> leaf, int salt, List<Route> routes) {
        // Different boxes that both hold this cell would count its objects twice.
        if (leaf.items().size() != 1) {
            return false;
        }
        Route route = choose(leaf.items().get(0), salt);
        // Only a region that a line has cut can be reached twice.
        if (route.box.equals(leaf.cell()) || !routes.contains(route)) {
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

    /** A standing-by copy scores below any other, so it is chosen only if all stand by. */
    private static double score(Route route, int salt) {
        double draw = ((HashCommon.murmurHash3(route.region << 32 ^ salt) >>> 11) + 0.5) * 0x1p-53;
        return route.share == 0 ? -draw : route.share / -Math.log(draw);
    }
}
