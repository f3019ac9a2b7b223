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
}
