package io.starling.index.labels;

/**
 * Tells cheaply that a change of values crosses none of a filter's bounds. The numbers are cut into
 * stretches, which take turns at a few bits. A bound has its stretch's bit, and a change has those of all that it spans.
 */
public final class Thresholds {
    public static final int BITS = 6;
    private static final int ALL = (1 << BITS) - 1;

    /** A stretch is a few percent of its numbers wide, so it suits any unit. */
    private static final int DROPPED_BITS = 48;

    private Thresholds() {}

    /** 0 only for a filter without ranges. */
    static int of(LabelFilter filter, RangeTable ranges) {
        int bits = 0;
        for (int condition : filter.required) {
            if (Condition.isRange(condition)) {
                bits |= ofBound(ranges.min(condition)) | ofBound(ranges.max(condition));
            }
        }
        return bits == 0 && filter.hasRanges ? 1 : bits;
    }

    /** Takes an object's labels before and after a change of its fields. */
    public static int crossed(int before, int after, LabelTable sets) {
        int names = sets.namesOf(before);
        if (names != sets.namesOf(after)) {
            return ALL;
        }
        int bits = 0;
        for (int index = sets.records.count(before) - 1; index >= 0; index--) {
            double from = sets.records.value(before, index);
            double to = sets.records.value(after, index);
            if (from != to) {
                bits |= between(stretch(from), stretch(to));
            }
        }
        return bits;
    }

    private static int ofBound(double bound) {
        return Double.isFinite(bound) ? between(stretch(bound), stretch(bound)) : 0;
    }

    private static int between(int one, int other) {
        int bits = ((2 << Math.min(BITS - 1, Math.abs(one - other))) - 1) << (Math.min(one, other) % BITS);
        return (bits | bits >>> BITS) & ALL;
    }

    /** It never falls as the value rises. */
    private static int stretch(double value) {
        long bits = Double.doubleToRawLongBits(value);
        return (int) ((bits ^ (bits >> 63 | Long.MIN_VALUE)) >>> DROPPED_BITS);
    }
}
