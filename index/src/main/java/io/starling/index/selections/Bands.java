package io.starling.index.selections;

import io.starling.index.labels.Condition;
import io.starling.index.labels.LabelTable;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The bounds of the grids' ranges cut each field into bands. Two objects whose values lie in the same bands pass the same
 * ranges, so a report costs a search among the bounds, and not a test for each grid.
 */
final class Bands {
    /** There are too many combinations to number them. */
    static final int NO_KEY = -1;

    private final LabelTable sets;
    private final int[] fields;

    /** By field, the least value of each band but the first. */
    private final double[][] edges;

    private final boolean numbered;

    Bands(Collection<Selection> selections, LabelTable sets) {
        this.sets = sets;
        Map<Integer, TreeSet<Double>> byField = new TreeMap<>();
        for (Selection selection : selections) {
            for (int condition : selection.conditions) {
                if (Condition.isRange(condition)) {
                    TreeSet<Double> ofField =
                            byField.computeIfAbsent(sets.ranges.field(condition), field -> new TreeSet<>());
                    ofField.add(sets.ranges.min(condition));
                    ofField.add(Math.nextUp(sets.ranges.max(condition)));
                }
            }
        }
        fields = byField.keySet().stream().mapToInt(field -> field).toArray();
        edges = byField.values().stream()
                .map(each -> each.stream()
                        .mapToDouble(edge -> edge)
                        .filter(Double::isFinite)
                        .toArray())
                .toArray(double[][]::new);
        numbered = Arrays.stream(edges).mapToDouble(each -> each.length + 2).reduce(1, (a, b) -> a * b)
                <= Integer.MAX_VALUE;
    }

    /** A number for the bands that an object's values lie in. To lack a field is a band too. */
    int keyOf(int labels) {
        int key = 0;
        for (int i = 0; i < fields.length; i++) {
            double value = sets.value(labels, fields[i]);
            key = key * (edges[i].length + 2) + (Double.isNaN(value) ? 0 : 1 + countUpTo(edges[i], value));
        }
        return numbered ? key : NO_KEY;
    }

    /** How many of some sorted, finite numbers are no higher than the value. No branch depends on that. */
    static int countUpTo(double[] sorted, double value) {
        int count = 0;
        for (int left = sorted.length; left != 0; left /= 2) {
            long below = Double.doubleToRawLongBits(value - sorted[count + left / 2] + 0.0) >> 63;
            count += (left - left / 2) & ~(int) below;
        }
        return count;
    }
}
