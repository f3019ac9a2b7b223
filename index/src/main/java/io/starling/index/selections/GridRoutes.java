package io.starling.index.selections;

import io.starling.index.cells.Grid;
import io.starling.index.labels.Condition;
import io.starling.index.labels.LabelTable;
import io.starling.index.objects.ChangeLog;
import io.starling.index.store.Packed;
import io.starling.index.store.Prefetch;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers for each label set which grids have its objects. So a report costs the grids that its object is in, however
 * many tags, filters and grids the region has. A route is a grid's root and its speed class. Each list of routes is
 * kept once, and is known by where it starts in one array.
 *
 * <p>A set's list has the grids of all ranges that its objects could be in. Those that one is in follow from that list and its
 * {@link Bands}, and are remembered too.
 */
public final class GridRoutes {
    /** Follows the last route of a list. */
    public static final int END = 0;

    private static final int UNKNOWN = 0;

    private static final int CLASS_BITS = 3;
    private static final int SPARE_LISTS = 1 << 12;

    private final SelectionTree tree;
    private final LabelTable sets;
    private final IntArrayList found = new IntArrayList();

    private final IntArrayList lists = IntArrayList.of(END);
    private final Object2IntMap<IntArrayList> starts = new Object2IntOpenHashMap<>();

    /** By set plus 1, so that an absent object has a place. */
    private int[] bySet = {};

    /** By set plus 1: its generation and the version of the grids when its routes were last known to be right. */
    private long[] stamps = {};

    private int version;

    /** The selections of the grids with ranges, by root. */
    private final Int2ObjectOpenHashMap<Selection> ranged = new Int2ObjectOpenHashMap<>(0);

    /** Null unless there are such grids. */
    private @Nullable Bands bands;

    /** By a set's list and the key of some bands. */
    private final Long2IntOpenHashMap byBands = new Long2IntOpenHashMap(0);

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
        if (starts.size() > SPARE_LISTS + 2 * sets.size() || byBands.size() > 16 * SPARE_LISTS) {
            forgetAll();
        }
        if (bySet.length <= sets.limit()) {
            bySet = Arrays.copyOf(bySet, 2 + sets.limit() + sets.limit() / 2);
            stamps = Arrays.copyOf(stamps, bySet.length);
        }
        long sum = 0;
        for (int change = sets.records.size() == 0 ? to : from; change < to; change++) {
            sum += sets.records.touch(log.labels(change)) + sets.records.touch(log.oldLabels(change));
        }
        for (int change = from; change < to; change++) {
            sum += bySet[sets.setOf(log.labels(change)) + 1] | bySet[sets.setOf(log.oldLabels(change)) + 1];
        }
        Prefetch.keep(sum);
    }

    /** Returns the route at a place in a list, or {@link #END}. */
    public int at(int place) {
        return lists.elements()[place];
    }

    /** Returns where the object's list starts. That is valid until the next {@link #fetch}. */
    public int of(int labels, int slot) {
        int set = sets.setOf(labels);
        int routes = bySet[set + 1];
        if (routes == UNKNOWN) {
            routes = find(set);
        }
        if (bands != null) {
            routes = withinRanges(routes, labels, bands.keyOf(labels));
        }
        return slot < filledSlots ? routes : withoutUnfilled(routes);
    }

    /** For labels with the same set as those last given to {@link #of}: true if they plainly have the same list. */
    public boolean areLikeLast(int labels) {
        return bands == null || bands.isLikeLast(labels);
    }

    /** An object has taken these labels. The routes of their set may be those of an earlier set, or have missed grids while none had it. */
    public void confirm(int labels) {
        int set = sets.setOf(labels);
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

    /** Takes the selection of a new grid with ranges, or null if the grid is being dropped. */
    void setRanged(Grid grid, @Nullable Selection selection) {
        if (selection == null) {
            ranged.remove(grid.root);
        } else {
            ranged.put(grid.root, selection);
        }
        bands = ranged.isEmpty() ? null : new Bands(ranged.values(), sets);
        byBands.clear();
    }

    void forget(int labels) {
        int set = sets.setOf(labels);
        if (set + 1 < bySet.length && bySet[set + 1] != UNKNOWN) {
            bySet[set + 1] = UNKNOWN;
        }
    }

    void forgetAll() {
        Arrays.fill(bySet, UNKNOWN);
        starts.clear();
        byBands.clear();
        lists.size(1);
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

    private int withinRanges(int routes, int labels, int key) {
        int known = byBands.get(Packed.of(routes, key));
        if (known != UNKNOWN) {
            return known;
        }
        found.clear();
        for (int place = routes; at(place) != END; place++) {
            Selection selection = ranged.get(root(at(place)));
            if (selection == null || selection.accepts(labels, sets)) {
                found.add(at(place));
            }
        }
        int start = keepFound();
        if (key != Bands.NO_KEY) {
            byBands.put(Packed.of(routes, key), start);
        }
        return start;
    }

    private int withoutUnfilled(int routes) {
        found.clear();
        for (int place = routes; at(place) != END; place++) {
            if (!isFilling(root(at(place)))) {
                found.add(at(place));
            }
        }
        return keepFound();
    }

    private boolean isFilling(int root) {
        for (int i = 0; i < filling.size(); i++) {
            if (filling.get(i).root == root) {
                return true;
            }
        }
        return false;
    }

    private int find(int set) {
        found.clear();
        Selection root = sets.hasSpaceTag(set)
                ? tree.child(tree.everything, Condition.having(sets.tag(set, 0)))
                : tree.everything;
        if (root != null) {
            addRoutes(root, set);
        }
        bySet[set + 1] = keepFound();
        return bySet[set + 1];
    }

    private int keepFound() {
        int start = starts.getInt(found);
        if (start == UNKNOWN) {
            start = lists.size();
            lists.addAll(found);
            lists.add(END);
            starts.put(found.clone(), start);
        }
        return start;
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
        for (int i = 0; selection.childrenHaving > 0 && i < sets.tagCount(set); i++) {
            Selection child = tree.child(selection, Condition.having(sets.tag(set, i)));
            if (child != null) {
                addRoutes(child, set);
            }
        }
        for (int i = 0; i < selection.testedChildren.size(); i++) {
            Selection child = selection.testedChildren.get(i);
            if (Condition.isRange(child.lastCondition()) || Condition.holds(child.lastCondition(), set, sets)) {
                addRoutes(child, set);
            }
        }
    }
}
