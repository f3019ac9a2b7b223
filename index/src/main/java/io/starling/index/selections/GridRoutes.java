package io.starling.index.selections;

import io.starling.index.cells.Grid;
import io.starling.index.labels.Condition;
import io.starling.index.labels.LabelTable;
import io.starling.index.objects.ChangeLog;
import io.starling.index.store.Packed;
import io.starling.index.store.Prefetch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers for each label set which grids have its objects. So a report costs the grids that its object is in, however
 * many tags, filters and grids the region has. A route is a grid's root and its speed class.
 */
public final class GridRoutes {
    private static final int[] UNKNOWN = {0};

    private static final int CLASS_BITS = 3;
    private static final int MOST_SHARED = 1 << 12;

    private final SelectionTree tree;
    private final LabelTable sets;
    private final IntArrayList found = new IntArrayList();

    /** Recent routes, so that sets with the same ones share an array that is likely to be in the cache. */
    private final Map<IntArrayList, int[]> shared = new HashMap<>();

    /** By set plus 1, so that an absent object has a place. */
    private int[][] bySet = {};

    /** By set plus 1: its generation and the version of the grids when its routes were last known to be right. */
    private long[] stamps = {};

    private int version;

    // The grids that are being filled have only the objects in the slots so far.
    private List<Grid> filling = List.of();
    private int filledSlots = Integer.MAX_VALUE;

    public GridRoutes(SelectionTree tree, LabelTable sets) {
        this.tree = tree;
        this.sets = sets;
    }

    /** Returns {@link Grid#ALL_SPEEDS} for a grid of the present. */
    public static int speedClass(int route) {
        return (route & ((1 << CLASS_BITS) - 1)) + Grid.ALL_SPEEDS;
    }

    public static int root(int route) {
        return route >>> CLASS_BITS;
    }

    /** This comes before any of these changes is routed. */
    public void fetch(ChangeLog log, int from, int to) {
        int known = bySet.length;
        if (known <= sets.limit()) {
            bySet = Arrays.copyOf(bySet, 2 + sets.limit() + sets.limit() / 2);
            Arrays.fill(bySet, known, bySet.length, UNKNOWN);
            stamps = Arrays.copyOf(stamps, bySet.length);
        }
        long sum = 0;
        for (int change = from; change < to; change++) {
            sum += bySet[log.labels(change) + 1].length;
        }
        Prefetch.keep(sum);
    }

    public int[] of(int set, int slot) {
        int[] routes = bySet[set + 1];
        if (routes == UNKNOWN) {
            routes = find(set);
        }
        return slot < filledSlots ? routes : withoutUnfilled(routes);
    }

    /** An object has taken the set. Its routes may be those of an earlier set, or have missed grids while none had it. */
    public void confirm(int set) {
        if (set == LabelTable.ABSENT) {
            return;
        }
        long stamp = Packed.of(sets.generation(set), version);
        if (stamps[set + 1] != stamp) {
            stamps[set + 1] = stamp;
            forget(set);
        }
    }

    /** A grid has been filled, in part or whole, or dropped. The sets of its objects are forgotten one by one. */
    void onGridChanged() {
        version++;
    }

    void forget(int set) {
        if (set + 1 < bySet.length && bySet[set + 1] != UNKNOWN) {
            bySet[set + 1] = UNKNOWN;
        }
    }

    void forgetAll() {
        Arrays.fill(bySet, UNKNOWN);
    }

    List<Grid> filling() {
        return filling;
    }

    int filledSlots() {
        return filledSlots;
    }

    void setFilling(List<Grid> grids, int slots) {
        filling = grids;
        filledSlots = grids.isEmpty() ? Integer.MAX_VALUE : slots;
    }

    private int[] withoutUnfilled(int[] routes) {
        found.clear();
        for (int route : routes) {
            if (filling.stream().noneMatch(grid -> grid.root == root(route))) {
                found.add(route);
            }
        }
        return found.size() == routes.length ? routes : found.toIntArray();
    }

    private int[] find(int set) {
        found.clear();
        addRoutes(tree.everything, set);
        int[] routes = shared.get(found);
        if (routes == null) {
            if (shared.size() == MOST_SHARED) {
                shared.clear();
            }
            routes = found.toIntArray();
            shared.put(IntArrayList.wrap(routes), routes);
        }
        bySet[set + 1] = routes;
        return routes;
    }

    private void addRoutes(Selection selection, int set) {
        for (int i = 0; i < selection.grids.size(); i++) {
            Grid grid = selection.grids.get(i);
            int route = grid.root << CLASS_BITS | (grid.speedClass - Grid.ALL_SPEEDS);
            // A tag that is a mark too leads here twice.
            if ((grid.filled || filling.contains(grid)) && !found.contains(route)) {
                found.add(route);
            }
        }
        int[] tags = sets.tags(set);
        for (int i = 0; selection.childrenHaving > 0 && i < tags.length; i++) {
            Selection child = tree.child(selection, Condition.having(tags[i]));
            if (child != null) {
                addRoutes(child, set);
            }
        }
        for (int i = 0; i < selection.childrenLacking.size(); i++) {
            Selection child = selection.childrenLacking.get(i);
            if (Condition.holds(child.lastCondition(), set, sets)) {
                addRoutes(child, set);
            }
        }
    }
}
