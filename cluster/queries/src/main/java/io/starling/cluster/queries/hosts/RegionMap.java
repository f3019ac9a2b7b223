package io.starling.cluster.queries.hosts;

import io.starling.cluster.bounds.BoxTree;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The serving regions of one view, in a tree that cuts the globe along their edges. A place with none is a hole. */
public final class RegionMap {
    private final Map<Box, Twins> byBox = new LinkedHashMap<>();
    private final BoxTree<Twins> tree;
    private final boolean whole;
    private final List<Twins> globe;

    RegionMap(Collection<Route> serving) {
        for (Route route : serving) {
            byBox.computeIfAbsent(route.box, box -> new Twins(box, new ArrayList<>(2)))
                    .routes()
                    .add(route);
        }
        tree = new BoxTree<>(List.copyOf(byBox.values()), Twins::box);
        whole = tree.allMatch(cell -> true, leaf -> leaf.items().size() == 1);
        globe = List.copyOf(tile(cell -> true));
    }

    /** Like {@link #tile}, for every place. */
    public List<Twins> tileGlobe() {
        return globe;
    }

    /** Returns boxes that hold every place of the footprint exactly once, or none if it touches a hole. */
    public List<Twins> tile(Predicate<Box> footprint) {
        List<Twins> boxes = new ArrayList<>(2);
        if (!tree.allMatch(footprint, leaf -> collect(leaf, boxes))) {
            return List.of();
        }
        if (boxes.isEmpty()) {
            // No object can match, but only a region can say at which snapshot.
            byBox.values().stream().findFirst().ifPresent(boxes::add);
        }
        return boxes;
    }

    /** The box that holds a place, unless it lies in a hole. */
    public @Nullable Twins at(int lonE7, int latE7) {
        List<Twins> boxes = tree.at(lonE7, latE7).items();
        return boxes.size() == 1 ? boxes.get(0) : null;
    }

    /** Whether so many of its boxes cover the globe. */
    public boolean isCoveredBy(int boxes) {
        return whole && boxes == byBox.size();
    }

    /** The serving regions with just these bounds, if there are any. */
    public @Nullable Twins twinsOf(Box box) {
        return byBox.get(box);
    }

    /** The regions that could take a box's queries: its twins, or those of the boxes that were drawn in its place. */
    List<Route> standIns(Box box) {
        Twins twins = byBox.get(box);
        return twins != null
                ? twins.routes()
                : tile(box::overlaps).stream()
                        .flatMap(heir -> heir.routes().stream())
                        .toList();
    }

    public Collection<Twins> all() {
        return byBox.values();
    }

    /** Adds the box that holds a leaf. Returns false for a hole. */
    private static boolean collect(BoxTree.Leaf<Twins> leaf, List<Twins> boxes) {
        // Different boxes that both hold this cell would count its objects twice.
        if (leaf.items().size() != 1) {
            return false;
        }
        Twins twins = leaf.items().get(0);
        // Only a box that a line has cut can be reached twice.
        if (twins.box().equals(leaf.cell()) || !boxes.contains(twins)) {
            boxes.add(twins);
        }
        return true;
    }
}
