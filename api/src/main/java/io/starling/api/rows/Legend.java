package io.starling.api.rows;

import io.starling.api.Cursor;

/**
 * What all runs of one message have in common. It never changes, so threads may share it.
 *
 * <pre>
 * the mask of its columns, a {@link Scale} for each, the stem if there are ids, the dictionary if there are lists
 * stem:       its length and bytes
 * dictionary: the number of texts, which count from 1, and each one's length and bytes
 * </pre>
 */
public final class Legend {
    /** The stem counts as the text with this number, which in a list stands for a text that is spelled out. */
    static final int STEM = 0;

    final long columns;
    final Scale[] scales;

    /** The bytes of a row's codes. */
    final int stride;

    /** Each can be read by {@link Sheet#appendPadded}. */
    final byte[] texts;

    final int[] textStarts;
    final int[] textLengths;

    private Legend(Cursor in, long columns) {
        this.columns = columns;
        scales = new Scale[Long.bitCount(columns)];
        int bits = 0;
        long rest = columns;
        for (int i = 0; i < scales.length; i++, rest &= rest - 1) {
            scales[i] = Scale.read(Long.numberOfTrailingZeros(rest), in, bits);
            bits = scales[i].endBit();
        }
        stride = (bits + Byte.SIZE - 1) / Byte.SIZE;

        long stemLength = has(Columns.ID) ? in.varint() : 0;
        int from = in.skip(stemLength);
        int listed = (columns & Columns.LISTS) != 0 ? Byte.toUnsignedInt(in.oneByte()) : 0;
        textStarts = new int[listed + 1];
        textLengths = new int[listed + 1];
        textLengths[STEM] = (int) stemLength;
        for (int number = 1; number <= listed; number++) {
            long length = in.varint();
            textStarts[number] = in.skip(length) - from;
            textLengths[number] = (int) length;
        }
        texts = new byte[in.position() - from + Sheet.SHORT_BYTES];
        System.arraycopy(in.bytes(), from, texts, 0, in.position() - from);
    }

    /**
     * Reads one, which keeps nothing of the cursor's array.
     *
     * @param known the {@link Columns#mask} of those that the caller understands. To skip another could change a meaning.
     * @throws Cursor.Broken if it is damaged, or has another column
     */
    public static Legend read(Cursor in, long known) {
        long columns = in.varint();
        long implied = Columns.has(columns, Columns.ID) ? 1L << Columns.ID_SHARED : 0;
        implied |= Columns.has(columns, Columns.FIELD_NAMES) ? columns & 1L << Columns.SPELLED_VALUES : 0;
        long strange = (columns & ~known) ^ implied;
        if (strange != 0) {
            throw new Cursor.Broken("column " + Long.numberOfTrailingZeros(strange) + " is unknown or out of place");
        }
        return new Legend(in, columns);
    }

    /** Whether any row of the message may have a value there. */
    public boolean has(int column) {
        return Columns.has(columns, column);
    }
}
