package io.starling.index.selections;

import io.starling.index.labels.Condition;
import io.starling.index.labels.LabelTable;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The bounds of the grids' ranges cut each field into bands. Two objects whose values lie in the same bands pass the same
 * ranges, so a report costs a search among the bounds, and not a test for each grid.
 */
final class Bands {
    /** There are too many combinations to number them. */
    static final int NO_KEY = -1;

    /** So many comparisons that do not wait for each other are quicker than a search. */
    private static final int FEW = 8;

    private final LabelTable sets;
    private final int[] fields;

    /** By field, the least value of each band but the first. */
    private final double[][] edges;

    /** The same with an end before and after them, and first NaN for the lack of a value. */
    private final double[][] bounds;

    /** By field, the band of the last object whose key was asked for. */
    private final int[] last;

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
        last = new int[fields.length];
        edges = byField.values().stream()
                .map(each -> each.stream()
                        .mapToDouble(edge -> edge)
                        .filter(Double::isFinite)
                        .toArray())
                .toArray(double[][]::new);
        bounds = Arrays.stream(edges)
                .map(each -> Stream.of(new double[] {Double.NaN, Double.NEGATIVE_INFINITY}, each, new double[] {
                            Double.POSITIVE_INFINITY
                        })
                        .flatMapToDouble(Arrays::stream)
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
            last[i] = Double.isNaN(value) ? 0 : 1 + countUpTo(edges[i], value);
            key = key * (edges[i].length + 2) + last[i];
        }
        return numbered ? key : NO_KEY;
    }

    /** Whether an object has all the fields, and in the same bands as the last. That takes no search. */
    boolean isLikeLast(int labels) {
        boolean alike = true;
        for (int i = 0; i < fields.length; i++) {
            double value = sets.value(labels, fields[i]);
            alike &= value >= bounds[i][last[i]] && value < bounds[i][last[i] + 1];
        }
        return alike;
    }

    /** How many of some sorted, finite numbers are no higher than the value. No branch depends on that. */
    static int countUpTo(double[] sorted, double value) {
        int from = 0;
        int left = sorted.length;
        for (; left > FEW; left /= 2) {
            from += (left - left / 2) & ~below(value, sorted[from + left / 2]);
        }
        int count = from + left;
        for (int at = from; at != from + left; at++) {
            count += below(value, sorted[at]);
        }
        return count;
    }

    /** Returns -1 or 0. */
    private static int below(double value, double edge) {
        return (int) (Double.doubleToRawLongBits(value - edge + 0.0) >> 63);
    }
}
