package io.starling.model;

/** About how much heap a region's index takes for what writes bring. Writes are refused by these figures. */
public final class IndexBytes {
    /** With a long id. */
    public static final int OBJECT = 180;

    private IndexBytes() {}

    /** Distinct sets of tags and marks, with this length and this many labels together. */
    public static long ofSets(int sets, long encodedBytes, long labels) {
        return 110L * sets + encodedBytes + 10 * labels;
    }

    /** Distinct tags and marks, of this length together. */
    public static long ofLabels(long textBytes, int labels) {
        return textBytes + 70L * labels;
    }

    /** The fields of so many objects, with so many values together. The last two seconds' are kept too. */
    public static long ofFields(long objects, long values) {
        return 32 * objects + 20 * values;
    }
}
