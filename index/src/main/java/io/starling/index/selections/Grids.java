package io.starling.index.selections;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Grid;
import io.starling.index.cells.GridFrame;
import io.starling.index.cells.Reshaper;
import io.starling.index.labels.Condition;
import io.starling.index.labels.LabelFetcher;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.Room;
import io.starling.index.store.SearchBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Makes the grids of selections, fills them, and drops those that no query has used for a while. */
public final class Grids {
    /** One-shot queries come and go, and filling a large grid takes milliseconds. */
    public static final long LINGER_MICROS = 3_000_000;

    /** A large grid is filled in steps of this many slots. */
    static final int SLOTS_PER_STEP = 1 << 16;

    private static final int NANOS_PER_SLOT = 8;
    private static final int NANOS_PER_SLOT_WITH_RANGES = 40;
    private static final int NANOS_PER_OBJECT = 50;
    private static final int NANOS_PER_GRID = 1_000;

    /** Past this, forgetting every route is quicker than finding the objects. */
    private static final int MANY_OBJECTS = 1 << 12;

    /** What an empty one takes, with its selection and its cells. */
    private static final int GRID_BYTES = 600;

    /** About half a millisecond's work. */
    private static final int SELECTIONS_PER_REVIEW = 256;

    private static final int BATCH = 256;
    private static final int NO_TAG = -1;

    final GridShare share;

    private final RegionObjects fleet;
    private final LabelFetcher labelFetcher;
    private final Cells cells;
    private final Reshaper reshaper;
    private final SelectionTree tree;
    private final GridRoutes routes;
    private final Room room;
    private final GridFrame present;
    private final GridFrame ahead;
    private int count;

    private int nextToReview;
    private boolean routesAreWrong;

    public Grids(
            RegionObjects fleet, Cells cells, Reshaper reshaper, SelectionTree tree, GridRoutes routes, Room room) {
        this.room = room;
        this.fleet = fleet;
        labelFetcher = new LabelFetcher(fleet.labels);
        this.cells = cells;
        this.reshaper = reshaper;
        this.tree = tree;
        this.routes = routes;
        share = new GridShare(fleet, tree, room);
        present = GridFrame.of(fleet.box);
        ahead = GridFrame.ahead(fleet.box);
    }

    public int count() {
        return count;
    }

    public boolean isEmpty() {
        return count == 0;
    }

    /** Fills the grid, or as much of it as the budget allows and at least a step. Returns whether it is filled. */
    public boolean fill(Grid grid, SearchBudget budget) {
        if (grid.filled) {
            return true;
        }
        int tag = rarestListedTag(tree.of(grid));
        if (tag != NO_TAG && !routes.filling().contains(grid)) {
            fillFromList(grid, tag, budget);
            return true;
        }
        do {
            if (routes.filling().isEmpty()) {
                routes.setFilling(fillableWith(grid), 0);
            }
            fillStep(routes.filling(), routes.filledSlots(), budget);
        } while (!grid.filled && !budget.isSpent());
        return grid.filled;
    }

    /** Whether a {@link #review} has yet to be finished. */
    public boolean isReviewing() {
        return nextToReview > 0;
    }

    /** Drops the next selections' idle grids, and fits the tiles of their others. The cells must agree with the table. */
    public void review(long snapshot) {
        int from = nextToReview;
        int to = Math.min(tree.limit(), from + SELECTIONS_PER_REVIEW);
        nextToReview = to == tree.limit() ? 0 : to;
        for (int number = from; number < to; number++) {
            Selection selection = tree.find(number);
            for (int i = selection == null ? 0 : selection.grids.size(); selection != null && --i >= 0; ) {
                Grid grid = selection.grids.get(i);
                grid.wantedAt = grid.users > 0 ? snapshot : grid.wantedAt;
                if (snapshot - grid.wantedAt >= LINGER_MICROS) {
                    drop(selection.grids.remove(i), selection);
                } else {
                    reshaper.retile(grid);
                }
            }
            while (selection != null
                    && selection.parent != null
                    && selection.isBare()
                    && snapshot - selection.wantedAt >= LINGER_MICROS) {
                tree.remove(selection);
                selection = selection.parent;
            }
        }
        mendRoutes();
    }

    /**
     * Comes before the changes are matched, and drops the largest grids if all together would outgrow their {@link GridShare}.
     *
     * @param evict must take all queries out of those grids
     */
    public void keepToShare(boolean due, Consumer<Set<Grid>> evict) {
        List<Selection> surplus = share.weigh(due);
        if (surplus.isEmpty()) {
            return;
        }
        evict.accept(surplus.stream().flatMap(each -> each.grids.stream()).collect(Collectors.toSet()));
        routesAreWrong = true;
        for (Selection selection : surplus) {
            selection.grids.forEach(grid -> drop(grid, selection));
            selection.grids.clear();
        }
        mendRoutes();
    }

    /** Whether there is room for this many that a query could do without. */
    boolean hasRoomFor(int more) {
        return more == 0 || (long) GRID_BYTES * more <= room.spareBytes(true);
    }

