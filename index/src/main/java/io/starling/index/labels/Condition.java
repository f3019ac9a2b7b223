package io.starling.index.labels;

/** One test of an object, as an int: that it has a tag, or that it lacks one. */
public final class Condition {
    private Condition() {}

    public static int having(int tag) {
        return 2 * tag;
    }

    public static int lacking(int tag) {
        return 2 * tag + 1;
    }

    public static int tag(int condition) {
        return condition >>> 1;
    }

    public static boolean isHaving(int condition) {
        return condition % 2 == 0;
    }

    public static boolean holds(int condition, int set, LabelTable sets) {
        return sets.has(set, tag(condition)) == isHaving(condition);
    }
}
