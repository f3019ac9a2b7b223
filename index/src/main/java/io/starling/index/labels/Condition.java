package io.starling.index.labels;

/** One test of an object, as an int: that it has a tag, that it lacks one, or that a field lies in a range. */
public final class Condition {
    private static final int KIND_BITS = 2;
    private static final int LACKING = 1;
    private static final int WITHIN = 2;

    private Condition() {}

    public static int having(int tag) {
        return tag << KIND_BITS;
    }

    public static int lacking(int tag) {
        return tag << KIND_BITS | LACKING;
    }

    /** Takes a number from the {@link RangeTable}. */
    static int within(int range) {
        return range << KIND_BITS | WITHIN;
    }

    /** For one that is no range. */
    public static int tag(int condition) {
        return condition >>> KIND_BITS;
    }

    static int range(int condition) {
        return condition >>> KIND_BITS;
    }

    public static boolean isHaving(int condition) {
        return (condition & (LACKING | WITHIN)) == 0;
    }

    public static boolean isRange(int condition) {
        return (condition & WITHIN) != 0;
    }

    public static boolean holds(int condition, int labels, LabelTable sets) {
        return isRange(condition)
                ? sets.ranges.holds(condition, sets.value(labels, sets.ranges.field(condition)))
                : sets.has(labels, tag(condition)) == isHaving(condition);
    }
}