    Grid add(Selection selection, int speedClass, double seconds, long snapshot) {
        Grid grid = cells.addGrid(
                present, speedClass == Grid.ALL_SPEEDS ? present : ahead, speedClass, seconds, selection.number);
        grid.wantedAt = snapshot;
        selection.grids.add(grid);
        if (selection.hasRanges()) {
            routes.setRanged(grid, selection);
        }
        count++;
        room.charge(GRID_BYTES);
        share.onAdded(selection, grid);
        return grid;
    }

    private void mendRoutes() {
        if (routesAreWrong) {
            routesAreWrong = false;
            routes.forgetAll();
        }
    }

    /** One pass over the table fills the grids of all speed classes. */
    private List<Grid> fillableWith(Grid grid) {
        return tree.of(grid).grids.stream()
                .filter(each -> !each.filled && each.looksAhead() == grid.looksAhead())
                .toList();
    }

    private int rarestListedTag(Selection selection) {
        int rarest = NO_TAG;
        for (int condition : selection.conditions) {
            int tag = Condition.tag(condition);
            if (Condition.isHaving(condition)
                    && fleet.tagLists.isListed(tag)
                    && (rarest == NO_TAG || fleet.tagLists.count(tag) < fleet.tagLists.count(rarest))) {
                rarest = tag;
            }
        }
        return rarest;
    }

    private void fillFromList(Grid grid, int tag, SearchBudget budget) {
        IntArrayList slots = new IntArrayList(0);
        fleet.tagLists.collect(tag, slots);
        budget.spend(NANOS_PER_GRID + (long) NANOS_PER_OBJECT * slots.size());
        Selection selection = tree.of(grid);
        slots.removeIf(slot -> !selection.accepts(fleet.table.labels(slot), fleet.labels));
        forgetRoutes(selection, slots);
        insert(grid, slots, budget);
        grid.filled = true;
    }

    private void fillStep(List<Grid> filling, int from, SearchBudget budget) {
        Selection selection = tree.of(filling.get(0));
        int to = Math.min(fleet.table.slots(), from + SLOTS_PER_STEP);
        IntArrayList slots = new IntArrayList(to - from);
        for (int slot = from; slot < to; slot++) {
            if (slot % BATCH == 0 && selection.conditions.length > 0 && fleet.labels.areMany()) {
                fetchTags(slot, Math.min(to, slot + BATCH));
            }
            if (fleet.table.isPresent(slot) && selection.accepts(fleet.table.labels(slot), fleet.labels)) {
                slots.add(slot);
            }
        }
        budget.spend(NANOS_PER_GRID
                + (long) (selection.hasRanges() ? NANOS_PER_SLOT_WITH_RANGES : NANOS_PER_SLOT) * (to - from));
        forgetRoutes(selection, slots);
        boolean done = to == fleet.table.slots();
        for (Grid grid : filling) {
            insert(grid, slots, budget);
            grid.filled = done;
        }
        routes.setFilling(done ? List.of() : filling, to);
    }

    private void fetchTags(int from, int to) {
        for (int slot = from; slot < to; slot++) {
            labelFetcher.add(fleet.table.labels(slot));
        }
        labelFetcher.fetch();
    }

    private void insert(Grid grid, IntArrayList selected, SearchBudget budget) {
        IntArrayList slots = grid.looksAhead() ? selected.clone() : selected;
        if (grid.looksAhead()) {
            slots.removeIf(slot -> !grid.takes(fleet.table.motion(slot)));
        }
        routes.onGridChanged();
        reshaper.insert(grid, slots);
        budget.spend((long) NANOS_PER_OBJECT * slots.size());
    }

    private void drop(Grid grid, Selection selection) {
        if (selection.hasRanges()) {
            routes.setRanged(grid, null);
            routesAreWrong = true;
        }
        count--;
        room.charge(-GRID_BYTES);
        routes.onGridChanged();
        if (routes.filling().contains(grid)) {
            routes.setFilling(
                    routes.filling().stream().filter(each -> each != grid).toList(), routes.filledSlots());
        }
        // Changes are not routed while there is no grid, so no route could be kept right.
        routesAreWrong = routesAreWrong || count == 0 || !grid.filled || !forgetRoutesTo(grid);
        cells.removeGrid(grid);
    }

    /** Returns false if the objects are too many to find. Those of all speed classes have a route to a grid of one. */
    private boolean forgetRoutesTo(Grid grid) {
        IntArrayList slots = new IntArrayList(0);
        int tag = rarestListedTag(tree.of(grid));
        if (!grid.looksAhead() && grid.objects <= MANY_OBJECTS) {
            cells.collect(grid.root, slots);
        } else if (tag != NO_TAG && fleet.tagLists.count(tag) <= MANY_OBJECTS) {
            fleet.tagLists.collect(tag, slots);
        } else {
            return false;
        }
        forgetRoutes(slots);
        return true;
    }

    /** Sets have a route to the grid of a range even if none of their objects is in it. */
    private void forgetRoutes(Selection selection, IntArrayList slots) {
        if (selection.hasRanges()) {
            routes.forgetAll();
        } else {
            forgetRoutes(slots);
        }
    }

    private void forgetRoutes(IntArrayList slots) {
        for (int i = 0; i < slots.size(); i++) {
            routes.forget(fleet.table.labels(slots.getInt(i)));
        }
    }
}
