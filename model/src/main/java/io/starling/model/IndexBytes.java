package io.starling.model;

/** About how much heap a region's index takes for what writes bring. Writes are refused by these figures. */
public final class IndexBytes {
    /** With a long id. */
    public static final int OBJECT = 180;

    private IndexBytes() {}

    /** One distinct set of tags and marks. */
    public static int ofSet(int encodedBytes, int labels) {
        return 170 + encodedBytes + 14 * labels;
    }

    /** Distinct tags and marks, of this length together. */
    public static int ofLabels(int textBytes, int labels) {
        return textBytes + 200 * labels;
    }
}
