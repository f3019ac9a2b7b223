package io.starling.index.selections;

import io.starling.index.cells.Grid;
import io.starling.index.labels.Condition;
import io.starling.index.labels.LabelFilter;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.Numbers;
import io.starling.index.store.Packed;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A region's selections. The root has every object of {@code default}, and each step down adds one condition. */
public final class SelectionTree {
    final Selection everything;

    private final RegionObjects fleet;
    private final Numbers numbers = new Numbers();
    private final Long2ObjectOpenHashMap<Selection> children = new Long2ObjectOpenHashMap<>(0);
    private @Nullable Selection[] byNumber;
    private long additions;
    private int ranges;

    public SelectionTree(RegionObjects fleet) {
        this.fleet = fleet;
        everything = new Selection(numbers.take());
        byNumber = new Selection[] {everything};
    }

    /** Counts them, with the root. */
    public int size() {
        return numbers.inUse();
    }

    /** How many it has ever made. */
    public long additions() {
        return additions;
    }

    /** Every selection's number is below this. */
    int limit() {
        return numbers.limit();
    }

    @Nullable
    Selection find(int number) {
        return byNumber[number];
    }

    Selection of(Grid grid) {
        return Objects.requireNonNull(byNumber[grid.selection]);
    }

    @Nullable
    Selection child(Selection parent, int condition) {
        return children.get(Packed.of(parent.number, condition));
    }

    /** All objects of the filter's space. */
    Selection rootOf(LabelFilter filter, long snapshot) {
        Selection root = filter.hasSpaceTag ? child(everything, filter.required[0]) : everything;
        return root != null ? root : add(everything, filter.required[0], true, snapshot);
    }

    /** Whether only ranges can keep an object of these grids from matching the filter. */
    public boolean settleTags(Grid[] plan, LabelFilter filter) {
        for (Grid grid : plan) {
            boolean settled = filter.alternatives.length == 0;
            for (int condition : filter.alternatives) {
                settled |= of(grid).requires(condition);
            }
            for (int condition : filter.required) {
                settled &= Condition.isRange(condition) || of(grid).requires(condition);
            }
            if (!settled) {
                return false;
            }
        }
        return true;
    }

    /** Counts the selections whose last condition is a range. */
    int ranges() {
        return ranges;
    }

    /** The smallest child whose range encloses this one. */
    @Nullable
    Selection childAround(Selection parent, int range) {
        Selection smallest = null;
        for (int i = 0; i < parent.testedChildren.size(); i++) {
            Selection child = parent.testedChildren.get(i);
            if (fleet.labels.ranges.encloses(child.lastCondition(), range)
                    && (smallest == null || child.share < smallest.share)) {
                smallest = child;
            }
        }
        return smallest;
    }

    Selection add(Selection parent, int condition, long snapshot) {
        return add(parent, condition, parent.hasSpaceTag, snapshot);
    }

    private Selection add(Selection parent, int condition, boolean hasSpaceTag, long snapshot) {
        Selection child = new Selection(numbers.take(), parent, condition, hasSpaceTag);
        child.wantedAt = snapshot;
        additions++;
        if (child.number == byNumber.length) {
            byNumber = Arrays.copyOf(byNumber, 2 * child.number);
        }
        byNumber[child.number] = child;
        children.put(Packed.of(parent.number, condition), child);
        fleet.labels.retainCondition(condition);
        ranges += Condition.isRange(condition) ? 1 : 0;
        if (Condition.isHaving(condition)) {
            parent.childrenHaving++;
        } else {
            parent.testedChildren.add(child);
        }
        return child;
    }

    /** It is bare, and not the root. */
    void remove(Selection child) {
        Selection parent = Objects.requireNonNull(child.parent);
        int condition = child.lastCondition();
        byNumber[child.number] = null;
        numbers.giveBack(child.number);
        children.remove(Packed.of(parent.number, condition));
        fleet.labels.releaseCondition(condition);
        ranges -= Condition.isRange(condition) ? 1 : 0;
        if (Condition.isHaving(condition)) {
            parent.childrenHaving--;
        } else {
            parent.testedChildren.remove(child);
        }
    }

    /** Counts its objects if it has a grid for the present, and else estimates them on the high side. */
    int objects(Selection selection) {
        for (int i = 0; i < selection.grids.size(); i++) {
            if (selection.grids.get(i).filled && !selection.grids.get(i).looksAhead()) {
                return selection.grids.get(i).objects;
            }
        }
        if (selection.isOtherSpace()) {
            return fleet.tagLists.count(Condition.tag(selection.lastCondition()));
        }
        return selection.parent == null
                ? fleet.size()
                : (int) (selection.share * mostObjects(selection.parent, selection.lastCondition()));
    }

    /** How many objects such a child would have, if its condition has nothing to do with its parent's. */
    int likelyObjects(Selection parent, int condition) {
        return (int) ((long) objects(parent) * Math.min(fleet.size(), meeting(condition)) / Math.max(1, fleet.size()));
    }

    /** The same for one that exists, from the counts of tags alone. So it knows of changes that the grids still lack. */
    int expectedObjects(Selection selection) {
        if (selection.parent == null) {
            return fleet.size();
        }
        double part = Math.min(1, (double) meeting(selection.lastCondition()) / Math.max(1, fleet.size()));
        return (int) Math.round(expectedObjects(selection.parent) * part * selection.share);
    }

    /** Returns at least the number of objects that such a child would have. */
    int mostObjects(Selection parent, int condition) {
        return Math.min(objects(parent), meeting(condition));
    }

    /** In all spaces. */
    private int meeting(int condition) {
        if (Condition.isRange(condition)) {
            return fleet.size();
        }
        int having = fleet.tagLists.count(Condition.tag(condition));
        return Condition.isHaving(condition) ? having : Math.max(0, fleet.size() - having);
    }
}
