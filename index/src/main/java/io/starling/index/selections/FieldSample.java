package io.starling.index.selections;

import io.starling.index.labels.RangeTable;
import io.starling.index.objects.RegionObjects;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The values that one field has in some of a region's objects. Each query may have bounds of its own, so a selection gets a
 * wider range that many can share. Its bounds are at round ranks of the sample, which suits any unit and any distribution.
 */
final class FieldSample {
    static final int MOST_OBJECTS = 1024;

    /** A selection has at least this part of its parent's ranks, so coarse ones that serve many queries come first. */
    private static final int MOST_PARTS = 16;

    private final double[] values;
    private final int objects;

    /**
     * @param ranks equal for ranges that are widened alike
     * @param share about what part of the parent's objects pass it
     */
    record Widened(double min, double max, int ranks, double share) {}

    FieldSample(RegionObjects fleet, int field) {
        // The order of the table has nothing to do with values, so even steps make a fair sample.
        int slots = fleet.table.slots();
        double[] found = IntStream.iterate(0, slot -> slot < slots, slot -> slot + 1 + slots / MOST_OBJECTS)
                .filter(fleet.table::isPresent)
                .mapToDouble(slot -> fleet.labels.value(fleet.table.labels(slot), field))
                .toArray();
        objects = found.length;
        values = Arrays.stream(found).filter(Double::isFinite).sorted().toArray();
    }

    /** A range around this one, for a child of the selection. */
    Widened widen(int range, Selection parent, RangeTable ranges) {
        int ofParent = objects;
        for (int condition : parent.conditions) {
            if (ranges.encloses(condition, range)) {
                ofParent = Math.min(ofParent, end(condition, ranges) - start(condition, ranges));
            }
        }
        int width = end(range, ranges) - start(range, ranges);
        int step = Integer.highestOneBit(Math.max(width / 2, Math.min(ofParent, values.length) / MOST_PARTS) | 1);
        int start = Math.min(start(range, ranges), Math.max(0, values.length - step / 2)) / step * step;
        int end = Math.min(values.length, (Math.max(step / 2, end(range, ranges)) + step - 1) / step * step);
        // Equal values may lie on both sides of a round rank, and the range itself is enclosed in any case.
        return new Widened(
                start == 0 ? Double.NEGATIVE_INFINITY : Math.min(ranges.min(range), Math.nextUp(values[start - 1])),
                end == values.length
                        ? Double.POSITIVE_INFINITY
                        : Math.max(ranges.max(range), Math.nextDown(values[end])),
                start * (MOST_OBJECTS + 1) + end,
                Math.min(1, (end - start + 0.5) / (ofParent + 0.5)));
    }

    private int start(int range, RangeTable ranges) {
        return Bands.countUpTo(values, Math.nextDown(ranges.min(range)));
    }

    private int end(int range, RangeTable ranges) {
        return Bands.countUpTo(values, ranges.max(range));
    }
}
