package io.starling.index.selections;

import io.starling.index.cells.Grid;
import io.starling.index.labels.Condition;
import io.starling.index.labels.LabelTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The objects that meet some {@link Condition}s: those of its parent, and one more. */
final class Selection {
    final int number;
    final @Nullable Selection parent;
    final int[] conditions;

    /** Its first condition is the hidden tag of a space. Otherwise it has only objects of {@code default}. */
    final boolean hasSpaceTag;

    /** At most one for the present, and any number that look ahead. */
    final List<Grid> grids = new ArrayList<>(1);

    /** The children that add the lack of a tag, or a range. The others are found by the tags that an object has. */
    final List<Selection> testedChildren = new ArrayList<>(0);

    int childrenHaving;
    long wantedAt;

    /** If its last condition is a range: about what part of its parent's objects passed that when it was made. */
    double share = 1;

    /** All objects of {@code default}. */
    Selection(int number) {
        this.number = number;
        parent = null;
        hasSpaceTag = false;
        conditions = new int[0];
    }

    Selection(int number, Selection parent, int condition, boolean hasSpaceTag) {
        this.hasSpaceTag = hasSpaceTag;
        this.number = number;
        this.parent = parent;
        conditions = Arrays.copyOf(parent.conditions, parent.conditions.length + 1);
        conditions[parent.conditions.length] = condition;
    }

    int lastCondition() {
        return conditions[conditions.length - 1];
    }

    boolean requires(int condition) {
        for (int each : conditions) {
            if (each == condition) {
                return true;
            }
        }
        return false;
    }

    boolean accepts(int set, LabelTable sets) {
        for (int condition : conditions) {
            if (!Condition.holds(condition, set, sets)) {
                return false;
            }
        }
        return hasSpaceTag || !sets.hasSpaceTag(set);
    }

    /** It has all objects of its space. It hangs from the root, but has none of that one's objects. */
    boolean isOtherSpace() {
        return hasSpaceTag && conditions.length == 1;
    }

    /** Whether it has all objects of its space. */
    boolean isWidest() {
        return parent == null || isOtherSpace();
    }

    boolean hasRanges() {
        return Arrays.stream(conditions).anyMatch(Condition::isRange);
    }

    boolean hasGrid(boolean lookingAhead) {
        for (int i = 0; i < grids.size(); i++) {
            if (grids.get(i).looksAhead() == lookingAhead) {
                return true;
            }
        }
        return false;
    }

    boolean isBare() {
        return grids.isEmpty() && childrenHaving == 0 && testedChildren.isEmpty();
    }
}
