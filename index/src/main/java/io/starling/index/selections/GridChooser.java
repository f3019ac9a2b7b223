package io.starling.index.selections;

import io.starling.index.cells.Grid;
import io.starling.index.labels.Condition;
import io.starling.index.labels.LabelFilter;
import io.starling.index.objects.RegionObjects;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the grids in which a query searches and is listed: those of the narrowest selections that together hold every
 * match. It makes a selection at once for a tag that is plainly rare, or that spares it a grid of all objects. All others come from {@link WasteAccounts}.
 */
public final class GridChooser {
    private static final int NONE = -1;
    private static final int UNAVAILABLE = Integer.MAX_VALUE;

    private final RegionObjects fleet;
    private final SelectionTree tree;
    private final Grids grids;
    private final List<Selection> chosen = new ArrayList<>();
    private final List<Grid> planned = new ArrayList<>();
    private boolean exact;
    private boolean looksAhead;
    private long snapshot;

    public GridChooser(RegionObjects fleet, SelectionTree tree, Grids grids) {
        this.fleet = fleet;
        this.tree = tree;
        this.grids = grids;
    }

    /** The grids may still have to be filled. It returns the query's present plan if that is still the best. */
    public Grid[] plan(LabelFilter filter, double aheadSeconds, Grid[] present, long atSnapshot) {
        snapshot = atSnapshot;
        looksAhead = aheadSeconds > 0;
        exact = true;
        chosen.clear();
        descend(tree.rootOf(filter, snapshot), filter, filter.alternatives.length == 0);
        planned.clear();
        for (int i = 0; i < chosen.size(); i++) {
            if (aheadSeconds == 0) {
                planned.add(gridOf(chosen.get(i), Grid.ALL_SPEEDS, 0));
            }
            for (int speedClass = 0; aheadSeconds > 0 && speedClass < Grid.SPEED_CLASSES; speedClass++) {
                planned.add(gridOf(chosen.get(i), speedClass, aheadSeconds));
            }
        }
        boolean same = planned.size() == present.length;
        for (int i = 0; same && i < present.length; i++) {
            same = planned.get(i) == present[i];
        }
        return same ? present : planned.size() == 1 ? planned.get(0).alone : planned.toArray(Grid[]::new);
    }

    /** Whether every object in the last plan's grids matches the filter. */
    public boolean wasExact() {
        return exact;
    }

    /** Takes the smallest child that the filter implies, or the children of all its alternatives if those are smaller. */
    private void descend(Selection selection, LabelFilter filter, boolean hasAlternative) {
        int best = NONE;
        int bestObjects = UNAVAILABLE;
        boolean hasAll = true;
        for (int condition : filter.required) {
            if (!selection.requires(condition)) {
                hasAll = false;
                Selection around = Condition.isRange(condition) ? tree.childAround(selection, condition) : null;
                int implied = around == null ? condition : around.lastCondition();
                int objects = objectsIfAvailable(selection, implied);
                if (objects < bestObjects) {
                    best = implied;
                    bestObjects = objects;
                }
            }
        }
        if (!hasAlternative && objectsOfAlternatives(selection, filter) < bestObjects) {
            for (int condition : filter.alternatives) {
                descend(child(selection, condition), filter, true);
            }
        } else if (best != NONE) {
            descend(child(selection, best), filter, hasAlternative || isAlternative(best, filter));
        } else {
            chosen.add(selection);
            exact &= hasAll && hasAlternative;
        }
    }

    private long objectsOfAlternatives(Selection selection, LabelFilter filter) {
        long objects = 0;
        boolean allExist = true;
        int withoutGrids = 0;
        long entries = 0;
        for (int condition : filter.alternatives) {
            int own = objectsIfAvailable(selection, condition);
            objects += own;
            Selection child = tree.child(selection, condition);
            allExist &= child != null;
            if (child == null || !child.hasGrid(looksAhead)) {
                withoutGrids++;
                entries += own;
            }
        }
        boolean fits = grids.hasRoomFor(withoutGrids * (looksAhead ? Grid.SPEED_CLASSES : 1))
                && grids.share.hasRoomFor(entries);
        return fits && (allExist || 4 * objects <= tree.objects(selection)) ? objects : UNAVAILABLE;
    }

    private int objectsIfAvailable(Selection selection, int condition) {
        Selection child = tree.child(selection, condition);
        if (child != null) {
            int objects = tree.objects(child);
            return child.hasGrid(looksAhead) || grids.share.hasRoomFor(objects) ? objects : UNAVAILABLE;
        } else if (Condition.isRange(condition)) {
            return UNAVAILABLE;
        }
        // One search for so rare a tag would read more objects than have it.
        long having = fleet.tagLists.count(Condition.tag(condition));
        boolean rare = (having + 4) * (having + 4) <= 4L * tree.objects(selection);
        boolean sparesWidest = selection.parent == null
                && !selection.hasGrid(looksAhead)
                && having < fleet.size()
                && grids.share.staysUsualWith(having);
        return Condition.isHaving(condition) && ((rare && grids.share.hasRoomFor(having)) || sparesWidest)
                ? (int) having
                : UNAVAILABLE;
    }

    private Selection child(Selection selection, int condition) {
        Selection child = tree.child(selection, condition);
        return child != null ? child : tree.add(selection, condition, snapshot);
    }

    private static boolean isAlternative(int condition, LabelFilter filter) {
        for (int alternative : filter.alternatives) {
            if (alternative == condition) {
                return true;
            }
        }
        return false;
    }

    /** Returns the speed class's grid whose time is nearest. */
    private Grid gridOf(Selection selection, int speedClass, double seconds) {
        Grid nearest = null;
        for (int i = 0; i < selection.grids.size(); i++) {
            Grid grid = selection.grids.get(i);
            if (grid.speedClass == speedClass
                    && (nearest == null || Math.abs(grid.seconds - seconds) < Math.abs(nearest.seconds - seconds))) {
                nearest = grid;
            }
        }
        if (nearest == null) {
            return grids.add(selection, speedClass, seconds, snapshot);
        }
        nearest.wantedAt = snapshot;
        return nearest;
    }
}
